//! Copies the live records of some segments into a new one, swaps, and unlinks (rule 2).
//!
//! The sweep gives it keys, and compaction does not. It can be dropped at any await: the sources
//! stay until the index has left them, and an abandoned output is only dead space.

use std::io;
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::{BLOCK_BYTES, Queue};
use keyfall_proto::keys::KeyError;
use keyfall_proto::store::StoreError;
use keyfall_store::format::footer::Listed;
use keyfall_store::format::record::{Head, head_len};
use keyfall_store::{Block, Claim, Listing, Output, Place, Rewritten, SegmentKey, Store};

use crate::buffers::{BLOCKS_AT_ONCE, BufferPool, Buffers};
use crate::rekey::{Flaw, Rekey};

#[derive(Debug, thiserror::Error)]
pub enum RewriteError {
    #[error("the sweep is paused")]
    Paused,
    #[error("the tenant's active key changed")]
    Rotated,
    #[error(transparent)]
    Keys(#[from] KeyError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("disk error: {0}")]
    Disk(#[from] io::Error),
}

/// A segment to empty.
pub struct Source {
    pub claim: Arc<Claim>,
    pub listing: Listing,
    /// One for each listed copy. `None` keeps the records as they are sealed.
    pub keys: Option<Vec<Result<Rekey, Flaw>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    pub bytes: u64,
    pub copies: u64,
}

impl Amount {
    fn of<'a>(copies: impl Iterator<Item = &'a Listed>) -> Self {
        copies.fold(Self::default(), |sum, copy| Self {
            bytes: sum.bytes + copy.entry.bytes() as u64,
            copies: sum.copies + 1,
        })
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = Self { bytes: self.bytes + other.bytes, copies: self.copies + other.copies };
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { bytes: self.bytes - other.bytes, copies: self.copies - other.copies };
    }
}

/// Whoever ordered a rewrite. It may hold up or stop each block, and hears of those written.
pub trait Overseer: Sync {
    fn before_block(&self, bytes: usize) -> impl Future<Output = Result<(), RewriteError>> + Send;
    fn after_block(&self, written: Amount);
}

#[derive(Clone)]
pub struct Rewriter {
    pub store: Store,
    pub buffers: Arc<BufferPool>,
}

/// One read, and the place of the one write that it becomes.
struct Transfer {
    source: Arc<Source>,
    block: Block,
    amount: Amount,
    /// Of the transfers before this one.
    bytes_before: usize,
}

/// Returns the transfers, and the bytes of their output.
fn lay_out(sources: &[Arc<Source>], block_bytes: usize) -> (Vec<Transfer>, usize) {
    let (mut transfers, mut end) = (Vec::new(), 0);
    for source in sources {
        for block in source.listing.blocks(block_bytes) {
            let amount = Amount::of(source.listing.copies[block.copies.clone()].iter());
            transfers.push(Transfer { source: source.clone(), block, amount, bytes_before: end });
            end += amount.bytes as usize;
        }
    }
    (transfers, end)
}

impl Rewriter {
    pub async fn source(&self, claim: Arc<Claim>) -> io::Result<Source> {
        let name = claim.info.name;
        let listing = match claim.info.live_copies {
            0 => Listing { name, copies: Vec::new() },
            _ => self.store.listing(name).await?,
        };
        Ok(Source { claim, listing, keys: None })
    }

    /// Returns what the index moved to the new segment. A source with a copy left is not unlinked.
    pub async fn rewrite(
        &self,
        sources: Vec<Source>,
        key: SegmentKey,
        overseer: &impl Overseer,
    ) -> Result<Amount, RewriteError> {
        let sources: Vec<_> = sources.into_iter().map(Arc::new).collect();
        let (transfers, bytes) = lay_out(&sources, self.store.pacer().block_bytes());
        let copies = sources.iter().map(|source| source.listing.copies.len()).sum();
        let mut moved = Amount::default();
        if copies > 0 {
            let output = self.store.create_output(key, bytes, copies).await?;
            let filled = self.fill(&output, transfers, overseer).await;
            let claim = output.claim().clone();
            drop(output);
            claim.unlink_if_empty().await?;
            moved = filled?;
        }
        for source in sources {
            source.claim.unlink_if_empty().await?;
        }
        Ok(moved)
    }

