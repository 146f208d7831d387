//! Keeps the numbers of key voters' starts in the log, so that no power cut lets one fall (`core::starts`).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Format};
use keyfall_types::{NodeId, Start};
use serde::{Deserialize, Serialize};

use super::{Record, Wal, waiter};
use crate::core::starts::raise;

const ASIDE: &str = "starts";

/// Releases that ran format 4 beside its own release kept the starts in a file beside the log.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StartsAside(BTreeMap<NodeId, Start>);

impl Format for StartsAside {
    const MAGIC: [u8; 4] = *b"KFSA";
    const VERSION: u16 = 1;
}

impl StartsAside {
    /// The other voters have the same numbers, so a file that cannot be read is passed over.
    pub fn load(disk: &dyn Disk) -> Self {
        disk.load(ASIDE).ok().flatten().unwrap_or_default()
    }
}

impl Wal {
    /// Those in the log, or beside it.
    pub fn stored_starts(&self) -> BTreeMap<NodeId, Start> {
        let mut starts = self.synced_starts();
        raise(&mut starts, &self.starts_aside.0);
        starts
    }

    pub fn synced_starts(&self) -> BTreeMap<NodeId, Start> {
        self.synced_starts.lock().clone()
    }

    /// Returns once these starts, or later ones, are synced. It writes only if there is news.
    pub async fn store_starts(self: &Arc<Self>, starts: BTreeMap<NodeId, Start>) -> io::Result<()> {
        let before = self.synced_starts();
        if starts.iter().all(|(node, start)| before.get(node) >= Some(start)) {
            return Ok(());
        }
        let ((tell, wait), synced) = (waiter(), self.synced_starts.clone());
        {
            let mut groups = self.groups.lock();
            raise(&mut groups.starts, &starts);
            // The writer notes the sync, so that a caller who gave up on a slow disk succeeds next time.
            let note = move |result: io::Result<()>| {
                tell(result.inspect(|()| raise(&mut synced.lock(), &starts)));
            };
            self.push(Record::Starts(groups.starts.clone()), Some(Box::new(note)));
        }
        self.start_writing();
        wait.await
    }
}
