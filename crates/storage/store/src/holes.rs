//! Frees a segment's dead space where it lies. Unlike a rewrite, that needs no space and no keys.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, BLOCK_BYTES, File, Queue};

use crate::append::append_footer;
use crate::bulk::ENTRIES_PER_LOCK;
use crate::claim::Claim;
use crate::format::footer::{Footer, Listed, footer_len};
use crate::format::window::Window;
use crate::format::{SegmentName, scan};
use crate::inventory::SegmentInfo;
use crate::store::Shared;

impl Claim {
    /// Whether the file system takes a hole. It is tried past the file's end, where it changes nothing.
    pub async fn can_punch_holes(&self) -> bool {
        let name = self.info.name;
        let job = self.shared.run(Queue::Writes, move |shared| {
            let file = shared.cached_file(name)?;
            let end = file.size()?.next_multiple_of(BLOCK_BYTES as u64);
            file.punch_hole(end..end + BLOCK_BYTES as u64)
        });
        job.await.is_ok()
    }

    /// A failure costs only space, until the segment is rewritten.
    pub async fn punch_holes(self: &Arc<Self>) {
        let (claim, name) = (self.clone(), self.info.name);
        let job = self.shared.run(Queue::BulkWrites, move |shared| {
            let _claim = claim;
            shared.punch_holes(name)
        });
        if let Err(error) = job.await {
            tracing::warn!(file = name.file_name(), %error, "cannot free dead space");
        }
    }
}

impl Shared {
    fn punch_holes(&self, name: SegmentName) -> io::Result<()> {
        let info = self.inventory.lock().segment(name.id);
        // What seems dead in an unread segment may be a chunk's last copy.
        let is_unread = self.inventory.lock().is_unread(name.id);
        if is_unread || info.is_none_or(|info| info.dead_bytes() <= info.hole_bytes) {
            return Ok(());
        }
        let direct = self.disk.open(&name.file_name(), Access::Direct)?;
        let records = scan::listing(&mut Window::new(&*direct, name.id, self.hiding(name))?)?;
        let old_footer_bytes = footer_len(records.len()) as u64;
        let (records, info) = self.live_among(name, records);
        if records.len() as u64 != info.live_copies {
            return Err(io::Error::other("the file does not show all its copies"));
        }
        // Without the drops, a start would take the holes that an old footer lists for sound copies.
        let file = self.cached_file(name)?;
        if !self.sync_drops() {
            self.spoil_footers(name, &*direct, &*file)?;
        }
        let mut size = file.size()?;
        let footer_start = match append_footer(&*file, name, self.hiding(name), &records) {
            Ok(new_size) => std::mem::replace(&mut size, new_size),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                file.truncate(size)?;
                size.saturating_sub(old_footer_bytes)
            }
            Err(error) => return Err(error),
        };
        // Also after a failure, or each try would add a footer.
        self.inventory.lock().note_holes(info, size);
        punch_between(&*file, &records, footer_start)
    }

    /// With the segment's counts as of the same moment. It is claimed, so copies can only leave it.
    fn live_among(
        &self,
        name: SegmentName,
        mut records: Vec<Listed>,
    ) -> (Vec<Listed>, SegmentInfo) {
        let info = || self.inventory.lock().segment(name.id).expect("it is claimed");
        loop {
            let (before, listed) = (info(), std::mem::take(&mut records));
            listed.chunks(ENTRIES_PER_LOCK).for_each(|slice| self.keep_live(slice, &mut records));
            if info().live_copies == before.live_copies {
                return (records, before);
            }
        }
    }

    /// Makes a start scan the file. It writes in place, so it needs no space.
    fn spoil_footers(
        &self,
        name: SegmentName,
        direct: &dyn File,
        file: &dyn File,
    ) -> io::Result<()> {
        loop {
            let mut window = Window::new(direct, name.id, self.hiding(name))?;
            let Some((_, end)) = Footer::last(&mut window, Footer::entries)? else {
                window.check_nothing_is_unknown()?;
                return file.sync();
            };
            // The last byte of its magic.
            file.write_at(&[0], end as u64 - 1)?;
        }
    }
}

/// Keeps the header, `records`, and all from `end` on.
fn punch_between(file: &dyn File, records: &[Listed], end: u64) -> io::Result<()> {
    const BLOCK: u64 = BLOCK_BYTES as u64;
    let mut kept: Vec<_> = records
        .iter()
        .map(|record| (record.entry.offset.into(), record.entry.end() as u64))
        .collect();
    kept.push((end, file.size()?));
    kept.sort_unstable();
    let mut free_from = BLOCK;
    for (start, end) in kept {
        if free_from + BLOCK <= start {
            file.punch_hole(free_from..start - start % BLOCK)?;
        }
        free_from = free_from.max(end.next_multiple_of(BLOCK));
    }
    Ok(())
}
