//! Moves a snapshot from a leader's machine to a follower's, in bounded memory.
//!
//! The follower spools it to nameless files, so its machine starts to install only what has
//! arrived in full, and a crash leaves nothing behind. Their blocks outlast them, so they are sealed
//! under a key that is only ever in memory.
//!
//! An install that fails stops the host, and one that lacks space has to wait. So the spool
//! is read through first, and is also the claim on the disk's space: it is cut into files, and each is
//! freed as the machine takes it in.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::{Access, Class, Disk, File, Queue, Space};
use keyfall_net::{Role, RpcError};
use tokio::time::Instant;

use super::Replica;
use super::serve::yes_if;
use crate::core::liveness::PROBE_TIMEOUT_TICKS;
use crate::engine::{Network, Snapshot, Vote};
use crate::wire::{Answer, Message, Refusal, Reply};
use crate::{Applied, GroupKey, HostConfig, ReplicaId, SnapshotStream};

/// Pieces are gathered into calls of about this size.
const CALL_BYTES: usize = 1 << 20;
const MAX_PIECE_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const STALE_AFTER: Duration = Duration::from_secs(60);
/// After a snapshot that did not fit, offers are refused for this long, or ten times as long as it took.
const PAUSE_WHEN_FULL: Duration = Duration::from_secs(5);

