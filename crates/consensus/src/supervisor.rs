//! The one task that starts and ends sessions and decides who owns the log.
//!
//! Invariant: the log belongs to the host while it follows, to Raft while a session runs, and
//! otherwise to this task.

use crate::announcement::run_announcements;
use crate::context::Context;
use crate::durable_state::Addresses;
use crate::entry::{History, SessionId};
use crate::error::OperatorError;
use crate::leadership::run_leadership;
use crate::peer_state::PeerState;
use crate::runtime::Task;
use crate::session::{Session, TICK_INTERVAL, monitor_session, run_pings};
use crate::status::ForcedHistory;
use std::io;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

pub enum Command {
    Prepare {
        term: u64,
        history: Option<History>,
        reply: oneshot::Sender<io::Result<PeerState>>,
    },
    ContactLeader(Box<PeerState>),
    ForceNewHistory(oneshot::Sender<Result<ForcedHistory, OperatorError>>),
    Stop(oneshot::Sender<()>),
}

pub struct Supervisor {
    pub context: Arc<Context>,
    session_tasks: Vec<Task>,
    /// When this node last knew of a leader or took part in a formation.
    pub progressed_at: Instant,
    /// Voters that other nodes have named. This node's own log may be too old to know them.
    pub discovered_voters: Addresses,
}

pub async fn run_supervisor(context: Arc<Context>, mut commands: mpsc::Receiver<Command>) {
    let mut supervisor = Supervisor {
        context: context.clone(),
        session_tasks: Vec::new(),
        progressed_at: Instant::now(),
        discovered_voters: Addresses::new(),
    };
    loop {
        let detail = supervisor
            .run_step()
            .await
            .unwrap_or_else(|error| error.to_string());
        context.volatile.lock().detail = detail;
        context.publish_status();
        let deadline = Instant::now() + TICK_INTERVAL;
        while let Ok(Some(command)) = timeout_at(deadline, commands.recv()).await {
            match command {
                // The coordinator has given up, so ending the session would only cause an outage.
                Command::Prepare { reply, .. } if reply.is_closed() => {}
                Command::Prepare {
                    term,
                    history,
                    reply,
                } => drop(reply.send(supervisor.prepare_formation(term, history).await)),
                Command::ContactLeader(leader) => {
                    drop(supervisor.handle_announcement(&leader).await)
                }
                Command::ForceNewHistory(reply) => {
                    drop(reply.send(supervisor.force_new_history().await))
                }
                Command::Stop(_reply) => return supervisor.release_log().await,
            }
            context.publish_status();
            if Instant::now() >= deadline {
                break;
            }
        }
    }
}

impl Supervisor {
    /// Moves the node toward its role, and returns what it is waiting for.
    async fn run_step(&mut self) -> io::Result<String> {
        let context = self.context.clone();
        if let Some(failure) = context.log.get_failure() {
            self.stop_session().await;
            context.volatile.lock().leader_address = None;
            return Ok(format!("the log has failed: {failure}"));
        }
        if !context.is_voter() {
            self.start_following().await;
            return Ok(String::new());
        }
        if let Some(session) = context.get_session() {
            let leader_address = session.get_leader_address().filter(|_| session.is_member());
            if let Some(failure) = session.get_failure() {
                tracing::error!(failure, "Raft has stopped; rejoining under a new id");
                self.stop_session().await;
            } else if leader_address.is_some()
                && !session.raft.is_leader()
                && context.volatile.lock().needs_following
            {
                self.stop_session().await;
            } else if leader_address.is_some() {
                self.progressed_at = Instant::now();
                self.discovered_voters.clear();
                return Ok(String::new());
            }
        }
        self.recover_voter().await
    }

    /// Replaces the current session, if any.
    pub async fn start_session(
        &mut self,
        id: SessionId,
        generation: u32,
    ) -> io::Result<Arc<Session>> {
        self.release_log().await;
        let context = &self.context;
        let session = loop {
            let first_index = context.log.get_bounds().first_index;
            match Session::start(context, id, generation).await {
                // The host purged an entry that Raft was about to read.
                Err(_) if context.log.get_bounds().first_index > first_index => {}
                result => break Arc::new(result?),
            }
        };
        context.volatile.lock().session = Some(session.clone());
        self.session_tasks = vec![
            Task::spawn(monitor_session(context.clone(), session.clone())),
            Task::spawn(run_pings(context.clone(), session.clone())),
            Task::spawn(run_leadership(context.clone(), session.clone())),
            Task::spawn(run_announcements(context.clone(), session.clone())),
        ];
        Ok(session)
    }

    pub async fn stop_session(&mut self) {
        self.session_tasks.clear();
        let session = self.context.volatile.lock().session.take();
        if let Some(session) = session {
            self.context.publish_status();
            session.stop().await;
        }
    }

    pub async fn start_following(&mut self) {
        self.stop_session().await;
        let was_following = {
            let mut volatile = self.context.volatile.lock();
            volatile.needs_following = true;
            std::mem::replace(&mut volatile.is_following, true)
        };
        if !was_following {
            self.context.host.start_following();
        }
    }

    /// Ends the session and the host's following, so that nothing else writes to the log.
    pub async fn release_log(&mut self) {
        self.progressed_at = Instant::now();
        self.stop_session().await;
        if self.context.volatile.lock().is_following {
            self.context.host.stop_following().await;
            self.context.volatile.lock().is_following = false;
        }
    }
}
