# Three lagging replicas made a current `remote` one fail its reads

Found by an independent tester (a model) of the sync.

**How it showed.** Three read replicas lagged by 12 s. All searches for recent writes on a ready `remote` replica got `LOADING`, beside three healthy voters.

**Cause.** A node that reaches three read replicas with vectors keeps no link to a voter, and that count ignored lag.

**Fix.** A holder that lags by over 1 s ranks last, and does not count.

**Cost.** The voters answer for the lagging replicas meanwhile. A reader's own long lag still fails reads of replaced vectors, which is a known issue.

**Test.** `select_a_few_replicas_and_the_voters_unless_enough_replicas_are_connected` in `crates/cluster/src/holders.rs`.
