# Import and export

**Problem.** `vecgraft import` read only matrices, through the load generator's four connections. It had no keys, no fields and no TLS, and
it ended at a failover. An `.npz` gave "the header declares 67324752 rows". Nothing could take documents out. Commit 7eba2d3 had an
importer on Arrow and the `redis` crate, with 89 further dependencies and a second way to connect.

| Question | Options | Choice |
|---|---|---|
| Parquet reader | Arrow arrays, as in 7eba2d3; the crate's row interface, which boxes each element; its column readers | Column readers, with our own assembly of nested values. Dictionaries, fixed-size lists and large lists exist only in Arrow's metadata, so they need no code. Lists of structures and maps, which 7eba2d3 refused, follow from the same recursion. No Arrow array crate is built. The other two were not timed. |
| Client | The `redis` crate; the load generator's client | The latter, moved to `crates/client` and given TLS, so that all subcommands share one set of flags and the check of `cluster_id`. |
| Connections | Four, as in the loader; one | One. Several would reorder two rows of one key, and one carries as many writes in flight. |
| Where an import's progress lives | A key in the cluster; a local file | A file. A key would show in `DBSIZE` and in scans. A file can outlive the data, so it names the `cluster_id`, and the cluster must have the last write's position and key. |
| A row over an existing hash | `DEL` and `HSET` in a transaction; `HSET` alone | `HSET`. A transaction applies the `DEL` even if an index refuses the `HSET`, which would lose the old document. |
| Packed bytes of another length | Guess float32 or float64 from the length, as in 7eba2d3; refuse | Refuse. 768 float32 elements have the length of 384 float64 ones. |
| Fields of a new index | Guess `TAG`, `TEXT` or `NUMERIC`; vectors only | Vectors only. A wrong guess costs memory on every node, and `FT.ALTER` adds fields later. |
| An export's consistency | One position, from a checkpoint; `SCAN` with read transactions | `SCAN`. It runs on any node and through a router, pins nothing, and its cursor survives a failover. A backup is the snapshot. |
| Expiry times | `PTTL` plus the client's clock; `PEXPIRETIME` | `PEXPIRETIME`, which nodes gained. `PTTL` shifts each time by the clocks' difference and the latency, so no two copies are equal. |
| Parquet columns for hashes without a schema | A full first pass; one map column; columns from a sample, and a map for the rest | The last. It is lossless in one pass, and pandas sees ordinary columns. |
| Vectors as lists | Every type; only `FLOAT32` | `FLOAT32`, which is what a list becomes without an index. Other types stay bytes, so an export imports equally with and without the indexes. |
| Resuming one Parquet file | Rewrite the footer in place; join finished parts at the end | Parts. Joining copies column chunks without decoding, and costs twice the disk space. A directory avoids that. |

**What each change gained**, alternating on a loaded 32-core machine:

| Change | Before | After |
|---|---|---|
| An export reads a page in one transaction, and falls back on one for each key if the reply is too large. 100,000 small documents: | 10.3 and 13.2 s | 0.8 and 1.2 s |
| The same for 20,000 documents of 768 dimensions | 1.7 and 2.6 s | 0.8 and 1.1 s |
| Vectors are packed as arrays, not byte by byte. CPU time for a Parquet row of 768 dimensions: | 44 µs | 31 µs |
| That, and floats are parsed in place, not after a split at commas. For a JSON row: | 140 µs | 103 µs |

**Against the loader.** Five alternating rounds gave 0.90 of the loader's rate for Parquet and 0.91 for JSON Lines, with single rounds from 0.83 to
1.37. To tell a cost of the single connection from that noise, three more rounds of 40,000 rows also took the server's CPU time. The loader needed
18.4, 15.1 and 17.9 s (52, 43 and 46 CPU seconds), the loader on one connection 20.7, 16.3 and 15.8 s (49, 39, 42), and the Parquet import 16.4, 12.8
and 15.5 s (43, 36, 39). So the server is the limit in each case, and the import kept its one connection.

**Floats in JSON.** An import parses to 64 bits, since the index may be `FLOAT64`. An exhaustive run over all finite 32-bit floats found one
magnitude, 7.038531e-26, whose shortest text changes when it is rounded twice. The export writes that one with 17 digits.

**Variants.** One table as pandas, Polars, DuckDB and Hugging Face write it, in 14 files, gave equal hashes. Of 50 rewritten JSON Lines
files, two called for a change: Python's `NaN` was refused, and an empty file counted as a success. Of 700 Parquet files with one changed
byte, one ended the process by a panic inside the library; the others were read or refused.
