//! Tells the upload of one long pipeline from requests that keep arriving. No I/O.
//!
//! Both make a backlog grow, but the client of an upload will wait for all replies. It sends as fast as the
//! network or this process lets it, so its input pauses inside requests, or not at all.

/// Pauses inside a request, beyond those between requests, that prove an upload. The network can split any request.
const MAX_SCORE: u8 = 8;
/// So does this much input without a pause.
const MAX_UNINTERRUPTED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct UploadDetector {
    score: u8,
    is_upload: bool,
    /// Since the socket was last empty.
    byte_count: usize,
    /// Every request ends with a line feed, and few other parts of the input do.
    ends_with_line_feed: bool,
}

impl UploadDetector {
    pub fn is_upload(&self) -> bool {
        self.is_upload
    }

    pub fn record_input(&mut self, byte_count: usize, last_byte: Option<u8>) {
        self.byte_count += byte_count;
        self.ends_with_line_feed = last_byte == Some(b'\n');
        if self.byte_count >= MAX_UNINTERRUPTED_BYTES {
            (self.score, self.is_upload) = (MAX_SCORE, true);
        }
    }

    pub fn record_empty_socket(&mut self) {
        if std::mem::take(&mut self.byte_count) == 0 {
            return;
        }
        self.score = match self.ends_with_line_feed {
            true => self.score.saturating_sub(1),
            false => MAX_SCORE.min(self.score + 1),
        };
        self.is_upload = self.score == MAX_SCORE || (self.is_upload && self.score > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result after each piece, which the socket delivers alone.
    fn receive_pieces(detector: &mut UploadDetector, last_bytes: &[u8]) -> Vec<bool> {
        Vec::from_iter(last_bytes.iter().map(|&byte| {
            detector.record_input(9000, Some(byte));
            detector.record_empty_socket();
            detector.record_empty_socket();
            detector.is_upload()
        }))
    }

    #[test]
    fn detect_an_upload_from_pauses_inside_requests_until_whole_requests_follow() {
        let mut detector = UploadDetector::default();
        assert!(!receive_pieces(&mut detector, &b"xx\n\n\n".repeat(100)).contains(&true));
        assert!(!receive_pieces(&mut detector, &b"xxxx\n".repeat(100))[12..].contains(&false));
        assert_eq!(
            receive_pieces(&mut detector, &[b'\n'; 7])[5..],
            [true, false]
        );
    }

    #[test]
    fn detect_an_upload_that_never_pauses() {
        let mut detector = UploadDetector::default();
        (0..64).for_each(|_| detector.record_input(16 << 10, Some(b'\n')));
        detector.record_empty_socket();
        assert!(detector.is_upload());
    }
}
