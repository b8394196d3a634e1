# A fatal signal did not end process 1, and three faults of the deployment files

Found by an independent tester (a model) of the code's assumptions, the last three by reading.

## How it showed

1. As the first process of a container, a node logged `fatal: SIGHUP` and served on.
2. A rolling update could stop a voter while another was down.
3. After a failed `verify`, the nightly job made no new backup.
4. `VecgraftNoPrimary` was silent when no node answered scrapes.

## Cause

1. The kernel discards a signal with the default action for the first process of a PID namespace, so the handler's `raise` did nothing.
2. With `podManagementPolicy: Parallel`, the StatefulSet controller replaces pods from the highest ordinal down and looks only at those that it has passed. Its deletions ignore the disruption budget.
3. `restartPolicy: OnFailure` repeats only the container that has failed.
4. A sum over no series is empty, and not 0.

## Fix

1. That process exits with 128 plus the signal's number.
2. The voters have `updateStrategy: OnDelete`, and the guide evicts them, which obeys the budget. `OrderedReady` would never start the second voter before `INIT`, and `maxUnavailable` needs a feature gate. A stricter readiness probe was written and dropped: a restarted voter does not serve before it has joined.
3. `restartPolicy: Never`, so each attempt begins with `create`.
4. The alert starts from `up`, and also fires if no target exists.

Cost: `kubectl apply` no longer restarts the voters.

## Test

`test_exit_as_the_first_process_of_a_container` in `tests/server/test_fatal_signals.py`, and the cases for `promtool` in `tests/server/test_metrics.py`. For 2 and 3, `tests/server/test_kubernetes.py` checks only the fields; neither has run on a Kubernetes cluster.
