# The main job at full size, in 0.5.0

## The question

Where does the time go when ten replicas join a saturated cluster of about 20M documents under 15,000 writes/s, and how many
searches do twelve replicas then answer? [The run of 0.4.0](full-size-0.4.0.md) has the earlier answer. One machine cannot give it:
it has neither the memory for fifteen copies nor separate links. The smallest cluster that does has three voters, two replicas, a router
and a client. The ten new replicas are needed only for the last minutes.

## Before the speed work

Commit 8f3cca55, 18M documents, 8-core machines with AVX-512, one run. The spike was not measured: its command had an invalid flag, and the
cluster was given back before that was noticed. The run took 25 core-hours, 15 of them idle.

| Measure | Result |
|---|---|
| Bulk load | 24,400 documents/s |
| Four replicas from an idle primary: first stage; with a data directory | 23 and 26 s; 33 s. 4.6 GB on the wire, and the primary sent 292 MB/s. |
| A receiver's cores meanwhile | 30% idle, 17% first touches of pages, 22% filter indexes |
| 15,000 churn writes/s and 200 searches/s, before the sweep | All taken. `lookahead` 2.6 cores, searches 1.6, `pipeline` 0.6, `applier` 0.5, `graph-job` and `calibration` 0.4 each. |
| In the sweep | 11,500/s, and a p99 of 2.7 s. `graph-job` 3.0 cores, `lookahead` 1.8. |
| A replica's `applier` | 0.46 cores |
| A marketplace search at 19.25M, on a shared machine | 354,000 codes, against 66,000 in 0.4.0, because [far hits](far-hits.md) lead to scans |
