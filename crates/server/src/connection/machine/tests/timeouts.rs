//! The exact time at which each wait ends.

use super::{OUTPUT_TIMEOUT_MS, create_machine};
use crate::connection::machine::{Action, CloseRequest, ConnectionMachine, Event, Status, Wait};
use crate::requester::{CloseReason, WaitReason};
use std::time::{Duration, Instant};
use vecgraft_model::CommandError;

const CHUNK_BYTES: usize = 16 << 10;
/// A wait that lasts this long counts as endless.
const ENDLESS_MS: u64 = 600_000;

struct Driver {
    machine: ConnectionMachine,
    status: Status,
    now: Instant,
}

impl Driver {
    fn new(events: &[Event]) -> Self {
        let now = Instant::now();
        let mut machine = create_machine(false, now);
        events
            .iter()
            .for_each(|&event| machine.handle_event(event, now));
        let status = Status {
            is_socket_empty: true,
            ..Default::default()
        };
        Self {
            machine,
            status,
            now,
        }
    }

    fn get_next_action(&mut self, wait: Wait) -> Result<Action, CloseReason> {
        self.machine.get_next_action(wait, &self.status, self.now)
    }

    fn read_chunk(&mut self, is_read_ahead: bool) {
        let event = Event::InputRead {
            byte_count: CHUNK_BYTES,
            buffered_bytes: CHUNK_BYTES,
            is_read_ahead,
        };
        self.machine.handle_event(event, self.now);
    }

    /// Sleeps from deadline to deadline. Returns the duration in ms, and whether the wait has succeeded.
    fn measure_wait(&mut self, wait: Wait) -> (u64, bool) {
        let start_time = self.now;
        loop {
            let duration_ms = (self.now - start_time).as_millis() as u64;
            match self.get_next_action(wait) {
                Ok(Action::Sleep {
                    deadline: Some(deadline),
                }) if duration_ms < ENDLESS_MS => {
                    assert!(deadline > self.now);
                    self.now = deadline;
                }
                Ok(Action::Sleep { .. }) => return (ENDLESS_MS, true),
                result => return (duration_ms, result.is_ok()),
            }
        }
    }

    /// Returns how much the connection reads of an endless input within `duration_ms`.
    fn count_read_ahead_bytes(&mut self, wait: Wait, duration_ms: u64) -> usize {
        let end_time = self.now + Duration::from_millis(duration_ms);
        self.status.is_socket_empty = false;
        while self.now <= end_time && self.status.buffers.read_ahead_bytes < 64 << 20 {
            match self.get_next_action(wait).unwrap() {
                Action::Sleep { deadline } => self.now = deadline.unwrap(),
                action => {
                    assert_eq!(action, Action::ReadAhead);
                    self.status.buffers.read_ahead_bytes += CHUNK_BYTES;
                    self.read_chunk(true);
                }
            }
        }
        self.status.buffers.read_ahead_bytes
    }
}

#[test]
fn cancel_a_wait_only_after_the_input_has_ended() {
    for (reason, expected) in [
        (WaitReason::Queue, (250, false)),
        (WaitReason::Execution { is_contended: true }, (250, false)),
        (
            WaitReason::Execution {
                is_contended: false,
            },
            (5000, false),
        ),
        (WaitReason::Blocked, (500, false)),
        (WaitReason::Data, (ENDLESS_MS, true)),
        (WaitReason::Other, (ENDLESS_MS, true)),
    ] {
        let wait = Wait::Request(reason);
        assert_eq!(Driver::new(&[]).measure_wait(wait), (ENDLESS_MS, true));
        let mut driver = Driver::new(&[Event::PeerClosed]);
        assert_eq!(driver.measure_wait(wait), expected, "{reason:?}");
        driver.machine.finish_request();
        assert_eq!(driver.measure_wait(wait), expected, "{reason:?}");
    }
}

#[test]
fn start_no_write_of_an_ended_input_after_a_wait_for_data() {
    for (reason, expected) in [(WaitReason::Data, false), (WaitReason::Other, true)] {
        let mut driver = Driver::new(&[Event::WritePermitAcquired, Event::PeerClosed]);
        driver.get_next_action(Wait::Request(reason)).unwrap();
        let result = driver
            .machine
            .admit_write(true, CloseRequest::None, driver.now);
        assert_eq!(result.is_ok(), expected);
    }
}

#[test]
fn refuse_the_writes_behind_a_read_that_got_loading() {
    let error = CommandError::Loading("syncing".into());
    let Driver {
        mut machine, now, ..
    } = Driver::new(&[Event::WritePermitAcquired]);
    assert!(!machine.admit_read_error(&error, true, now));
    assert!(machine.admit_read_error(&error, false, now));
    let mut admit_write = |time_ms| {
        machine.admit_write(
            true,
            CloseRequest::None,
            now + Duration::from_millis(time_ms),
        )
    };
    assert_eq!(admit_write(999).unwrap().as_ref(), Some(&error));
    assert!(admit_write(1000).is_err());
    let mut machine = Driver::new(&[Event::WriteFinished(Ok(()))]).machine;
    assert!(!machine.admit_read_error(&error, false, now));
}

