# Roles and diagnostics

## Problem

One password let a shop's front end run `FLUSHALL`, and nothing showed which queries were slow.

## Roles

| Option | Result |
|---|---|
| Redis's ACL rules, with command and key patterns | Not built. An index spans keys, so a key pattern does not limit a search. |
| Users in the replicated log | Not built. A process must authenticate clients before it has any data, and a router has no log. |
| A file of names, passwords and three fixed roles | Chosen. A change needs a restart. |

The password of `--password-file` remains the nodes' secret and the password of the operator `default`, so existing
deployments work unchanged.

## Diagnostics

`SLOWLOG` has Redis's format and holds reads only. A write's time belongs to its batch, and the primary already logs
slow writes. A router logs the time until a node's reply, so one log covers the cluster.

`redis_exporter` reads the key count only if the `db0` line of `INFO` also has `expires` and `avg_ttl`, so both were added.
That comes from its source; the exporter did not run here.
