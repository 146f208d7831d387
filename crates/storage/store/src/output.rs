//! The new segment of a rewrite: written in direct blocks, synced, and then swapped in (rule 2).

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyfall_disk::{Access, AlignedBuffer, BLOCK_BYTES, File, Queue};
use keyfall_proto::store::StoreError;
use keyfall_sched::Turn;
use parking_lot::Mutex;

use crate::bulk::ENTRIES_PER_LOCK;
use crate::claim::Claim;
use crate::door::{Entrant, Pass};
use crate::format::footer::{self, Listed, footer_len};
use crate::format::{Place, SegmentKey, frame};
use crate::inventory::Phase;
use crate::store::{Shared, Store, store_error};

/// A rewritten record, checked and written to an output.
#[derive(Clone, Copy, Debug)]
pub struct Rewritten {
    pub from: Place,
    pub to: Listed,
}

/// Its spans are written in any order. The index knows nothing of it until `swap`.
pub struct Output {
    claim: Arc<Claim>,
    file: Arc<dyn File>,
    /// Where the records go.
    span: Range<usize>,
    /// Spans are not padded, or a sweep would grow the data and a full disk could not be swept. So
    /// neighbours share a disk block, by offset here, and whichever comes last writes it.
    shared_blocks: Mutex<BTreeMap<usize, SharedBlock>>,
}

struct SharedBlock {
    bytes: Vec<u8>,
    missing: usize,
}

impl Output {
    pub fn claim(&self) -> &Arc<Claim> {
        &self.claim
    }

    pub fn first_offset(&self) -> usize {
        self.span.start
    }

    fn pass(&self) -> Result<Pass, StoreError> {
        self.claim.shared.pass_for_rewrite(self.claim.info.name.key)
    }

    /// Fails if a write would be refused now.
    pub fn check_door(&self) -> Result<(), StoreError> {
        self.pass().map(drop)
    }

    /// Writes `span`, whose bytes lie in `buffer` from `span.start % BLOCK_BYTES` on. Each span
    /// passes the door by itself, so that a fence never waits for a slow sweep. For
    /// [`Store::queue_for_bulk_writes`].
    pub fn write(
        &self,
        buffer: &mut [u8],
        span: Range<usize>,
        turn: &Turn,
    ) -> Result<(), StoreError> {
        let base = span.start - span.start % BLOCK_BYTES;
        let (mut start, mut end) = (0, (span.end - base).next_multiple_of(BLOCK_BYTES));
        if !self.complete(&mut buffer[..BLOCK_BYTES], base, &span) {
            start += BLOCK_BYTES;
        }
        let last = end - BLOCK_BYTES;
        if last > 0 && !self.complete(&mut buffer[last..end], base + last, &span) {
            end = last;
        }
        let (bytes, start) = (&buffer[start..end], base + start);
        turn.transfer(bytes.len(), |part| {
            let (_pass, offset) = (self.pass()?, (start + part.start) as u64);
            self.file.write_at(&bytes[part], offset).map_err(store_error)
        })
    }

    /// Adds the part of `span` in the block at `offset`. If that was the last part missing, fills
    /// `block` with them all and returns true.
    fn complete(&self, block: &mut [u8], offset: usize, span: &Range<usize>) -> bool {
        let part = span.start.saturating_sub(offset)..(span.end - offset).min(BLOCK_BYTES);
        let mut blocks = self.shared_blocks.lock();
        let mut shared = blocks.remove(&offset).unwrap_or_else(|| SharedBlock {
            bytes: vec![0; BLOCK_BYTES],
            missing: (self.span.end - offset).min(BLOCK_BYTES),
        });
        shared.missing -= part.len();
        shared.bytes[part.clone()].copy_from_slice(&block[part]);
        if shared.missing > 0 {
            blocks.insert(offset, shared);
            return false;
        }
        block.copy_from_slice(&shared.bytes);
        true
    }

    /// Once every span is written: makes the records durable, then moves the index to those whose
    /// sources it still points at.
    pub async fn swap(self: &Arc<Self>, records: Vec<Rewritten>) -> Result<(), StoreError> {
        let (output, disk) = (self.clone(), &self.claim.shared.disk);
        let sealed = disk.run(Queue::Writes, move || output.seal(&records).map(|()| records));
        let records = sealed.await.inspect_err(|_| self.claim.shared.health.note_failure())?;
        for slice in records.chunks(ENTRIES_PER_LOCK) {
            self.move_index(slice)?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn seal(&self, records: &[Rewritten]) -> Result<(), StoreError> {
        let (shared, name) = (&self.claim.shared, self.claim.info.name);
        self.file.sync().map_err(store_error)?;
        let listed: Vec<_> = records.iter().map(|record| record.to).collect();
        let footer = footer::encode(name.id, shared.hiding(name), &listed);
        let pass = self.pass()?;
        assert!(self.shared_blocks.lock().is_empty(), "a span was not written");
        let written = shared.cached_file(name).and_then(|file| {
            file.write_at(&footer, self.span.end as u64)?;
            file.truncate((self.span.end + footer.len()) as u64)
        });
        drop(pass);
        written.and_then(|()| shared.disk.sync_dir()).map_err(store_error)
    }

    fn move_index(&self, records: &[Rewritten]) -> Result<(), StoreError> {
        let _pass = self.pass()?;
        let mut inventory = self.claim.shared.inventory.lock();
        records.iter().for_each(|r| inventory.swap(r.to.group, r.from, r.to.entry));
        Ok(())
    }
}

impl Shared {
    fn pass_for_rewrite(&self, key: SegmentKey) -> Result<Pass, StoreError> {
        self.door.enter(Entrant { key, from_outside: None, bytes: 0 })
    }

    fn create_output(&self, claim: Arc<Claim>, bytes: usize, copies: usize) -> io::Result<Output> {
        let name = claim.info.name;
        let (header, mut block) = (frame(&self.header_of(name)), AlignedBuffer::new(BLOCK_BYTES));
        let span = header.len()..header.len() + bytes;
        let file_bytes = (span.end + footer_len(copies)) as u64;
        let file = self.create_file(name, Access::Direct)?;
        self.space.allocate_output(&*file, file_bytes)?;
        self.inventory.lock().set_file_bytes(name.id, file_bytes);
        block[..header.len()].copy_from_slice(&header);
        file.write_at(&block, 0)?;
        let output = Output { claim, file, span, shared_blocks: Mutex::default() };
        output.complete(&mut block, 0, &(0..header.len()));
        Ok(output)
    }
}

impl Store {
    /// A segment with space for `copies` records of `bytes` in all.
    pub async fn create_output(
        &self,
        key: SegmentKey,
        bytes: usize,
        copies: usize,
    ) -> Result<Arc<Output>, StoreError> {
        let pass = self.0.pass_for_rewrite(key)?;
        let name = self.0.new_segment(key, Phase::Claimed);
        let info = self.0.inventory.lock().segment(name.id).expect("it was just added");
        let claim = Arc::new(Claim { shared: self.0.clone(), info });
        let job_claim = claim.clone();
        // Not on a background thread, because a fence may wait for the pass.
        let created = self.0.run(Queue::Writes, move |shared| {
            let _pass = pass;
            shared.create_output(job_claim, bytes, copies)
        });
        let created = created.await;
        if created.is_err() {
            claim.unlink_if_empty().await.ok();
        }
        created.map(Arc::new).map_err(store_error)
    }
}
