# One table of thread roles

## Problem

Nine crates created threads, pools and runtimes, and two set priorities. No file said which threads a
node has. A new thread inherits its creator's niceness, and an unprivileged process cannot lower it
again, so a priority could depend on who came first. The thread that flushes a table's vectors starts
with the first write, and a thread that frees a large value starts wherever that value is replaced.

## Options

These were compared by reasoning. None was measured.

| Option | Outcome |
|---|---|
| The server creates every pool and passes handles down | Rejected. A table of `memory` would need a handle in order to prefault, and so would every constructor above it and every test. |
| Start all threads at startup | Rejected. Flushers, trainings and connections come and go with tables and syncs. |
| **A low-level crate with a table of roles** | Chosen. A caller names a role, and gets its name, priority and count. |

A low-priority thread hands the creation of any other thread to a `spawner` thread, which starts
before the first thread lowers its priority. It is a rayon pool of one thread, because `install`
accepts a closure that borrows, which scoped threads need.

## Priorities

The priorities are those that [the sync](sync-yields-to-clients.md) and the commit path already had.
The intended order is commit and stream, then searches, then sync and background work. It has two exceptions:

- Checkpoints, calibration and the export of documents take the publish lock. If one were preempted
  inside it at low priority, every write would wait. They limit their own share of the CPU instead,
  as training does with a quarter of the cores.
- On a read replica the applier and the log writer preempt searches, but the runtime that receives
  the stream does not. Changing that, or the priority of training, needs a measurement.

Helper threads keep their creator's niceness on purpose: building indexes is background work in a
sync, and the only work in a restart.

## Enforcement

Clippy's `disallowed-methods` has no exception for tests. So the list is in `crates/threads/clippy.toml`,
and CI applies it in a second run without tests and tools. It cannot see `spawn_blocking` on a shared
runtime from a low-priority thread; `tests/server/test_threads.py` reads `/proc` during a sync for that.
