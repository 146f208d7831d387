//! A node's copies of segments, and the calls that store and read them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_disk::{Access, Class, Disk, Queue};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::{
    AccessFilter, AccessRecord, DISPLACED, Extent, ListLogSegments, LogSegmentId, NO_TENANT,
    ReadLogSegment, TOO_MUCH,
};
use keyfall_proto::usage::{SHEETS, SHEETS_KEPT};
use keyfall_types::{TenantId, Timestamp};
use parking_lot::Mutex;

use crate::file::{self, Contents, Entry, OPEN};
use crate::wire::{Offer, Sections, StoreBatches, Stored};

/// The log takes no more than one part in this many of its volume.
pub const VOLUME_SHARE: u64 = 20;
/// Each takes memory, however few records it has left.
const MOST_FILES: usize = 1 << 20;

pub struct Holder {
    data_dir: Arc<dyn Disk>,
    member: Member,
    /// Held for each change of a file, so that those take one of the disk's threads at most.
    turn: Arc<tokio::sync::Mutex<()>>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<LogSegmentId, Entry>,
    /// They stay until another holder replaces them, since their other sections may be sound.
    damaged: BTreeSet<LogSegmentId>,
    /// A segment that ends no later would be removed at once.
    kept_after: Timestamp,
    /// The same for a sheet of usage.
    sheets_kept_after: Timestamp,
    /// Until then the folder may have files that are not among the entries.
    is_loaded: bool,
}

impl Index {
    fn keeps(&self, extent: &Extent) -> bool {
        extent.to
            > if extent.id.gateway == SHEETS { self.sheets_kept_after } else { self.kept_after }
    }
}

impl Holder {
    /// A node must start even if it cannot read its copies. Its upkeep then tries again.
    pub async fn open(data_dir: Arc<dyn Disk>, member: Member) -> Arc<Self> {
        let holder =
            Arc::new(Self { data_dir, member, turn: Arc::default(), index: Mutex::default() });
        if let Err(error) = holder.in_turn(Self::load).await {
            tracing::warn!(%error, "cannot read all of the access log");
        }
        holder
    }

    pub fn serve(self: &Arc<Self>, net: &Net) {
        let holder = self.clone();
        net.handle(move |_, batches: StoreBatches| {
            let stored = holder.in_turn(|holder| holder.store(batches));
            async { stored.await.map_err(|error| error.to_string()) }
        });
        let holder = self.clone();
        net.handle(move |_, Offer(extents)| std::future::ready(holder.wanted_of(&extents)));
        let holder = self.clone();
        net.handle(move |_, asked: ListLogSegments| std::future::ready(holder.list(&asked)));
        let holder = self.clone();
        net.handle(move |_, ReadLogSegment(id, filter)| {
            let most_bytes = filter.most_bytes.unwrap_or(u64::MAX);
            let found = holder.reading(move |holder, in_turn| holder.search(id, &filter, in_turn));
            async move {
                let (extent, records) = found.await?;
                if records.len() as u64 > most_bytes {
                    Err(TOO_MUCH.into())
                } else {
                    Ok((extent, records))
                }
            }
        });
    }

    /// Runs `job` where it may block. If it fails, it runs again in turn, and is told so, since its file
    /// may have been replaced meanwhile.
    pub fn reading<T, F>(
        self: &Arc<Self>,
        job: F,
    ) -> impl Future<Output = Result<T, String>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Fn(&Self, bool) -> io::Result<T> + Clone + Send + 'static,
    {
        let (first, holder, again) = (self.clone(), self.clone(), job.clone());
        let found = self.data_dir.run(Queue::BulkReads, move || job(&first, false));
        async move {
            match found.await {
                Err(_) => holder.in_turn(move |holder| again(holder, true)).await,
                found => found,
            }
            .map_err(|error| error.to_string())
        }
    }

