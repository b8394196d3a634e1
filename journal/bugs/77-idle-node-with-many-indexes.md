# Bug 77 (part): an idle node with 1,024 indexes was busy

Found by an independent check.

**How it showed.** It was reported as one core. With 1,024 dropped indexes that still held vectors, the pipeline took 40% of a core even after their reference counts were sorted, and 5% with live ones.

**Cause.** Every 10 ms the pipeline asked each table for work, and counted a dropped table's references by a linear search in each stripe.

**Fix.** The search is binary. While no record is applied, no key is due and no training runs, the tables are examined four times a second.

**Cost.** Work that a limit paused resumes up to 250 ms later.

**Test.** `examine_idle_tables_again_after_a_record_or_a_deadline` in `crates/store/src/tests/memory_limits.rs`.
