//! The two encodings of a frame's body.
//!
//! A message is CBOR with numbered fields. A receiver skips the fields that it does not know, so a
//! release can add an optional one at any time. A number is never reused. A new enum variant, a new
//! meaning, and any change of a [`Packed`] message need a new version, which the sender checks with
//! [`crate::Framed::get_version`].
//!
//! No enum may be `#[cbor(flat)]` or `#[cbor(index_only)]`: its unit variants would not skip fields.

use crate::TransportError;
use minicbor::{Decode, Encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub trait EncodeMessage {
    fn encode_message(&self, output: &mut Vec<u8>) -> Result<(), TransportError>;
}

pub trait DecodeMessage: Sized {
    fn decode_message(body: &[u8]) -> Result<Self, TransportError>;
}

/// A message in postcard encoding, without field numbers, for the links that carry one for each request.
pub struct Packed<Message>(pub Message);

fn describe_malformed(error: impl ToString) -> TransportError {
    TransportError::Malformed(error.to_string())
}

impl<Message: Encode<()>> EncodeMessage for Message {
    fn encode_message(&self, output: &mut Vec<u8>) -> Result<(), TransportError> {
        minicbor::encode(self, output).map_err(describe_malformed)
    }
}

impl<Message: for<'body> Decode<'body, ()>> DecodeMessage for Message {
    fn decode_message(body: &[u8]) -> Result<Self, TransportError> {
        minicbor::decode(body).map_err(describe_malformed)
    }
}

impl<Message: Serialize> EncodeMessage for Packed<Message> {
    fn encode_message(&self, output: &mut Vec<u8>) -> Result<(), TransportError> {
        (postcard::to_io(&self.0, output).map(drop)).map_err(describe_malformed)
    }
}

impl<Message: DeserializeOwned> DecodeMessage for Packed<Message> {
    fn decode_message(body: &[u8]) -> Result<Self, TransportError> {
        (postcard::from_bytes(body).map(Self)).map_err(describe_malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    enum EarlierRequest {
        #[n(0)]
        Ping,
        #[n(1)]
        Poll(#[n(0)] EarlierStatus),
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct EarlierStatus {
        #[n(0)]
        position: u64,
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    enum LaterRequest {
        #[n(0)]
        Ping(#[n(0)] Option<u8>),
        #[n(1)]
        Poll(#[n(0)] LaterStatus, #[n(1)] Option<String>),
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct LaterStatus {
        #[cbor(n(1), default)]
        zones: Vec<String>,
        #[n(0)]
        renamed_position: u64,
    }

    fn transcode<Output: DecodeMessage>(message: &impl EncodeMessage) -> Output {
        let mut body = Vec::new();
        message.encode_message(&mut body).unwrap();
        Output::decode_message(&body).unwrap()
    }

    #[test]
    fn skip_later_fields_and_default_missing_ones() {
        let create_later = |value: Option<&str>| {
            let status = LaterStatus {
                zones: Vec::from_iter(value.map(Into::into)),
                renamed_position: 7,
            };
            vec![
                LaterRequest::Ping(value.map(|_| 1)),
                LaterRequest::Poll(status, value.map(Into::into)),
                LaterRequest::Ping(None),
            ]
        };
        let earlier = vec![
            EarlierRequest::Ping,
            EarlierRequest::Poll(EarlierStatus { position: 7 }),
            EarlierRequest::Ping,
        ];
        assert_eq!(
            transcode::<Vec<EarlierRequest>>(&create_later(Some("a"))),
            earlier
        );
        assert_eq!(transcode::<Vec<LaterRequest>>(&earlier), create_later(None));
    }
}
