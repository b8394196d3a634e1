# Client connections: what real clients and fuzzing changed

## ioredis after a planned failover

With default settings ioredis followed a `kill -9` of the primary, but after `FAILOVER` it sent writes
to the demoted node for the whole 60 s of the test and got `READONLY` each time. It asks Sentinel again
only when its connection closes; Redis Sentinel closes all client connections of a demoted primary.

| Option | Result |
|---|---|
| Close every connection at demotion, as Redis does | Not built: searches on that node would fail during each planned failover. |
| Close a connection after its first `READONLY` | Not built: it turns the refusals of a pipeline's later writes into unknown outcomes. |
| Tell users to set `failoverDetector` | Not an unchanged client. |
| Close only the connections whose `LIB-NAME` is ioredis | Chosen first, and wrong: iovalkey, and ioredis without client information, failed 100 of 100 writes. |
| Close the connections that were told `master` by `ROLE` or `INFO` | Chosen. The Sentinel client specification requires that check, so this finds every client that follows it: 0 of 100 writes fail with ioredis 5, ioredis 6 and iovalkey. |

A client can switch the check off (`enableReadyCheck: false`), so any other connection from before the
demotion is closed after its next refused write, once its buffered requests are answered: 1 of 100 fails.
That begins only when the successor is known, by which time a client that acts on `READONLY` has left.

Redis Sentinel also disconnects the clients of a promoted replica. That is left out: their reads stay
right, and it would cut off the operator's first write after `FAILOVER FORCE`.

## A slow reader

Pausing a connection as soon as its socket is full is the simplest back-pressure, but redis-py writes a
whole pipeline before it reads, so both sides would block. Redis buffers without a limit by default.
vecgraft keeps reading until 64 MiB of replies wait, then pauses, and disconnects after a timeout
without progress. A limit per connection does not bound 10,000 connections, so buffers beyond 64 KiB
also count toward one shared limit; small requests never touch that shared counter.

## Fuzzing

Random bytes do not get past a record's parent hash or a manifest's invariants, so those two targets
apply the fuzzer's input as edits to valid bytes, then read from the resulting store.

| Target | Executions in 10 minutes, one core, AddressSanitizer | Findings |
|---|---|---|
| `resp` | 2,930,888 | None |
| `query`, parsed and executed | 2,756,017 | None |
| `record` | 176,262 after the fix | One, after 2,554 executions |
| `snapshot` | 128,214 | No crash. Three damaged manifests took 10 to 12 s each under the sanitizer. |

The record finding: one changed byte was accepted by `apply`, and the next search panicked on a label
without a document. No digest covered a record's list of released nodes. `apply` now checks that list
against the documents before it publishes anything (39bb4c9). A target that only decoded records would
have missed it.
