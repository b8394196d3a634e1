# Bug 76: a slow but steady reader was disconnected

Found by an independent check: clients and connectors.

**How it showed.** A client that read 200 kB/s was closed for reading nothing within `--client-output-timeout-ms 3000`.

**Cause.** Linux reports a socket as writable only once a third of its send buffer, over 1 MB, is free.

**Fix.** `TCP_NOTSENT_LOWAT` of 128 KiB on client sockets makes progress visible in small steps. A reader must still free enough of its own receive buffer to open the window.

**Cost.** Replies that the kernel used to hold now count toward the client budget.

**Test.** `test_keep_client_that_reads_slowly` in `tests/server/test_pipeline_safety.py`.
