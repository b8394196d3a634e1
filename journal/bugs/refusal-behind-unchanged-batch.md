# A refused write was applied, and a router applied it twice

An independent history with counters, three voters and two routers found one `HINCRBY` that was sent once and counted twice. No release had the fault.

**Cause.** A batch that is [planned ahead](../planning-ahead.md) gets the error of the batch before it, because its record takes effect only after its parent.
A batch that changes nothing, such as a `DEL` of a missing key, has no record, so it is nobody's parent. It only asks a quorum to confirm the leadership. When
both followers paused for 0.6 to 1 s, that confirmation failed with `NOREPLICAS`, the next batch's record committed after the pause, and its writes got the same
`NOREPLICAS`. A router repeats a refused write. The benchmark's histories missed it because nearly all their batches have a record.

**Options.**

- Inherit no error when the own record has been applied. The reply is then true, but a pipeline can get `READONLY` for one write and success for a later one,
  and a client that resends the first puts it after the second.
- Answer a failed confirmation with `TIMEOUT`. That is true too, but tells the client less than is known.
- **Chosen:** plan nothing until such a batch is confirmed. The rule that a batch fails with its predecessor then has no exception. A write that arrives just after a batch
  without any change waits one more round trip, as every write did in 0.3.0.

`test_apply_no_refused_write_behind_a_write_that_changes_nothing` covers it.

That wait remains, and `tests/known_issues/test_unchanged_batch.py` is its expected failure. Planning ahead and answering `TIMEOUT` only when a later batch exists was considered again.
A planned failover fails such a confirmation too, so routed writes that now wait for the successor would get an unknown outcome.
