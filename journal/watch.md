# `WATCH` without state on the primary

## Problem

A `WATCH` must never miss a change. Through the router it is answered by any node, and its `EXEC` goes to a primary that may be another one by then.

| Option | Result |
|---|---|
| Register the keys on the primary, as Redis does | It needs a session for each routed client, and its cleanup. |
| Compare a digest of the document | It misses a key that was changed and changed back, or created and deleted. |
| Store a position in each document | About 5 bytes for each document and write, and a tombstone for each deletion. |
| A hash table of the last position of recent keys | A cache miss on each write, also if nobody watches. |
| A ring of the last 262,144 written key hashes | Chosen. A write appends 16 bytes. A check reads the entries since its `WATCH`. |

The connection keeps the position of the `WATCH` and the number of its keys that existed, and sends both with the transaction. The count covers
expiry, `FLUSHALL` and `DD`, which hide keys without writing them. A position before the ring's start aborts. The ring starts anew at each
leadership, and whenever a record does not continue the planner's last one, so a failover or a lost speculation can only cause a retry.
