# Faults, recall and backups at full size

## The questions

1. Does a cluster of 18M documents keep P1 to P5 on separate machines, while nodes are killed, paused, cut off and lose power? No such history has passed yet.
2. What recall has each class of the marketplace workload at that size, and can calibration still make searches exact?
3. Does a restored backup of that size equal its source at one position?
4. Does every search get a reply within 1 s in a spike, also when a donor or the primary is killed at the peak?

One machine cannot answer them: it lacks the memory for the copies, separate links, and the cores. The first three need three voters, two replicas and a
machine for the client and the router. The fourth needs ten more replicas, for its last minutes.
