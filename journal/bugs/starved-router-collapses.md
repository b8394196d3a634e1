# A router that lacked CPU time answered almost nothing in time

**Found by** run A of [the full-size runs](../full-size-0.5.0.md), whose router lost 55% of its CPU time. Partly fixed.

**How it showed, small.** A router with one event loop in a cgroup with 20 or 30% of a core, 1,536 connections, 16,500 searches/s and 2,000 writes/s. The nodes were mostly idle.

**Causes.**

- A router had no queue of its own. Searches waited in socket buffers and among runnable tasks, where no rule saw them, so none was refused.
- A link's socket waits its turn among the ready ones. Its replies then looked like silence, and each batch went to a further node.
- While all links were silent, every connection woke every 10 ms, twice.

**Fix.** A loop sends 256 reads for each poll of its sockets. The others wait in the queue that a node's searches use, and a refusal there covers the whole batch.
A link with unread bytes is not silent. A batch without a node retries after a quarter of its age.

| Reads for each poll; one run each, at a load average of 200 | 30% of a core: timely/s; slowest reply; slowest write, s | 20% |
|---|---|---|
| Before | 730; 2.3; 5.8 | 190; 10.5; 6.4 |
| No bound, with the other changes | 950; 1.4; 4.6 | 110; 16.5; 9.1 |
| 768 | 1,010; 2.1; 0.8 | 220; 2.0; 4.8 |
| **256** | **6,060; 0.75; 0.5** | **40; 1.5; 5.9** |
| 64, at a load average of 150 | 1,540; 0.65; 0.7 | |

**Wrong guess: a refusal is much cheaper than forwarding.** Most of the cost of both is the visit to the connection. With 64, the loop refused nine searches of ten and stayed saturated.
Refusing only the first search of a batch was worse still, because each of the others queued again.

**What remains.** At 20%, reading and refusing alone exceed the CPU time. A router that can just keep up by forwarding everything late may now refuse instead.
Run A's machine also carried all client traffic through a tunnel, whose losses would explain replies that were missing for 30 s. That was not reproduced.

**Tests.** `queue_routed_searches_beyond_those_of_one_poll` and `report_unread_input_without_consuming_it`.
