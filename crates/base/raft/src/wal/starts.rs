//! Keeps the numbers of key voters' starts in the log, so that no power cut lets one fall (`core::starts`).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_types::{NodeId, Start};

use super::{Record, Wal, waiter};
use crate::core::starts::raise;

impl Wal {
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
