# Reads stalled a sliced record for minutes

Found by an independent check: large records. A regression of the fix of [bug 67](67-one-client-stalls-others.md).

**How it showed.** Replacing a text of 4 MB took 123 s in place of 2 s while two clients searched. With the readers on both followers, the primary lost its quorum.

**Cause.** A read examines the replaced documents under the read lock, for up to 600 ms. `apply` set the deadline of its next hold before it waited for that lock. So the hold had expired when it began, and wrote 16 terms.

**Fix.** A hold begins once `apply` has the lock, and lasts as long as the reads had it. Whatever they do, they then about double the record's time.

**Cost.** One slow reader lengthens the holds, and so delays other reads, at worst until the record ends.

**Test.** `hold_the_lock_for_as_long_as_the_reads_had_it` in `crates/state/src/slices.rs`.
