//! Copies the live records of some segments into a new one, swaps, and unlinks (rule 2).
//!
//! The sweep gives it keys, and compaction does not. It can be dropped at any await: the sources
//! stay until the index has left them, and an unfinished output is only dead space,
//! which compaction frees.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::{io, iter};

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::{BLOCK_BYTES, Queue};
use keyfall_proto::keys::{Envelope, KeyError, Purpose};
use keyfall_proto::store::StoreError;
use keyfall_sched::{Activity, Class};
use keyfall_store::format::footer::{Listed, footer_len};
use keyfall_store::format::record::{Head, head_len};
use keyfall_store::{
    Amount, Block, Claim, Hiding, Listing, Output, Place, PlacedKey, Reservation, Rewritten,
    SegmentKey, SegmentName,
};

use crate::buffers::{BufferPool, Buffers};
use crate::opener::Opener;
use crate::rekey::{Flaw, Rekey};
use crate::sorted::SortedOutput;
use crate::steering::{Pending, Steered};

/// Where in its buffer a block is read to, so that no new record reaches an old one that has yet to move.
const READ_AT: usize = BLOCK_BYTES;
/// Writes that overtake each other split the file into written and unwritten extents. Two make at
/// most the four that fit an ext4 inode; more would allocate a block for them, and free it, over and over.
const BLOCKS_PER_OUTPUT: usize = 2;
/// There a job fills one output at a time, so that so many reads, and then writes, share a seek.
const BLOCKS_ON_HARD_DISK: usize = 4;
/// Moves earn their turns by a job's bytes. A smaller output of a small job is mostly syncs and unlinks,
/// so an order for many such tenants would stop a rebuild on a disk that it hardly uses.
const LEAST_BYTES_BEFORE_MOVES: u64 = 1 << 20;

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

fn amount_of<'a>(copies: impl Iterator<Item = &'a Listed>) -> Amount {
    copies.map(|copy| Amount::of(&copy.entry)).sum()
}

/// In an output.
fn space_for(copy: &Listed) -> u64 {
    (copy.entry.bytes() + footer_len(1) - footer_len(0)) as u64
}

fn count_fitting(sizes: impl Iterator<Item = u64>, reserved_bytes: u64) -> usize {
    sizes.scan(reserved_bytes, |left, size| left.checked_sub(size).map(|rest| *left = rest)).count()
}

/// Takes the copies that fit off the front, and at least one.
fn take_part(rest: &mut VecDeque<Source>, reserved_bytes: u64) -> Vec<Arc<Source>> {
    let sizes = rest.iter().flat_map(|source| &source.listing.copies).map(space_for);
    let (mut count, mut part) = (count_fitting(sizes, reserved_bytes).max(1), Vec::new());
    while let Some(Source { claim, listing, keys }) = rest.front_mut().filter(|_| count > 0) {
        let taken = count.min(listing.copies.len());
        count -= taken;
        let source = if taken == listing.copies.len() {
            rest.pop_front().expect("it is at the front")
        } else {
            Source {
                claim: claim.clone(),
                listing: Listing {
                    name: listing.name,
                    copies: listing.copies.drain(..taken).collect(),
                },
                keys: keys.as_mut().map(|keys| keys.drain(..taken).collect()),
            }
        };
        part.push(Arc::new(source));
    }
    part
}

pub fn envelopes_of(listing: &Listing) -> impl Iterator<Item = Envelope> {
    let SegmentKey { tenant, version } = listing.name.key;
    let copies = listing.copies.iter();
    copies.map(move |c| Envelope { tenant, version, chunk: c.entry.chunk, wrapped: c.wrapped_key })
}

#[derive(Clone)]
pub struct Rewriter {
    pub opener: Opener,
    pub buffers: Arc<BufferPool>,
}

/// One read, and the place of the one write that it becomes.
struct Transfer {
    /// Weak, so that a job in the queue of a disk that hangs keeps no keys once its rewrite is dropped.
    source: Weak<Source>,
    name: SegmentName,
    block: Block,
    amount: Amount,
    /// Of the transfers before this one.
    bytes_before: usize,
    /// Takes the records, in place of that write.
    sorted: Option<Arc<SortedOutput>>,
}

/// What came of a transfer.
#[derive(Default)]
struct Outcome {
    records: Vec<Rewritten>,
    new_keys: Vec<PlacedKey>,
    suspects: Vec<Listed>,
}

