//! Tells the upload of one long pipeline from requests that keep arriving. No I/O.
//!
//! Both make a backlog grow, but the client of an upload will wait for all replies. It sends as fast as the
//! network or this process lets it, so its input almost never pauses between two requests.

/// A pause inside a request adds 1 to the score once this much has arrived without one between requests. The
/// packets of any request can arrive one by one.
const MIN_STEP_BYTES: usize = 16 << 10;
/// A pause between requests subtracts this. An upload has one by chance.
const BOUNDARY_SCORE: u8 = 2;
/// An upload begins at this score, and ends at 0.
const MAX_SCORE: u8 = 8;
/// It also begins after this much input without any pause.
const MAX_UNINTERRUPTED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct UploadDetector {
    score: u8,
    is_upload: bool,
    /// Since the socket was last empty.
    uninterrupted_bytes: usize,
    /// Since the last step or pause between requests.
    step_bytes: usize,
    last_byte: u8,
}

impl UploadDetector {
    pub fn is_upload(&self) -> bool {
        self.is_upload
    }

    /// `input` is what one read has returned.
    pub fn record_input(&mut self, input: &[u8]) {
        let (Some(&first_byte), Some(&last_byte)) = (input.first(), input.last()) else {
            return;
        };
        if self.uninterrupted_bytes == 0 {
            if self.last_byte == b'\n' && (first_byte == b'*' || first_byte.is_ascii_alphabetic()) {
                (self.score, self.step_bytes) = (self.score.saturating_sub(BOUNDARY_SCORE), 0);
            } else if self.step_bytes >= MIN_STEP_BYTES {
                (self.score, self.step_bytes) = (MAX_SCORE.min(self.score + 1), 0);
            }
        }
        self.uninterrupted_bytes += input.len();
        self.step_bytes += input.len();
        self.last_byte = last_byte;
        if self.uninterrupted_bytes >= MAX_UNINTERRUPTED_BYTES {
            self.score = MAX_SCORE;
        }
        self.is_upload = self.score == MAX_SCORE || (self.is_upload && self.score > 0);
    }

    pub fn record_empty_socket(&mut self) {
        self.uninterrupted_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_BYTES: usize = 1448;

    fn encode_search(vector_bytes: usize) -> Vec<u8> {
        let header = format!("*4\r\n$9\r\nFT.SEARCH\r\n$1\r\ni\r\n${vector_bytes}\r\n");
        [
            header.as_bytes(),
            &vec![0; vector_bytes],
            b"\r\n$9\r\nNOCONTENT\r\n",
        ]
        .concat()
    }

    /// Returns the result after each segment of `input`, which the socket delivers alone.
    fn receive_segments(detector: &mut UploadDetector, input: &[u8]) -> Vec<bool> {
        Vec::from_iter(input.chunks(SEGMENT_BYTES).map(|segment| {
            detector.record_input(segment);
            detector.record_empty_socket();
            detector.is_upload()
        }))
    }

    #[test]
    fn tell_an_upload_from_single_requests_of_several_segments() {
        for vector_bytes in [512, 3072, 16_384] {
            let (mut detector, search) = (UploadDetector::default(), encode_search(vector_bytes));
            assert!((0..500).all(|_| !receive_segments(&mut detector, &search).contains(&true)));
            let results = receive_segments(&mut detector, &search.repeat(2000));
            assert!(
                !results[200..].contains(&false),
                "vector_bytes {vector_bytes}"
            );
            (0..10).for_each(|_| drop(receive_segments(&mut detector, &search)));
            assert!(!detector.is_upload());
        }
    }

    #[test]
    fn detect_an_upload_that_never_pauses() {
        let mut detector = UploadDetector::default();
        (0..64).for_each(|_| detector.record_input(&encode_search(16 << 10)));
        assert!(detector.is_upload());
    }
}
