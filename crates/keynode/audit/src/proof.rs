//! The audit's restart proof: how many entries of each chain this node has acknowledged.
//!
//! It is raised in memory that outlives the process, before each acknowledgement. A reboot takes that
//! memory, so a clean stop also leaves it in the data directory. Either counts only for the very next
//! start. Control numbers those one by one, so an old image or a copy of the node shows as a gap.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format, frame, unframe};
use keyfall_proto::view::ClusterView;
use keyfall_types::Start;
use serde::{Deserialize, Serialize};

use crate::recovery::Condition;
use keyfall_evidence::chain::Tip;

/// In memory, and in the data directory.
pub(crate) const FILE: &str = "chain-ends";
const DRAFT: &str = "chain-ends.draft";
const IDLE_FILE: &str = "idle-starts";
/// In memory, each chain that has grown since the record has a slot after it. None spans two pages.
const SLOT_BYTES: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record {
    start: Start,
    /// Otherwise that start may have acknowledged more.
    is_exact: bool,
    entries: BTreeMap<String, u64>,
}

impl Format for Record {
    const MAGIC: [u8; 4] = *b"KFAE";
    const VERSION: u16 = 5;
}

impl Record {
    /// Whether no start between its own and `start` can have acknowledged anything.
    fn is_followed_by(&self, start: Start, memory: Option<&dyn Disk>) -> bool {
        let idle = memory.and_then(|it| it.load(IDLE_FILE).ok().flatten());
        self.start.next() == start
            || idle.is_some_and(|Idle { after, last }| {
                after == self.start && [last, last.next()].contains(&start)
            })
    }
}

/// In memory. The starts that follow `after`, up to `last`, ran here and have not opened the audit.
#[derive(Serialize, Deserialize)]
struct Idle {
    after: Start,
    last: Start,
}

impl Format for Idle {
    const MAGIC: [u8; 4] = *b"KFIS";
    const VERSION: u16 = 5;
}

#[derive(Serialize, Deserialize)]
struct Slot(String, u64);

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFAS";
    const VERSION: u16 = 5;
}

pub(crate) struct Proof {
    start: Start,
    /// `None` while nothing is known of earlier starts.
    record: Option<Record>,
    /// What earlier starts on this data directory acknowledged at least, until the copies are complete.
    acknowledged: BTreeMap<String, u64>,
    memory: Option<Arc<dyn Disk>>,
    slots: Option<Slots>,
    /// The record can no longer be raised, so nothing more may be acknowledged.
    is_closed: bool,
}

struct Slots {
    file: Arc<dyn File>,
    first: usize,
    places: BTreeMap<String, usize>,
}

/// Passes the proof on to a start that control has just numbered. If that were killed before it opens
/// its audit, it would otherwise leave the same gap as a copy. After a reboot the proof is on the disk.
pub fn note_start(memory: Option<Arc<dyn Disk>>, start: Start) {
    let Some(memory) = memory else { return };
    let row = memory.load(IDLE_FILE).ok().flatten();
    let row = row.filter(|Idle { last, .. }| [*last, last.next()].contains(&start));
    let after = row.map_or(Start(start.0.saturating_sub(1)), |it| it.after);
    if let Err(error) = memory.save(IDLE_FILE, &Idle { after, last: start }) {
        tracing::warn!(%error, "cannot note this start in the audit's restart proof");
    }
}

impl Proof {
    /// `stored` is the record in the data directory.
    pub fn open(memory: Option<Arc<dyn Disk>>, stored: Option<Record>, start: Start) -> Self {
        let in_stored = stored.as_ref().map(|it| it.entries.clone());
        let mut found = memory.as_deref().and_then(recall).into_iter().chain(stored);
        let record = found.find(|it| it.is_followed_by(start, memory.as_deref()));
        let record = record.map(|it| Record { start, ..it });
        // A new data directory, as after a restore, owes nothing.
        let acknowledged = in_stored.map_or_else(BTreeMap::new, |entries| {
            record.as_ref().map_or(entries, |latest| latest.entries.clone())
        });
        let mut proof = Self { start, record, acknowledged, memory, slots: None, is_closed: false };
        proof.rewrite_memory();
        // From now on this start may acknowledge entries.
        proof.is_closed |= proof.memory.as_ref().is_some_and(|it| it.remove(IDLE_FILE).is_err());
        proof
    }