/// Each is sized as it is needed, as the pace may change several times over in one rewrite.
fn lay_out(
    sources: &[Arc<Source>],
    block_bytes: &(impl Fn() -> usize + Sync),
    sorted: Option<Arc<SortedOutput>>,
) -> impl Iterator<Item = Transfer> + Send {
    let mut end = 0;
    let blocks = sources.iter().flat_map(move |source| {
        source.listing.blocks(block_bytes).map(|block| (source.clone(), block))
    });
    blocks.map(move |(source, block)| {
        let amount = amount_of(source.listing.copies[block.copies.clone()].iter());
        let bytes_before = end;
        end += amount.bytes as usize;
        Transfer {
            source: Arc::downgrade(&source),
            name: source.listing.name,
            block,
            amount,
            bytes_before,
            sorted: sorted.clone(),
        }
    })
}

impl Rewriter {
    pub async fn during<T>(&self, activity: Activity, work: impl Future<Output = T>) -> T {
        self.opener.store.scheduler().during(activity, work).await
    }

    pub async fn source(&self, claim: Arc<Claim>) -> io::Result<Source> {
        let name = claim.info.name;
        let listing = match claim.info.live_copies {
            0 => Listing { name, copies: Vec::new() },
            _ => self.during(Activity::Files, self.opener.store.listing(name)).await?,
        };
        Ok(Source { claim, listing, keys: None })
    }

    /// A source with a copy left is not unlinked. On a full disk it goes in parts, and each frees
    /// the space of the copies that it has moved.
    pub async fn rewrite(
        &self,
        sources: Vec<Source>,
        key: SegmentKey,
        class: Class,
        steered: &Steered,
    ) -> Result<(), RewriteError> {
        let (empty, mut rest): (VecDeque<_>, _) =
            sources.into_iter().partition(|source| source.listing.copies.is_empty());
        for source in empty {
            source.claim.unlink_if_empty().await?;
        }
        while !rest.is_empty() {
            // It goes first only once it has space, which other work may have to bring.
            let reserved = self.reserve(&rest, steered).await?;
            let part = take_part(&mut rest, reserved.0.bytes);
            let bytes = amount_of(part.iter().flat_map(|s| &s.listing.copies)).bytes;
            let is_slight = class == Class::SmallJob && bytes < LEAST_BYTES_BEFORE_MOVES;
            let moves = (!is_slight).then(|| self.opener.store.scheduler());
            tokio::select! {
                biased;
                never = steered.keep_ahead(moves) => match never {},
                rewritten = self.rewrite_part(part, reserved, key, class, steered) => rewritten?,
            }
            // If the rest of a source's copies were dropped meanwhile, its file has just gone.
            rest.retain(|source| self.opener.store.segment(source.listing.name.id).is_some());
        }
        Ok(())
    }

    async fn rewrite_part(
        &self,
        part: Vec<Arc<Source>>,
        (mut reservation, has_waited): (Reservation, bool),
        key: SegmentKey,
        class: Class,
        steered: &Steered,
    ) -> Result<(), RewriteError> {
        let Amount { bytes, copies } = amount_of(part.iter().flat_map(|s| &s.listing.copies));
        let output = self.opener.store.create_output(key, bytes as usize, copies as usize);
        let output = self.during(Activity::Files, output).await?;
        reservation.note_allocated();
        let filled = self.fill(&output, &part, class, Pending::new(steered, has_waited)).await;
        let claim = output.claim().clone();
        drop(output);
        for claim in iter::once(&claim).chain(part.iter().map(|source| &source.claim)) {
            let is_gone = self.during(Activity::Files, claim.unlink_if_empty()).await?;
            if !is_gone && (has_waited || reservation.is_of_headroom()) {
                claim.punch_holes().await;
            }
        }
        filled
    }

    /// Also says whether the wait for the operator's limit is over. Where space is short that wait
    /// comes first, for a second's worth, so that no space is held through it. Without holes a part
    /// frees nothing, so the wait is then for all the rest, which no pause cuts short.
    async fn reserve(
        &self,
        rest: &VecDeque<Source>,
        steered: &Steered,
    ) -> Result<(Reservation, bool), RewriteError> {
        let _waiting = steered.awaiting_space.clone();
        let (store, limit) = (&self.opener.store, steered.limit_of_pass());
        let sizes = || rest.iter().flat_map(|source| &source.listing.copies).map(space_for);
        let mut bytes = sizes().sum();
        if let Some(reservation) = store.reserve_spare(bytes, limit.is_some()).await? {
            return Ok((reservation, false));
        }
        let has_holes = rest[0].claim.can_punch_holes().await;
        if let Some(limit) = limit.filter(|_| has_holes) {
            let most = limit.clamp(store.segment_bytes() / 64, store.segment_bytes() / 8);
            bytes = sizes().take(count_fitting(sizes(), most).max(1)).sum();
        }
        let waits_first = limit.is_some() || !has_holes;
        if waits_first {
            steered.before_block(bytes as usize).await?;
        }
        Ok((store.reserve_part(bytes, has_holes).await?, waits_first))
    }

