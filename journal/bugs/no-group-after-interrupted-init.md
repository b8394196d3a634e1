# Faults during `INIT`, or a clone, left voters without a group

**Found by** the random simulation (seed 11761 of release 0.4.0). 770ef112 and d1348dfd had narrowed it so that it drew none of these, or repaired them as an operator would.

| How it showed | Cause | Fix |
|---|---|---|
| The first voter lost its disk during `INIT`, a second `INIT` was interrupted, and the disk returned. The others "had lost their logs". | They were witnesses of the second cluster id only | Without any commit, a witness of either `INIT` counts: it has acknowledged no entry of both |
| The only entry of an interrupted `INIT` was damaged, and `INIT` was refused | Any log length counted as membership of a cluster | A damaged log that is too short for a record does not, and an intact voter coordinates |
| A clone at a voter's address had an uncommitted entry that its original had lost | Its log outranked all voters' | A moved directory is no witness, so only its committed entries count |

**Cost.** None.

**Tests.** `complete_the_first_of_two_interrupted_commands_when_its_disk_returns`, `accept_another_command_after_damage_to_the_only_entry` and
`form_a_group_beside_a_clone_with_an_entry_that_its_original_has_lost`. The random simulation draws all three again.
