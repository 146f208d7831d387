//! A log of dropped records, so that a restart does not bring them back.
//!
//! Losing its tail only revives garbage, which the catalog condemns again. It also has the sweeps'
//! totals, since a rewrite is counted just when its source is dropped. So it is synced before a
//! source is erased.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format};
use keyfall_proto::view::KeyState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::format::window::is_about_the_bytes;
use crate::format::{Place, SegmentId, SegmentKey, frame, unframe};
use crate::inventory::Totals;
use crate::store::Shared;

pub const FILE_NAME: &str = "drops";
/// Drops in segments that are gone stay in the log until there are this many, and they are half.
const STALE_DROPS_TOLERATED: usize = 100_000;
/// A log that is written afresh goes in batches of about this many, as it may have tens of millions.
const BATCH_DROPS: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
struct Batch {
    places: Vec<Place>,
    /// The totals so far of the keys that these drops are under.
    totals: Totals,
}

impl Format for Batch {
    const MAGIC: [u8; 4] = *b"KFDR";
    const VERSION: u16 = 1;
}

/// Each segment's offsets, in order.
pub type Drops = BTreeMap<SegmentId, Vec<u32>>;

type Contents = (Drops, Totals);

/// For a start. A log that the disk refuses is lost like a tail. It is removed, since new segments
/// may now get the numbers that it names, and the disk may give it back later.
pub fn recover(disk: &dyn Disk) -> io::Result<Contents> {
    let recovered = match read(disk) {
        Err(error) if is_about_the_bytes(&error) => {
            tracing::warn!(file = FILE_NAME, %error, "removing a log that cannot be read");
            disk.remove(FILE_NAME).and_then(|()| disk.sync_dir()).map(|()| Contents::default())
        }
        other => other,
    };
    recovered.map_err(disk.naming(FILE_NAME))
}

fn read(disk: &dyn Disk) -> io::Result<Contents> {
    let bytes = disk.read_file(FILE_NAME)?.unwrap_or_default();
    let (mut rest, (mut drops, mut totals)) = (&bytes[..], Contents::default());
    while let Ok(batch) = unframe::<Batch>(&mut rest) {
        batch.places.iter().for_each(|it| drops.entry(it.segment).or_default().push(it.offset));
        totals.update(batch.totals);
    }
    for offsets in drops.values_mut() {
        offsets.sort_unstable();
        offsets.dedup();
        offsets.shrink_to_fit();
    }
    Ok((drops, totals))
}

#[derive(Default)]
pub struct DropLog(Mutex<Log>);

#[derive(Default)]
struct Log {
    /// `None` until the first save of this start, and after a failure: the file may be torn.
    tail: Option<Tail>,
    /// A failure has left the file without some drops.
    is_behind: bool,
}

struct Tail {
    file: Arc<dyn File>,
    len: u64,
    drops: usize,
    is_synced: bool,
}

impl Tail {
    fn append(&mut self, places: Vec<Place>, totals: Totals) -> io::Result<()> {
        self.drops += places.len();
        self.is_synced = false;
        let bytes = frame(&Batch { places, totals });
        self.file.write_at(&bytes, self.len)?;
        self.len += bytes.len() as u64;
        Ok(())
    }

    /// Drops go on meanwhile. The last batch has those, and the totals as of the same moment.
    fn append_all(&mut self, store: &Shared) -> io::Result<()> {
        let mut places = Vec::new();
        for segment in store.segments(None).filter(|segment| segment.dead_copies > 0) {
            places.extend(store.inventory.lock().drops_in(segment.name.id));
            if places.len() >= BATCH_DROPS {
                self.append(std::mem::take(&mut places), Totals::default())?;
            }
        }
        let (view, mut inventory) = (store.member.view(), store.inventory.lock());
        let state = |key: &SegmentKey| view.key_state(key.tenant, key.version);
        inventory.totals.retain(|key| state(key) != Some(KeyState::Destroyed));
        let ((later, _), totals) = (inventory.take_unsaved(), inventory.totals.clone());
        drop(inventory);
        self.append([places, later].concat(), totals)
    }
}

fn write_afresh(store: &Shared) -> io::Result<Tail> {
    let draft = store.disk.replace_file_with(FILE_NAME, |file| {
        let mut draft = Tail { file: file.clone(), len: 0, drops: 0, is_synced: false };
        draft.append_all(store).map(|()| draft)
    })?;
    Ok(Tail { file: store.disk.open(FILE_NAME, Access::Cached)?, is_synced: true, ..draft })
}

impl DropLog {
    pub fn save(&self, store: &Shared) -> io::Result<()> {
        let mut log = self.0.lock();
        let mut inventory = store.inventory.lock();
        let (unsaved, totals) = inventory.take_unsaved();
        let limit = 2 * inventory.dropped_count() + STALE_DROPS_TOLERATED;
        // The last process may have left what this one has loaded in the page cache alone.
        log.is_behind |= log.tail.is_none() && inventory.dropped_count() > 0;
        drop(inventory);
        if unsaved.is_empty() && !log.is_behind {
            return Ok(());
        }
        log.is_behind = true;
        log.tail = Some(match log.tail.take().filter(|tail| tail.drops < limit) {
            Some(mut tail) => tail.append(unsaved, totals).map(|()| tail)?,
            None => write_afresh(store)?,
        });
        log.is_behind = false;
        Ok(())
    }

    /// Returns whether the file has every drop that was to be saved.
    pub fn make_durable(&self) -> io::Result<bool> {
        let mut log = self.0.lock();
        if let Some(tail) = log.tail.take_if(|tail| !tail.is_synced) {
            log.is_behind = true;
            tail.file.sync()?;
            *log = Log { tail: Some(Tail { is_synced: true, ..tail }), is_behind: false };
        }
        Ok(!log.is_behind)
    }
}
