# Rolling upgrades: a version range, a cluster version and numbered fields

## Problem

Up to 0.3.0 the handshake required equal wire versions, and every writer emitted the newest format. So each
release stopped all voters, and its first record ended the option of a rollback. Messages were postcard, which
has no field numbers, and three of them were openraft's own structs: an update of that crate could change the
wire without any change here. Only the release before an upgrade can prepare for it, so this had to be in 0.4.0.

## One number

etcd runs a mixed cluster at the lowest version of its members, and raises that through Raft by itself once all
members have the new one. vecgraft takes the version in the log, but an operator raises it: an automatic raise would
end the rollback at the moment when the last node starts the new release, before anyone has seen it under load.

| Where the version lives | Result |
|---|---|
| In the entry header | Consensus would have it, but a checkpoint and a snapshot have no header, and the planner would need a second source. |
| A new field of the catalog | Every store has it, but the former release could decode the raising record, and would need a check of its own. |
| **In the catalog in memory, and stored as the format version of the record or manifest that holds it** | Chosen. No byte is added, and the raising record is the first that the former release cannot read. The check for a later record existed already. |

Each node copies the applied version to two places. The transport raises the lower end of its range, so a former
release is refused in the handshake, with both ranges in the message, instead of failing on each snapshot.
The consensus state takes it as its format version, and a start reads that file before it changes any other.

Routers are not in the list of nodes. The primary therefore keeps an entry for each open connection whose dialer has an
earlier release, which covers routers and nodes that have not reported yet. In a cluster of one release that list is empty.

`UPGRADE FINALIZE` takes no number. Its target is the highest version of any node, not the primary's own: a primary that was
forgotten would otherwise reply with success.

## The handshake

The preamble keeps its six bytes, with the width of the range beside the TLS bit. With a seventh byte, 0.3.0 would close a
socket with unread data, and the reset could overtake the preamble that explains the refusal. Both preambles are a part
of the HMAC challenge.

## The encoding

The sizes are estimates from the field names and typical values of one `NodeStatus`. A primary sends up to 15,000 of them a second.

| Option | Bytes | Assessment |
|---|---|---|
| postcard | 100 | No field can be added. |
| MessagePack or CBOR through serde, with field names | 750 | No annotations, but seven times the traffic, and a rename in the code changes the wire. |
| prost | 150 | Needs a second set of types, and a conversion for each. |
| **minicbor**, with `#[n(index)]` on the existing types | 130 | Chosen. A byte string is one copy, as in postcard, so records use it too. |

Holder requests and forwarded reads and writes stay in postcard: there is one for each search, and the connection's version
covers them. openraft's `serde` feature is off, so its types cannot reach the wire by mistake.

**What failed.** The enums were first `#[cbor(flat)]`, which saves a byte. The library's documentation says that a unit variant
may gain optional fields, but the decoder of a flat enum does not skip them, and misreads the rest of the message. A test that
decodes each of two generations of a type with the other found that.

## A planned stop under load

`bench upgrade` on saturated cores showed a primary that took the full 4 s between `SIGTERM` and its handover. It waits that long for the
pipelines of its own clients, which would otherwise be resent, and it held back all other writes meanwhile, a router's too. So one slow
client of the primary could stall every client of every router. A router resends only the writes that were refused, and needs no such
wait. Its links now pause after the clients' pipelines have ended, for one commit. In a later saturated run the three handovers
came 1.6 to 3.3 s after their signals, and the router's longest gap in writes was 446 ms.

The first run, on 3 cores, and one on a machine with a load average above 100 had gaps of 8.7 s and 36 s at the router. Its clients' writes
waited seconds and reached their 10 s timeout there, so those runs measure overload; the cause of the 36 s was not isolated.
[Upgrades](../docs/upgrades.md#what-is-tested) has the later runs. Functions of minicbor had 0.2% of the CPU samples of one small run.

## Testing without a next release

A second release build would double the build time of the tests. The failpoint `next-version` adds one cluster version instead,
in which the header words of a record and the bodies of a manifest and a state file are inverted. A writer that ignored the
cluster version would make the rollback fail. The failpoint adds no message: unit tests cover added fields, and files of
golden bytes pin each message of version 4.
