# Readiness without a primary

**Problem.** A replica learns its lag from the primary. Five seconds after the quorum was lost, every replica failed `/ready` and left Sentinel discovery.

A node without a primary already probes all nodes that it knows, and gets their statuses. So the rule needs no new message.

| Option | Verdict |
|---|---|
| Always ready without a primary | A replica that is cut off alone would keep its traffic, and grow stale beside a healthy cluster. |
| Ready while it reaches a node, and none has a higher position | A primary that dies under load leaves its last records on some nodes only, and no one assigns a new upstream node. One surviving voter that is a record ahead would make all replicas unready. |
| **The same, but the other node must serve, and its data must be over 1 s newer** | Chosen. A restarted voter does not count, because it answers no search until a quorum returns. |
| Stream from the most current node | It would bring a stale replica back, but needs a tree without a primary. Not built. |

**Wrong guess: both sides know each other.** The primary drops a paused replica from its list, and the others then forgot it. After the primary's loss the stale replica was
behind, and the current one reached no node, so neither was ready. A node now keeps an omitted address for 60 s.
