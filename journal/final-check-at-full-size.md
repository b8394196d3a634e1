# The final check at full size

## The questions

1. Does the final code keep P1 to P5 with 18M documents on separate machines, while replicas join, and nodes are killed, paused, cut off, lose power, or return with an
   empty or an old disk? [The last history](faults-at-full-size.md#a-history-under-faults) had no old disk and compared no final answers.
2. What recall has each class of the marketplace workload after that churn?
3. What does a search cost in a spike now, and does each get a reply within 1 s?

One machine cannot answer them: it lacks the memory for the copies, separate links, and the cores. The first two need three voters, two replicas, a machine for the client and
the router, and space for the old disks. The third needs ten more replicas, for its last minutes.
