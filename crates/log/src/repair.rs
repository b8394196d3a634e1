//! Resumes a log after an I/O error, such as a full disk, without a restart of the process.
//!
//! Invariant: a failed fsync is never just repeated, because the kernel may have dropped the data and
//! would then report success. The files are cut back to the last durable entry, and the later entries
//! are written again from memory. The log accepts changes only after that has succeeded.

use crate::LogError;
use crate::recovery::find_end;
use crate::segment::{FIRST_FRAME_OFFSET, SegmentId};
use crate::state::{Shared, State};

impl Shared {
    /// Returns true once the log accepts changes again, or false once it is closing.
    pub fn repair_until_closed(&self) -> bool {
        loop {
            let mut state = self.state.lock();
            let is_open = |state: &mut State| !state.is_closing;
            let interval = self.options.repair_interval;
            (self.write_requested).wait_while_for(&mut state, is_open, interval);
            if state.is_closing {
                return false;
            }
            drop(state);
            // Damage is permanent, and an almost full disk would fail the log again at once.
            let may_be_transient = matches!(
                self.check_failure(),
                Err(LogError::Io(_) | LogError::Unreadable { .. })
            );
            if !may_be_transient || self.is_space_exhausted() {
                continue;
            }
            match self.rewrite_tail() {
                Ok(()) => {
                    *self.failure.lock() = None;
                    tracing::info!("the log was repaired and accepts entries again");
                    return true;
                }
                Err(error) => drop(self.record_failure(error)),
            }
        }
    }

    fn rewrite_tail(&self) -> Result<(), LogError> {
        let mut writer = self.writer.lock();
        let (segment, status) = {
            let state = self.state.lock();
            let segment = state.segments.back().expect("segments must not be empty");
            (*segment, state.get_status())
        };
        // The failed write covered the block that holds the end of the durable entries.
        find_end(
            &self.directory,
            segment.id,
            status,
            &mut Default::default(),
            drop,
        )?;

        // An interrupted truncation, reset or segment creation leaves later segments.
        let mut later_ids = Vec::new();
        for directory_entry in fs_err::read_dir(&self.directory)? {
            let id = SegmentId::parse_path(&directory_entry?.path());
            later_ids.extend(id.filter(|id| *id > segment.id));
        }
        later_ids.sort();
        let end_offset = FIRST_FRAME_OFFSET + segment.byte_count;
        *writer = self.truncate_files(&later_ids, segment.id, end_offset)?;
        while self.state.lock().unsynced_bytes > 0 {
            self.write_batch(&mut writer)?;
        }
        Ok(())
    }
}