    /// Control remembers how far the chains went, even if no stored proof does.
    pub fn note_reported(&mut self, ends: &BTreeMap<String, u64>) {
        for (chain, entries) in ends {
            let known = self.acknowledged.entry(chain.clone()).or_default();
            *known = (*entries).max(*known);
        }
    }

    /// All the entries of `chain` that this node has ever acknowledged, if that is known.
    pub fn exact_entries(&self, chain: &str) -> Option<u64> {
        let record = self.record.as_ref().filter(|it| it.is_exact)?;
        Some(record.entries.get(chain).copied().unwrap_or(0))
    }

    /// Of copies that end at `tips`.
    pub fn condition(&self, tips: &BTreeMap<String, Tip>, view: &ClusterView) -> Condition {
        let is_held = |(chain, entries): (&String, &u64)| {
            tips.get(chain).is_some_and(|tip| tip.entries >= *entries)
                || view.has_archived(chain, *entries)
        };
        match self.record.as_ref().filter(|record| record.entries.iter().all(is_held)) {
            Some(record) if record.is_exact => Condition::Complete,
            Some(_) => Condition::Undamaged,
            None => Condition::Suspect,
        }
    }

    /// For each chain, the entries that this node is known to have acknowledged, and that `tips` lack.
    pub fn lost(
        &self,
        tips: &BTreeMap<String, Tip>,
        view: &ClusterView,
    ) -> BTreeMap<String, RangeInclusive<u64>> {
        let lost = |(chain, &last): (&String, &u64)| {
            let held = tips.get(chain).map_or(0, |tip| tip.entries);
            (held < last && !view.has_archived(chain, last))
                .then(|| (chain.clone(), held + 1..=last))
        };
        self.acknowledged.iter().filter_map(lost).collect()
    }

    /// Call it before anything is fetched. Copies that went back are not mended by reaching a record
    /// that is not exact, and every start leaves an entry.
    pub fn check_found(&mut self, tips: &BTreeMap<String, Tip>, view: &ClusterView) {
        let went_back = tips.is_empty() || self.condition(tips, view) == Condition::Suspect;
        if self.record.take_if(|record| went_back && !record.is_exact).is_some() {
            self.erase_memory();
        }
    }

    /// Call it after each sync, before anybody is told of that.
    pub fn raise(&mut self, chain: &str, entries: u64) -> Result<(), String> {
        if let Some(record) = self.record.as_mut().filter(|_| !self.is_closed)
            && record.entries.get(chain).copied().unwrap_or(0) < entries
        {
            record.entries.insert(chain.to_owned(), entries);
            if let Some(Err(error)) = self.slots.as_mut().map(|slots| slots.write(chain, entries)) {
                self.give_up_memory(&error);
            }
        }
        if self.is_closed { Err("it is stopping, or cannot keep its proof".into()) } else { Ok(()) }
    }

