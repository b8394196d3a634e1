# A refusal overtook the replies to earlier reads

**Found by** an independent tester (a model): the router.

**How it showed.** A pipeline of `HGET a`, `HGET b`, `DEBUG DIGEST` and `HGET c` got its `NOPERM` first, so `HGET b` returned the value of `a`.

**Cause.** Routers and forwarding nodes defer reads to form batches. The connection flushed them before every request that was no read, but a forbidden read is one, and the connection itself answers it.

**Fix.** The refusal is computed first, and the deferred reads are flushed unless the request reaches the backend as a read.

**Cost.** None.

**Tests.** `tests/routing/test_pipeline_equivalence.py` sends 40 seeded pipelines of reads, writes, refusals and errors to a plain node, a forwarding node and a router, and compares the bytes.
