# A retried checkpoint lacked a vector file's header

**Found by** an independent check of the operator's tools, on a thin volume whose pool was full for a moment.

After `SAVE` had succeeded and purged the log, the node never started again. The cause, the fix and the
test are those of [failed checkpoints](50-failed-checkpoints.md).
