# Bug 81: replicas that started together got different manifests

**Found by** a run of `share_one_manifest_and_survive_a_failing_relay` under CPU contention, 1 of 12.

**Cause.** The product. A swarm accepted no member once it had sent nothing for 2 s. The test joins five members before any fetches,
and a starved machine took longer than that between two. A real replica is as silent while it drops its old data, or gets no core.
Each further swarm costs the origin another copy.

**Fix.** The rule exists so that a joiner need not redo a long log behind a stalled member. It now asks that question: an idle swarm
is joined while the log since its start is at most a tenth of the snapshot. A second stage has no redo, so its swarm is always joined.
The test is unchanged.

**Test.** `share_the_manifest_of_an_idle_member_only_while_the_redo_is_short` waits for 2.1 s between the joins.
