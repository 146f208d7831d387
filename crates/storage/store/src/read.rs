//! Reads single copies.

mod together;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, stream};
use keyfall_disk::{Access, BLOCK_BYTES, File, Queue};
use keyfall_proto::chunk::{Record, RecordHeader};
use keyfall_proto::store::StoreError;
use keyfall_sched::Class;
use keyfall_types::{ChunkId, GroupId};
use tokio::time::Instant;

use crate::format::footer::Entry;
use crate::format::record::{Head, MAX_HEAD_BYTES, head_len};
use crate::format::window::{aligned_bytes, is_about_the_bytes};
use crate::format::{Hiding, Place, SegmentName, read_aligned};
use crate::index::Damage;
use crate::store::{Shared, Store, store_error};

/// Who waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    Client,
    /// Paced, and past the page cache (rule 12).
    Repair,
    /// The same, but it yields to jobs.
    Move,
}

impl Reader {
    fn class(self) -> Class {
        if self == Self::Move { Class::Move } else { Class::Rebuild }
    }
}

fn parse(mut bytes: BytesMut, entry: &Entry, hiding: Hiding) -> Option<Record> {
    let is_listed =
        |it: &Head| (it.header.chunk.id, it.header.shard) == (entry.chunk, entry.shard());
    let head = Head::parse(&bytes, entry.place(), hiding).filter(is_listed)?;
    head.sound_body(&bytes)?;
    bytes.advance(head_len(&head.header));
    Some(Record { header: head.header, ciphertext: Bytes::from(bytes) })
}

impl Shared {
    /// From a bounded cache of descriptors. May block.
    pub(crate) fn cached_file(&self, name: SegmentName) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.files.get(&name.id) {
            return Ok(file);
        }
        let file = self.disk.open(&name.file_name(), Access::Cached)?;
        self.files.insert(name.id, file.clone());
        // An unlink may have come between, and a descriptor would keep its bytes on the disk.
        if self.inventory.lock().segment(name.id).is_none() {
            self.files.remove(&name.id);
        }
        Ok(file)
    }

    fn locate(
        &self,
        group: GroupId,
        chunk: ChunkId,
        reader: Reader,
    ) -> Result<(Entry, SegmentName, Option<Damage>), StoreError> {
        let mut inventory = self.inventory.lock();
        let entry = inventory.index().get(group, chunk).ok_or(StoreError::NotHere)?;
        if reader == Reader::Client {
            inventory.count_read(entry.segment);
        }
        let name = inventory.segment(entry.segment).expect("it is pointed at").name;
        Ok((entry, name, inventory.index().damage(group, chunk)))
    }

    pub(crate) fn announce_any_damage(&self) {
        if self.inventory.lock().index().has_damage() {
            self.damage.notify_one();
        }
    }

    async fn read_cached(
        self: &Arc<Self>,
        name: SegmentName,
        entry: Entry,
    ) -> io::Result<BytesMut> {
        let (mut bytes, offset) = (BytesMut::zeroed(entry.bytes()), entry.offset.into());
        if self.files.get(&name.id).is_some_and(|file| file.read_if_cached(&mut bytes, offset)) {
            self.scheduler.record_request(Duration::ZERO);
            return Ok(bytes);
        }
        let began = Instant::now();
        let read = self.run(Queue::Reads, move |shared| {
            let len = shared.cached_file(name)?.read_at(&mut bytes, offset)?;
            bytes.truncate(len);
            Ok(bytes)
        });
        let read = read.await;
        self.scheduler.record_request(began.elapsed());
        read
    }

    async fn read_direct(
        self: &Arc<Self>,
        class: Class,
        name: SegmentName,
        offset: u32,
        len: usize,
    ) -> io::Result<BytesMut> {
        let turn = self.scheduler.turn(class, len).await;
        self.run(Queue::Background, move |shared| {
            // A single record is too small to wait for the disk to be free of blocks.
            let _turn = turn;
            let file = shared.disk.open(&name.file_name(), Access::Direct)?;
            let mut bytes = aligned_bytes(len + 2 * BLOCK_BYTES);
            let read = read_aligned(&*file, &mut bytes, offset.into(), len)?.len();
            bytes.advance(offset as usize % BLOCK_BYTES);
            bytes.truncate(read);
            Ok(bytes)
        })
        .await
    }
}

impl Store {
    /// The checksum is verified. A copy that fails it, or cannot be read, is marked damaged.
    pub async fn read(&self, group: GroupId, chunk: ChunkId) -> Result<Record, StoreError> {
        Ok(self.read_placed(group, chunk, Reader::Client).await?.0)
    }

