# Three lagging replicas made a current `remote` one fail its reads

Found by an independent tester (a model) of the sync.

**How it showed.** Three read replicas lagged by 12 s. All searches for recent writes on a ready `remote` replica got `LOADING`, beside three healthy voters.

**Cause.** A node that reaches three read replicas with vectors keeps no link to a voter, and that count ignored lag.

**Fix.** A holder that lags by over 1 s ranks last, and does not count.

**Cost.** The voters answer for the lagging replicas meanwhile. A reader's own long lag still fails reads of replaced vectors, which is a known issue.

**Test.** `select_a_few_replicas_and_the_voters_unless_enough_replicas_are_connected` in `crates/cluster/src/holders.rs`.

## The reader's own lag: open

The vector that a lagging reader needs may no longer exist on any node: a holder keeps replaced vectors for a sixteenth of its memory limit, and at most 1 GiB. By calculation
that is 30 s of 15,000 writes/s at 768 dimensions, and a replica is not ready from 5 s on. These were considered, and none was built.

| Option | Why not |
|---|---|
| Forward the read to a node with all vectors | Its answer is at a position that this node has not reached, so the next answer would go backward. A router does that safely. |
| The holder keeps its old undo log when a new one starts | It doubles the memory for twice the lag, and still misses each slot that was freed before the new log and reused after |
| The primary reuses no slot that a lagging reader may need | One slow replica would grow every node's tables for good |
| The holder writes replaced vectors to disk | The only complete fix. It needs a hook in `apply`, an index of those vectors and a share of the log's disk budget. |

`test_answer_while_the_replica_stays_behind` in `tests/test_lagging_remote_reads.py` is the expected failure.
