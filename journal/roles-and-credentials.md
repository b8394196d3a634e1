# Roles, and credentials that change while a node runs

## Problem

One password served clients and nodes, so a storefront could send `FLUSHALL` or join as a node, and changing it stopped the cluster. The command table had a
required role that nothing enforced. In it, as in commit 7eba2d3, `FT.DROPINDEX … DD`, `FLUSHALL`, `FT.ALTER` and the aliases were `read-write`.

## Which role

The rule comes from a column that the table already had: a write that names its keys is `read-write`, and one on the keyspace or the catalog is `operator`. A unit test holds every entry to it.
`FT.CREATE` is on the operator's side because an index over all keys can take the memory of every node. The price is that a framework which creates its index needs an operator once.

Redis's ACL rules, with key patterns, were not considered for long: a search returns documents of any key under its index's prefixes, so patterns would have to filter hits and aggregations.

## Where it is enforced

In the connection, which nodes and routers share, directly after parsing. The alternative was to send the user along with each forwarded request and to check on the executing node. It would
put the users in one place, but a router has the nodes' secret anyway, and commands that a router answers itself would need a second check.

Three cases needed more than that one comparison:

- `WITHVERSION` parses its nested command itself, so it accepts only one of its own role.
- A transaction remembers the highest role that it has queued, and `EXEC` is checked against it. Otherwise a demoted user could execute a queued `FLUSHALL`.
- A removed user gets `NOPERM`, not `NOAUTH`. redis-py takes `NOAUTH` for a connection error and resends the pipeline, with its applied writes.

A connection holds its user, whose role is one atomic byte that a reload changes. A user is a name with one password, so deleting a leaked password ends the connections that used it.
Redis keeps them.

## Noticing a change

| Option | Result |
|---|---|
| `SIGHUP`, or a command | Needs a sidecar under Kubernetes, which only swaps a link |
| inotify, through `notify` | Watches an inode, so each of rename, link swap and network file system is a case of its own |
| Compare modification times | Misses a copy that keeps them |
| **Read the files every 250 ms and compare the bytes** | At most six small reads; one rule for all cases |

A change counts once two reads agree, because `command > users` first leaves an empty file, which is valid and would remove every user. The bytes that were compared are the ones that are parsed.
A pipe is read once: 0.3.0 accepts `--password-file <(command)`, and a second read would find it empty.

## Rotating the nodes' secret

| Option | Result |
|---|---|
| One secret on each line of the file | In 0.3.0 the whole file is the password, and `openssl rand -base64 64` writes two lines. Each half would become a password. |
| Remember the previous secret for a while | A node that restarts in between knows only one, and a leaked secret stays valid for that time |
| A second flag | Adding it needs a restart |
| A second accepted secret, and one proof | Three passes over all nodes, with an atomic swap of two files in the middle |
| **`FILE.next`, and a proof for each secret** | Two passes, the second a rename. Any two nodes that share a secret connect. The handshake grows by 32 bytes. |

Open links between nodes are not closed at a rotation: closing them all would start an election and move every stream.
