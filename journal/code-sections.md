# Codes as a snapshot section, and what the first stage costs

## Problem

A replica that serves before its vectors arrive cannot compute codes. At `3d7dd7d` it did so in three
places: for each vectors chunk, for the slots that a replacement quantizer's cursor passes, and in a
redo that began a quantizer. No digest covered a code, so one computed from an absent vector would
have cost recall silently.

## Codes of a replacement quantizer

| Option | For | Against |
|---|---|---|
| Fetch them as chunks when the switch is due | Only nodes without vectors pay | A second protocol that `apply` must wait for, and a torn copy inside a serving store |
| **The delta that moves the cursor carries them** (chosen, `8a9ba92`) | Every effect overwrites. A disk-mode node reads no vector for it. | Each replacement puts every code through the log once: 77 GB at 300M × 256 bytes (extrapolated), 4 KiB for each insert while it lasts |

Only the second was built. An idle step went from 4,096 to 1,024 slots, to keep its record under 400 KB.

A redo used to set the codes of a run's inserts first. That no longer works: a carried code can be older
than an insert of the same run, and a quantizer that the run begins would miss the inserts. It now
applies the deltas first. The last insert into a slot is then right under whichever quantizers remain.

A codes chunk names its quantizer by hash. A donor that has since dropped it sends an empty chunk, whose
upper bound makes the redo pass the switch.

## The digest

- **Over all slots, like the vector digest.** A checkpoint stores no codes, and the stale code of a freed
  or cleared slot cannot be computed again. Rejected; it covers live and dead slots.
- **Inside the link digest.** Version 1 logs and checkpoints fix that digest. So the code digests are in the
  delta and the header, and are unknown after version 1. Their first use then reads all codes once.

A graph that a node plans for itself keeps no digests, because the primary overwrites slots that it still
uses. Writing that down exposed a fault: such a graph kept the old code of a dead node whose slot the
primary had cleared, and after a promotion its own checkpoint would have failed the digest.

I first left the code digests out of the primary's check of a proposal, to save encoding each insert once
more. The test that mutates records showed that a record could then commit and not apply.

## Tables without codes

A `FLAT` or small table has no codes, and every search of it reads many vectors. Its vectors stay in the
first stage.