    async fn fill(
        &self,
        output: &Arc<Output>,
        transfers: Vec<Transfer>,
        overseer: &impl Overseer,
    ) -> Result<Amount, RewriteError> {
        let transfers = stream::iter(transfers).map(|each| self.transfer(each, output, overseer));
        let mut records = transfers.buffer_unordered(BLOCKS_AT_ONCE).try_concat().await?;
        records.sort_by_key(|record| record.to.entry.offset);
        let moved = output.swap(records).await?;
        Ok(Amount::of(moved.iter().map(|record| &record.to)))
    }

    async fn transfer(
        &self,
        transfer: Transfer,
        output: &Arc<Output>,
        overseer: &impl Overseer,
    ) -> Result<Vec<Rewritten>, RewriteError> {
        let (bytes, amount) = (transfer.block.span.len(), transfer.amount);
        overseer.before_block(bytes).await?;
        let mut loan = self.buffers.borrow().await;
        self.store.pacer().take(bytes).await;
        let (store, output) = (self.store.clone(), output.clone());
        let job = move || transfer.run(&store, &output, loan.buffers());
        let records = self.store.disk().run(Queue::Background, job).await?;
        overseer.after_block(amount);
        Ok(records)
    }
}

impl Transfer {
    /// Each record is finished before the next is touched, so it is sealed and checked in cache.
    fn run(
        &self,
        store: &Store,
        output: &Output,
        Buffers { input, output: out, scratch }: &mut Buffers,
    ) -> Result<Vec<Rewritten>, RewriteError> {
        let Source { listing, keys, .. } = &*self.source;
        let fetched = listing.read(&*store.open_direct(listing.name)?, &self.block, input)?;
        let mut records = Vec::with_capacity(self.block.copies.len());
        let start = output.first_offset() + self.bytes_before;
        let (base, mut end) = (start - start % BLOCK_BYTES, start);
        for (at, (copy, found)) in self.block.copies.clone().zip(fetched) {
            let place = Place { segment: output.claim().info.name.id, offset: end as u32 };
            let slot = &mut out[end - base..][..copy.entry.bytes()];
            end += slot.len();
            let found = found.filter(|(head, record)| head.record_len() == record.len());
            let written = found.ok_or(Flaw::OldRecord).and_then(|(head, record)| match keys {
                None => copy_record(head, record, place, slot),
                Some(keys) => {
                    let key = keys[at].as_ref().map_err(|flaw| *flaw)?;
                    rekey_record(key, head, record, place, slot, scratch)
                }
            });
            // A slot that failed may hold plaintext, or what the buffer held before.
            match written.inspect_err(|_| slot.fill(0)) {
                Ok(to) => records.push(Rewritten { from: copy.entry.place(), to }),
                Err(Flaw::OldRecord) => {
                    store.mark_damaged(copy.group, copy.entry.chunk, copy.entry.place());
                }
                Err(Flaw::NewRecord) => {
                    tracing::error!(chunk = %copy.entry.chunk, "a rewritten copy failed its check");
                }
            }
        }
        output.write(out, start..end)?;
        Ok(records)
    }
}

fn copy_record(head: Head, record: &[u8], place: Place, slot: &mut [u8]) -> Result<Listed, Flaw> {
    slot.copy_from_slice(record);
    head.sound_body(slot).ok_or(Flaw::OldRecord)?;
    let head = Head { synced_len: 0, ..head };
    head.write(place, slot);
    Ok(Listed::new(&head.header, place, slot.len()))
}

/// The cipher's tag stands in for the old record's checksum.
fn rekey_record(
    key: &Rekey,
    head: Head,
    record: &[u8],
    place: Place,
    slot: &mut [u8],
    scratch: &mut [u8],
) -> Result<Listed, Flaw> {
    let body_start = head_len(&head.header);
    let header = key.reseal(head.header, &record[body_start..], &mut slot[body_start..])?;
    Head::new(header, &slot[body_start..]).write(place, slot);
    let stored = Head::parse(slot, place).ok_or(Flaw::NewRecord)?;
    key.check(&stored.header, stored.body(slot).ok_or(Flaw::NewRecord)?, scratch)?;
    Ok(Listed::new(&stored.header, place, slot.len()))
}
