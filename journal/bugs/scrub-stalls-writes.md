# A memory check stalled writes while it read a graph

Found by reading the code.

**How it showed.** After a new node had rejected a snapshot, every serving node held its apply gate while it hashed all links and codes of a graph. Writes waited for a time in proportion to the graph.

**Cause.** The digests are sums over all slots, and were only comparable at one position.

**Fix.** The scrub reads 32,768 slots for each hold of the gate. Between the steps, `apply` subtracts and adds the hashes of those slots that it changes and the scrub has read (`graph/src/scrub.rs`).
A change of the quantizer restarts it. Only after a mismatch is the graph read as a whole, as before, so an error in the sums could stall a node but not condemn it.

**Cost.** One uncontended lock for each applied delta. During a scrub, changed rows are hashed twice more. The documents of a stripe are still read in one hold.

**Test.** `scrub_in_steps_between_deltas_and_find_only_damage`, and `tests/test_damaged_donor.py`.
