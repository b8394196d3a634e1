# The slow log, metrics and alerts

## Slow log

Commit 7eba2d3 logged reads from the connection's argument list. Since then a router or a busy node defers reads and answers them in batches, so the arguments are gone when the time is known.
Each request already keeps its encoded bytes for forwarding. The log takes those, at the places that record the latency histogram, and splits at most 32 arguments, only of a slow request. It adds no reading of the clock to a read or a write.

Writes were the hard case. A write has no execution time of its own, only the latency of its batch, and in a bulk load each waits behind thousands. Logging all would replace the 128 entries
within milliseconds, and logging none would hide a slow `FT.DROPINDEX`. So a write is logged only if no other of its connection was pending.

CPU time of the event loop, with a password, one pinned core, seven alternating runs on a busy machine; median and range:

| Build | Pipelined `HGET` | `KNN 10`, 19,000 × 384, `EF_RUNTIME 64` |
|---|---|---|
| Before roles, the slow log and error counts | 2.66 µs (2.10 to 2.95) | 114 µs (79 to 148) |
| With them, nothing slow | 2.61 µs (2.06 to 2.99) | 135 µs (74 to 141) |
| Every command logged | 3.15 µs (2.40 to 3.63) | 118 µs (77 to 141) |

An entry costs about 0.4 µs. The other differences are within the noise, which for searches is a factor of two here.

## The library

`prometheus-client` is the official crate, but writes only OpenMetrics, in which a counter's family has another name than in the released output. `prometheus` without its default
features adds two small crates and writes the released format. Its own counters and histograms are not used: a shared histogram would put every event loop on one cache line, and most values are
read from the node's status. Each scrape fills the library's model, which it encodes and escapes.

Errors are counted where the error line is encoded, because that is the only place that all of them pass. A node sends a router an error as a value, so it counts once, at the router.

Elections are counted by their winner. The number of leaderships in the lineage would be equal on all nodes, but stops growing at 4,097, after which an alert would stay silent.

## Alerts

`promtool check rules` accepts a rule on a misspelled metric, or one whose two sides never have equal labels. So one test compares the names with a scrape, and another feeds a real node's samples to
`promtool test rules`: no alert may fire, and with each fault exactly its own.
