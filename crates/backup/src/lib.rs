//! Incremental backups in a repository: a prefix in S3-compatible storage, or a directory.
//!
//! ```text
//! backups/NAME     a manifest: the files of a data directory, each as a list of blocks
//! blocks/HH/HASH   up to 4 MiB of a file, named by its SHA-256
//! locks/KIND-ID    one for each running backup or garbage collection
//! ```
//!
//! Invariant: a manifest is written only after all of its blocks, and names every block that a
//! restore needs. So no backup depends on another's manifest.

mod create;
mod destination;
mod directory;
mod lock;
mod manifest;
mod progress;
mod repository;
mod restore;
mod retention;
mod service;
mod storage;
mod upload;
mod verify;

pub use create::BackupSource;
pub use destination::{RepositoryAccess, RepositoryOptions};
pub use manifest::BackupSummary;
pub use progress::Progress;
pub use repository::{Repository, describe_error, get_runtime};
pub use restore::restore_backup;
pub use retention::{ListedBackup, collect_garbage, delete_expired_backups, list_backups};
pub use service::{BackupService, BackupState, BackupStatus};
pub use verify::verify_backup;
