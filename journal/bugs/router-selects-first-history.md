# A new router took the history of its first address

**Found by** an independent tester (a model): histories under faults.

**How it showed.** A router that started beside a lone primary on an old disk wrote to it, although a replica reported the lost writes. Beside a fenced voter, it refused the healthy cluster for good.

**Cause.** The view changed only to a history that continued or superseded its own. Of two that had diverged without a force, it kept the one that sorted first.

**Fix.** One of two such histories began on an old disk. The view ranks them, at its start and later, by these in order:

1. The one that stayed longer in their last shared leadership. That is proof, unless the disk was copied while its node was stopped.
2. The one that several voters serve.
3. One that has been served or is still reported.
4. The one without a primary, because a primary loses only its own past. A running router does not apply this to several voters, or to a history that it has rejected. An independent tester (a model) found the latter missing: the router left a restored primary for a replica of its old disk.

The first attempt took a read replica that does not serve for evidence. But a fenced voter reports itself as one, with the current voters.

A tie remains between two groups whose disks were all copied at one stop. They are symmetric, so no rule can select the right one, and two routers that each took their first would split their clients' writes. A new router that finds a serving voter in each now uses neither, as with two clusters, until one of them is fenced or follows the other. At first it ranked them again at each report, and an independent tester (a model) made it select a copy by stopping its primary. A running router keeps its own, which alone has the writes that it has acknowledged.

That missed [copies without serving voters](router-selects-copy-without-voters.md).

**Cost.** A connection that has seen the history that the router leaves gets one `ERR`.

**Tests.** `tests/routing/test_diverged_copies.py`, `tests/failover/test_router_beside_former_voter.py`, `crates/forwarding/src/nodes/view_tests.rs`, and `crates/forwarding/src/writes/cluster_simulation`.