    async fn fill(
        &self,
        output: &Arc<Output>,
        sources: &[Arc<Source>],
        class: Class,
        pending: Pending<'_>,
    ) -> Result<(), RewriteError> {
        let block_bytes =
            || self.opener.member.scheduler().block_bytes().min(pending.max_block_bytes());
        let (alone, at_once) = match self.opener.store.scheduler().is_hard_disk() {
            true => (Some(pending.steered.filling.lock().await), BLOCKS_ON_HARD_DISK),
            false => (None, BLOCKS_PER_OUTPUT),
        };
        // Thousands of jobs may be under a limit, and each would keep its output in memory for hours.
        let sorts = alone.is_some() && pending.steered.limit_of_pass().is_none();
        let copies = sources.iter().flat_map(|source| &source.listing.copies);
        let sorted = sorts.then(|| SortedOutput::new(copies, output.first_offset()));
        let sorted = sorted.flatten().map(Arc::new);
        let transfers = stream::iter(lay_out(sources, &block_bytes, sorted.clone())).boxed();
        let transfers = transfers.map(|each| self.transfer(each, output, class, &pending));
        let mut records = transfers.buffered(at_once).try_concat().await?;
        if let Some(sorted) = sorted {
            self.write_sorted(&sorted, output, class, pending.steered).await?;
            records.sort_by_key(|record| record.to.entry.offset);
        }
        drop(alone);
        self.during(Activity::Files, output.swap(records)).await?;
        pending.note_swap();
        Ok(())
    }

    async fn write_sorted(
        &self,
        sorted: &Arc<SortedOutput>,
        output: &Arc<Output>,
        class: Class,
        steered: &Steered,
    ) -> Result<(), RewriteError> {
        let store = &self.opener.store;
        for span in sorted.spans(store.scheduler().block_bytes()) {
            let _at_disk = self.during(Activity::Pace, steered.place_for_block()).await;
            let turn = store.scheduler().turn(class, span.len() / 2);
            let turn = self.during(Activity::Pace, turn).await;
            let (sorted, output) = (sorted.clone(), output.clone());
            let base = span.start - span.start % BLOCK_BYTES;
            let write = move || output.write(&mut sorted.image.lock()[base..], span, &turn);
            self.during(Activity::Transfer, store.disk().run(store.queue_for_bulk_writes(), write))
                .await?;
        }
        Ok(())
    }

    async fn transfer(
        &self,
        transfer: Transfer,
        output: &Arc<Output>,
        class: Class,
        pending: &Pending<'_>,
    ) -> Result<Vec<Rewritten>, RewriteError> {
        let (store, output, amount) = (&self.opener.store, output.clone(), transfer.amount);
        let (name, block, is_sorted) =
            (transfer.name, transfer.block.clone(), transfer.sorted.is_some());
        let start = output.first_offset() + transfer.bytes_before;
        let place = Place { segment: output.claim().info.name.id, offset: start as u32 };
        // So that a pause keeps what is written, the rest of the output is left blank.
        let allowed = pending.before_block(transfer.block.span.len());
        let is_skipped = match self.during(Activity::Pace, allowed).await {
            Err(RewriteError::Paused) if !pending.is_empty() => true,
            allowed => allowed.map(|()| false)?,
        };
        let at_disk = self.during(Activity::Pace, pending.steered.place_for_block()).await;
        // A turn pays for a read and a write, and a sorted output's write takes a turn of its own.
        let paid_bytes = if is_sorted { block.span.len() / 2 } else { block.span.len() };
        let turn = self.during(Activity::Pace, store.scheduler().turn(class, paid_bytes)).await;
        let (mut buffers, reader) = (self.buffers.take(), store.clone());
        let (turn, outcome, mut buffers) = if is_skipped {
            buffers.block[start % BLOCK_BYTES..][..amount.bytes as usize].fill(0);
            (turn, Outcome::default(), buffers)
        } else {
            let read = move || {
                let len = reader.read_block(name, &block, &mut buffers.block[READ_AT..], &turn)?;
                io::Result::Ok((turn, len, buffers))
            };
            let (turn, len, mut buffers) =
                self.during(Activity::Transfer, store.disk().run(Queue::BulkReads, read)).await?;
            let (keeper, names) = (store.clone(), [name, output.claim().info.name]);
            let convert = move || {
                let hidings = names.map(|name| keeper.hiding(name));
                (turn, transfer.convert(len, place, hidings, &mut buffers), buffers)
            };
            self.during(Activity::Ciphers, store.disk().run(Queue::Background, convert)).await
        };
        let (pool, span) = (self.buffers.clone(), start..start + amount.bytes as usize);
        if is_sorted {
            pool.give_back(buffers);
            drop(turn);
            // No write tells a sort of a fence, and the job would wait for its source to the end.
            output.check_door()?;
        } else {
            let write = move || {
                output.write(&mut buffers.block, span, &turn).map(|()| pool.give_back(buffers))
            };
            self.during(Activity::Transfer, store.disk().run(store.queue_for_bulk_writes(), write))
                .await?;
        }
        drop(at_disk);
        let Outcome { records, suspects, new_keys } = outcome;
        store.keep_data_keys(place.segment, &new_keys);
        for copy in suspects {
            self.opener.examine(copy.group, copy.entry.chunk, Purpose::Sweep).await.ok();
        }
        let sound = amount_of(records.iter().map(|record| &record.to));
        pending.add(if is_skipped { Amount::default() } else { amount }, sound.bytes);
        Ok(records)
    }
}