#[test]
fn give_a_client_that_has_written_the_whole_output_timeout_during_a_drain() {
    let stall = Event::OutputSent {
        byte_count: 0,
        is_blocked: true,
    };
    for (close_request, pending_write_count, expected_ms) in [
        (CloseRequest::None, 0, OUTPUT_TIMEOUT_MS),
        (CloseRequest::Drain, 0, 1000),
        (CloseRequest::Drain, 1, OUTPUT_TIMEOUT_MS),
        (CloseRequest::Immediate, 1, 1000),
    ] {
        let mut driver = Driver::new(&[stall, Event::CloseStarted { is_error: false }]);
        driver.status.close_request = close_request;
        driver.status.buffers.pending_write_count = pending_write_count;
        assert_eq!(driver.measure_wait(Wait::Close), (expected_ms, false));
    }
}

#[test]
fn close_a_client_that_does_not_authenticate() {
    let mut driver = Driver::new(&[]);
    driver.machine = create_machine(true, driver.now);
    assert_eq!(driver.measure_wait(Wait::Input), (10_000, false));
    driver
        .machine
        .handle_event(Event::Authenticated, driver.now);
    assert_eq!(driver.measure_wait(Wait::Input), (ENDLESS_MS, true));
}

#[test]
fn linger_until_an_acknowledgement_can_have_been_read() {
    for (is_error, has_written, is_shutting_down, expected_ms) in [
        (false, false, false, 100),
        (true, false, false, 2000),
        (false, true, false, 60_000),
        (false, true, true, 2000),
    ] {
        let events = [
            Event::WriteFinished(Ok(())),
            Event::CloseStarted { is_error },
            Event::OutputClosed,
        ];
        let mut driver = Driver::new(&events[usize::from(!has_written)..]);
        driver.status.is_shutting_down = is_shutting_down;
        assert_eq!(driver.measure_wait(Wait::Close), (expected_ms, true));
    }
}

#[test]
fn close_an_evicted_connection_once_its_client_pauses() {
    for (is_inside_request, has_written, expected_ms) in [
        (false, true, 300),
        (true, false, 5000),
        (true, true, 60_000),
    ] {
        let events = [Event::WriteFinished(Ok(())), Event::Evicted];
        let mut driver = Driver::new(&events[usize::from(!has_written)..]);
        driver.status.buffers.is_discarding_request = is_inside_request;
        assert_eq!(driver.measure_wait(Wait::Input), (expected_ms, true));
    }
}

#[test]
fn close_an_evicted_connection_whose_client_never_pauses() {
    let (mut driver, mut reply_count) = (Driver::new(&[Event::Evicted]), 0);
    while reply_count < 90_000 {
        match driver.get_next_action(Wait::Input).unwrap() {
            // The client sends a request 1 ms after each reply.
            Action::Sleep { .. } => {
                driver.now += Duration::from_millis(1);
                driver.status.is_socket_empty = false;
            }
            Action::Receive => {
                driver.read_chunk(false);
                (
                    driver.status.is_socket_empty,
                    driver.status.buffers.unanswered_count,
                ) = (true, 1);
            }
            Action::RefuseRequests => {
                reply_count += std::mem::take(&mut driver.status.buffers.unanswered_count)
            }
            _ => break,
        }
    }
    assert_eq!(
        (reply_count, driver.status.buffers.unanswered_count),
        (59_999, 0)
    );
}

#[test]
fn read_ahead_at_the_rate_that_the_wait_needs() {
    let stall = Event::OutputSent {
        byte_count: 0,
        is_blocked: true,
    };
    let writes = [Event::WritePermitAcquired];
    for (events, reason, has_capacity, is_low, expected_mib) in [
        (&[][..], WaitReason::Blocked, true, false, 2),
        (&[], WaitReason::Queue, true, false, 18),
        (&writes, WaitReason::Blocked, true, false, 64),
        (&writes, WaitReason::Blocked, false, false, 2),
        (&writes, WaitReason::Blocked, false, true, 0),
        (&[stall], WaitReason::Other, false, true, 64),
    ] {
        let mut driver = Driver::new(events);
        (
            driver.status.budget.has_read_ahead_capacity,
            driver.status.budget.is_low,
        ) = (has_capacity, is_low);
        let byte_count = driver.count_read_ahead_bytes(Wait::Request(reason), 1000);
        assert_eq!(byte_count, expected_mib << 20, "{events:?}, {reason:?}");
    }
}

#[test]
fn read_a_writing_pipeline_beyond_the_read_ahead_capacity_only_while_it_is_stalled() {
    let mut driver = Driver::new(&[Event::WritePermitAcquired]);
    driver.status.budget.has_pipeline_capacity = true;
    for _ in 0..5 {
        assert!(driver.count_read_ahead_bytes(Wait::Request(WaitReason::Other), 1000) < 16 << 20);
        driver.machine.finish_request();
    }
    let byte_count = driver.count_read_ahead_bytes(Wait::Request(WaitReason::Other), 2000);
    assert_eq!(byte_count, 64 << 20);
}

