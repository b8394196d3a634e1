# `backup create` reported a cancelled backup as created

Found by an independent tester (a model), whose part was the fixes of backups.

**How it showed.** A job deleted a name and created it again. Its backup was cancelled, another started before the next poll, and the command exited with 0.

**Cause.** It accepted the node's last success if that had its name, which the deleted backup had.

**Fix.** After another backup has started, the node's count of failures must also be what it was before the start.

**Cost.** A backup that succeeded has an unknown outcome if two others start within 100 ms, and the first fails.

**Test.** `test_report_no_success_of_a_deleted_backup_with_the_same_name`.
