# Voters that had taken one another's addresses did not resume

**Found by** an independent tester (a model), as a lead.

**How it showed.** Two of three voters restarted with each other's directory, as pods do that get each other's addresses. All three waited
with "the voters have lost their logs", also after the directories were swapped back.

**Cause.** Half of the voters must be witnesses. A moved directory counted only at an address that was new to the cluster.

**Fix.** Each moved directory counts once, wherever it is. The exception is a single one at a voter's address: had it been moved there,
that voter's own directory would have moved too. It is probably a copy of another voter's, and proves nothing more than its original.

**Cost.** Two copies of one voter's directory count as two witnesses. They did so before at new addresses, and they are old disks.

**Tests.** `test_resume_after_voters_have_taken_the_addresses_of_one_another` in `tests/failover/test_new_group.py`; `formation_rules_tests.rs`.
