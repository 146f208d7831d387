//! What a rewrite may do to the store: claim segments, write an output, swap, unlink (rule 2).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, AlignedBuffer, BLOCK_BYTES, File, Queue};
use keyfall_proto::store::StoreError;
use keyfall_types::{ChunkId, GroupId, TenantId};

use crate::bulk::ENTRIES_PER_LOCK;
use crate::door::{Entrant, Pass};
use crate::format::footer::{self, Listed};
use crate::format::{Place, SegmentHeader, SegmentId, SegmentKey, SegmentName, frame};
use crate::ledger::{Move, Phase, SegmentInfo};
use crate::load::load_segment;
use crate::store::{Shared, Store, store_error};
use crate::{drops, fence, space};

/// Sole ownership of a segment, until it is dropped.
pub struct Claim {
    shared: Arc<Shared>,
    /// As of the claim.
    pub info: SegmentInfo,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.shared.ledger.lock().release(self.info.name.id, Phase::Sealed);
    }
}

impl Claim {
    /// The damaged copies that keep the segment from going.
    pub fn damaged(&self) -> Vec<(GroupId, ChunkId)> {
        let ledger = self.shared.ledger.lock();
        let segment = |(group, chunk)| ledger.index().get(group, chunk).map(|entry| entry.segment);
        ledger.index().damaged().filter(|copy| segment(*copy) == Some(self.info.name.id)).collect()
    }

    /// Unlinks the file if no live copy is left in it. Returns whether it is gone.
    pub async fn unlink_if_empty(self: &Arc<Self>) -> io::Result<bool> {
        let (claim, name) = (self.clone(), self.info.name);
        if !self.shared.ledger.lock().may_unlink(name.id) {
            return Ok(self.shared.ledger.lock().segment(name.id).is_none());
        }
        let unlink = self.shared.run(Queue::Background, move |shared| {
            // Closed first, so that the blocks are freed on this thread and not on a client's.
            shared.files.remove(&name.id);
            shared.disk.remove(&name.file_name())?;
            shared.ledger.lock().forget(name.id);
            shared.files.remove(&name.id);
            drop(claim);
            Ok(true)
        });
        unlink.await
    }
}

/// A rewritten record, checked and written to an output.
#[derive(Clone, Copy, Debug)]
pub struct Rewritten {
    pub from: Place,
    pub to: Listed,
}

/// A new segment that is written in blocks, in any order. The index knows none of it until `swap`.
pub struct Output {
    claim: Arc<Claim>,
    file: Arc<dyn File>,
    file_bytes: usize,
}

impl Output {
    /// Where blocks may start: after the file's header.
    pub const FIRST_OFFSET: usize = BLOCK_BYTES;

    pub fn claim(&self) -> &Arc<Claim> {
        &self.claim
    }

    fn pass(&self) -> Result<Pass, StoreError> {
        self.claim.shared.pass_for_rewrite(self.claim.info.name.key)
    }

    /// Each block passes the door by itself, so that a fence never waits for a slow sweep. Blocks.
    pub fn write(&self, block: &[u8], offset: usize) -> Result<(), StoreError> {
        let _pass = self.pass()?;
        self.file.write_at(block, offset as u64).map_err(store_error)
    }

    /// Makes the records durable, then moves the index to those whose sources it still points at.
    /// Returns those that moved.
    pub async fn swap(
        self: &Arc<Self>,
        records: Vec<Rewritten>,
    ) -> Result<Vec<Rewritten>, StoreError> {
        let (output, shared) = (self.clone(), &self.claim.shared);
        let sealed =
            shared.disk.run(Queue::Background, move || output.seal(&records).map(|()| records));
        let records = sealed.await?;
        let mut moved = Vec::with_capacity(records.len());
        for slice in records.chunks(ENTRIES_PER_LOCK) {
            self.move_index(slice, &mut moved)?;
            tokio::task::yield_now().await;
        }
        Ok(moved)
    }

    fn seal(&self, records: &[Rewritten]) -> Result<(), StoreError> {
        self.file.sync().map_err(store_error)?;
        let listed: Vec<_> = records.iter().map(|record| record.to).collect();
        let footer = footer::encode(self.claim.info.name.id, &listed);
        let mut block = AlignedBuffer::new(footer.len());
        let padding = block.len() - footer.len();
        block[padding..].copy_from_slice(&footer);
        self.write(&block, self.file_bytes - block.len())?;
        self.claim.shared.disk.sync_dir().map_err(store_error)
    }

    fn move_index(
        &self,
        records: &[Rewritten],
        moved: &mut Vec<Rewritten>,
    ) -> Result<(), StoreError> {
        let _pass = self.pass()?;
        let mut ledger = self.claim.shared.ledger.lock();
        let swaps =
            |r: &&Rewritten| ledger.swap(Move { group: r.to.group, from: r.from, to: r.to.entry });
        moved.extend(records.iter().filter(swaps));
        Ok(())
    }
}

