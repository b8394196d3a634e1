//! The receiving side of a link for reads.

use super::messages::{
    BatchId, BatchReply, HEARTBEAT_INTERVAL, MAX_FRAME_BYTES, ReadBatch, ReadMessage,
};
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_memory::MemoryReservation;
use vecgraft_transport::{Packed, PeerConnection, TransportError};

use crate::link::{CLOSE_TIMEOUT, receive_reserved_frame, reserve_frame};

/// No batch starts while a link has this many unsent replies.
const MAX_OUTBOX_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// How long a large frame waits for memory. Then its link closes, so that another node gets its reads.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(1);

pub trait ReadHost {
    /// Accounts for the memory of a reply until it has been sent.
    type Charge: Send;

    /// Executes `batch` in a task that begins with [`ReplySender::wait_for_capacity`], and ends with
    /// [`ReplySender::send_reply`] unless it is aborted.
    fn spawn_batch(&self, batch: ReadBatch, sender: ReplySender<Self::Charge>) -> JoinHandle<()>;
}

pub struct ReplySender<Charge> {
    outbox: Arc<Outbox<Charge>>,
    batch_id: BatchId,
}

type ChargedReply<Charge> = (BatchId, BatchReply, Charge);

struct Outbox<Charge> {
    /// The replies with their charges, and the sum of their sizes.
    replies: Mutex<(VecDeque<ChargedReply<Charge>>, usize)>,
    frame_due: Notify,
    capacity_freed: Notify,
}

impl<Charge> Outbox<Charge> {
    fn has_capacity(&self) -> bool {
        self.replies.lock().1 < MAX_OUTBOX_BYTES
    }

    /// Moves the oldest replies to `frame`, and their charges to `charges`.
    fn fill_frame(&self, frame: &mut Vec<(BatchId, BatchReply)>, charges: &mut Vec<Charge>) {
        let ((replies, byte_count), mut frame_bytes) = (&mut *self.replies.lock(), 0);
        while frame_bytes < MAX_FRAME_BYTES
            && let Some((batch_id, reply, charge)) = replies.pop_front()
        {
            frame_bytes += reply.count_bytes();
            frame.push((batch_id, reply));
            charges.push(charge);
        }
        *byte_count -= frame_bytes;
        if !replies.is_empty() {
            self.frame_due.notify_one();
        }
        self.capacity_freed.notify_one();
    }
}

impl<Charge> ReplySender<Charge> {
    pub async fn wait_for_capacity(&self) {
        while !self.outbox.has_capacity() {
            self.outbox.capacity_freed.notified().await;
            if self.outbox.has_capacity() {
                // The next waiter checks again after this task has begun its batch.
                return self.outbox.capacity_freed.notify_one();
            }
        }
    }

    pub fn send_reply(self, reply: BatchReply, charge: Charge) {
        let (replies, byte_count) = &mut *self.outbox.replies.lock();
        *byte_count += reply.count_bytes();
        replies.push_back((self.batch_id, reply, charge));
        self.outbox.frame_due.notify_one();
    }
}

async fn wait_for_frame_memory(byte_count: usize) -> std::io::Result<MemoryReservation> {
    let mut start_time = None;
    loop {
        if let Some(reservation) = reserve_frame(byte_count) {
            return Ok(reservation);
        }
        if start_time.get_or_insert_with(Instant::now).elapsed() > MEMORY_TIMEOUT {
            return Err(std::io::ErrorKind::OutOfMemory.into());
        }
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Executes batches until the link fails, and then aborts those that are left.
pub async fn serve_reads(
    host: &impl ReadHost,
    connection: PeerConnection,
) -> Result<Infallible, TransportError> {
    let (mut reader, mut writer) = connection.split();
    let outbox = Arc::new(Outbox {
        replies: Mutex::default(),
        frame_due: Notify::new(),
        capacity_freed: Notify::new(),
    });
    let tasks = Mutex::new(HashMap::<BatchId, AbortOnDropHandle<()>>::new());
    let became_active = Notify::new();
    let receive_messages = async {
        loop {
            let reservation = wait_for_frame_memory(reader.wait_for_header().await?).await?;
            for message in
                receive_reserved_frame::<Vec<ReadMessage>>(&mut reader, &reservation).await?
            {
                let (batch_id, batch) = match message {
                    ReadMessage::Execute(batch_id, batch) => (batch_id, batch),
                    ReadMessage::ExecuteInOverload(batch_id, mut batch) => {
                        batch.is_sender_overloaded = true;
                        (batch_id, batch)
                    }
                    ReadMessage::Cancel(batch_id) => {
                        tasks.lock().remove(&batch_id);
                        outbox.frame_due.notify_one();
                        continue;
                    }
                };
                let outbox = outbox.clone();
                let task = host.spawn_batch(batch, ReplySender { outbox, batch_id });
                tasks.lock().insert(batch_id, AbortOnDropHandle::new(task));
                became_active.notify_one();
            }
            reader.shrink_buffers();
        }
    };
    let send_replies = async {
        let (mut frame, mut charges) = (Vec::new(), Vec::new());
        loop {
            outbox.frame_due.notified().await;
            outbox.fill_frame(&mut frame, &mut charges);
            for (batch_id, _) in &frame {
                tasks.lock().remove(batch_id);
            }
            writer
                .send_unless_idle(&Packed(&frame), CLOSE_TIMEOUT)
                .await?;
            writer.shrink_buffers();
            frame.clear();
            charges.clear();
        }
    };
    let send_heartbeats = async {
        loop {
            while tasks.lock().is_empty() {
                became_active.notified().await;
            }
            sleep(HEARTBEAT_INTERVAL).await;
            if !tasks.lock().is_empty() {
                outbox.frame_due.notify_one();
            }
        }
    };
    tokio::select! {
        biased;
        result = send_replies => result,
        result = receive_messages => result,
        result = send_heartbeats => result,
    }
}