impl Transfer {
    /// Turns the `len` bytes that were read into the records that go at `first`.
    ///
    /// Each record is moved to its slot, and finished there before the next is touched. So only the
    /// move waits for memory, and no plaintext is ever outside the slot and the scratch buffer.
    fn convert(
        &self,
        len: usize,
        first: Place,
        [old_hiding, hiding]: [Hiding; 2],
        Buffers { block, scratch }: &mut Buffers,
    ) -> Outcome {
        let Some(source) = self.source.upgrade() else { return Outcome::default() };
        let Source { listing, keys, .. } = &*source;
        let fetched = listing.find(&self.block, old_hiding, &block[READ_AT..][..len]);
        let mut outcome =
            Outcome { new_keys: Vec::with_capacity(fetched.len()), ..Outcome::default() };
        let start = first.offset as usize;
        let (base, mut end) = (start - start % BLOCK_BYTES, start);
        for (at, (copy, found)) in self.block.copies.clone().zip(fetched) {
            let offset = self.sorted.as_ref().map_or(end as u32, |it| it.offset_of(copy));
            let place = Place { offset, ..first };
            let new = end - base..end - base + copy.entry.bytes();
            end += new.len();
            let found = found.filter(|(head, old)| head.record_len() == old.len());
            let written = found.ok_or(Flaw::OldRecord).and_then(|(head, old)| {
                block.copy_within(READ_AT + old.start..READ_AT + old.end, new.start);
                let slot = &mut block[new.clone()];
                match keys {
                    None => readdress(head, slot, place, hiding),
                    Some(keys) => {
                        let key = keys[at].as_ref().map_err(|flaw| *flaw)?;
                        outcome.new_keys.push((place.offset, key.new.key.clone()));
                        rekey(head, slot, place, hiding, key, scratch)
                    }
                }
            });
            // A slot that failed may hold plaintext, or ciphertext under the old key.
            let written = written.inspect_err(|_| block[new.clone()].fill(0));
            self.sorted.iter().for_each(|sorted| sorted.put(offset, &block[new.clone()]));
            match written {
                Ok(to) => outcome.records.push(Rewritten { from: copy.entry.place(), to }),
                Err(Flaw::OldRecord) => outcome.suspects.push(*copy),
                Err(Flaw::NewRecord) => {
                    tracing::error!(chunk = %copy.entry.chunk, "a rewritten copy failed its check");
                }
            }
        }
        outcome
    }
}

/// Makes the record that was moved into `slot` one that belongs at `place`.
fn readdress(head: Head, slot: &mut [u8], place: Place, hiding: Hiding) -> Result<Listed, Flaw> {
    head.sound_body(slot).ok_or(Flaw::OldRecord)?;
    let head = Head { synced_len: 0, ..head };
    head.write(place, hiding, slot);
    Ok(Listed::new(&head.header, place, slot.len()))
}

/// The same, under a new key. The cipher's tag stands in for the old record's checksum.
fn rekey(
    head: Head,
    slot: &mut [u8],
    place: Place,
    hiding: Hiding,
    key: &Rekey,
    scratch: &mut [u8],
) -> Result<Listed, Flaw> {
    let body = &mut slot[head_len(&head.header)..];
    let header = key.reseal(head.header, body)?;
    Head::new(header, body).write(place, hiding, slot);
    let stored = Head::parse(slot, place, hiding).ok_or(Flaw::NewRecord)?;
    key.check(&stored.header, stored.body(slot).ok_or(Flaw::NewRecord)?, scratch)?;
    Ok(Listed::new(&stored.header, place, slot.len()))
}
