# A router took gigabytes with a limit of 128 MB

**Found by** an independent tester (a model): the router.

**How it showed.** 2,000 connections each read a document of 900 KB, and the router took 1.4 to 3.2 GB.

**Cause.** A reply below 1 MiB needs no reservation, and a node put all finished ones in one frame, which could also exceed the limit of 1 GiB for a message.

**Fix.** A frame takes replies up to 1 MiB, and the router lets its connections charge or drop them before it reads on. A node starts no batch while a link has 4 MiB of unsent replies. The router then took 186 MiB.

**Cost.** None was measured. Nodes of 0.4.0 still send large frames.

**Tests.** `test_bound_the_memory_of_replies_that_many_connections_await` in `tests/routing/test_router.py`.
