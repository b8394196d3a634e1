# A resent `FT.CURSOR READ` skips a page

Found by an independent tester (a model) of clients and connectors. Fixed.

**How it showed.** A node or router was paused for 7 s while a default redis-py client read a cursor. The client got 900 of 1,000 rows, and no error.

**Cause.** redis-py resends a command on a new connection after 5 s. The process ran both reads, and the id was the same for all pages.

**Fix.** The low 8 bits of the id number the pages. An earlier id gets an error, except on the connection that read last: that one has lost no reply. The cursor stays open, so a late read from the closed connection does no harm.

| Other option | Why not |
|---|---|
| Skip the read if its connection is closed | The pause can also come between the read and its reply |
| Send the last page again for its id | A program that keeps the first id, which works in Redis and in 0.4.0, would get one page without end |
| Refuse every earlier id | It breaks such programs even on one connection |

**Cost.** A program that keeps the first id and changes its connection gets an error; the changelog has the step. redis-py, redisvl and node-redis return the id of each reply. After a lost reply the client must repeat the aggregation.

**What remains.** A program that itself repeats a read on the same connection, after a timeout of its client, skips a page: it looks like one that keeps the first id. This was read, not run.

**Test.** `test_skip_no_page_of_a_cursor_whose_read_is_resent` in `tests/test_aggregation.py`.
