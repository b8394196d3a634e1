# Bug 73: unfinished handshakes kept nodes out

**Found by** an independent check that tested resource limits.

**How it showed.** A program without the password opened 1,000 connections a second and sent one byte on each. A new replica then
needed 4 to 17 s to serve one key.

**Cause.** At 256 unfinished handshakes a node refused every new connection, and each kept its place for 3 s.

**Fix.** A new connection evicts the oldest handshake of the host that has the most (`transport/src/handshake_limit.rs`). A node on
another host is therefore never evicted by such a flood, and one on the same host has the time in which 256 more arrive.

**Tests.** Those in that file, and `admit_a_node_although_unfinished_handshakes_have_reached_the_limit`, which replaces the test
that required the refusal.
