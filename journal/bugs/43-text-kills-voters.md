# Bug 43: text killed every voter, at every restart

Found by an independent check: stress.

**How it showed.** In a cgroup of 1,280 MiB a load of 900-byte documents with unique words got the node killed below its limit. One `HSET` of 60 MiB of distinct words killed three voters with 1 GiB each. Each restart replayed the record.

**Cause.** Nothing was charged before the commit. The planner only asked whether the store was at its limit already. A term table of 48-byte entries doubled inside `apply` and held both copies, so one small write could add hundreds of MiB. A restart grouped up to 4 million distinct terms on each thread.

**Fix.**

- Growth is smooth, so it can be predicted. Entries lie in chunks without gaps. Only a table of 4-byte numbers doubles; it is rebuilt without its old copy, and counted at its largest size from the start. A posting list grows by at most 16 rows.
- Each changed document has a charge (`planner/src/charge.rs`): record bytes, and the memory that stays. A batch must fit the memory limit plus 64 MiB, and its peak must fit what the process has free. The peak has four copies of the record, the overlay and the growth.
- The charge of a text is first 38 times its length, which takes no time. Only if that would refuse the write are its distinct terms counted, by linear counting. So 60 MiB of one repeated word are accepted.
- A backfill charges each document in the same way, and waits at one that does not fit.
- The term batches of a load share 1/32 of the process's memory, and can end inside a value.

Splitting the table into 128 partitions was rejected. They fill evenly, so all double within 1% of the load, as the 64 stripes do.

**Cost.** A term lookup has one more cache miss. A term takes 61 bytes, where it took 56 to 112. A batch ends at 256 KiB of indexed text.

**Tests.** `charge_a_text_for_its_distinct_terms_in_each_index`, `pause_a_backfill_at_a_document_whose_terms_do_not_fit` and `add_no_more_than_one_batch_beyond_the_limit_while_terms_accumulate` in `crates/store/src/tests/memory_limits.rs`.
