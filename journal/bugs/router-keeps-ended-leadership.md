# A router refused every node after a short loss of the quorum

After both followers had paused for 0.7 s, a router reported "it has another history" of every node until it was restarted. An independent check found it, and no release had it.

**Cause.** A router counts each acknowledged position toward the leadership of its write link, so that it never follows an old disk that lacks the write. A failed batch
begins a new leadership on the same node, which takes over the queued writes. Their positions lie beyond the end of the link's leadership, so the router held a history that no node had.

**Options.**

- Refuse the queued writes at every end of a leadership. A thread that is preempted between its check and its submission would still slip one through.
- Accept any later lineage whose position has passed the acknowledged one. An old disk that takes enough new writes would pass too.
- **Chosen:** each reply says whether the link's leadership is still the node's latest, which is read after the writes have finished. Otherwise the router leaves the position to its next poll.

`test_serve_after_the_primary_has_restarted_its_leadership` covers it.