impl Shared {
    fn pass_for_rewrite(&self, key: SegmentKey) -> Result<Pass, StoreError> {
        self.door.enter(Entrant { key, from_outside: None, bytes: 0 })
    }

    fn create_output(&self, name: SegmentName, file_bytes: usize) -> io::Result<Arc<dyn File>> {
        let file = self.disk.create(&name.file_name(), Access::Direct)?;
        self.space.allocate_output(&*file, file_bytes as u64)?;
        self.ledger.lock().set_file_bytes(name.id, file_bytes as u64);
        let (header, mut block) = (frame(&self.header_of(name)), AlignedBuffer::new(BLOCK_BYTES));
        block[..header.len()].copy_from_slice(&header);
        file.write_at(&block, 0)?;
        Ok(file)
    }

    /// The key that a file is under, if it is or was a segment, whatever its name.
    fn key_of_file(&self, file_name: &str) -> io::Result<Option<SegmentKey>> {
        if let Some(name) = SegmentName::parse(file_name) {
            return Ok(Some(name.key));
        }
        let stem = file_name.strip_suffix(".draft").unwrap_or(file_name);
        if [fence::FILE_NAME, drops::FILE_NAME, space::BALLAST].contains(&stem) {
            return Ok(None);
        }
        let header =
            self.disk.open(file_name, Access::Cached).and_then(|f| SegmentHeader::read(&*f));
        match header {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => Ok(None),
            header => Ok(header?.map(|header| header.name.key)),
        }
    }
}

impl Store {
    /// The size that a rewrite's output should not pass.
    pub fn segment_bytes(&self) -> u64 {
        self.0.space.segment_bytes()
    }

    pub fn segment_infos(&self) -> Vec<SegmentInfo> {
        self.0.ledger.lock().segments().collect()
    }

    pub fn segments_of(&self, tenant: TenantId) -> Vec<SegmentInfo> {
        self.0.ledger.lock().segments_of(tenant).collect()
    }

    /// `None` if the segment is gone, open, unreadable or has another owner.
    pub fn claim(&self, id: SegmentId) -> Option<Arc<Claim>> {
        let info = self.0.ledger.lock().claim(id, Phase::Sealed)?;
        Some(Arc::new(Claim { shared: self.0.clone(), info }))
    }

    /// Starts to seal the key's open segment, so that it can be claimed.
    pub fn seal(&self, key: SegmentKey) {
        self.0.seal_soon(key);
    }

    /// A segment with room for blocks up to offset `end`, and for a footer of `copies`.
    pub async fn create_output(
        &self,
        key: SegmentKey,
        end: usize,
        copies: usize,
    ) -> Result<Arc<Output>, StoreError> {
        let pass = self.0.pass_for_rewrite(key)?;
        let file_bytes = end + footer::footer_len(copies).next_multiple_of(BLOCK_BYTES);
        let name = self.0.new_segment(key, Phase::Claimed);
        let info = self.0.ledger.lock().segment(name.id).expect("it was just added");
        let claim = Arc::new(Claim { shared: self.0.clone(), info });
        // Not on a background thread, because a fence may wait for the pass.
        let created = self.0.run(Queue::Writes, move |shared| {
            let _pass = pass;
            (shared.create_output(name, file_bytes), claim)
        });
        match created.await {
            (Ok(file), claim) => Ok(Arc::new(Output { claim, file, file_bytes })),
            (Err(error), claim) => {
                claim.unlink_if_empty().await.ok();
                Err(store_error(error))
            }
        }
    }

    /// Tries again to load a segment that was unreadable. Copies that are here by now stand.
    pub async fn reload(&self, id: SegmentId) -> io::Result<()> {
        let job = self.0.run(Queue::Background, move |shared| {
            let Some(info) = shared.ledger.lock().claim(id, Phase::Unreadable) else {
                return Ok(());
            };
            let loaded = load_segment(&*shared.disk, info.name);
            let mut ledger = shared.ledger.lock();
            match loaded {
                Ok(loaded) => {
                    ledger.set_file_bytes(id, loaded.file_bytes);
                    for (group, entry) in loaded.entries {
                        if ledger.index().get(group, entry.chunk).is_none_or(|e| e.is_damaged()) {
                            ledger.install(group, entry);
                        }
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => {
                    ledger.release(id, Phase::Unreadable);
                    return Err(error);
                }
            }
            ledger.release(id, Phase::Sealed);
            Ok(())
        });
        job.await
    }

    /// The keys that any file is under, each with one such file: the ground for a clean report
    /// (rule 4). It asks the directory and not the index, and what it does not find is durably gone.
    pub async fn walk(&self) -> io::Result<BTreeMap<SegmentKey, String>> {
        let job = self.0.run(Queue::Writes, |shared| {
            let mut found = BTreeMap::new();
            for file_name in shared.disk.list()? {
                found.extend(shared.key_of_file(&file_name)?.map(|key| (key, file_name)));
            }
            shared.disk.sync_dir()?;
            Ok(found)
        });
        job.await
    }
}