    /// Copies that end at `tips` have all that can still be had.
    pub fn begin_again(&mut self, tips: BTreeMap<String, Tip>) {
        if !self.is_closed {
            let entries = tips.into_iter().map(|(chain, tip)| (chain, tip.entries)).collect();
            self.record = Some(Record { start: self.start, is_exact: true, entries });
            self.acknowledged.clear();
            self.rewrite_memory();
        }
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// For the data directory, where it is not raised.
    pub fn to_store(&self) -> Option<Record> {
        self.record.clone().map(|it| Record { is_exact: it.is_exact && self.is_closed, ..it })
    }

    fn rewrite_memory(&mut self) {
        let (Some(memory), Some(record)) = (&self.memory, &self.record) else { return };
        match Slots::create(&**memory, record) {
            Ok(slots) => self.slots = Some(slots),
            Err(error) => self.give_up_memory(&error),
        }
    }

    fn give_up_memory(&mut self, error: &io::Error) {
        tracing::warn!(%error, "cannot keep the audit's restart proof; a crash will count as a power cut");
        self.erase_memory();
    }

    fn erase_memory(&mut self) {
        self.slots = None;
        self.is_closed |= self.memory.as_ref().is_some_and(|memory| memory.remove(FILE).is_err());
    }
}

impl Slots {
    /// A kill leaves the old file or the new. Memory needs no sync.
    fn create(memory: &dyn Disk, record: &Record) -> io::Result<Self> {
        memory.remove(DRAFT)?;
        let (file, head) = (memory.create(DRAFT, Access::Cached)?, frame(record));
        file.write_at(&head, 0)?;
        memory.rename(DRAFT, FILE)?;
        Ok(Self { file, first: head.len().div_ceil(SLOT_BYTES), places: BTreeMap::new() })
    }

    fn write(&mut self, chain: &str, entries: u64) -> io::Result<()> {
        let free = self.first + self.places.len();
        let place = *self.places.entry(chain.to_owned()).or_insert(free);
        self.file.write_at(&frame(&Slot(chain.to_owned(), entries)), (place * SLOT_BYTES) as u64)
    }
}

/// `None` unless all of it reads.
fn recall(memory: &dyn Disk) -> Option<Record> {
    let bytes = memory.read_file(FILE).ok()??;
    let mut rest = &bytes[..];
    let mut record: Record = unframe(&mut rest).ok()?;
    let first = (bytes.len() - rest.len()).div_ceil(SLOT_BYTES);
    for mut slot in bytes.chunks(SLOT_BYTES).skip(first) {
        let Slot(chain, entries) = unframe(&mut slot).ok()?;
        record.entries.insert(chain, entries);
    }
    Some(record)
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;

    use super::*;

    #[test]
    fn rule_11_a_proof_outlasts_its_machines_idle_starts_but_no_other() {
        let holds_after = |starts: &[_]| {
            let memory: Option<Arc<dyn Disk>> = Some(Arc::new(MemoryDisk::new(1 << 20)));
            Proof::open(memory.clone(), None, Start(1)).begin_again(BTreeMap::new());
            starts.iter().for_each(|start| note_start(memory.clone(), Start(*start)));
            Proof::open(memory, None, Start(starts[starts.len() - 1])).record.is_some()
        };
        assert!(holds_after(&[2]) && holds_after(&[2, 3, 4]));
        assert!(!holds_after(&[3]) && !holds_after(&[2, 4]) && !holds_after(&[2, 4, 5]));
    }

    #[test]
    fn rule_11_a_stored_proof_outlasts_the_idle_starts_after_a_reboot() {
        let mut first = Proof::open(None, None, Start(1));
        first.begin_again(BTreeMap::new());
        first.close();
        let holds_after = |starts: [u64; 2]| {
            let memory: Option<Arc<dyn Disk>> = Some(Arc::new(MemoryDisk::new(1 << 20)));
            starts.iter().for_each(|start| note_start(memory.clone(), Start(*start)));
            Proof::open(memory, first.to_store(), Start(starts[1])).record.is_some()
        };
        assert!(holds_after([2, 3]) && !holds_after([3, 4]) && !holds_after([2, 4]));
    }

    #[test]
    fn rule_11_a_start_that_opened_the_audit_is_not_idle() {
        let memory: Arc<dyn Disk> = Arc::new(MemoryDisk::new(1 << 20));
        let open = |stored, start| {
            note_start(Some(memory.clone()), Start(start));
            Proof::open(Some(memory.clone()), stored, Start(start))
        };
        let mut first = open(None, 1);
        first.begin_again(BTreeMap::new());
        first.close();
        open(first.to_store(), 2).erase_memory();
        assert!(open(first.to_store(), 3).record.is_none());
    }
}
