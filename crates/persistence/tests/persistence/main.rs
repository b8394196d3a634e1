//! Tests of checkpoints and backups on real files, with a real store and log.

mod backup;
mod crashes;
mod damage;
mod fixture;
mod foreign_files;
mod restore;
