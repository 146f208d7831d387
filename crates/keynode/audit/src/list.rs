//! One page of a listing: every chain's entries for a tenant, merged by time. Blocks.
//!
//! A read whose key was shared is in the chains of several voters, and is shown once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashSet};
use std::io;
use std::sync::Arc;

use keyfall_proto::audit::{
    AuditCursor, AuditLine, AuditPage, ListAudit, ListReadChunks, NewestAudit, ReadChunks,
};
use keyfall_proto::operator::Names;
use keyfall_types::{TenantId, Timestamp};

use crate::author::SHARES_PER_ENTRY;
use crate::copy::ChainCopy;
use crate::entry::{Entry, Event, Share};
use crate::listed::{ListedReads, Listings};
use crate::unnamed::Naming;
use keyfall_evidence::chain::{Label, Walk};

const MAX_LINES: usize = 10_000;
const MAX_NEWEST: usize = 500;
/// With this many chunk ids a page is full, however few lines it has.
const MAX_CHUNKS: usize = 50_000;
/// The same for the bytes of its lines' details.
const MAX_DETAIL_BYTES: usize = 4 << 20;
/// A page of chunks that were read ends after so many entries or reads: about 0.1 s of a core.
const MAX_ENTRIES_SEARCHED: usize = 50_000;
const MAX_READS_SEARCHED: usize = 1 << 19;
/// About as many reads as a listing remembers.
const RECALLED_BYTES: u64 = 48 << 20;

/// An entry, and its place.
#[derive(Clone)]
struct Found<'a> {
    chain: &'a str,
    label: Label,
    entry: Entry,
}

impl<'a> Found<'a> {
    /// As [`AuditLine::rank`].
    fn rank(&self) -> (Timestamp, u64, &'a str) {
        (self.entry.time, self.label.number, self.chain)
    }

    fn lines(mut self, naming: &mut Naming, shows: impl FnMut(&Share) -> bool) -> Vec<AuditLine> {
        if let Event::Shares(shares) = &mut self.entry.event {
            shares.retain(shows);
        }
        naming.note(self.label.tenant, &self.entry);
        let names = naming.names;
        let name = |id| names.tenants.get(&id).map_or_else(|| format!("{id}"), String::clone);
        let place = |line| AuditLine {
            tenant: self.label.tenant.map(name),
            chain: self.chain.into(),
            entry: self.label.number,
            ..line
        };
        self.entry.describe(names).into_iter().map(place).collect()
    }
}

struct Source<'a> {
    copy: &'a ChainCopy,
    /// Where the entry that was read last begins, or where the search for one ended.
    offset: u64,
    walk: Option<Walk>,
}

impl<'a> Source<'a> {
    fn next(&mut self, tenant: Option<TenantId>) -> io::Result<Option<Found<'a>>> {
        let chain = &self.copy.name;
        let damaged =
            || io::Error::other(format!("chain {chain} is damaged; run `keyfall audit verify`"));
        if self.copy.is_stuck() {
            return Err(damaged());
        }
        loop {
            let Some(walk) = &mut self.walk else {
                let Some((start, end)) = self.copy.next_stretch(self.offset, tenant) else {
                    return Ok(None);
                };
                self.walk = Some(Walk::from_offset(self.copy.file()?, chain, start, end)?);
                continue;
            };
            self.offset = walk.tip.bytes;
            match walk.next_frame().map_err(|_| damaged())? {
                None => self.walk = None,
                Some(frame) if tenant.is_none() || frame.label.tenant == tenant => {
                    return Ok(Some(Found { chain, label: frame.label, entry: frame.entry()? }));
                }
                Some(_) => {}
            }
        }
    }
}

/// A tenant's entries in all chains, in order of time.
struct Merge<'a> {
    tenant: Option<TenantId>,
    sources: Vec<Source<'a>>,
    /// The next of each source.
    upcoming: BTreeMap<(Timestamp, usize), Found<'a>>,
}

impl<'a> Merge<'a> {
    fn new(
        copies: &'a [Arc<ChainCopy>],
        tenant: Option<TenantId>,
        cursor: &AuditCursor,
    ) -> io::Result<Self> {
        let sources =
            copies.iter().map(|copy| Source { copy, offset: offset_in(cursor, copy), walk: None });
        let mut merge = Self { tenant, sources: sources.collect(), upcoming: BTreeMap::new() };
        (0..copies.len()).try_for_each(|place| merge.advance(place))?;
        Ok(merge)
    }