    /// Also says where the record was, for `mark_unopenable`.
    pub async fn read_placed(
        &self,
        group: GroupId,
        chunk: ChunkId,
        reader: Reader,
    ) -> Result<(Record, Place), StoreError> {
        loop {
            let (entry, name, damage) = self.0.locate(group, chunk, reader)?;
            if name.is_foreign(&self.0.member.view()) {
                return Err(StoreError::Key("control does not know the key of this copy".into()));
            } else if damage == Some(Damage::DoesNotOpen) {
                return Err(StoreError::Damaged);
            }
            let read = match reader {
                Reader::Client => self.0.read_cached(name, entry).await,
                Reader::Repair | Reader::Move => {
                    self.0.read_direct(reader.class(), name, entry.offset, entry.bytes()).await
                }
            };
            match read.map(|bytes| parse(bytes, &entry, self.hiding(name))) {
                Ok(Some(record)) => {
                    // The page cache may have what the disk has lost.
                    if damage.is_some() && reader != Reader::Client {
                        self.0.inventory.lock().mark(group, chunk, entry.place(), None);
                    }
                    return Ok((record, entry.place()));
                }
                Err(error) if !is_about_the_bytes(&error) => return Err(store_error(error)),
                _ => self.mark_damaged(group, chunk, entry.place(), Damage::ReadFailed),
            }
            // If the index has moved on, the read only lost a race, and starts again (rule 6).
            if self.is_at(group, chunk, entry.place()) {
                return Err(StoreError::Damaged);
            }
        }
    }

    /// Reads the copy from the disk, and marks or clears its damage.
    pub async fn check(&self, group: GroupId, chunk: ChunkId) -> Result<(), StoreError> {
        self.read_placed(group, chunk, Reader::Repair).await.map(drop)
    }

    /// Whether the record's bytes are wrong. Unlike [`Self::check`], it fails if the disk does not give them.
    pub async fn is_ruined(&self, group: GroupId, chunk: ChunkId) -> Result<bool, StoreError> {
        loop {
            let (entry, name, damage) = self.0.locate(group, chunk, Reader::Repair)?;
            if name.is_foreign(&self.0.member.view()) {
                return Err(StoreError::Key("control does not know the key of this copy".into()));
            }
            let read = self.0.read_direct(Class::Rebuild, name, entry.offset, entry.bytes()).await;
            if self.is_at(group, chunk, entry.place()) {
                let record = parse(read.map_err(store_error)?, &entry, self.hiding(name));
                return Ok(record.is_none() || damage == Some(Damage::DoesNotOpen));
            }
        }
    }

    /// Those that can be read, of damaged copies too.
    pub async fn headers(&self, group: GroupId, chunks: &[ChunkId]) -> Vec<RecordHeader> {
        const READS_AT_ONCE: usize = 4;
        let reads = stream::iter(chunks.to_vec()).map(|chunk| self.header(group, chunk));
        reads
            .buffered(READS_AT_ONCE)
            .filter_map(|read| std::future::ready(read.ok()))
            .collect()
            .await
    }

    /// `Damaged` means that the head is lost for good, and `Io` that the disk would not show it.
    pub async fn header(&self, group: GroupId, chunk: ChunkId) -> Result<RecordHeader, StoreError> {
        loop {
            let (entry, name, _) = self.0.locate(group, chunk, Reader::Repair)?;
            let read = self.0.read_direct(
                Class::Rebuild,
                name,
                entry.offset,
                entry.bytes().min(MAX_HEAD_BYTES),
            );
            let error =
                match read.await.map(|bytes| Head::parse(&bytes, entry.place(), self.hiding(name)))
                {
                    Ok(Some(head)) => return Ok(head.header),
                    Err(error) if error.kind() != io::ErrorKind::NotFound => store_error(error),
                    _ => StoreError::Damaged,
                };
            if self.is_at(group, chunk, entry.place()) {
                return Err(error);
            }
        }
    }

    /// Whether the chunk's copy is still the record at `place`.
    pub fn is_at(&self, group: GroupId, chunk: ChunkId, place: Place) -> bool {
        self.0.inventory.lock().entry_at(group, chunk, place).is_some()
    }

    /// For a record with a sound checksum that the keys of two key nodes did not open to its digest.
    pub fn mark_unopenable(&self, group: GroupId, chunk: ChunkId, place: Place) {
        self.mark_damaged(group, chunk, place, Damage::DoesNotOpen);
    }

    fn mark_damaged(&self, group: GroupId, chunk: ChunkId, place: Place, damage: Damage) {
        if self.0.inventory.lock().mark(group, chunk, place, Some(damage)) {
            tracing::warn!(%chunk, %group, ?place, ?damage, "a copy is damaged; asking peers for it");
            self.0.damage.notify_one();
            self.0.health.note_failure();
        }
    }
}
