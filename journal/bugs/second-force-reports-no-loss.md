# `FAILOVER FORCE` claimed every write after the other voter had been forced

**Found by** an independent check of recovery and the operator's tools.

**How it showed.** Of two voters, one was paused and the other forced. That one acknowledged 100 writes and was killed. The first resumed, was forced,
and replied that every acknowledged write is present.

**Cause.** The node had been in every quorum of its own history. It sees the same whether or not its silent peer was forced, so it cannot know more.

**Fix.** The reply names that exception. The loss itself is that of [two forced nodes](14-abandoned-writes.md).

**Cost.** A script that compares the whole reply must change.

**Test.** `tests/failover/test_operator_commands.py` checks the reply.
