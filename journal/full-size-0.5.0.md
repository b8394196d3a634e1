# The main job at full size, in 0.5.0

## The question

Where does the time go when ten replicas join a saturated cluster of about 20M documents under 15,000 writes/s, and how many
searches do twelve replicas then answer? [The run of 0.4.0](full-size-0.4.0.md) has the earlier answer. One machine cannot give it:
it has neither the memory for fifteen copies nor separate links. The smallest cluster that does has three voters, two replicas, a router
and a client. The ten new replicas are needed only for the last minutes.
