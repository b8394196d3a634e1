//! CBOR encodings of the types for which `minicbor` has none: `#[cbor(with = "vecgraft_model::cbor")]`.

use bytes::Bytes;
use minicbor::bytes::{ByteArray, ByteSlice};
use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};
use std::sync::Arc;

/// A type that is encoded as another one.
pub trait Proxied: Sized {
    type DecodedProxy<'input>: Decode<'input, ()>;

    fn get_proxy(&self) -> impl Encode<()>;
    fn from_proxy(proxy: Self::DecodedProxy<'_>) -> Self;
}

impl Proxied for Bytes {
    type DecodedProxy<'input> = &'input ByteSlice;

    fn get_proxy(&self) -> impl Encode<()> {
        <&ByteSlice>::from(&self[..])
    }

    fn from_proxy(proxy: &ByteSlice) -> Self {
        Self::copy_from_slice(proxy)
    }
}

impl Proxied for u128 {
    type DecodedProxy<'input> = ByteArray<16>;

    fn get_proxy(&self) -> impl Encode<()> {
        ByteArray::from(self.to_be_bytes())
    }

    fn from_proxy(proxy: ByteArray<16>) -> Self {
        Self::from_be_bytes(proxy.into())
    }
}

impl<Value: Encode<()> + for<'input> Decode<'input, ()>> Proxied for Arc<Value> {
    type DecodedProxy<'input> = Value;

    fn get_proxy(&self) -> impl Encode<()> {
        &**self
    }

    fn from_proxy(proxy: Value) -> Self {
        Self::new(proxy)
    }
}

impl<Value: Proxied> Proxied for Option<Value> {
    type DecodedProxy<'input> = Option<Value::DecodedProxy<'input>>;

    fn get_proxy(&self) -> impl Encode<()> {
        self.as_ref().map(Value::get_proxy)
    }

    fn from_proxy(proxy: Self::DecodedProxy<'_>) -> Self {
        proxy.map(Value::from_proxy)
    }
}

pub fn encode<Context, Output: Write>(
    value: &impl Proxied,
    encoder: &mut Encoder<Output>,
    _: &mut Context,
) -> Result<(), EncodeError<Output::Error>> {
    encoder.encode(value.get_proxy()).map(drop)
}

pub fn decode<Context, Value: Proxied>(
    decoder: &mut Decoder<'_>,
    _: &mut Context,
) -> Result<Value, DecodeError> {
    decoder.decode().map(Value::from_proxy)
}
