# Keys that were imported from Redis expired wrongly, or were missing

Found by independent testers (models), whose parts were plain use and assumptions about other software.

**How it showed.** A second import kept an expiry time that the source had removed. Keys of a Redis Cluster followed the importer's clock. A replica that had never synced gave 0 rows and status 0, and a Redis at `maxmemory` gave `OOM`.

**Cause.** A row without an expiry time sent no command for it. The probe for `PEXPIRETIME` took `MOVED` for an old Redis. The role was not checked. Redis 7 refuses to queue even a read at `maxmemory`.

**Fix.** A copied hash without an expiry time sends `PERSIST`. Only "unknown command" means an old Redis. A replica without a link is refused. Redis is read without `MULTI`.

**Cost.** Each row of an export or a Redis is a transaction. A Redis hash and its expiry time come from consecutive commands, and not from one.

**Test.** The last four tests of `tests/interchange/test_import_redis.py`.
