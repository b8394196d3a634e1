# Bug 78: the documents contradicted one another

Found by an independent check: the list of promises.

**How it showed.** In 17 places two pages said different things, and none said that stock clients resend writes.

**Cause.** Changes had updated one page and not the other.

**Fix.** commands.md says when clients resend. Each contradiction was reread against the product:

| Subject | Outcome |
|---|---|
| How words are split; escapes in tag parameters; a read's `TIMEOUT`; `SAVE` and `BACKUP` during `LOADING`; when a replica stops at its memory limit; `local_vector_percent` in remote mode; what every node holds; the Kubernetes example; what a damaged lone primary does | One page was outdated, and was rewritten |
| Equal answers at equal positions | [The product was fixed](25-answers-differ-under-writes.md) |
| A rebuilt replica's recall | The product was fixed |
| An isolated match under a filter | Known issue. search.md had omitted the case, and the README had offered a filter as a sure way around it. |
| The total of `VECTOR_RANGE` | Known issue. A total of all matches needs a scan for every query; search.md now agrees with the promised 99%. |
| Damaged bytes are never served | The only voter now reloads known damage. A flipped bit in memory is a known issue. |
| Deletes at the disk limit | Known issue below 32 MiB, where the log needs the rest for a restart |
| Reads continue on running nodes | Known issue for a replica that lacks vectors and has no holder |
| Replacing the first voter of a grown cluster | The second group now stops once it is reached; the rest is a known issue |

The caveats were reread for lost data or wrong answers under default settings:

| Caveat | Outcome |
|---|---|
| A lone primary holds a write on one disk | A stated limit, in the README |
| More bad disks than the fault model allows | A stated limit of any quorum |
| `FAILOVER FORCE` loses writes | Known issue. They are now kept in `abandoned/`. |
| A lone primary, or a first voter, with an old or empty disk | Known issues. The first was missing there. |
| Vectors from another node, identified by 32 bits | Fixed: the fingerprint has 88 more bits |
| Damaged memory | As above |
| A cut-off node returns deleted or expired keys | Not a wrong answer: the reply is exact at its position, and `/ready` fails |
| Some RESP2 replies have no position; a replica that restarts without a primary answers `LOADING` | No wrong answer. `WITHPOSITION` gives the position of any read. |
| Recall is an empirical mean | Filtered recall is now measured, and ground truth is a scan. The known misses are known issues. |
| Extrapolated figures, missed rates and latencies, the log's bound during a sync, the torn copy | They concern speed or design, and no answer |

**Cost.** None.

**Test.** `tests/server/test_docs.py` runs the examples. The prose has no test.
