//! The upper end of a link, on the primary or on a relay.

use super::directory::SentVersions;
use super::messages::{ClosedLink, Feedback, LINK_TIMEOUT, Redirect, Reply, Request, Update};
use super::{TimedBeacon, primary};
use crate::NodeError;
use crate::context::Context;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::time::sleep;
use vecgraft_transport::{PeerConnection, PeerReader, PeerWriter, TransportError};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Without a new beacon a relay repeats its last one, so that its children stay.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A reading of the child's clock, and a local time that is not earlier than that reading.
#[derive(Clone, Copy)]
struct ClockReading {
    clock_us: i64,
    receive_time: Instant,
}

impl ClockReading {
    /// Returns a time on the child's clock that is not later than the local `time`. Delays on the
    /// link therefore make a beacon look older, and never newer.
    fn convert_time(self, time: Instant) -> i64 {
        let later_us = time.duration_since(self.receive_time).as_micros() as i64;
        let earlier_us = self.receive_time.duration_since(time).as_micros() as i64;
        self.clock_us + later_us - earlier_us
    }
}

struct ChildLink<'a> {
    context: &'a Context,
    clock: Mutex<ClockReading>,
    /// What to report if the link closes now. `None` until the child has reported.
    closure: Mutex<Option<ClosedLink>>,
    /// Notified when the child waits for an assignment.
    update_signal: Notify,
}

pub(crate) async fn serve_link(
    context: &Context,
    mut connection: PeerConnection,
) -> Result<(), NodeError> {
    let request: Request = connection.receive_unless_idle(REQUEST_TIMEOUT).await?;
    if request == Request::LinkToPrimary && primary::issue_beacon(context).is_none() {
        let (status, voters) = (context.get_status(), context.list_voters());
        let reply = Reply::Redirect(Box::new(Redirect { status, voters }));
        return Ok(connection.send(&reply).await?);
    }
    let link = ChildLink {
        context,
        clock: Mutex::new(ClockReading {
            clock_us: 0,
            receive_time: Instant::now(),
        }),
        closure: Mutex::default(),
        update_signal: Notify::new(),
    };
    let (reader, writer) = connection.split();
    let result = tokio::select! {
        result = link.receive_feedback(reader) => result,
        result = link.send_updates(writer) => result,
    };
    if let Some(closed_link) = link.closure.into_inner() {
        let feedback = Feedback {
            closed_links: vec![closed_link],
            ..Feedback::default()
        };
        primary::deliver_feedback(context, feedback);
    }
    Ok(result?)
}

impl ChildLink<'_> {
    async fn receive_feedback(&self, mut reader: PeerReader) -> Result<(), TransportError> {
        loop {
            let mut feedback: Feedback = reader.receive_unless_idle(LINK_TIMEOUT).await?;
            *self.clock.lock() = ClockReading {
                clock_us: feedback.clock_us,
                receive_time: Instant::now(),
            };
            if let Some(report) = feedback.own_report.take() {
                let (child, report_id) = (report.status.address.clone(), report.id);
                *self.closure.lock() = Some(ClosedLink { child, report_id });
                feedback.reports.push(report);
            }
            if primary::deliver_feedback(self.context, feedback) {
                self.update_signal.notify_one();
            }
        }
    }

    async fn send_updates(&self, mut writer: PeerWriter) -> Result<(), TransportError> {
        let (context, topology) = (self.context, &self.context.topology);
        let mut relayed_beacons = topology.relayed_beacon.subscribe();
        let mut sent_versions = SentVersions::new();
        let (mut sent_nonce, mut confirmation) = (None, None);
        loop {
            let relayed_beacon = relayed_beacons.borrow_and_update().clone();
            let own_beacon = primary::issue_beacon(context);
            let own_nonce = own_beacon.as_ref().map(TimedBeacon::get_nonce);
            confirmation = confirmation.filter(|(nonce, _)| Some(*nonce) == own_nonce);
            if let (Some(nonce), None) = (own_nonce, confirmation) {
                let index = primary::confirm_commit_index(context).await;
                confirmation = index.map(|index| (nonce, index));
            }
            let beacon = own_beacon.or(relayed_beacon);
            let clock = *self.clock.lock();
            let changes =
                (topology.directory.lock()).take_changes(&mut sent_versions, Instant::now());
            let update = Update {
                lineage: (beacon.as_ref())
                    .filter(|b| sent_nonce.replace(b.get_nonce()) != Some(b.get_nonce()))
                    .map(|beacon| (*beacon.lineage).clone()),
                beacon_time_us: beacon.as_ref().map_or(0, |b| clock.convert_time(b.time)),
                beacon: beacon.map(|beacon| beacon.beacon),
                confirmed_index: confirmation.map(|(_, index)| index),
                changes,
            };
            writer.send(&Reply::Update(Box::new(update))).await?;
            tokio::select! {
                _ = relayed_beacons.changed() => {}
                () = self.update_signal.notified() => {}
                () = sleep(HEARTBEAT_INTERVAL) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn convert_times_before_and_after_the_reading() {
        let start_time = Instant::now();
        let reading = ClockReading {
            clock_us: 1000,
            receive_time: start_time + Duration::from_millis(3),
        };
        assert_eq!(reading.convert_time(start_time), -2000);
        let later_time = start_time + Duration::from_millis(5);
        assert_eq!(reading.convert_time(later_time), 3000);
    }
}