    fn advance(&mut self, place: usize) -> io::Result<()> {
        let next = self.sources[place].next(self.tenant)?;
        self.upcoming.extend(next.map(|it| ((it.entry.time, place), it)));
        Ok(())
    }

    fn next_if(&mut self, fits: impl FnOnce(&Entry) -> bool) -> io::Result<Option<Found<'a>>> {
        let first = self.upcoming.first_entry().filter(|first| fits(&first.get().entry));
        let Some(first) = first else { return Ok(None) };
        let ((_, place), found) = first.remove_entry();
        self.advance(place).map(|()| Some(found))
    }

    /// Moves `cursor` past the entries that were taken. `None` if no others are left.
    fn rest(&self, mut cursor: AuditCursor) -> Option<AuditCursor> {
        let moved = self.sources.iter().filter(|source| source.offset > 0);
        cursor.0.extend(moved.map(|source| (source.copy.name.clone(), source.offset)));
        (!self.upcoming.is_empty()).then_some(cursor)
    }
}

fn read_stretch(
    copy: &ChainCopy,
    tenant: Option<TenantId>,
    (start, end): (u64, u64),
) -> io::Result<Vec<Found<'_>>> {
    let (mut source, mut all) = (Source { copy, offset: start, walk: None }, Vec::new());
    while let Some(found) = source.next(tenant)?.filter(|_| source.offset < end) {
        all.push(found);
    }
    Ok(all)
}

fn offset_in(cursor: &AuditCursor, copy: &ChainCopy) -> u64 {
    cursor.0.get(&copy.name).copied().unwrap_or(0)
}

/// The reads of the last pages before `cursor`, from the chains themselves.
fn recall(
    copies: &[Arc<ChainCopy>],
    tenant: Option<TenantId>,
    cursor: &AuditCursor,
) -> io::Result<ListedReads> {
    let passed = |copy: &Arc<ChainCopy>| {
        let offset = offset_in(cursor, copy);
        let stretches = copy.stretches(tenant).into_iter().filter(|(start, _)| *start < offset);
        Vec::from_iter(stretches.map(|(start, end)| (start, end.min(offset))))
    };
    let (mut unread, mut reads) = (Vec::from_iter(copies.iter().map(passed)), HashSet::new());
    // Each chain's last stretch comes first, and is free. Then the latest of those before is next.
    let mut next = BinaryHeap::from_iter((0..copies.len()).map(|place| (true, None, place)));
    let mut bytes = 0;
    while let Some((is_last, _, place)) = next.pop().filter(|_| bytes < RECALLED_BYTES) {
        let Some((start, end)) = unread[place].pop() else { continue };
        let all = read_stretch(&copies[place], tenant, (start, end))?;
        reads
            .extend(all.iter().flat_map(|found| found.entry.shares()).map(crate::listed::read_key));
        next.push((false, all.first().map(|found| found.entry.time), place));
        bytes += if is_last { 0 } else { end - start };
    }
    Ok(ListedReads::after(reads))
}

/// A read is shown where it is first found.
pub(crate) fn page(
    copies: &[Arc<ChainCopy>],
    naming: &mut Naming,
    asked: ListAudit,
    listings: &Listings,
) -> io::Result<AuditPage> {
    let ListAudit { tenant, cursor, limit } = asked;
    let mut listed = listings.take(&(tenant, cursor.clone()));
    let mut merge = Merge::new(copies, tenant, &cursor)?;
    let (mut lines, mut chunks, limit) = (Vec::new(), 0, (limit as usize).min(MAX_LINES));
    let mut detail_bytes = 0;
    while chunks < MAX_CHUNKS
        && detail_bytes < MAX_DETAIL_BYTES
        && let Some(found) = merge.next_if(|entry| {
            lines.is_empty() || lines.len() + entry.shares().len().max(1) <= limit
        })?
    {
        if listed.is_none() && !found.entry.shares().is_empty() {
            listed = Some(recall(copies, tenant, &cursor)?);
        }
        let new = found.lines(naming, |share| listed.as_mut().is_none_or(|it| it.insert(share)));
        chunks += new.iter().map(|line| line.chunks.len()).sum::<usize>();
        detail_bytes += new.iter().map(|line| line.detail.len()).sum::<usize>();
        lines.extend(new);
    }
    let next = merge.rest(cursor);
    if let Some((cursor, listed)) = next.clone().zip(listed) {
        listings.keep((tenant, cursor), listed);
    }
    Ok(AuditPage { lines, next })
}

