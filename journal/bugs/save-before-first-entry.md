**Fix.** The snapshot becomes the node's store only once the log holds that entry.

The first fix made `SAVE` and `BACKUP` wait for the entry, and left three other users of the same state. The automatic first checkpoint was
unusable until the entry arrived, but counted as done, for `SIGTERM` too. `FAILOVER FORCE` refused a node that served. And by reading, a voter
could take itself for caught up and end its stream, again and again, while a large entry was in transit.

**Cost.** A replica of an idle primary serves only once its stream has begun, as one of a busy primary always did.

**Test.** `tests/test_first_entry.py`, whose proxy blocks the stream alone.
