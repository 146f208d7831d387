//! Moves a snapshot from a leader's machine to a follower's, in bounded memory.
//!
//! The follower spools it to a nameless file, so its machine starts to install only what has
//! arrived in full, and a crash leaves nothing behind.

use std::io;

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_net::RpcError;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt, BufReader};
use tokio::time::Instant;

use super::Replica;
use crate::core::liveness::PROBE_TIMEOUT_TICKS;
use crate::engine::{Network, Snapshot, Vote};
use crate::wal::crc;
use crate::wire::{Answer, Message, Refusal, Reply};
use crate::{Applied, ReplicaId, SnapshotStream};

/// Pieces are gathered into calls of about this size.
const CALL_BYTES: usize = 1 << 20;
const MAX_PIECE_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

/// Returns the follower's vote.
pub async fn send(
    network: &Network,
    to: ReplicaId,
    vote: Vote,
    snapshot: Snapshot,
) -> Result<Vote, Refusal> {
    let Network { link, timing, snapshot_senders, .. } = network;
    let offer = || link.send(to, Message::SnapshotOffer, timing.ticks(PROBE_TIMEOUT_TICKS));
    if let Err(refusal) = offer().await {
        // openraft takes a new snapshot for each try, so let it try only when the peer is back.
        drop(snapshot);
        while offer().await.is_err() {
            tokio::time::sleep(timing.ticks(PROBE_TIMEOUT_TICKS)).await;
        }
        return Err(refusal);
    }
    let _sending = snapshot_senders.subscribe();
    let (transfer, mut sent) = (rand::random(), 0);
    let mut source = snapshot.snapshot.fuse();
    while !source.is_done() {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < CALL_BYTES
            && let Some(piece) = source.try_next().await.map_err(Refusal::failed)?
        {
            bytes += piece.len() + 8;
            pieces.push(piece);
        }
        let first = sent;
        sent += pieces.len() as u64;
        link.send(to, Message::SnapshotPieces { transfer, first, pieces }, CALL_TIMEOUT).await?;
    }
    let applied = Applied::new(snapshot.meta.last_log_id, &snapshot.meta.last_membership);
    // An install can take long, and a lost call must not: so ask again until it is answered.
    loop {
        let end = Message::SnapshotEnd { transfer, pieces: sent, vote, applied: applied.clone() };
        match link.send(to, end, CALL_TIMEOUT).await {
            Ok(Reply::Installed(vote)) => return Ok(vote),
            Err(Refusal::Network(RpcError::Timeout)) => {}
            answer => return Err(answer.err().unwrap_or(Refusal::No)),
        }
    }
}

/// Each piece is stored as its length, its checksum and its bytes.
pub struct Spool {
    transfer: u64,
    pieces: u64,
    file: File,
    touched: Instant,
}

impl Spool {
    async fn append(&mut self, pieces: Vec<Bytes>) -> io::Result<()> {
        let mut buffer = Vec::new();
        for piece in &pieces {
            if piece.len() > MAX_PIECE_BYTES {
                return Err(io::Error::other("a snapshot piece is larger than 4 MiB"));
            }
            buffer.extend((piece.len() as u32).to_be_bytes());
            buffer.extend(crc(piece));
            buffer.extend_from_slice(piece);
        }
        self.file.write_all(&buffer).await?;
        self.file.flush().await?;
        self.pieces += pieces.len() as u64;
        self.touched = Instant::now();
        Ok(())
    }

    async fn into_stream(mut self) -> io::Result<SnapshotStream> {
        self.file.rewind().await?;
        let reader = BufReader::with_capacity(CALL_BYTES, self.file);
        let pieces = stream::try_unfold((reader, self.pieces), |(mut reader, left)| async move {
            if left == 0 {
                return Ok(None);
            }
            let length = (reader.read_u32().await? as usize).min(MAX_PIECE_BYTES);
            let checksum = reader.read_u32().await?.to_be_bytes();
            let mut piece = vec![0; length];
            reader.read_exact(&mut piece).await?;
            if crc(&piece) != checksum {
                return Err(io::Error::other("a spooled snapshot changed on the disk"));
            }
            Ok(Some((Bytes::from(piece), (reader, left - 1))))
        });
        Ok(pieces.boxed())
    }
}

impl Replica {
    pub(super) async fn spool(&self, transfer: u64, first: u64, pieces: Vec<Bytes>) -> Answer {
        let mut incoming = self.incoming_snapshot.lock().await;
        if first == 0 {
            let directory = self.context.config.directory.clone();
            let file = tokio::task::spawn_blocking(|| tempfile::tempfile_in(directory)).await;
            let file = file.map_err(Refusal::failed)?.map_err(Refusal::failed)?.into();
            *incoming = Some(Spool { transfer, pieces: 0, file, touched: Instant::now() });
        }
        // Taken out, so that a write that fails or is cancelled ends the transfer.
        let spool = incoming.take_if(|spool| (spool.transfer, spool.pieces) == (transfer, first));
        let mut spool = spool.ok_or(Refusal::No)?;
        spool.append(pieces).await.map_err(Refusal::failed)?;
        *incoming = Some(spool);
        Ok(Reply::Yes)
    }

    pub(super) async fn install(
        &self,
        transfer: u64,
        pieces: u64,
        vote: Vote,
        at: Applied,
    ) -> Answer {
        let mut incoming = self.incoming_snapshot.lock().await;
        let spool = incoming.take_if(|spool| (spool.transfer, spool.pieces) == (transfer, pieces));
        if spool.is_none() && self.progress.durable_index.load(Ordering::SeqCst) >= at.index() {
            return Ok(Reply::Installed(self.vote()));
        }
        let snapshot = spool.ok_or(Refusal::No)?.into_stream().await.map_err(Refusal::failed)?;
        let meta =
            openraft::SnapshotMeta { last_log_id: at.log_id(), last_membership: at.membership() };
        let response = self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await;
        Ok(Reply::Installed(response.map_err(Refusal::failed)?.vote))
    }

    pub(super) fn drop_abandoned_snapshot(&self) {
        if let Ok(mut incoming) = self.incoming_snapshot.try_lock() {
            incoming.take_if(|spool| spool.touched.elapsed() > ABANDONED_AFTER);
        }
    }
}
