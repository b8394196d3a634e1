//! Selects where vector tables keep their bytes.

use crate::write_buffer::WriteBuffer;
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::{fmt, io};

/// A shorter vector has no code, so every step of a traversal would read it from disk. In memory
/// it takes about as much space as a code would.
pub const MIN_DISK_VECTOR_BYTES: usize = 128;

#[derive(Clone, Debug, Default)]
pub enum StorageConfig {
    #[default]
    Memory,
    /// Each table keeps a file in `directory` and removes it when dropped. A checkpoint holds a
    /// hard link to that file, so it must be on the same file system.
    Disk {
        directory: PathBuf,
        write_barrier: WriteBarrier,
        /// Tables of shorter vectors stay in memory.
        min_vector_bytes: usize,
    },
    /// Like `Memory` until [`VectorTable::stop_storing`](crate::VectorTable::stop_storing).
    Remote,
}

impl StorageConfig {
    pub fn is_disk(&self) -> bool {
        matches!(self, Self::Disk { .. })
    }

    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Remote)
    }

    pub fn stores_on_disk(&self, vector_bytes: usize) -> bool {
        matches!(self, Self::Disk { min_vector_bytes, .. } if vector_bytes >= *min_vector_bytes)
    }
}

/// Blocks until every record applied so far is durable. It runs before vectors are overwritten in
/// a file, so that a redo can always repair them. The default does not wait.
///
/// Its clones also share the count of the bytes that wait for it, which bounds all tables together,
/// and the list of the buffers that hold them.
#[derive(Clone, Default)]
pub struct WriteBarrier(
    Option<Arc<dyn Fn() -> io::Result<()> + Send + Sync>>,
    Arc<AtomicUsize>,
    Arc<Mutex<Vec<Weak<WriteBuffer>>>>,
);

impl WriteBarrier {
    pub fn new(wait_for_log: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(wait_for_log)), Arc::default(), Arc::default())
    }

    pub(crate) fn register_buffer(&self, buffer: &Arc<WriteBuffer>) {
        let mut buffers = self.2.lock();
        buffers.retain(|other| other.strong_count() > 0);
        buffers.push(Arc::downgrade(buffer));
    }

    /// Includes the buffer of a dropped table until its flusher has ended.
    pub(crate) fn list_buffers(&self) -> Vec<Arc<WriteBuffer>> {
        self.2.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub(crate) fn get_buffered_bytes(&self) -> &Arc<AtomicUsize> {
        &self.1
    }

    pub(crate) fn wait_for_log(&self) -> io::Result<()> {
        self.0
            .as_ref()
            .map_or(Ok(()), |wait_for_log| wait_for_log())
    }
}

impl fmt::Debug for WriteBarrier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WriteBarrier")
    }
}
