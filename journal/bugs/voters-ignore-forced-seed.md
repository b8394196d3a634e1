# Superseded voters formed a group although their seed had been forced

**Found** while reproducing [a wrong reply of `WAIT`](wait-counts-forced-history.md).

**How it showed.** A replica was down while the voters were replaced, and was then forced. The new voters restarted, with that replica in their
`--replica-of`. They polled it, formed a group all the same, and acknowledged writes on a healthy network. Neither primary ever yielded.
A follower that polled the forced primary never verified its store, so a group of two could also refuse all writes.

**Cause.** Only the forced node made contact, and only with the voters that it knew. A voter without a leader probed other voters, and never its seeds.

**Fix.** It probes its seeds too, and ignores each that knows of no later forced history of its own cluster. One that does counts like any other node:
a primary is obeyed, and a replica's commit prevents the formation and names the forced primary. Counting every seed was rejected, because
a removed node that leads on an old disk [must not be asked](identity-follow-ups.md).

**What remains.** Voters that have a leader probe nobody, and [a forced node that nobody reaches](14-abandoned-writes.md) stays unknown.

**Cost.** A seed that neither answers nor refuses adds 0.6 s to a restart of all voters.

**Tests.** `test_form_no_group_while_a_seed_knows_of_a_force` in `tests/failover/test_forced_histories.py`, and
`follow_a_forced_seed_that_has_never_heard_of_this_voter` in the simulation.

## A seed under another name

**Found by** an independent check of consensus and membership.

**How it showed.** With `localhost` in `--replica-of`, where the forced node advertised `127.0.0.1`, the superseded voter led again. Both acknowledged writes.

**Cause.** A seed may be an alias for the topology client. Consensus refuses a node that advertises another address than the dialed one, because of stale DNS records,
and so took such a seed for a silent one.

**Fix.** The network remembers the advertised address from that refusal. For a seed that was never a voter's address, the call is repeated there: in the recovery of a
voter, in `FAILOVER FORCE`, in a forced primary's announcements, and in the checks of an empty node. Raft and formations still accept only the dialed address.

**Cost.** One more handshake for each such call.

**Tests.** The `localhost` cases of `test_form_no_group_while_a_seed_knows_of_a_force`, and `test_announce_a_force_to_a_seed_with_an_alias`, in the same file.

## An inherited alias

**Found by** an independent check of the fixes for reused addresses and aliases.

**How it showed.** After a force, the leadership moved to an added voter, or the forced node restarted with other flags. The superseded voter, which was known only by an
alias, returned and acknowledged writes beside the new primary.

**Cause.** The alias was in `superseded_voters`, but a node resolved only its own current seeds.

**Fix.** It resolves superseded voters too. A successor cannot tell an alias from a voter's name with a stale DNS record, so the reply of a node with another address no
longer ends the contact. That had also been wrong for a load balancer, whose first backend ended it for all.

**Cost.** An alias stays in the list for good, like a lost voter's address: a refused handshake and a probe every 250 ms.

**Tests.** The `flags` and `primary` cases of `test_announce_a_force_to_a_seed_with_an_alias`, and `test_announce_a_force_to_each_node_behind_an_alias`.