#[test]
fn read_an_advancing_pipeline_with_an_increment_beyond_the_read_ahead_capacity_once() {
    let mut driver = Driver::new(&[Event::WritePermitAcquired, Event::IncrementSubmitted]);
    driver.status.budget.is_low = true;
    for (has_capacity, expected_kib) in [(true, 0), (true, 64 << 10), (false, 0), (true, 5 * 512)] {
        driver.status.budget.has_pipeline_capacity = has_capacity;
        driver.status.buffers.read_ahead_bytes = 0;
        driver.machine.finish_request();
        let byte_count = driver.count_read_ahead_bytes(Wait::Request(WaitReason::Other), 1000);
        assert_eq!(byte_count, expected_kib << 10);
    }
}

#[test]
fn read_half_of_the_executed_bytes_after_a_stall_has_filled_the_budget() {
    const EXECUTED_BYTES_PER_SECOND: usize = 1 << 20;
    let wait = Wait::Request(WaitReason::Other);
    let mut driver = Driver::new(&[Event::WritePermitAcquired]);
    driver.status.budget.is_low = true;
    driver.status.budget.has_pipeline_capacity = true;
    let mut byte_count = driver.count_read_ahead_bytes(wait, 2000);
    assert_eq!(byte_count, 64 << 20);
    for _ in 0..100 {
        let remaining_bytes = byte_count - EXECUTED_BYTES_PER_SECOND;
        driver.status.buffers.read_ahead_bytes = remaining_bytes;
        driver.machine.finish_request();
        byte_count = driver.count_read_ahead_bytes(wait, 999);
        let read_bytes = byte_count - remaining_bytes;
        assert!(
            read_bytes.abs_diff(EXECUTED_BYTES_PER_SECOND / 2) <= CHUNK_BYTES,
            "read {read_bytes} bytes with {remaining_bytes} remaining"
        );
    }
}

#[test]
fn wait_for_a_paused_pipeline_at_a_shutdown() {
    for (byte_count, expected_ms) in [(1000, 0), (CHUNK_BYTES, 3000)] {
        let parsed = Event::InputParsed {
            byte_count,
            request_count: 20,
            ends_inside_request: false,
        };
        let mut driver = Driver::new(&[parsed, Event::WriteFinished(Ok(()))]);
        driver.now += Duration::from_secs(1);
        driver.status.close_request = CloseRequest::Drain;
        driver.status.is_shutting_down = true;
        assert_eq!(driver.measure_wait(Wait::Input), (expected_ms, false));
    }
}

#[test]
fn let_a_pipeline_pause_long_after_its_last_write() {
    let mut driver = Driver::new(&[]);
    driver.machine.set_resends_pipelines(true);
    (driver.machine).handle_event(Event::WriteFinished(Ok(())), driver.now);
    for _ in 0..60 {
        driver.read_chunk(false);
        let event = Event::InputParsed {
            byte_count: CHUNK_BYTES,
            request_count: 200,
            ends_inside_request: false,
        };
        driver.machine.handle_event(event, driver.now);
        driver.now += Duration::from_millis(100);
        driver.get_next_action(Wait::Input).unwrap();
    }
    driver.status.close_request = CloseRequest::Drain;
    driver.now += Duration::from_millis(700);
    assert!(driver.get_next_action(Wait::Input).is_ok());
}

#[test]
fn drain_a_connection_that_only_reads_after_its_writes() {
    for (resends_pipelines, interval_ms, expected_ms) in
        [(true, 100, 3200), (true, 1000, 2000), (false, 1000, 1000)]
    {
        let mut driver = Driver::new(&[]);
        driver.machine.set_resends_pipelines(resends_pipelines);
        (driver.machine).handle_event(Event::WriteFinished(Ok(())), driver.now);
        driver.status.close_request = CloseRequest::Drain;
        let is_closed = |_: &u64| {
            driver.read_chunk(false);
            let event = Event::InputParsed {
                byte_count: CHUNK_BYTES,
                request_count: 200,
                ends_inside_request: false,
            };
            driver.machine.handle_event(event, driver.now);
            driver.now += Duration::from_millis(interval_ms);
            driver.get_next_action(Wait::Input).is_err()
        };
        let close_ms = (1..100).map(|count| count * interval_ms).find(is_closed);
        assert_eq!(close_ms, Some(expected_ms));
    }
}

#[test]
fn drain_a_connection_only_after_its_watch() {
    for (is_watching, is_shutting_down, expected_ms) in
        [(false, false, 0), (true, false, 10_000), (true, true, 3000)]
    {
        let mut driver = Driver::new(&[]);
        driver.machine.set_watching(is_watching);
        driver.status.close_request = CloseRequest::Drain;
        driver.status.is_shutting_down = is_shutting_down;
        assert_eq!(driver.measure_wait(Wait::Input), (expected_ms, false));
    }
}