    /// Runs `job` where it may block, while no other changes a file.
    pub fn in_turn<T, F>(self: &Arc<Self>, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> T + Send + 'static,
    {
        let holder = self.clone();
        async move {
            let turn = holder.turn.clone().lock_owned().await;
            holder.data_dir.clone().run(Queue::Writes, move || (job(&holder), turn).0).await
        }
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.index.lock().entries.values().copied().collect()
    }

    /// Oldest first. Open files count towards no limit, since their gateways would only send them again.
    /// Nor do the sheets of usage, which a full log must not displace.
    pub fn closed_by_age(&self) -> Vec<Entry> {
        let mut closed = self.entries();
        closed.retain(|entry| !entry.is_open && entry.extent.id.gateway != SHEETS);
        closed.sort_by_key(|entry| entry.extent.to);
        closed
    }

    pub fn is_damaged(&self, id: LogSegmentId) -> bool {
        self.index.lock().damaged.contains(&id)
    }

    pub fn is_loaded(&self) -> bool {
        self.index.lock().is_loaded
    }

    fn entry(&self, id: LogSegmentId) -> Option<Entry> {
        self.index.lock().entries.get(&id).copied()
    }

    fn sound_entry(&self, id: LogSegmentId) -> Option<Entry> {
        self.entry(id).filter(|_| !self.is_damaged(id))
    }

    fn wanted_of(&self, offered: &[Extent]) -> Vec<LogSegmentId> {
        let is_wanted = |offered: &&Extent| {
            let own = self.sound_entry(offered.id).map(|entry| entry.extent.batches);
            self.index.lock().keeps(offered) && own < Some(offered.batches)
        };
        offered.iter().filter(is_wanted).map(|extent| extent.id).collect()
    }

    fn list(&self, asked: &ListLogSegments) -> Vec<Extent> {
        let &ListLogSegments { after, window, limit, in_sequence } = asked;
        let all = self.entries().into_iter().map(|it| it.extent);
        let all = Vec::from_iter(all.filter(|it| it.id.gateway != SHEETS));
        // Those that are not listed pass for a gap, which a step back inside it would widen.
        let follows_step = |nth: usize| {
            (1..all.len()).contains(&nth)
                && (all[nth].from < all[nth - 1].to
                    || all[nth].end().setback_since(all[nth - 1].end()).is_some())
        };
        let is_listed = |&(nth, it): &(usize, &Extent)| {
            let is_edge = it.is_last || it.id.number == 0;
            let is_at_step = follows_step(nth) || follows_step(nth + 1);
            Some(it.rank(in_sequence)) > after
                && (window.meets(it.from, it.end()) || is_edge || is_at_step)
        };
        let mut extents = Vec::from_iter(all.iter().enumerate().filter(is_listed).map(|it| *it.1));
        extents.sort_by_key(|it| it.rank(in_sequence));
        extents.truncate(limit as usize);
        extents
    }
}

/// These block. All that change a file must run [in turn](Holder::in_turn).
impl Holder {
    /// It is made with the first copy.
    pub fn folder(&self) -> io::Result<Arc<dyn Disk>> {
        self.data_dir.folder(crate::FOLDER)
    }

    /// Enters the files that are not yet known.
    pub fn load(&self) -> io::Result<()> {
        let mut outcome = Ok(());
        if self.data_dir.list_folders()?.iter().any(|name| name == crate::FOLDER) {
            let known = BTreeSet::from_iter(self.entries().iter().map(Entry::name));
            let folder = self.folder()?;
            for name in folder.list()?.iter().filter(|name| !known.contains(*name)) {
                outcome = outcome.and(self.load_file(&folder, name));
            }
        }
        self.index.lock().is_loaded = outcome.is_ok();
        outcome
    }

    fn load_file(&self, folder: &Arc<dyn Disk>, name: &str) -> io::Result<()> {
        let found = if name.ends_with(OPEN) {
            let file = folder.open(name, Access::Cached)?;
            // A torn frame may have a sound head, so every section is read.
            let Contents { extent, bytes, .. } =
                file::read(&*file, self.member.sealing_key(), |_| true)?;
            file.truncate(bytes)?;
            extent.map(|extent| Entry { extent, bytes, is_open: true })
        } else {
            Entry::of_closed(name)
        };
        match found {
            // A crash has cut the replacement of one by the other short.
            Some(entry)
                if self
                    .entry(entry.extent.id)
                    .is_some_and(|it| it.extent.batches >= entry.extent.batches) =>
            {
                folder.remove(name)
            }
            Some(entry) => self.enter(entry),
            None if name.ends_with(OPEN) || name.ends_with(".draft") => folder.remove(name),
            None => Ok(()),
        }
    }