/// Returns the follower's vote.
pub async fn send(
    network: &Network,
    to: ReplicaId,
    vote: Vote,
    snapshot: Snapshot,
) -> Result<Vote, Refusal> {
    let Network { link, timing, snapshot_senders, followers, .. } = network;
    let offer = || async {
        yes_if(!followers.is_left_behind(to))?;
        link.send(to, Message::SnapshotOffer, timing.ticks(PROBE_TIMEOUT_TICKS)).await
    };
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

#[derive(Default)]
pub struct Incoming {
    spool: Option<Spool>,
    refused_until: Option<Instant>,
}

/// Each call's pieces are stored as one part.
struct Spool {
    group: GroupKey,
    transfer: u64,
    pieces: u64,
    bytes: u64,
    disk: Arc<dyn Disk>,
    class: Class,
    key: Arc<LessSafeKey>,
    parts: Vec<Part>,
    began: Instant,
    touched: Instant,
}

#[derive(Clone)]
struct Part {
    number: usize,
    file: Arc<dyn File>,
    offset: u64,
    bytes: usize,
}

/// A write that fails ends the transfer, so no number is used twice.
fn nonce(number: usize) -> Nonce {
    Nonce::assume_unique_for_key(std::array::from_fn(|at| ((number as u128) >> (8 * at)) as u8))
}

fn file_bytes(space: Space) -> u64 {
    space.headroom_bytes() / 8
}

fn create_nameless(disk: &dyn Disk, group: GroupKey) -> io::Result<Arc<dyn File>> {
    let name = format!("spool-{group}.tmp");
    disk.remove(&name)?;
    let file = disk.create(&name, Access::Cached)?;
    disk.remove(&name).map(|()| file)
}

impl Spool {
    fn new(config: &HostConfig, group: GroupKey, transfer: u64) -> io::Result<Self> {
        let key = UnboundKey::new(&AES_256_GCM, &rand::random::<[u8; 32]>());
        Ok(Self {
            group,
            transfer,
            pieces: 0,
            bytes: 0,
            disk: config.disk.clone(),
            // A key node's audit may have taken more than deferrable writes leave.
            class: if config.role == Role::Storage { Class::Deferrable } else { Class::Recovery },
            key: Arc::new(LessSafeKey::new(key.map_err(io::Error::other)?)),
            parts: Vec::new(),
            began: Instant::now(),
            touched: Instant::now(),
        })
    }

    async fn append(&mut self, pieces: Vec<Bytes>) -> io::Result<()> {
        if pieces.iter().any(|piece| piece.len() > MAX_PIECE_BYTES) {
            return Err(io::Error::other("a snapshot piece is larger than 4 MiB"));
        }
        let Self { group, class, bytes: spooled, .. } = *self;
        let (disk, key, count) = (self.disk.clone(), self.key.clone(), pieces.len() as u64);
        let (number, last) = (self.parts.len(), self.parts.last().cloned());
        let part = self.disk.run(Queue::Writes, move || {
            let mut bytes = postcard::to_stdvec(&pieces).map_err(io::Error::other)?;
            key.seal_in_place_append_tag(nonce(number), Aad::empty(), &mut bytes)
                .map_err(io::Error::other)?;
            let space = disk.space()?;
            // A file and the rows that come of it are both on the disk for a while.
            let more = bytes.len() as u64;
            disk.admit(class, more + (spooled + more).min(file_bytes(space)))?;
            let end = last.map(|last| (last.file, last.offset + last.bytes as u64));
            let (file, offset) = match end.filter(|(_, end)| *end < file_bytes(space)) {
                Some(end) => end,
                None => (create_nameless(&*disk, group)?, 0),
            };
            file.write_at(&bytes, offset)?;
            io::Result::Ok(Part { number, file, offset, bytes: bytes.len() })
        });
        let part = part.await?;
        self.bytes += part.bytes as u64;
        self.parts.push(part);
        self.pieces += count;
        self.touched = Instant::now();
        Ok(())
    }

    /// Holds each file only until it has been read.
    fn stream(&self) -> SnapshotStream {
        let (disk, key) = (self.disk.clone(), self.key.clone());
        let parts = stream::iter(self.parts.clone()).then(move |part| {
            let key = key.clone();
            disk.run(Queue::Reads, move || {
                let mut bytes = vec![0; part.bytes];
                part.file.read_at(&mut bytes, part.offset)?;
                let opened = key.open_in_place(nonce(part.number), Aad::empty(), &mut bytes);
                let opened = opened
                    .map_err(|_| io::Error::other("a spooled snapshot changed on the disk"))?;
                postcard::from_bytes::<Vec<Bytes>>(opened).map_err(io::Error::other)
            })
        });
        parts.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed()
    }

    async fn into_checked_stream(self) -> io::Result<SnapshotStream> {
        self.stream().try_for_each(|_| std::future::ready(Ok(()))).await?;
        Ok(self.stream())
    }
}

impl Replica {
    pub(super) fn wants_snapshot(&self) -> bool {
        let incoming = self.incoming_snapshot.try_lock();
        incoming.is_ok_and(|it| it.refused_until.is_none_or(|until| until <= Instant::now()))
    }

    pub(super) async fn spool(&self, transfer: u64, first: u64, pieces: Vec<Bytes>) -> Answer {
        let mut incoming = self.incoming_snapshot.lock().await;
        if first == 0 {
            let spool = Spool::new(&self.context.config, self.key, transfer);
            incoming.spool = Some(spool.map_err(Refusal::failed)?);
        }
        // Taken out, so that a write that fails or is cancelled ends the transfer.
        let spool =
            incoming.spool.take_if(|spool| (spool.transfer, spool.pieces) == (transfer, first));
        let mut spool = spool.ok_or(Refusal::No)?;
        if let Err(error) = spool.append(pieces).await {
            if error.kind() == io::ErrorKind::StorageFull {
                tracing::warn!(group = %self.key, "no room for a snapshot; the replica stays behind");
                let pause = PAUSE_WHEN_FULL.max(spool.began.elapsed() * 10);
                incoming.refused_until = Some(Instant::now() + pause);
            }
            return Err(Refusal::failed(error));
        }
        incoming.spool = Some(spool);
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
        let spool =
            incoming.spool.take_if(|spool| (spool.transfer, spool.pieces) == (transfer, pieces));
        if spool.is_none() && self.indexes.durable_index.load(Ordering::SeqCst) >= at.index() {
            return Ok(Reply::Installed(self.vote()));
        }
        let snapshot = spool.ok_or(Refusal::No)?.into_checked_stream().await;
        let snapshot = snapshot.map_err(Refusal::failed)?;
        let meta =
            openraft::SnapshotMeta { last_log_id: at.log_id(), last_membership: at.membership() };
        let response = self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await;
        Ok(Reply::Installed(response.map_err(Refusal::failed)?.vote))
    }

    pub(super) fn drop_stale_snapshot(&self) {
        if let Ok(mut incoming) = self.incoming_snapshot.try_lock() {
            incoming.spool.take_if(|spool| spool.touched.elapsed() > STALE_AFTER);
        }
    }
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_types::Incarnation;

    use super::*;

    const NAME: &[u8] = b"the name of an object";
    const DISK_BYTES: u64 = 1 << 20;

    fn empty_spool() -> Spool {
        let disk = Arc::new(MemoryDisk::new(DISK_BYTES));
        let config = HostConfig::new(disk, Incarnation::FIRST, Role::Storage);
        Spool::new(&config, GroupKey(1), 7).unwrap()
    }

    async fn spooled() -> Spool {
        let mut spool = empty_spool();
        for _ in 0..2 {
            spool.append(vec![NAME.into()]).await.unwrap();
        }
        spool
    }

    #[tokio::test]
    async fn a_spooled_snapshot_cannot_be_read_from_the_disk() {
        let spool = spooled().await;
        let mut stored = vec![0; spool.bytes as usize];
        spool.parts[0].file.read_at(&mut stored, 0).unwrap();
        assert!(!stored.windows(NAME.len()).any(|bytes| bytes == NAME));
        assert_eq!(spool.stream().try_collect::<Vec<_>>().await.unwrap(), [NAME, NAME]);
    }

    #[tokio::test]
    async fn a_spooled_snapshot_that_has_changed_is_refused_before_its_install() {
        let spool = spooled().await;
        spool.parts[1].file.write_at(&[0; 16], spool.parts[1].offset + 2).unwrap();
        assert!(spool.into_checked_stream().await.is_err());
    }
}
