//! Reads many copies for a peer, and those that lie side by side in one transfer.

use std::io;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures::{StreamExt, stream};
use keyfall_disk::{BLOCK_BYTES, Queue};
use keyfall_proto::chunk::Record;
use keyfall_proto::store::StoreError;
use keyfall_sched::Class;
use keyfall_types::{ChunkId, GroupId};
use tokio::time::Instant;

use super::{Reader, parse};
use crate::bulk::{Block, MAX_GAP_BYTES};
use crate::format::footer::Entry;
use crate::format::window::aligned_bytes;
use crate::format::{Place, SegmentName};
use crate::store::Store;

/// A fill has several fetches under way, and each waits behind the reads of all the others.
const READS_AT_ONCE: usize = 2;
/// Beside a job, all that a move asks for could take longer than its call may.
const MOVE_READS_FOR: Duration = Duration::from_secs(2);

type Read = Result<(Record, Place), StoreError>;

/// Copies that were asked for one after the other, and that one transfer fetches.
struct Run {
    copies: Vec<(GroupId, ChunkId)>,
    /// One for each copy, or none if the only copy needs the care of [`Store::read_placed`].
    entries: Vec<Entry>,
    segment: Option<SegmentName>,
}

impl Store {
    /// As [`Self::read_placed`] would for a repair, copy by copy. A move may get only the first ones.
    pub async fn read_together(&self, class: Class, copies: &[(GroupId, ChunkId)]) -> Vec<Read> {
        let (is_move, began) = (class == Class::Move, Instant::now());
        let _first = (!is_move).then(|| self.0.scheduler.go_before_moves());
        let reader = if is_move { Reader::Move } else { Reader::Repair };
        let runs = self.runs(copies).into_iter().enumerate();
        let runs =
            runs.take_while(|(at, _)| !is_move || *at == 0 || began.elapsed() < MOVE_READS_FOR);
        let reads = stream::iter(runs).boxed().map(|(_, run)| self.read_run(run, reader));
        reads.buffered(READS_AT_ONCE).concat().await
    }

    fn runs(&self, copies: &[(GroupId, ChunkId)]) -> Vec<Run> {
        let (scheduler, view) = (&self.0.scheduler, self.0.member.view());
        let most_gap = if scheduler.is_hard_disk() { MAX_GAP_BYTES } else { BLOCK_BYTES };
        let (most_bytes, mut runs) = (scheduler.block_bytes(), Vec::<Run>::new());
        for &(group, chunk) in copies {
            let sound = self.0.locate(group, chunk, Reader::Repair).ok();
            let sound =
                sound.filter(|(_, name, damage)| damage.is_none() && !name.is_foreign(&view));
            let (entry, segment) = sound.map(|(entry, name, _)| (entry, name)).unzip();
            let continues = |run: &&mut Run| match (entry, run.entries.first(), run.entries.last())
            {
                (Some(entry), Some(first), Some(last)) => {
                    entry.segment == last.segment
                        && (last.end()..=last.end() + most_gap).contains(&(entry.offset as usize))
                        && entry.end() - first.offset as usize <= most_bytes
                }
                _ => false,
            };
            if let Some(run) = runs.last_mut().filter(continues) {
                run.copies.push((group, chunk));
                run.entries.extend(entry);
            } else {
                let (copies, entries) = (vec![(group, chunk)], Vec::from_iter(entry));
                runs.push(Run { copies, entries, segment });
            }
        }
        runs
    }

    /// A copy that the transfer does not give is read again by itself, which judges it.
    async fn read_run(&self, Run { copies, entries, segment }: Run, reader: Reader) -> Vec<Read> {
        let mut records = Vec::new();
        if let (Some(name), [first, .., last]) = (segment, &entries[..])
            && let Ok(mut rest) = self.read_span(reader.class(), name, first, last).await
        {
            // A record keeps its whole buffer in memory, and gaps can be a hundred times the records.
            let is_sparse = rest.len() > 2 * entries.iter().map(Entry::bytes).sum::<usize>();
            let mut at = first.offset as usize;
            for entry in &entries {
                rest.advance((entry.offset as usize - at).min(rest.len()));
                let bytes = rest.split_to(entry.bytes().min(rest.len()));
                let bytes = if is_sparse { BytesMut::from(&bytes[..]) } else { bytes };
                records.push(parse(bytes, entry, self.hiding(name)).map(|it| (it, entry.place())));
                at = entry.end();
            }
        }
        let (mut records, mut reads) = (records.into_iter(), Vec::new());
        for (group, chunk) in copies {
            reads.push(match records.next().flatten() {
                Some(read) => Ok(read),
                None => self.read_placed(group, chunk, reader).await,
            });
        }
        reads
    }

    /// The bytes from the start of `first`.
    async fn read_span(
        &self,
        class: Class,
        name: SegmentName,
        first: &Entry,
        last: &Entry,
    ) -> io::Result<BytesMut> {
        let block = Block { copies: 0..0, span: first.offset as usize..last.end() };
        let turn = self.0.scheduler.turn(class, block.span.len()).await;
        let store = self.clone();
        let read = self.0.disk.run(Queue::BulkReads, move || {
            let mut bytes = aligned_bytes(block.span.len() + 2 * BLOCK_BYTES);
            let len = store.read_block(name, &block, &mut bytes, &turn)?;
            bytes.truncate(len);
            bytes.advance((block.span.start % BLOCK_BYTES).min(len));
            Ok(bytes)
        });
        read.await
    }
}
