//! A log of dropped records, so that a restart does not bring them back.
//!
//! Losing its tail only revives garbage, which the catalog condemns again. It also has the sweeps'
//! totals, since a rewrite is counted just when its source is dropped. So it is synced before a
//! source is erased.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format};
use keyfall_proto::view::{ClusterView, KeyState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::format::window::is_about_the_bytes;
use crate::format::{Place, SegmentKey, frame, unframe};
use crate::inventory::{Amount, Inventory};

pub const FILE_NAME: &str = "drops";
/// Drops in segments that are gone stay in the log until there are this many, and they are half.
const STALE_DROPS_TOLERATED: usize = 100_000;

#[derive(Serialize, Deserialize)]
struct Batch {
    places: Vec<Place>,
    /// The totals so far of the keys that these drops are under.
    #[serde(default, with = "keyfall_types::since_v2")]
    rewritten: BTreeMap<SegmentKey, Amount>,
}

impl Format for Batch {
    const MAGIC: [u8; 4] = *b"KFDR";
    const VERSION: u16 = 1;
}

/// In order of place.
pub fn read(disk: &dyn Disk) -> io::Result<Vec<Place>> {
    Ok(read_with_totals(disk)?.0)
}

type Contents = (Vec<Place>, BTreeMap<SegmentKey, Amount>);

/// For a start. A log that the disk refuses is lost like a tail. It is removed, since new segments
/// may now get the numbers that it names, and the disk may give it back later.
pub fn recover(disk: &dyn Disk) -> io::Result<Contents> {
    let recovered = match read_with_totals(disk) {
        Err(error) if is_about_the_bytes(&error) => {
            tracing::warn!(file = FILE_NAME, %error, "removing a log that cannot be read");
            disk.remove(FILE_NAME).and_then(|()| disk.sync_dir()).map(|()| Contents::default())
        }
        other => other,
    };
    recovered.map_err(disk.naming(FILE_NAME))
}

fn read_with_totals(disk: &dyn Disk) -> io::Result<Contents> {
    let bytes = disk.read_file(FILE_NAME)?.unwrap_or_default();
    let (mut rest, mut places, mut rewritten) = (&bytes[..], Vec::new(), BTreeMap::new());
    while let Ok(batch) = unframe::<Batch>(&mut rest) {
        places.extend(batch.places);
        rewritten.extend(batch.rewritten);
    }
    places.sort_unstable();
    Ok((places, rewritten))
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

impl DropLog {
    pub fn save(
        &self,
        disk: &dyn Disk,
        inventory: &Mutex<Inventory>,
        view: &ClusterView,
    ) -> io::Result<()> {
        let mut log = self.0.lock();
        let mut inventory = inventory.lock();
        let unsaved = inventory.take_unsaved_drops();
        if unsaved.is_empty() && !log.is_behind {
            return Ok(());
        }
        let limit = 2 * inventory.dropped_count() + STALE_DROPS_TOLERATED;
        log.is_behind = true;
        let tail = log.tail.take().filter(|tail| tail.drops < limit);
        let (places, rewritten) = if tail.is_some() {
            let keys = unsaved.chunk_by(|a, b| a.segment == b.segment);
            let keys = keys.filter_map(|run| Some(inventory.segment(run[0].segment)?.name.key));
            let rewritten =
                keys.filter_map(|key| Some((key, *inventory.rewritten.get(&key)?))).collect();
            (unsaved, rewritten)
        } else {
            let state = |key: &SegmentKey| view.key_state(key.tenant, key.version);
            inventory.rewritten.retain(|key, _| state(key) != Some(KeyState::Destroyed));
            (inventory.all_drops(), inventory.rewritten.clone())
        };
        drop(inventory);
        let (drops, bytes) = (places.len(), frame(&Batch { places, rewritten }));
        let len = bytes.len() as u64;
        log.tail = Some(if let Some(tail) = tail {
            tail.file.write_at(&bytes, tail.len)?;
            Tail {
                file: tail.file,
                len: tail.len + len,
                drops: tail.drops + drops,
                is_synced: false,
            }
        } else {
            disk.replace_file(FILE_NAME, &bytes)?;
            Tail { file: disk.open(FILE_NAME, Access::Cached)?, len, drops, is_synced: true }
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
