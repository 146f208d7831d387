//! Who owns a segment, when it may be unlinked (rule 2), and the walk that shows it gone (rule 4).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Queue};
use keyfall_types::TenantId;

use crate::format::window::Window;
use crate::format::{Hiding, SegmentHeader, SegmentId, SegmentKey, SegmentName};
use crate::inventory::{Phase, SegmentInfo};
use crate::store::{Shared, Store};
use crate::{drops, fence, fence_file, health};

/// Repair keeps this file beside the segments.
pub const UNOPENED_FILE: &str = "unopened";

/// Sole ownership of a segment, until it is dropped.
pub struct Claim {
    pub(crate) shared: Arc<Shared>,
    /// As of the claim.
    pub info: SegmentInfo,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let (id, mut inventory) = (self.info.name.id, self.shared.inventory.lock());
        let phase = if inventory.is_unread(id) { Phase::Unread } else { Phase::Sealed };
        inventory.release(id, phase);
    }
}

impl Claim {
    /// Unlinks the file if no live copy is left in it. Returns whether it is gone.
    pub async fn unlink_if_empty(self: &Arc<Self>) -> io::Result<bool> {
        let (claim, name) = (self.clone(), self.info.name);
        if !self.shared.inventory.lock().may_unlink(name.id) {
            return Ok(self.shared.inventory.lock().segment(name.id).is_none());
        }
        let unlink = self.shared.run(Queue::BulkWrites, move |shared| {
            // Or a restart would find neither the source nor its count.
            if shared.inventory.lock().totals.rewritten.contains_key(&name.key) {
                shared.sync_drops();
            }
            // Closed first, so that the blocks are freed on this thread and not on a client's.
            shared.files.remove(&name.id);
            if let Some(file) = shared.disk.remove_open(&name.file_name())? {
                // A disk may serve nothing else while it discards. Closing frees whatever is left.
                shared.scheduler.free(claim.info.file_bytes, |kept| file.truncate(kept)).ok();
            }
            shared.inventory.lock().forget(name.id);
            shared.data_keys.forget(name.id);
            shared.files.remove(&name.id);
            drop(claim);
            Ok(true)
        });
        unlink.await
    }
}

/// The key that a file is under, if it is or was a segment, whatever its name.
fn key_of_file(folder: &dyn Disk, file_name: &str) -> io::Result<Option<SegmentKey>> {
    if let Some(name) = SegmentName::parse(file_name) {
        return Ok(Some(name.key));
    }
    let stem = file_name.strip_suffix(".draft").unwrap_or(file_name);
    let own = [
        fence::FILE_NAME,
        fence_file::RESERVE,
        drops::FILE_NAME,
        keyfall_disk::BALLAST,
        health::PROBE,
        UNOPENED_FILE,
    ];
    if own.contains(&stem) || stem == keyfall_member::SUPERBLOCK_FILE {
        return Ok(None);
    }
    let file = folder.open_to_read(file_name)?;
    let mut file = Window::new(&*file, SegmentId(0), Hiding::Unreadable)?;
    let header = SegmentHeader::read(&mut file)?;
    file.check_nothing_is_unknown()?;
    Ok(header.map(|header| header.name.key))
}

fn walk(folder: &dyn Disk, path: &str, found: &mut BTreeMap<SegmentKey, String>) -> io::Result<()> {
    for name in folder.list().map_err(folder.naming(""))? {
        let key = key_of_file(folder, &name).map_err(folder.naming(&name))?;
        found.extend(key.map(|key| (key, format!("{path}{name}"))));
    }
    for name in folder.list_folders().map_err(folder.naming(""))? {
        let inner = folder.folder(&name).map_err(folder.naming(&name))?;
        walk(&*inner, &format!("{path}{name}/"), found)?;
    }
    folder.sync_dir().map_err(folder.naming(""))
}

impl Store {
    /// The size that a rewrite's output should not pass.
    pub fn segment_bytes(&self) -> u64 {
        self.0.space.segment_bytes()
    }

    pub fn segment(&self, id: SegmentId) -> Option<SegmentInfo> {
        self.0.inventory.lock().segment(id)
    }

    pub fn segment_infos(&self) -> Vec<SegmentInfo> {
        self.0.segments(None).collect()
    }

    pub fn segments_of(&self, tenant: TenantId) -> Vec<SegmentInfo> {
        self.0.segments(Some(tenant)).collect()
    }

    /// `None` if the segment is gone, open, unread or has another owner.
    pub fn claim(&self, id: SegmentId) -> Option<Arc<Claim>> {
        let info = self.0.inventory.lock().claim(id, Phase::Sealed)?;
        Some(Arc::new(Claim { shared: self.0.clone(), info }))
    }

    /// Also takes an unread segment. Its known copies can then leave it, but none of its bytes go.
    pub fn claim_even_if_unread(&self, id: SegmentId) -> Option<Arc<Claim>> {
        self.claim(id).or_else(|| {
            let info = self.0.inventory.lock().claim(id, Phase::Unread)?;
            Some(Arc::new(Claim { shared: self.0.clone(), info }))
        })
    }

    /// Starts to seal the key's open segment, so that it can be claimed.
    pub fn seal(&self, key: SegmentKey) {
        self.0.seal_soon(key);
    }

    /// The keys that any file is under, each with one such file: the ground for a clean report
    /// (rule 4). It asks the folders and not the index, and what it does not find is durably gone.
    pub async fn walk(&self) -> io::Result<BTreeMap<SegmentKey, String>> {
        let job = self.0.run(Queue::Writes, |shared| {
            let mut found = BTreeMap::new();
            walk(&*shared.disk, "", &mut found).map(|()| found)
        });
        job.await
    }
}
