# A lone primary served without acknowledged writes

**Found by** independent checks of consensus and of the operator's tools, and an earlier review.

**How it showed, and why.**

| Trigger | Cause | Fix |
|---|---|---|
| A damaged log, with `--voters` naming only the node | The flags decided whether the log may be moved aside | The stored membership decides. It also decides whether the log may replace a checkpoint, which a primary that had shrunk or been forced did not do. |
| A missing or older `log/`, after a few starts | Each start appended entries, until the log reached the checkpoint | A node of a known cluster appends nothing to an empty log. A lone primary exits if its log ends before its checkpoint. |
| Damage in the last second before a power loss | `log/status` was fsynced twice a second, and an invalid frame after it counts as a torn write | A lone primary fsyncs `log/status` before an entry counts as synced |

**The last second.** A damaged last batch and a torn one have the same bytes, so only a second durable
write, after the first, can tell them apart. Putting the synced index in each frame costs no fsync, but
leaves the last batch exposed, and changes the format. A voter of a group does not pay: a silently
shorter log is an old disk, which the fault model allows.

**Cost.** One client's median write latency on a lone primary, in four alternating runs on a busy machine,
went from 0.95, 0.89, 0.91 and 1.08 ms to 1.29, 1.24, 1.47 and 1.56 ms. That is one more fsync for each
batch, about 1.45 times the latency here.

**Tests.** `test_treat_the_only_voter_as_a_lone_primary_whatever_its_flags`,
`test_detect_damage_to_the_last_write_before_a_power_loss` and
`test_refuse_a_lone_primary_whose_log_is_older_than_its_checkpoint` in `tests/storage/test_only_copy.py`.
