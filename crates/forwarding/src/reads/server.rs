//! The receiving side of a link for reads.

use super::messages::{BatchId, BatchReply, HEARTBEAT_INTERVAL, ReadBatch, ReadMessage};
use hashbrown::HashMap;
use parking_lot::Mutex;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use vecgraft_transport::{Packed, PeerConnection, TransportError};

use crate::link::CLOSE_TIMEOUT;

pub trait ReadHost {
    /// Accounts for the memory of a reply until it has been sent.
    type Charge: Send;

    /// Executes `batch` in a task that ends with [`ReplySender::send_reply`], unless it is aborted.
    fn spawn_batch(&self, batch: ReadBatch, sender: ReplySender<Self::Charge>) -> JoinHandle<()>;
}

pub struct ReplySender<Charge> {
    outbox: Arc<Outbox<Charge>>,
    batch_id: BatchId,
}

type ChargedReplies<Charge> = (Vec<(BatchId, BatchReply)>, Vec<Charge>);

struct Outbox<Charge> {
    replies: Mutex<ChargedReplies<Charge>>,
    frame_due: Notify,
}

impl<Charge> ReplySender<Charge> {
    pub fn send_reply(self, reply: BatchReply, charge: Charge) {
        (self.outbox.replies.lock()).extend([((self.batch_id, reply), charge)]);
        self.outbox.frame_due.notify_one();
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
    });
    let tasks = Mutex::new(HashMap::<BatchId, AbortOnDropHandle<()>>::new());
    let became_active = Notify::new();
    let receive_messages = async {
        loop {
            for message in reader.receive::<Packed<Vec<ReadMessage>>>().await?.0 {
                match message {
                    ReadMessage::Execute(batch_id, batch) => {
                        let outbox = outbox.clone();
                        let task = host.spawn_batch(batch, ReplySender { outbox, batch_id });
                        tasks.lock().insert(batch_id, AbortOnDropHandle::new(task));
                        became_active.notify_one();
                    }
                    ReadMessage::Cancel(batch_id) => {
                        tasks.lock().remove(&batch_id);
                        outbox.frame_due.notify_one();
                    }
                }
            }
            reader.shrink_buffers();
        }
    };
    let send_replies = async {
        let mut frame = ChargedReplies::default();
        loop {
            outbox.frame_due.notified().await;
            std::mem::swap(&mut frame, &mut outbox.replies.lock());
            for (batch_id, _) in &frame.0 {
                tasks.lock().remove(batch_id);
            }
            writer
                .send_unless_idle(&Packed(&frame.0), CLOSE_TIMEOUT)
                .await?;
            writer.shrink_buffers();
            frame.0.clear();
            frame.1.clear();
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
