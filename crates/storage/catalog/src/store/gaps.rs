//! Spans of keys in which every row is deleted, so that a scan can seek past them.
//!
//! A delete stays until it is merged with the oldest run, which in a large store takes long. The first
//! scan that walks many deletes notes their span as a *gap*, and a later put cuts the gap in two.
//! Gaps are only in memory, and to forget one costs only time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Layers, Source, Writes};

/// A scan looks for a gap once it has walked this many deletes in a row. A seek costs about as much.
pub(super) const DELETES_PER_LOOK: u64 = 64;
/// A view that is more puts behind than this can note no gap.
const PUTS_KEPT: usize = if cfg!(test) { 256 } else { 8192 };
const MOST_GAPS: usize = if cfg!(test) { 32 } else { 4096 };

#[derive(Clone)]
struct Gap {
    end: Bytes,
    /// The pieces of a gap that was cut share its id, and its count of deletes.
    id: u64,
    deletes: u64,
}

/// By their first keys. They do not overlap.
type Spans = imbl::OrdMap<Bytes, Gap>;

/// What one view knows of gaps.
#[derive(Clone, Default)]
pub(super) struct Gaps {
    /// The number of the last batch that the view has.
    batch: u64,
    spans: Spans,
    newest: Arc<Mutex<Newest>>,
}

/// The gaps of the store's newest view.
#[derive(Default)]
struct Newest {
    batch: u64,
    spans: Spans,
    /// The keys that were put, each with its batch. It has all those after the batch `puts_after`.
    puts: VecDeque<(u64, Bytes)>,
    puts_after: u64,
    looks: u64,
}

impl Gaps {
    /// For the newest view, as it takes `writes`.
    pub fn advance(&mut self, writes: &Writes) {
        let mut newest = self.newest.lock();
        self.batch += 1;
        newest.batch = self.batch;
        for (key, _) in writes.iter().filter(|(_, value)| value.is_some()) {
            cut(&mut newest.spans, key);
            newest.puts.push_back((self.batch, key.clone()));
            if newest.puts.len() > PUTS_KEPT
                && let Some((batch, _)) = newest.puts.pop_front()
            {
                newest.puts_after = batch;
            }
        }
        thin_out(&mut newest.spans);
        self.spans = newest.spans.clone();
    }

    /// For the newest view, when rows may show again without a put.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    /// Notes that this view has no row in `empty`, and returns the key from which it may have one.
    fn note(&self, empty: Range<Bytes>) -> Bytes {
        let mut newest = self.newest.lock();
        newest.looks += 1;
        let known = if newest.batch == self.batch { &newest.spans } else { &self.spans };
        let end = around(known, &empty.end).map_or(empty.end, |(_, gap)| gap.end);
        if self.batch >= newest.puts_after {
            newest.add(empty.start..end.clone(), self.batch);
        }
        end
    }

    #[cfg(test)]
    pub fn looks(&self) -> u64 {
        self.newest.lock().looks
    }
}

impl Newest {
    fn add(&mut self, empty: Range<Bytes>, as_of_batch: u64) {
        let mut start = empty.start.clone();
        let mut gap = Gap { end: empty.end.clone(), id: self.looks, deletes: 0 };
        while let Some((first, other)) = self.spans.get_prev(&empty.end)
            && other.end >= empty.start
        {
            let first = first.clone();
            gap.end = gap.end.max(other.end.clone());
            gap.deletes = gap.deletes.max(other.deletes);
            self.spans.remove(&first);
            start = start.min(first);
        }
        gap.deletes += DELETES_PER_LOOK;
        self.spans.insert(start, gap);
        let later = self.puts.iter().rev().take_while(|(batch, _)| *batch > as_of_batch);
        later.filter(|(_, key)| empty.contains(key)).for_each(|(_, key)| cut(&mut self.spans, key));
        thin_out(&mut self.spans);
    }
}

fn after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

fn around(spans: &Spans, key: &Bytes) -> Option<(Bytes, Gap)> {
    let (start, gap) = spans.get_prev(key).filter(|(_, gap)| *key < gap.end)?;
    Some((start.clone(), gap.clone()))
}

fn cut(spans: &mut Spans, key: &Bytes) {
    let Some((start, gap)) = around(spans, key) else { return };
    spans.remove(&start);
    for piece in [start..key.clone(), after(key)..gap.end.clone()] {
        if !piece.is_empty() {
            spans.insert(piece.start, Gap { end: piece.end, ..gap });
        }
    }
}

/// Of too many gaps, keeps the half that are likely to hold the most deletes.
fn thin_out(spans: &mut Spans) {
    if spans.len() > MOST_GAPS {
        let mut pieces = BTreeMap::<u64, u64>::new();
        spans.values().for_each(|gap| *pieces.entry(gap.id).or_default() += 1);
        let mut all: Vec<_> = std::mem::take(spans).into_iter().collect();
        all.sort_by_key(|(_, gap)| Reverse(gap.deletes / pieces[&gap.id]));
        spans.extend(all.into_iter().take(MOST_GAPS / 2));
    }
}

/// The rows of a span that are not deleted.
pub(super) struct LiveRows {
    layers: Arc<Layers>,
    rows: Source,
    keys: Range<Bytes>,
    last_live: Option<Bytes>,
}

impl LiveRows {
    pub fn new(layers: Arc<Layers>, keys: Range<Bytes>) -> Self {
        Self { rows: layers.with_deletes(keys.clone()), layers, keys, last_live: None }
    }

    fn skip_gap_after(&mut self, deleted: &[u8]) {
        let start = self.last_live.as_deref().map_or_else(|| self.keys.start.clone(), after);
        let walked_to = after(deleted);
        let resume = self.layers.gaps.note(start..walked_to.clone());
        if resume >= self.keys.end {
            self.rows = Box::new(std::iter::empty());
        } else if resume > walked_to {
            self.rows = self.layers.with_deletes(resume..self.keys.end.clone());
        }
    }
}

impl Iterator for LiveRows {
    type Item = io::Result<(Bytes, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut deletes = 0;
        loop {
            match self.rows.next()? {
                Err(error) => return Some(Err(error)),
                Ok((key, Some(value))) => {
                    self.last_live = Some(key.clone());
                    return Some(Ok((key, value)));
                }
                Ok((key, None)) => {
                    deletes += 1;
                    if deletes % DELETES_PER_LOOK == 0 {
                        self.skip_gap_after(&key);
                    }
                }
            }
        }
    }
}