/// Visits the entries that are no use of a key, in no order.
pub(crate) fn each_action(copy: &ChainCopy, mut visit: impl FnMut(AuditLine)) -> io::Result<()> {
    let (mut source, names) = (Source { copy, offset: 0, walk: None }, Names::default());
    while let Some(Found { entry, .. }) = source.next(None)? {
        if matches!(entry.event, Event::Action { .. }) {
            entry.describe(&names).into_iter().for_each(&mut visit);
        }
    }
    Ok(())
}

/// It makes no lines, and so is many times quicker than a listing.
pub(crate) fn read_chunks(
    copies: &[Arc<ChainCopy>],
    ListReadChunks { tenant, since, cursor }: ListReadChunks,
) -> io::Result<ReadChunks> {
    let (mut merge, mut chunks) = (Merge::new(copies, Some(tenant), &cursor)?, Vec::new());
    for _ in 0..MAX_ENTRIES_SEARCHED {
        let Some(Found { entry, .. }) = merge.next_if(|_| chunks.len() < MAX_READS_SEARCHED)?
        else {
            break;
        };
        match entry.event {
            _ if entry.time < since => {}
            Event::Read { chunks: read, .. } => chunks.extend(read),
            Event::Shares(shares) => chunks.extend(shares.iter().map(|share| share.chunk)),
            _ => {}
        }
    }
    chunks.sort_unstable_by_key(|chunk| u128::from_le_bytes(chunk.0));
    chunks.dedup();
    Ok(ReadChunks { chunks, next: merge.rest(cursor) })
}

/// The reads that the pages before this one have shown, as far as they are near it.
fn newer_reads(copies: &[Arc<ChainCopy>], asked: &NewestAudit) -> io::Result<Vec<ListedReads>> {
    let Some((time, entry, chain)) = &asked.filter.before else { return Ok(Vec::new()) };
    let of_chain = |copy: &Arc<ChainCopy>| {
        let mut reads = ListedReads::default();
        for stretch in copy.stretches(asked.tenant).into_iter().rev() {
            let all = read_stretch(copy, asked.tenant, stretch)?;
            let is_newer = |found: &&Found| found.rank() >= (*time, *entry, chain);
            let newer = all.iter().rev().filter(is_newer);
            newer.clone().flat_map(|it| it.entry.shares()).for_each(|it| _ = reads.insert(it));
            if newer.count() < all.len() {
                break;
            }
        }
        Ok(reads)
    };
    copies.iter().filter(|_| !asked.filter.orders_only).map(of_chain).collect()
}

/// A read is shown where it is last found. The last entry is whole, even if that passes the limit.
pub(crate) fn newest(
    copies: &[Arc<ChainCopy>],
    naming: &mut Naming,
    asked: &NewestAudit,
) -> io::Result<Vec<AuditLine>> {
    let (limit, shown) = ((asked.limit as usize).clamp(1, MAX_NEWEST), newer_reads(copies, asked)?);
    let mut lines_of = |found: Found, listed: &mut ListedReads| {
        let is_new = |share: &Share| {
            !asked.filter.orders_only
                && !shown.iter().any(|it| it.has(share))
                && listed.insert(share)
        };
        let mut lines = found.lines(naming, is_new);
        lines.retain(|line| asked.filter.passes(line));
        lines
    };
    let mut candidates = Vec::new();
    for copy in copies {
        let mut wanted = limit * SHARES_PER_ENTRY;
        for stretch in copy.stretches(asked.tenant).into_iter().rev() {
            for found in read_stretch(copy, asked.tenant, stretch)? {
                let lines = lines_of(found.clone(), &mut ListedReads::default());
                // In another chain, as many reads as fit in an entry may make a single line.
                let weight = |line: &AuditLine| match found.entry.event {
                    Event::Shares(_) => line.chunks.len(),
                    _ => SHARES_PER_ENTRY,
                };
                wanted = wanted.saturating_sub(lines.iter().map(weight).sum());
                candidates.extend((!lines.is_empty()).then_some(found));
            }
            if wanted == 0 {
                break;
            }
        }
        candidates.sort_by_key(|found| Reverse(found.rank()));
        // Nothing is shown after as many entries as the limit, of those that each make a line.
        let mut plain =
            candidates.iter().enumerate().filter(|(_, it)| it.entry.shares().is_empty());
        let end = plain.nth(limit).map_or(candidates.len(), |(at, _)| at);
        candidates.truncate(end);
    }
    let (mut lines, mut listed) = (Vec::new(), ListedReads::default());
    for found in candidates {
        lines.extend(lines_of(found, &mut listed));
        if lines.len() >= limit {
            break;
        }
    }
    Ok(lines)
}