    fn enter(&self, entry: Entry) -> io::Result<()> {
        let mut index = self.index.lock();
        index.damaged.remove(&entry.extent.id);
        let replaced = index.entries.insert(entry.extent.id, entry).map(|old| old.name());
        drop(index);
        replaced
            .filter(|old| *old != entry.name())
            .map_or(Ok(()), |old| self.folder()?.remove(&old))
    }

    pub fn store(
        &self,
        StoreBatches { extent, first_batch, sections }: StoreBatches,
    ) -> io::Result<Stored> {
        if self.member.is_denied_keys() {
            return Err(io::Error::other("this node is leaving"));
        }
        // So that a full node is not sent the whole segment in vain.
        self.data_dir.admit(Class::Metadata, 0)?;
        match self.sound_entry(extent.id) {
            Some(own) if own.extent.batches >= extent.batches => {}
            _ if first_batch == 0 => self.write(extent, sections, extent.id.gateway != SHEETS)?,
            Some(own) if own.is_open && own.extent.batches == first_batch => {
                let appended = self.append(own, extent, sections);
                // After a failed sync, the file may lack more than this frame.
                appended.inspect_err(|_| _ = self.index.lock().damaged.insert(extent.id))?;
            }
            _ => return Ok(Stored::NeedsAll),
        }
        Ok(Stored::Yes)
    }

    /// Leaves out the records of deleted tenants.
    fn frame(
        &self,
        extent: Extent,
        mut sections: Sections<impl AsRef<[u8]>>,
    ) -> io::Result<Vec<u8>> {
        let view = self.member.view();
        sections.retain(|id, _| view.tenants.get(id).is_none_or(|tenant| !tenant.is_emptied()));
        let frame = file::encode_frame(self.member.sealing_key(), extent, &sections);
        self.folder()?.admit(Class::Metadata, frame.len() as u64).map(|()| frame)
    }

    fn append(&self, own: Entry, extent: Extent, sections: Sections<Bytes>) -> io::Result<()> {
        let frame = self.frame(extent, sections)?;
        let file = self.folder()?.open(&own.name(), Access::Cached)?;
        file.write_at(&frame, own.bytes)?;
        file.sync()?;
        self.enter(Entry { extent, bytes: own.bytes + frame.len() as u64, is_open: true })
    }

    fn write(
        &self,
        extent: Extent,
        sections: Sections<impl AsRef<[u8]>>,
        is_open: bool,
    ) -> io::Result<()> {
        let frame = self.frame(extent, sections)?;
        let entry = Entry { extent, bytes: frame.len() as u64, is_open };
        self.folder()?.replace_file(&entry.name(), &frame)?;
        self.enter(entry)
    }

    /// Damage is believed only `in_turn`, when no file is being replaced.
    pub fn read(
        &self,
        id: LogSegmentId,
        wanted: impl Fn(TenantId) -> bool,
        in_turn: bool,
    ) -> io::Result<(Extent, Sections)> {
        let entry = self.entry(id).ok_or(io::ErrorKind::NotFound)?;
        let read = || {
            let file = self.folder()?.open(&entry.name(), Access::Cached)?;
            let Contents { extent, sections, .. } =
                file::read(&*file, self.member.sealing_key(), &wanted)?;
            let extent = extent.filter(|it| it.id == id && it.batches >= entry.extent.batches);
            Ok((extent.ok_or_else(file::damaged)?, sections))
        };
        read().inspect_err(|error: &io::Error| {
            if in_turn && self.index.lock().damaged.insert(id) {
                tracing::warn!(file = entry.name(), %error, "cannot read a file of the access log");
            }
        })
    }

