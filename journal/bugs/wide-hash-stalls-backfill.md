# The backfill of a very wide hash stalled writes

**Found by** a developer (a model), whose test of the backfill's memory was slow.

**How it showed.** `FT.CREATE` over three hashes of 400,000 fields took 11 s of CPU time, and another write waited for 13 s. Twelve hashes of 100,000 fields took 1.1 s.

**Cause.** A backfill first walks the payload tables, and visited a document for each of its slots. Within one step the stored document is unchanged, so each of 238 visits copied and charged all fields again.

**Fix.** A slot with the label of the preceding one is not visited. The pass over the keyspace follows in any case, so no document can be missed.

**Result.** The three hashes take 0.4 s of CPU time, and the twelve 0.3 s.

**Cost.** None. A fragmented payload is still visited once for each run of slots.

**Test.** `backfill_a_document_once_for_all_adjacent_slots_of_its_payload` in `crates/store/src/tests/payload.rs`.
