//! Moves a snapshot from a leader's machine to a follower's, in bounded memory.
//!
//! The follower spools it to a nameless file, so its machine starts to install only what has
//! arrived in full, and a crash leaves nothing behind. The file's blocks outlast it, so it is sealed
//! under a key that is only ever in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::{Access, Disk, File, Queue};
use keyfall_net::RpcError;
use tokio::time::Instant;

use super::Replica;
use crate::core::liveness::PROBE_TIMEOUT_TICKS;
use crate::engine::{Network, Snapshot, Vote};
use crate::wire::{Answer, Message, Refusal, Reply};
use crate::{Applied, GroupKey, ReplicaId, SnapshotStream};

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
    // The snapshot overwrites what a follower's own split would have given to the child.
    while network.machine.upgrade().ok_or(Refusal::No)?.has_uncommitted_child() {
        tokio::time::sleep(timing.tick).await;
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

/// Each call's pieces are stored as one part.
pub struct Spool {
    transfer: u64,
    pieces: u64,
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    key: Arc<LessSafeKey>,
    parts: Vec<Part>,
    touched: Instant,
}

#[derive(Clone, Copy)]
struct Part {
    offset: u64,
    bytes: usize,
}

/// A write that fails ends the transfer, so no offset is used twice.
fn nonce(offset: u64) -> Nonce {
    Nonce::assume_unique_for_key(std::array::from_fn(|at| (u128::from(offset) >> (8 * at)) as u8))
}

impl Spool {
    async fn create(disk: Arc<dyn Disk>, group: GroupKey, transfer: u64) -> io::Result<Self> {
        let same_disk = disk.clone();
        let file = disk.run(Queue::Writes, move || {
            let name = format!("spool-{group}.tmp");
            same_disk.remove(&name)?;
            let file = same_disk.create(&name, Access::Cached)?;
            same_disk.remove(&name).map(|()| file)
        });
        let (file, touched) = (file.await?, Instant::now());
        let key = UnboundKey::new(&AES_256_GCM, &rand::random::<[u8; 32]>());
        let key = Arc::new(LessSafeKey::new(key.map_err(io::Error::other)?));
        Ok(Self { transfer, pieces: 0, disk, file, key, parts: Vec::new(), touched })
    }

    async fn append(&mut self, pieces: Vec<Bytes>) -> io::Result<()> {
        if pieces.iter().any(|piece| piece.len() > MAX_PIECE_BYTES) {
            return Err(io::Error::other("a snapshot piece is larger than 4 MiB"));
        }
        let (file, key, count) = (self.file.clone(), self.key.clone(), pieces.len() as u64);
        let offset = self.parts.last().map_or(0, |last| last.offset + last.bytes as u64);
        let part = self.disk.run(Queue::Writes, move || {
            let mut bytes = postcard::to_stdvec(&pieces).map_err(io::Error::other)?;
            key.seal_in_place_append_tag(nonce(offset), Aad::empty(), &mut bytes)
                .map_err(io::Error::other)?;
            let part = Part { offset, bytes: bytes.len() };
            file.write_at(&bytes, offset).map(|()| part)
        });
        self.parts.push(part.await?);
        self.pieces += count;
        self.touched = Instant::now();
        Ok(())
    }

    fn into_stream(self) -> SnapshotStream {
        let Self { disk, file, key, parts, .. } = self;
        let parts = stream::iter(parts).then(move |part| {
            let (file, key) = (file.clone(), key.clone());
            disk.run(Queue::Reads, move || {
                let mut bytes = vec![0; part.bytes];
                file.read_at(&mut bytes, part.offset)?;
                let opened = key.open_in_place(nonce(part.offset), Aad::empty(), &mut bytes);
                let opened = opened
                    .map_err(|_| io::Error::other("a spooled snapshot changed on the disk"))?;
                postcard::from_bytes::<Vec<Bytes>>(opened).map_err(io::Error::other)
            })
        });
        parts.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed()
    }
}

impl Replica {
    pub(super) async fn spool(&self, transfer: u64, first: u64, pieces: Vec<Bytes>) -> Answer {
        let mut incoming = self.incoming_snapshot.lock().await;
        if first == 0 {
            let spool = Spool::create(self.context.config.disk.clone(), self.key, transfer).await;
            *incoming = Some(spool.map_err(Refusal::failed)?);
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
        if spool.is_none() && self.indexes.durable_index.load(Ordering::SeqCst) >= at.index() {
            return Ok(Reply::Installed(self.vote()));
        }
        let snapshot = spool.ok_or(Refusal::No)?.into_stream();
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

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;

    use super::*;

    const NAME: &[u8] = b"the name of an object";

    async fn spooled() -> Spool {
        let disk = Arc::new(MemoryDisk::new(1 << 20));
        let mut spool = Spool::create(disk, GroupKey(1), 7).await.unwrap();
        for _ in 0..2 {
            spool.append(vec![NAME.into()]).await.unwrap();
        }
        spool
    }

    #[tokio::test]
    async fn a_spooled_snapshot_cannot_be_read_from_the_disk() {
        let spool = spooled().await;
        let mut stored = vec![0; spool.parts.iter().map(|part| part.bytes).sum()];
        spool.file.read_at(&mut stored, 0).unwrap();
        assert!(!stored.windows(NAME.len()).any(|bytes| bytes == NAME));
        assert_eq!(spool.into_stream().try_collect::<Vec<_>>().await.unwrap(), [NAME, NAME]);
    }

    #[tokio::test]
    async fn a_spooled_snapshot_that_has_changed_is_refused() {
        let spool = spooled().await;
        spool.file.write_at(&[0; 16], 2).unwrap();
        assert!(spool.into_stream().try_collect::<Vec<_>>().await.is_err());
    }
}
