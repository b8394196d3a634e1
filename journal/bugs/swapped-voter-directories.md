# Voters that had taken one another's addresses did not resume, or formed a second cluster

**Found by** two independent checks (history and operator).

**How it showed.** Two of three voters restarted with each other's directory, as pods do that get each other's addresses. All three waited
with "the voters have lost their logs", also after the directories were swapped back. If the two were the first voters of a cluster that had
grown to five, and still had their first `--voters`, they formed a second cluster without the latest writes, and nothing fenced it.

**Cause.** Any change of a directory's address was a move, after which the flags replace the stored voters. And a moved directory counted
as a witness only at an address that was new to the cluster.

**Fix.**

- With an unchanged `--voters`, another address is no move. The directory keeps its membership, like an old disk of the voter at that address.
  A formation asks all stored voters and takes the latest log, so it does not matter which of them has it.
- With other flags, each moved directory counts as one witness, wherever it is. The exception is a single one at a voter's address: had it been
  moved there, that voter's own directory would have moved too. It is probably a copy, and proves nothing more than its original.

The second rule came first, and fixed only the outage.

**Cost.** A copy of one voter's directory at another's address can count as a witness, as that voter's own old disk does.

**Tests.** `test_resume_after_voters_have_taken_the_addresses_of_one_another` in `tests/failover/test_new_group.py`;
`test_form_no_group_of_first_voters_that_have_exchanged_their_disks` in `test_stale_flags.py`; `formation_rules_tests.rs`.
