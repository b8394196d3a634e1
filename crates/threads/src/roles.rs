//! Every kind of thread in a node: its name, priority, count and job.

use crate::Count::{Dynamic, Fixed, PerCore, PerWorkers};
use crate::Priority::{Background, Commit, Inherited, Normal};
use crate::ThreadRole as Role;

/// Raft. Two threads, so that one slow task does not delay a heartbeat.
pub const CONSENSUS: Role = Role("consensus", Commit, Fixed(2));
/// One plans and proposes batches of writes, and the others help with a large one. As a member of
/// their pool, it need not wait for one to wake, or to get a core from a search.
pub const PIPELINE: Role = Role("pipeline", Commit, PerWorkers(1));
/// Neighbor searches for the next batch, whose plan waits for those that have begun.
pub const LOOKAHEAD: Role = Role("lookahead", Commit, PerWorkers(1));
/// Waits for each batch to be committed and applied, and answers its writes.
pub const REPLIER: Role = Role("replier", Commit, Fixed(1));
/// Writes and fsyncs the log.
pub const LOG_WRITER: Role = Role("log-writer", Commit, Fixed(1));
/// One applies committed records, and the others help with a large run. In `WORKER`, its jobs would
/// wait behind those of a plan while it holds the publish lock.
pub const APPLIER: Role = Role("applier", Commit, PerWorkers(1));
/// Exchanges exact distances and vectors with other nodes, on half of the cores and at most 8. A
/// request costs a fraction of a search and lets another node finish one, so it preempts searches.
pub const HOLDER: Role = Role("holder", Commit, PerCore(|n| n.div_ceil(2).min(8)));
/// Passes a router's writes to the primary. Each write wakes it three times.
pub const WRITE_RELAY: Role = Role("write-relay", Commit, Dynamic);
/// The stream and the topology. Two threads, so that one can block in the log. A forwarded search waits
/// for the lag of both of its nodes.
pub const REPLICATION: Role = Role("replication", Commit, Fixed(2));

/// The global rayon pool, for the parallel work of threads without a pool of their own.
pub const WORKER: Role = Role("worker", Normal, PerWorkers(1));
/// Delete repair, audits and replacement codes. No plan waits for them unless they fall far behind.
pub const GRAPH_JOB: Role = Role("graph-job", Normal, PerWorkers(1));
/// Client connections and their searches, `--threads` of them.
pub const CLIENT: Role = Role("client", Normal, Dynamic);
/// Reads that are slow, or wait for the disk or a holder.
pub const READ_POOL: Role = Role("read-pool", Normal, Dynamic);
/// Takes the publish lock to copy documents, and paces itself.
pub const CHECKPOINTER: Role = Role("checkpointer", Normal, Fixed(1));
/// One copies and hashes a backup, takes the publish lock and paces itself. Two more send its requests.
pub const BACKUP: Role = Role("backup", Normal, Fixed(2));
/// Takes the publish lock to measure recall, and paces itself.
pub const CALIBRATION: Role = Role("calibration", Normal, Fixed(1));
/// Trains one quantizer. In `WORKER`, the pipeline's jobs would wait behind it.
pub const TRAINING: Role = Role("training", Normal, PerWorkers(4));
/// Purges segments, and takes the lock that an append needs.
pub const LOG_MAINTENANCE: Role = Role("log-maintenance", Normal, Fixed(1));
/// Empties one table's write buffer. `apply` waits while that is full.
pub const VECTOR_FLUSHER: Role = Role("vector-flusher", Normal, Dynamic);
/// Frees one large value. `munmap` holds a lock that page faults can need.
pub const DROP: Role = Role("store-drop", Normal, Dynamic);
/// Returns freed memory to the kernel.
pub const ALLOCATOR: Role = Role("allocator", Normal, Fixed(1));
/// Writes log lines to a standard error that can block. A regular file needs no such thread.
pub const LOG_OUTPUT: Role = Role("log-output", Normal, Dynamic);
/// Creates the threads that a `Background` thread asks for.
pub(crate) const SPAWNER: Role = Role("spawner", Normal, Fixed(1));
/// Copies documents for a sync under the publish lock, on half of the cores and at most 8. It sleeps whenever
/// `apply` has that lock, so it must preempt searches.
pub const TRANSFER_EXPORT: Role = Role("transfer-export", Commit, PerCore(|n| n.div_ceil(2).min(8)));
/// One incoming connection, which sends a manifest or graph headers, or becomes `TRANSFER_DONOR`.
/// A chunk stays in one core's cache, and blocking delays no other connection.
pub const TRANSFER_SERVE: Role = Role("transfer-serve", Normal, Dynamic);

/// One connection that sends chunks, as a donor or a relay. It must not preempt `TRANSFER_FETCH`.
pub const TRANSFER_DONOR: Role = Role("transfer-donor", Background, Dynamic);
/// One connection that loads chunks. The machine may also run a serving node.
pub const TRANSFER_FETCH: Role = Role("transfer-fetch", Background, Dynamic);

/// Loads a checkpoint. With 8 threads more than cores, the disk stays busy while all cores decode.
pub const RESTORE: Role = Role("restore", Inherited, PerCore(|n| n + 8));
/// Builds key tables and filter indexes, on all cores: the links and codes that arrive meanwhile
/// need little CPU time.
pub const INDEX_BUILD: Role = Role("index-build", Inherited, PerWorkers(1));
/// Reads the next entries during a redo, and while a backlog is applied.
pub const REDO_READER: Role = Role("redo-reader", Inherited, Fixed(1));
/// One concurrent direct write of a flush.
pub const VECTOR_WRITER: Role = Role("vector-writer", Inherited, Dynamic);
/// Takes the page faults of a growing table before its writer does.
pub const PREFAULT: Role = Role("prefault", Inherited, Dynamic);
/// Reads the input of `vecgraft import` or `vecgraft export` while the main thread writes.
pub const BATCH_READER: Role = Role("batch-reader", Inherited, Fixed(1));
