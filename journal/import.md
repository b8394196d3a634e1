# Importing documents

**Problem.** `vecgraft import` read only matrices. A Parquet catalog gave "the header declares 827474256 rows", keys and fields
could not be given, and it used the load generator's client, which has no TLS and ends at a failover.

| Question | Options | Choice |
|---|---|---|
| Parquet reader | The crate's row interface, which boxes each element; Arrow arrays | Arrow. Its casts also cover dictionaries, decimals and three list layouts. It adds about 110 CPU seconds to a first `cargo check`. The row interface was not timed. |
| Client | The load generator's four connections; one connection of the `redis` crate | One. Several would reorder two rows of one key. The crate brings TLS and URLs, which `--from-redis` needs anyway. |
| Where progress lives | A key in the cluster; a local file | A file. A key would show in `DBSIZE` and in scans. A file can outlive the data, so a run resumes only if the last written key exists. |
| Fields of a new index | Guess TAG, TEXT or NUMERIC from the values; vectors only | Vectors only. A wrong guess costs memory and time-to-serve on every node, and `FT.ALTER` adds fields later. |
| Is a list of numbers a vector? | Always; only if the index says so | The index decides. Without one, floats are a vector and integers, such as shoe sizes, are tags. |
| Directories of partitions | Read `column=value` from the path; refuse | Refuse. Reading the files alone would silently drop that column. |

On a loaded machine, 60,000 rows of 768 dimensions cost the importer 25 µs each from Parquet, and 89 µs from JSON Lines, which it
parses on all cores. Linking such a row into a graph costs the primary several times that.

Rewriting a sample in 50 ways found one silent difference: the id `7.0`, as pandas writes it beside a null, gave the key `doc:7.0`
from JSON and `doc:7` from Parquet. It now gives `doc:7` from both.

**Installation.** `cargo install --git` scans every directory for packages, and refused the repository because the fuzz package has
binaries too. `cargo fuzz` needs them, so the package moved to `.fuzz`, which the scan skips.

**Default certificates.** `openssl req -x509` makes an authority without a host name, which rustls refuses as a server's certificate.
Accepting any certificate that equals the `--tls-ca-file` would make it work, but would skip the checks of its name and its expiry.
The error names the two missing flags instead.
