# Bug 51: many indexes got a node killed

Found by an independent check: stress.

**How it showed.** 256 tenant indexes of 2.1 MiB each took twice their `used_memory`. A disk-mode replica with 32 indexes and a slow disk was killed.

**Cause.** The last huge page of each table was resident but not counted. Each vector file had its own write buffer of 64 MiB.

**Fix.** Mappings below 32 MiB share a budget of 1/32 of `--max-memory` for partly used huge pages, and otherwise ask for small pages (`memory/src/huge_pages.rs`). Counting the whole page was rejected, because those tenants could then fill only half of the limit. All write buffers of a node share the 64 MiB.

**Cost.** Beyond the budget, small tables have more TLB misses. In 1 GiB, 8 mappings fit it.

**Tests.** `crates/memory/tests/huge_page_budget.rs`, and `bound_the_buffers_of_all_tables_together` in `crates/vectors/tests/table.rs`.
