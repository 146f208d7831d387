//! Brings in, while the node serves, a segment that could not be read or synced at its start.

use std::io;

use keyfall_disk::Queue;
use keyfall_proto::store::StoreError;

use crate::bulk::ENTRIES_PER_LOCK;
use crate::format::SegmentId;
use crate::ledger::Phase;
use crate::load::{Loaded, load_segment};
use crate::read::Reader;
use crate::store::{Shared, Store};

impl Store {
    /// Whether the disk may have copies that the index does not know.
    pub fn has_unread_segments(&self) -> bool {
        self.0.ledger.lock().unread().next().is_some()
    }

    /// Only a start adds to these.
    pub fn unread_segments(&self) -> Vec<SegmentId> {
        self.0.ledger.lock().unread().collect()
    }

    /// Tries again to load an unread segment. Its dropped records stay dropped, and sound copies
    /// that are here by now stand. Does nothing while another call is at work on the segment.
    pub async fn reload(&self, id: SegmentId) -> io::Result<()> {
        let loaded = self.0.run(Queue::Background, move |shared| shared.read_again(id));
        let Some(loaded) = loaded.await? else { return Ok(()) };
        // The loser of two records will be unlinked, so the index's word for the other is not enough.
        for (group, entry) in &loaded.entries {
            match self.read_placed(*group, entry.chunk, Reader::Repair).await {
                Ok(_) | Err(StoreError::NotHere | StoreError::Damaged) => {}
                Err(error) => return Err(io::Error::other(error)),
            }
        }
        self.0.run(Queue::Background, move |shared| shared.take_in(id, loaded)).await;
        Ok(())
    }
}

// Each claims the segment within one disk job, so a caller that gives up leaves it unowned.
impl Shared {
    /// Leaves dropped records out. `None` if the segment is no longer unread, or has an owner.
    fn read_again(&self, id: SegmentId) -> io::Result<Option<Loaded>> {
        let Some(info) = self.ledger.lock().claim(id, Phase::Unreadable) else { return Ok(None) };
        let loaded = load_segment(&*self.disk, info.name);
        let mut ledger = self.ledger.lock();
        ledger.release(id, Phase::Unreadable);
        let mut loaded = match loaded {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Loaded::default(),
            other => other?,
        };
        let dropped = ledger.dropped_offsets(id);
        drop(ledger);
        loaded.entries.retain(|(_, entry)| !dropped.contains(&entry.offset));
        Ok(Some(loaded))
    }

    fn take_in(&self, id: SegmentId, loaded: Loaded) {
        if self.ledger.lock().claim(id, Phase::Unreadable).is_none() {
            return;
        }
        for slice in loaded.entries.chunks(ENTRIES_PER_LOCK) {
            let mut ledger = self.ledger.lock();
            slice.iter().for_each(|(group, entry)| ledger.install_unless_held(*group, *entry));
        }
        let mut ledger = self.ledger.lock();
        ledger.set_file_bytes(id, loaded.file_bytes);
        ledger.release(id, Phase::Sealed);
        if loaded.entries.iter().any(|(_, entry)| entry.is_damaged()) {
            self.damage.notify_one();
        }
    }
}
