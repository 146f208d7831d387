//! The reads that a listing has shown, so that it leaves out the other voters' shares for them.
//!
//! A read that is forgotten too soon is shown again. None is ever left out unless it was shown.

use std::collections::{HashSet, VecDeque};

use keyfall_proto::audit::AuditCursor;
use keyfall_types::TenantId;
use parking_lot::Mutex;

use crate::entry::Share;

/// 15 s of the reference load, in a table of 9 MB. Voters' clocks may differ by as much.
const READS_REMEMBERED: usize = 450_000;
/// An export of evidence has this many at once.
const LISTINGS_KEPT: usize = 8;

#[derive(Default)]
pub(crate) struct ListedReads {
    recent: HashSet<u128>,
    older: HashSet<u128>,
}

/// The caller chooses the chunk, but cannot foresee the id, so it cannot make two reads collide.
pub(crate) fn read_key(share: &Share) -> u128 {
    u128::from_le_bytes(share.chunk.0) ^ u128::from(u64::from_le_bytes(share.read.0))
}

impl ListedReads {
    pub fn after(older: HashSet<u128>) -> Self {
        Self { older, ..Self::default() }
    }

    pub fn has(&self, share: &Share) -> bool {
        [&self.recent, &self.older].iter().any(|reads| reads.contains(&read_key(share)))
    }

    /// False if the read has been listed.
    pub fn insert(&mut self, share: &Share) -> bool {
        if self.recent.len() >= READS_REMEMBERED {
            self.older = std::mem::take(&mut self.recent);
        }
        !self.older.contains(&read_key(share)) && self.recent.insert(read_key(share))
    }
}

/// Where a listing stands.
type Place = (Option<TenantId>, AuditCursor);

/// The latest listings that have a next page. Any other must read again what it has shown.
#[derive(Default)]
pub(crate) struct Listings(Mutex<VecDeque<(Place, ListedReads)>>);

impl Listings {
    pub fn take(&self, place: &Place) -> Option<ListedReads> {
        let mut kept = self.0.lock();
        let at = kept.iter().position(|(its, _)| its == place)?;
        kept.remove(at).map(|(_, reads)| reads)
    }

    pub fn keep(&self, place: Place, reads: ListedReads) {
        let mut kept = self.0.lock();
        kept.push_front((place, reads));
        kept.truncate(LISTINGS_KEPT);
    }
}
