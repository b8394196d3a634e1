# Late writes: a conflict check without time limits

**Problem.** The check of [0.3.0](bugs/timed-out-write-overwrites.md) still let a timed-out write overwrite its client's later one, about once in
38,000 timeouts. Two directed scripts showed two causes, and reading the code showed three more:

| Cause | Effect |
|---|---|
| Input that ended within 80 ms of its arrival was exempt | On a stalled event loop, the TLS alert reset the age of the input |
| A check for a close stayed valid for 40 ms | A client closed and wrote again within that time |
| After three slow checks (`MAX_CHECK_COUNT`) the write was submitted | The same on any overloaded event loop |
| `Pending` from a socket counted as "no more input" | tokio also returns it once a task has used its cooperative budget of 128 operations, or while its readiness is stale. An alert behind that input was missed. |
| The table dropped a key after 28,000 to 56,000 others | At 15,000 writes/s, a conflict was invisible after 2 to 4 s |

**Rule.** A write is refused if its input has ended, and another connection has written its key since the write can have arrived. The kernel is
asked (`TCP_INFO`, `FIONREAD`) under the lock of the submission, and only if a conflicting write has followed the last answer. Under TLS, unread
bytes make the connection read them and ask again. No count and no age ends that loop.

## The start of a new connection

A connection can wait in the accept queue while its client times out.

| Option | Verdict |
|---|---|
| The time of `accept` | Too late after a pause: the later write can precede it. |
| The age in `TCP_INFO` | It counts ticks of 1 to 10 ms. Rounded down, successive `nc -N` writes of one client refuse each other; rounded up, it is a time limit again. |
| Writers accept pending connections themselves | Exact, but the limit on clients and errors of `accept` would reach the write path. |
| **Writers mark the end of the accept queue before they reply** | Exact. One `getsockopt` on the listener for each batch of writes, which replaces one on the client's socket for each pipeline, reads included. |

The first version still lost 3% of its timed-out writes without TLS, but only with twelve runs of the pause test on four cores; one run with TLS had
passed. tokio reports a socket that it has just registered as not ready, and the check took that for an empty socket, which moved the start of a new
connection to its first poll. An empty socket now counts only after a read. The seeded test had accepted each connection at once, and now delays that.

## Dropped keys

A dropped key now counts as a possible conflict. Alone, that would refuse the rest of two parallel `nc -N` imports after 28,000 keys. Keeping
every key since the oldest unexecuted input would make each ordinary bulk load grow the table. So a writing connection asks the kernel once in each
generation of 28,000 keys, and only one whose input has ended makes the table grow, up to 900,000 keys and 33 MiB. Beyond that its writes get an
error. Trusting a client that still accepts replies was rejected, because HAProxy accepts them for a client that is gone.

## A close that has not arrived

A FIN waits at the client while the receive window is closed. If at least 32 KiB have accumulated and the socket has not been empty for 50 ms, a
conflicting write waits for the rest: until two round trips and 5 ms pass without input, or for 100 ms. Without the 50 ms, a steady stream on popular
keys would wait all the time. These times only narrow a case of the fault model; a close that has arrived is always seen.

**Cost.** Concurrent half-closed writers of one key get errors without any stall. Two tests of 0.3.0 required the opposite for input that is
byte for byte that of two expected failures. Those two now pass, and replace them.
