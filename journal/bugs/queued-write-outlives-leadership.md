# A queued write could outlive its leadership

Found by an independent check, by reading.

**How it could show.** The pipeline is blocked while its node loses the leadership and gains it again. Writes from the first leadership then run after those that another primary acknowledged meanwhile.

**Cause.** The queue was refused only if a new leadership could not begin.

**Fix.** The pipeline refuses all queued writes when its leadership has ended.

**Test.** None: no interface blocks that thread alone across two elections.
