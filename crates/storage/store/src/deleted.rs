//! Notices segment files that something else has deleted or replaced. The index would go on vouching for
//! their copies, so the node restarts, and is then brought level like any that lacks some.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keyfall_disk::{Access, File, Queue};
use tokio::time::sleep;

use crate::format::SegmentName;
use crate::inventory::SegmentInfo;
use crate::store::Shared;

const LOOK_EVERY: Duration = Duration::from_secs(30);

pub async fn watch_for_deleted_files(shared: Weak<Shared>) {
    loop {
        sleep(LOOK_EVERY).await;
        let Some(shared) = shared.upgrade() else { return };
        if let Ok(Some(name)) = shared.run(Queue::Background, Shared::find_deleted_file).await {
            tracing::error!(
                file = name.file_name(),
                "a segment's file has been deleted or replaced"
            );
            return shared.member.ask_for_restart();
        }
    }
}

impl Shared {
    /// Makes a new segment's file, and notes which it is.
    pub(crate) fn create_file(
        &self,
        name: SegmentName,
        access: Access,
    ) -> io::Result<Arc<dyn File>> {
        let file = self.disk.create(&name.file_name(), access)?;
        let file_id = self.disk.file_id(&name.file_name());
        self.inventory.lock().set_file_id(name.id, file_id);
        Ok(file)
    }

    /// The store itself unlinks no file that has a live copy.
    fn find_deleted_file(&self) -> io::Result<Option<SegmentName>> {
        let is_live = |info: &SegmentInfo| info.live_copies > 0;
        let before: Vec<_> = self.segments(None).filter(is_live).collect();
        let listed: HashSet<_> = self.disk.list()?.into_iter().collect();
        // A copy that was taken while the file was being written lacks the later records.
        let is_replaced = |name: SegmentName| {
            let least = self.inventory.lock().least_stat(name.id);
            let both = least.and_then(|least| Some((least, self.disk.stat(&name.file_name())?)));
            both.is_some_and(|(least, found)| found.id != least.id || found.bytes < least.bytes)
        };
        let mut absent = (before.iter())
            .filter(|info| !listed.contains(&info.name.file_name()) || is_replaced(info.name));
        let is_still_live = |id| self.inventory.lock().segment(id).as_ref().is_some_and(is_live);
        Ok(absent.find(|info| is_still_live(info.name.id)).map(|info| info.name))
    }
}
