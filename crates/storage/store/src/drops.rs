//! A log of dropped records, so that a restart does not bring them back.
//!
//! It is never synced. Losing its tail only revives garbage, which the catalog condemns again.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::format::{Place, frame, unframe};
use crate::ledger::Ledger;

pub const FILE_NAME: &str = "drops";
/// Drops in segments that are gone stay in the log until there are this many, and they are half.
const STALE_DROPS_TOLERATED: usize = 10_000;

#[derive(Serialize, Deserialize)]
struct Batch(Vec<Place>);

impl Format for Batch {
    const MAGIC: [u8; 4] = *b"KFDR";
    const VERSION: u16 = 1;
}

/// In order of place.
pub fn read(disk: &dyn Disk) -> io::Result<Vec<Place>> {
    let bytes = disk.read_file(FILE_NAME)?.unwrap_or_default();
    let (mut rest, mut places) = (&bytes[..], Vec::new());
    while let Ok(Batch(batch)) = unframe(&mut rest) {
        places.extend(batch);
    }
    places.sort_unstable();
    Ok(places)
}

/// Empty until the first save of this start, and after a failed one: its tail may be torn.
#[derive(Default)]
pub struct DropLog(Mutex<Option<Tail>>);

struct Tail {
    file: Arc<dyn File>,
    len: u64,
    drops: usize,
}

impl DropLog {
    pub fn save(&self, disk: &dyn Disk, ledger: &Mutex<Ledger>) -> io::Result<()> {
        let mut log = self.0.lock();
        let mut ledger = ledger.lock();
        let unsaved = ledger.take_unsaved_drops();
        if unsaved.is_empty() {
            return Ok(());
        }
        let limit = 2 * ledger.dropped_count() + STALE_DROPS_TOLERATED;
        let tail = log.take().filter(|tail| tail.drops < limit);
        let places = if tail.is_some() { unsaved } else { ledger.all_drops() };
        drop(ledger);
        let (drops, bytes) = (places.len(), frame(&Batch(places)));
        let len = bytes.len() as u64;
        *log = Some(if let Some(tail) = tail {
            tail.file.write_at(&bytes, tail.len)?;
            Tail { file: tail.file, len: tail.len + len, drops: tail.drops + drops }
        } else {
            disk.replace_file(FILE_NAME, &bytes)?;
            Tail { file: disk.open(FILE_NAME, Access::Cached)?, len, drops }
        });
        Ok(())
    }
}