    fn search(
        &self,
        id: LogSegmentId,
        filter: &AccessFilter,
        in_turn: bool,
    ) -> io::Result<(Extent, Bytes)> {
        let wanted = |owner| owner == filter.tenant || owner == NO_TENANT;
        let ((extent, sections), mut found) = (self.read(id, wanted, in_turn)?, Vec::new());
        for (owner, records) in &sections {
            for decoded in AccessRecord::all_in(records) {
                let (record, bytes) = decoded.map_err(io::Error::other)?;
                found.extend(if filter.admits(*owner, &record) { bytes } else { &[] });
            }
        }
        Ok((extent, found.into()))
    }

    /// Rewrites the copy as a closed file. A damaged one waits for its replacement.
    pub fn close(&self, id: LogSegmentId) -> io::Result<()> {
        if self.sound_entry(id).is_none() {
            return Ok(());
        }
        let (extent, sections) = self.read(id, |_| true, true)?;
        self.write(extent, sections, false)
    }

    pub fn section_sizes(&self, id: LogSegmentId) -> io::Result<Vec<(TenantId, u32)>> {
        let entry = self.sound_entry(id).ok_or_else(file::damaged)?;
        let file = self.folder()?.open(&entry.name(), Access::Cached)?;
        file::section_sizes(&*file, self.member.sealing_key())
    }

    /// Puts a note in place of the tenant's records, which its readers show as a gap.
    pub fn drop_records(&self, id: LogSegmentId, tenant: TenantId) -> io::Result<()> {
        let (extent, mut sections) = self.read(id, |other| other != tenant, true)?;
        let (time, stamp, continues) = (extent.to, extent.end().stamp, Some(extent.from));
        let note =
            AccessRecord { time, stamp, status: DISPLACED, continues, ..AccessRecord::default() };
        note.append_to(sections.entry(tenant).or_default());
        self.write(extent, sections, false)
    }

    pub fn remove(&self, id: LogSegmentId) -> io::Result<()> {
        let Some(entry) = self.entry(id) else { return Ok(()) };
        self.folder()?.remove(&entry.name())?;
        let mut index = self.index.lock();
        index.entries.remove(&id);
        index.damaged.remove(&id);
        Ok(())
    }

    /// Unless the copy has grown since.
    pub fn remove_handed_over(&self, extent: Extent) -> io::Result<()> {
        let is_same = self.entry(extent.id).is_some_and(|entry| entry.extent == extent);
        if is_same { self.remove(extent.id) } else { Ok(()) }
    }

    pub fn most_bytes(&self) -> io::Result<u64> {
        let share = self.folder()?.space()?.total_bytes / VOLUME_SHARE;
        Ok(self.member.view().settings.access_log_bytes.0.min(share))
    }

    /// Removes the files that are too old, and then the oldest of those past `most_bytes`.
    pub fn expire(&self, most_bytes: u64) -> io::Result<()> {
        // No clock that is ahead may remove evidence.
        let Some(steady) = self.member.steady_clock() else { return Ok(()) };
        let now = steady.plus(self.member.known_downtime()).min(self.member.retention_clock());
        let mut taken = 0;
        let first_too_many =
            self.closed_by_age().into_iter().rev().enumerate().find(|(newer, it)| {
                taken += it.bytes_taken();
                taken > most_bytes || *newer >= MOST_FILES
            });
        let too_old = now.minus(self.member.view().settings.access_log_keep.0);
        let kept_after = first_too_many.map_or(too_old, |(_, it)| it.extent.to.max(too_old));
        let mut expired = self.entries();
        let limits =
            Index { kept_after, sheets_kept_after: now.minus(SHEETS_KEPT), ..Index::default() };
        expired.retain(|it| !limits.keeps(&it.extent));
        let segments = expired.iter().filter(|it| it.extent.id.gateway != SHEETS);
        let newest = segments.map(|entry| entry.extent.to).max();
        let mut index = self.index.lock();
        index.kept_after = index.kept_after.max(newest.unwrap_or_default());
        index.sheets_kept_after = limits.sheets_kept_after;
        drop(index);
        expired.iter().try_for_each(|entry| self.remove(entry.extent.id))
    }
}
