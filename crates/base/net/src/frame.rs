//! The wire format. Its version is agreed in the TLS handshake, through ALPN.
//!
//! ```text
//! frame   = length: u32le | call id: u64le | payload     length counts the payload
//! request = postcard(method: str, deadline, disks) | postcard(request) | attachment
//! reply   = postcard(Result<reply, RpcError>) | attachment      under the id of its request
//! ```

use bytes::Bytes;
use keyfall_types::FormatVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disks::Ends;
use crate::shed::Deadline;
use crate::{Request, RpcError};

/// The better first.
pub(crate) const ALPN: [(&[u8], FormatVersion); 2] =
    [(b"keyfall/8", FormatVersion::V8), (b"keyfall/7", FormatVersion::V7)];
pub(crate) const HEADER_BYTES: usize = 12;

/// The largest encoded request or reply.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Head<'a> {
    pub method: &'a str,
    pub deadline: Option<Deadline>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub disks: Ends,
}

/// Ready for the socket.
pub(crate) struct Frame {
    /// The header, and the payload up to the attachment.
    head: Wiped,
    attachment: Bytes,
}

impl Frame {
    pub fn request<R: Request>(
        mut request: R,
        deadline: Option<Deadline>,
        disks: Ends,
    ) -> Result<Self, RpcError> {
        let attachment = request.attachment().map(std::mem::take).unwrap_or_default();
        Self::encode(&(Head { method: R::METHOD, deadline, disks }, request), attachment)
    }

    pub fn reply<R: Request>(mut reply: R::Reply) -> Self {
        let attachment = R::reply_attachment(&mut reply).map(std::mem::take).unwrap_or_default();
        Self::encode(&Ok::<_, RpcError>(reply), attachment).unwrap_or_else(Self::refusal)
    }

    pub fn refusal(error: RpcError) -> Self {
        Self::encode(&Err::<(), _>(error), Bytes::new()).expect("an error is small")
    }

    fn encode(value: &impl Serialize, attachment: Bytes) -> Result<Self, RpcError> {
        // Sizing first costs a pass, but a large message is then copied once and never reallocated.
        let encoded =
            postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
                .map_err(malformed)?;
        let length = encoded + attachment.len();
        if length > MAX_FRAME_BYTES {
            return Err(malformed(format!("{length} bytes is over the limit of 32 MiB")));
        }
        let mut head = Vec::with_capacity(HEADER_BYTES + encoded);
        head.extend_from_slice(&(length as u32).to_le_bytes());
        head.resize(HEADER_BYTES, 0);
        Ok(Self { head: Wiped(postcard::to_io(value, head).map_err(malformed)?), attachment })
    }

    pub fn with_id(mut self, id: u64) -> Self {
        self.head.0[4..HEADER_BYTES].copy_from_slice(&id.to_le_bytes());
        self
    }

    pub fn id(&self) -> u64 {
        parse_header(self.head.0.first_chunk().expect("a frame starts with its header")).1
    }

    pub fn len(&self) -> usize {
        self.head.0.len() + self.attachment.len()
    }

    pub fn parts(&self) -> impl Iterator<Item = &[u8]> {
        [&self.head.0[..], &self.attachment].into_iter().filter(|part| !part.is_empty())
    }

    #[cfg(feature = "memory")]
    pub fn into_payload(self) -> Bytes {
        [&self.head.0[HEADER_BYTES..], &self.attachment].concat().into()
    }
}

/// Messages carry keys, so their buffers are wiped however they end.
pub(crate) struct Wiped(pub Vec<u8>);

impl Drop for Wiped {
    fn drop(&mut self) {
        wipe(&mut self.0);
    }
}

/// The same for a message that has arrived. One that its attachment still uses has keys only at its
/// start, which the program's allocator wipes.
pub(crate) struct Payload(pub Bytes);

impl Drop for Payload {
    fn drop(&mut self) {
        _ = std::mem::take(&mut self.0).try_into_mut().map(|mut bytes| wipe(&mut bytes));
    }
}

fn wipe(bytes: &mut [u8]) {
    bytes.fill(0);
    zeroize::optimization_barrier(bytes);
}

pub(crate) fn agreed_version(session: &rustls::CommonState) -> std::io::Result<FormatVersion> {
    let agreed = ALPN.iter().find(|(name, _)| session.alpn_protocol() == Some(name));
    agreed
        .map(|(_, version)| *version)
        .ok_or_else(|| std::io::Error::other("no common wire version"))
}

/// Returns the payload's length and the call's id.
pub(crate) fn parse_header(header: &[u8; HEADER_BYTES]) -> (usize, u64) {
    let [a, b, c, d, id @ ..] = *header;
    (u32::from_le_bytes([a, b, c, d]) as usize, u64::from_le_bytes(id))
}

/// Splits a request's payload into its head and its body.
pub(crate) fn split_request(payload: &Bytes) -> Result<(Head<'_>, Bytes), RpcError> {
    let (head, body) = postcard::take_from_bytes(payload).map_err(malformed)?;
    Ok((head, payload.slice_ref(body)))
}

pub(crate) fn decode_request<R: Request>(body: &Bytes) -> Result<R, RpcError> {
    decode(body, R::attachment)
}

pub(crate) fn decode_reply<R: Request>(payload: &Bytes) -> Result<R::Reply, RpcError> {
    decode(payload, |reply: &mut Result<_, RpcError>| R::reply_attachment(reply.as_mut().ok()?))?
}

fn decode<T: DeserializeOwned>(
    bytes: &Bytes,
    attachment: impl Fn(&mut T) -> Option<&mut Bytes>,
) -> Result<T, RpcError> {
    let (mut value, rest) = postcard::take_from_bytes(bytes).map_err(malformed)?;
    if let Some(attachment) = attachment(&mut value) {
        *attachment = bytes.slice_ref(rest);
    }
    Ok(value)
}

fn malformed(cause: impl ToString) -> RpcError {
    RpcError::Malformed(cause.to_string())
}
