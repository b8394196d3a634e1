# A forwarded search got its `TIMEOUT` twice

**Found by** an independent tester (a model) of the clients.

**How it showed.** On a busy node with a replica, a costly search with `TIMEOUT 500` had its reply after 1,010 ms, and ran on both nodes.

**Cause.** After any error of the peer, the search began again on its own node with a new deadline.

**Fix.** The end of a `TIMEOUT` on the peer is the reply. After any other failure, the time on the peer counts toward the deadline.

**Test.** `test_spend_the_timeout_of_a_forwarded_search_once`.
