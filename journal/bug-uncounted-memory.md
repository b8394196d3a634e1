# Two kinds of memory that no budget counts

Noted during the fixes of [bug 43](bug-43-text-kills-voters.md) and the other memory bugs. Open.

**How it shows.** After heavy churn a node of 1 GiB can refuse writes with `OOM` below `--max-memory`. And the process can briefly exceed
its client budget by the replies of one batch: 16 MiB, plus those of one transaction.

**Cause.** The allocator can keep 150 MiB or more unused. The replies of reads inside a writing transaction are charged while they
are built and once their connection has them, but not in between.

**Fix.** None was tried.

**Test.** None. The first depends on the allocator's state after a long load. For the second, one transaction with 200 MiB of replies
got `OOM` under a budget of 16 MiB and stayed within 64 MiB, so a single client does not show it.
