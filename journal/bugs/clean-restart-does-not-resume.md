# With one voter down, a clean restart of another stopped writes

**Found by** independent testers (models), on histories and on consensus.

**How it showed.** The voter rejoined as after a crash, which needs the third one: just after a partition, during a pause of the primary, or whenever it had been added again after a force.

**Cause.** It sent its session over a standing connection that could be broken, and waited 0.6 s. And the leader took any term above the session's for a promise to a later formation, also one from an abandoned history.

**Fix** (`resumption.rs`). The voter pings over a new connection until the leader answers, and then sends the session once; a repeated message could revive an id. The session names the voter's term at the stop, and only a higher generation ends it.

**Cost.** `SIGTERM` takes up to 6 s longer while the primary is silent.

**Tests.** `test_resume_after_a_clean_stop_during_a_pause_of_the_primary`; `resume_a_voter_that_has_promised_a_later_term_in_an_abandoned_history`.
