# Three more ways in which the client budget made redis-py repeat writes

Found by an independent check: large records. The budget was 128 MiB.

| How it showed | Cause | Fix |
|---|---|---|
| `HINCRBY` and a search of a million hits: the counter was 11 | The reservation was the size before encoding, so the encoded reply evicted its own client | It is an upper bound of the encoded size. Reservations also leave 1/32 of the budget for the next small buffer. |
| 4,000 transactions, of which the last 1,000 read 500 KB each: the counter was up to 42,675 | The small replies had opened the window to thousands, and a result under 1 MiB had no reservation | The window is at most one transaction for each MiB of 3/8 of the budget. A read of over 1 KiB that still finds no room becomes `OOM` inside the reply to `EXEC`. |
| A pipeline of 14 MB timed out while another client held 64 MiB of replies | All read-ahead stopped at 3/8 or half of the budget, whoever used it | A pipeline that writes may read ahead into 3/8 of what the other buffers leave, up to 3/4 of the budget |

A share for each connection was rejected on paper: eight bulk loaders would fill 83% of the budget.

**Cost.** With 128 MiB, a connection has at most 48 transactions in flight that both read and write. That was not timed.

**Tests.** The last four of `tests/server/test_owed_replies.py`.
