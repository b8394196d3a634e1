# A removed voter never served once the voters that it knew were gone

**Found by** an independent check of recovery and the operator's tools.

**How it showed.** A voter was stopped and removed, and all others were replaced. With the current voters in `--replica-of`, it still waited for the old ones.

**Cause.** Its directory said that it is a voter, and a voter looked for a primary only among voters.

**Fix.** When a known voter is silent, it takes the voters from any seed that knows of a later commit in its cluster. Their primary makes it a read replica.

**What failed.** The first version used the seeds only when no known voter answered. An independent check of consensus and membership showed that two
removed voters then kept each other waiting, as did a node of another cluster at a former voter's address.

**Cost.** None beyond [the probes of the seeds](voters-ignore-forced-seed.md).

**Test.** `test_find_the_voters_through_a_seed_after_all_known_ones_were_replaced` in `tests/failover/test_forced_histories.py`, and
`test_find_the_voters_through_a_seed_while_another_removed_voter_answers` in `test_stale_flags.py`.

## All former addresses answer

**Found by** an independent check of consensus and membership.

**How it showed.** Unrelated primaries ran at the addresses of all former voters, so none was silent, and the node waited for good. The regression test, with two voters,
showed worse: the node fenced the unrelated primary, formed a group on its stale log, and served it.

**Fix.** The seeds also count when a known voter is empty or of another cluster. A seed that knows of a later commit then prevents claims and a formation.

**What failed.** The first version only took the voters from the seed. They are probed in the next round, but claims are sent in the current one. The first test
missed that, and passed on the old binary, because it read a key from before the removal.

**Cost.** None.

**Test.** `test_find_the_voters_through_a_seed_while_another_cluster_answers` in `tests/failover/test_reused_addresses.py`.
