//! The audit's restart proof: how many entries of each chain this node has acknowledged.
//!
//! It is raised in memory that outlives the process, before each acknowledgement. A reboot takes that
//! memory, so a clean stop also leaves it in the data directory. Either counts only for the very next
//! start. Control numbers those one by one, so an old image or a copy of the node shows as a gap.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format, frame, unframe};
use keyfall_proto::view::ClusterView;
use keyfall_types::Start;
use serde::{Deserialize, Serialize};

use crate::frame::Tip;
use crate::recovery::Condition;

/// In memory, and in the data directory.
pub(crate) const FILE: &str = "chain-ends";
const DRAFT: &str = "chain-ends.draft";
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

impl Proof {
    /// `stored` is the record in the data directory.
    pub fn open(memory: Option<Arc<dyn Disk>>, stored: Option<Record>, start: Start) -> Self {
        let mut found = memory.as_deref().and_then(recall).into_iter().chain(stored);
        let record = found.find(|it| it.start.next() == start).map(|it| Record { start, ..it });
        let mut proof = Self { start, record, memory, slots: None, is_closed: false };
        proof.rewrite_memory();
        proof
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
