//! What each end sends after the TLS handshake: one byte, and the proof of its host's key.
//!
//! ```text
//! greeting = first byte | length: u8 | proof        the proof is empty if the host has no key
//! ```
//!
//! A proof signs keying material of this connection and direction, so it is of no use on another.

use std::io;

use keyfall_types::FormatVersion;
use rustls::ConnectionCommon;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::frame;
use crate::pki::{HostProof, Identity, Shown, Terms};

const FROM_CLIENT: &[u8] = b"EXPORTER-keyfall-client-host";
const FROM_SERVER: &[u8] = b"EXPORTER-keyfall-server-host";

pub(super) struct Greeting {
    pub version: FormatVersion,
    terms: Terms,
    own_challenge: [u8; 32],
    their_challenge: [u8; 32],
}

impl Greeting {
    pub fn of_client<T>(session: &ConnectionCommon<T>) -> io::Result<Self> {
        Self::new(session, FROM_CLIENT, FROM_SERVER)
    }

    pub fn of_server<T>(session: &ConnectionCommon<T>) -> io::Result<Self> {
        Self::new(session, FROM_SERVER, FROM_CLIENT)
    }

    fn new<T>(session: &ConnectionCommon<T>, own: &[u8], theirs: &[u8]) -> io::Result<Self> {
        let export =
            |label| session.export_keying_material([0; 32], label, None).map_err(io::Error::other);
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let terms = certificate.and_then(Terms::in_certificate);
        Ok(Self {
            version: frame::agreed_version(session)?,
            terms: terms.ok_or_else(|| io::Error::other("no certificate"))?,
            own_challenge: export(own)?,
            their_challenge: export(theirs)?,
        })
    }

    pub async fn send(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        first: u8,
        identity: &Identity,
    ) -> io::Result<()> {
        let HostProof(proof) = identity.prove_host(&self.own_challenge);
        let mut bytes = vec![first, proof.len().try_into().expect("a proof has 96 bytes")];
        bytes.extend(proof);
        stream.write_all(&bytes).await?;
        stream.flush().await
    }

    /// Returns the first byte too.
    pub async fn receive(&self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(u8, Shown)> {
        let first = stream.read_u8().await?;
        let mut proof = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut proof).await?;
        let host_key = HostProof(proof).signer_of(&self.their_challenge);
        Ok((first, Shown { join_by: self.terms.join_by, host_key }))
    }
}
