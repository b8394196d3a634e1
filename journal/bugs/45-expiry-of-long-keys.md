# Bug 45: long keys that expired together blocked every write

Found by two independent checks: semantics, and stress.

**How it showed.** 260 keys of 1 MiB with one deadline, or 9,000-byte keys at the memory limit, made every later write fail, `DEL` included.

**Cause.** A step of expiry was bounded in keys only. It preceded the transactions of each batch, and alone exceeded the largest record.

**Fix.** Before the transactions, due keys are deleted only up to 256 KiB of keys and 2 MiB of documents, and are hidden otherwise. Hidden keys are deleted after the transactions, in a step that is bounded in bytes like the sweep's and always takes one key.

**Test.** `delete_long_expired_keys_in_small_records` in `crates/store/src/tests/memory_limits.rs`.
