//! The wire format, version 1. The version is agreed in the TLS handshake, through ALPN.
//!
//! ```text
//! frame   = length: u32le | call id: u64le | payload     length counts the payload
//! request = postcard(method: str) | postcard(request)
//! reply   = postcard(Result<reply, RpcError>)            under the id of its request
//! ```

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Request, RpcError};

pub(crate) const ALPN: &[u8] = b"keyfall/1";
pub(crate) const HEADER_BYTES: usize = 12;

/// The largest encoded request or reply.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// A header and a payload in one buffer, ready for the socket.
pub(crate) struct Frame(Vec<u8>);

impl Frame {
    pub fn request<R: Request>(request: &R) -> Result<Self, RpcError> {
        Self::encode(&(R::METHOD, request))
    }

    pub fn reply<T: Serialize>(reply: &T) -> Self {
        Self::encode(&Ok::<_, RpcError>(reply)).unwrap_or_else(Self::refusal)
    }

    pub fn refusal(error: RpcError) -> Self {
        Self::encode(&Err::<(), _>(error)).expect("an error is small")
    }

    fn encode(value: &impl Serialize) -> Result<Self, RpcError> {
        // Sizing first costs a pass, but a chunk is then copied once and never reallocated.
        let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
            .map_err(malformed)?;
        if length > MAX_FRAME_BYTES {
            return Err(malformed(format!("{length} bytes is over the limit of 32 MiB")));
        }
        let mut bytes = Vec::with_capacity(HEADER_BYTES + length);
        bytes.extend_from_slice(&(length as u32).to_le_bytes());
        bytes.resize(HEADER_BYTES, 0);
        postcard::to_io(value, bytes).map(Self).map_err(malformed)
    }

    pub fn with_id(mut self, id: u64) -> Self {
        self.0[4..HEADER_BYTES].copy_from_slice(&id.to_le_bytes());
        self
    }

    pub fn id(&self) -> u64 {
        parse_header(self.0.first_chunk().expect("a frame starts with its header")).1
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn into_payload(mut self) -> Vec<u8> {
        self.0.split_off(HEADER_BYTES)
    }
}

/// Returns the payload's length and the call's id.
pub(crate) fn parse_header(header: &[u8; HEADER_BYTES]) -> (usize, u64) {
    let [a, b, c, d, id @ ..] = *header;
    (u32::from_le_bytes([a, b, c, d]) as usize, u64::from_le_bytes(id))
}

/// Splits a request's payload into its method and its body.
pub(crate) fn split_request(payload: &[u8]) -> Result<(&str, &[u8]), RpcError> {
    postcard::take_from_bytes(payload).map_err(malformed)
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, RpcError> {
    postcard::from_bytes(bytes).map_err(malformed)
}

fn malformed(cause: impl ToString) -> RpcError {
    RpcError::Malformed(cause.to_string())
}
