//! Builds the inventory from the files, at each start.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keyfall_disk::{Access, Disk, Queue};
use keyfall_member::Member;
use keyfall_proto::keys::FindFingerprints;
use keyfall_proto::view::KeyState;
use keyfall_types::{Fingerprint, GroupId};
use tokio::time::sleep;

use crate::append::append_footer;
use crate::drops;
use crate::format::footer::{Entry, Footer, footer_len};
use crate::format::window::Window;
use crate::format::{Hiding, SegmentHeader, SegmentId, SegmentKey, SegmentName, scan};
use crate::index::Index;
use crate::inventory::{Inventory, Phase};
use crate::leaves::Unsorted;
use crate::store::hiding_of;

/// More than there are threads, so that one long scan leaves none of them idle.
const FILES_AT_ONCE: usize = 256;
/// Each needs a copy of what it sorts.
const SORTS_AT_ONCE: usize = 4;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Loaded {
    pub file_bytes: u64,
    pub entries: Vec<(GroupId, Entry)>,
    /// The disk has refused a block that it may yet give, so there may be more entries.
    pub refusal: Option<io::Error>,
}

/// Also returns the segments with a second record of some chunk. They are unread until a reload
/// has judged those records.
pub async fn load(
    disk: &Arc<dyn Disk>,
    member: &Member,
) -> io::Result<(Inventory, Vec<SegmentId>)> {
    let (job_disk, job_member) = (disk.clone(), member.clone());
    let ((names, outdated), (mut drops, totals)) = disk
        .run(Queue::Reads, move || {
            io::Result::Ok((list_segments(&*job_disk, &job_member)?, drops::recover(&*job_disk)?))
        })
        .await?;
    let (mut inventory, mut groups) = (Inventory::default(), BTreeMap::<_, Unsorted>::new());
    outdated.iter().for_each(|name| inventory.never_reuse(name.id));
    erase_destroyed(disk, member, outdated).await?;
    inventory.totals = totals;
    if let Some((last, _)) = drops.last_key_value() {
        inventory.never_reuse(*last);
    }
    let load_one = move |name: SegmentName| {
        let (job_disk, member) = (disk.clone(), member.clone());
        let dropped = drops.remove(&name.id).unwrap_or_default();
        disk.run(Queue::Reads, move || {
            let file_id = job_disk.file_id(&name.file_name());
            let mut loaded = load_segment(&*job_disk, name, hiding_of(name, &member))
                // Peers may have supplied those copies again, and two records could not be compared.
                .and_then(|mut loaded| loaded.refusal.take().map_or(Ok(loaded), Err));
            if let Ok(loaded) = &mut loaded {
                loaded.entries.retain(|(_, entry)| dropped.binary_search(&entry.offset).is_err());
            }
            (name, file_id, loaded, dropped)
        })
    };
    let mut files = stream::iter(names).map(load_one).buffered(FILES_AT_ONCE);
    while let Some((name, file_id, loaded, dropped)) = files.next().await {
        inventory.add_segment(name, if loaded.is_ok() { Phase::Sealed } else { Phase::Unread });
        let Loaded { file_bytes, entries, .. } = match loaded {
            Ok(loaded) => loaded,
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => {
                tracing::error!(file = name.file_name(), %error, "cannot read a segment");
                Loaded::default()
            }
        };
        inventory.set_file_bytes(name.id, file_bytes);
        inventory.set_file_id(name.id, file_id);
        // The drops of an unread segment too, as the log is written afresh from the inventory.
        inventory.note_loaded(name.id, &entries, dropped);
        entries
            .into_iter()
            .for_each(|(group, it)| groups.entry(group.origin()).or_default().push(it));
    }
    let (index, rivals) = build_index(disk, groups).await;
    let contested = inventory.adopt(index, &rivals);
    Ok((inventory, contested))
}

/// The index has the earliest record of each chunk. The others come with it, to be judged.
async fn build_index(
    disk: &Arc<dyn Disk>,
    groups: BTreeMap<GroupId, Unsorted>,
) -> (Index, Vec<Entry>) {
    let sort = |(id, group): (_, Unsorted)| disk.run(Queue::Reads, move || (id, group.sort()));
    let mut groups = stream::iter(groups).map(sort).buffered(SORTS_AT_ONCE);
    let (mut index, mut rivals) = (Index::default(), Vec::new());
    while let Some((id, sorted)) = groups.next().await {
        rivals.extend(index.add_group(id, sorted));
    }
    (index, rivals)
}

/// Those to load, and those that an old disk holds under the numbers of destroyed versions.
fn list_segments(
    disk: &dyn Disk,
    member: &Member,
) -> io::Result<(Vec<SegmentName>, Vec<SegmentName>)> {
    let view = member.view();
    let (mut names, mut outdated) = (BTreeMap::<SegmentId, SegmentName>::new(), Vec::new());
    for name in disk.list()?.iter().filter_map(|file_name| SegmentName::parse(file_name)) {
        if view.key_state(name.key.tenant, name.key.version) == Some(KeyState::Destroyed) {
            outdated.push(name);
        } else if matches!(hiding_of(name, member), Hiding::Unreadable) {
            let cause = "is sealed under a key that the key nodes did not give this node";
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!("{} {cause}", name.file_name()),
            ));
        } else if let Some(other) = names.insert(name.id, name) {
            let (a, b) = (name.file_name(), other.file_name());
            let advice = "two disks were mixed; empty the data directory and the node refills";
            return Err(io::Error::other(format!("segments {a} and {b} share a number: {advice}")));
        }
    }
    // The last process may have died before it synced a name that this one is about to rely on.
    disk.sync_dir()?;
    Ok((names.into_values().collect(), outdated))
}

/// A control that was restored from an older backup may have given a number to a second key, and
/// destroyed that one. The view has forgotten which key it was, so control is asked.
async fn erase_destroyed(
    disk: &Arc<dyn Disk>,
    member: &Member,
    mut outdated: Vec<SegmentName>,
) -> io::Result<()> {
    let marked = outdated.iter().filter(|name| name.fingerprint.is_some());
    let recorded = recorded_fingerprints(member, marked.map(|name| name.key).collect()).await;
    outdated.retain(|name| {
        let is_destroyed = name.fingerprint.is_none_or(|it| recorded.get(&name.key) == Some(&it));
        if !is_destroyed {
            let advice = "keeping it; remove it unless a backup has its key";
            tracing::error!(
                file = name.file_name(),
                "control never had this segment's key: {advice}"
            );
        }
        is_destroyed
    });
    if outdated.is_empty() {
        return Ok(());
    }
    let job_disk = disk.clone();
    let job = move || {
        for name in outdated {
            tracing::warn!(file = name.file_name(), "deleting a segment under a destroyed key");
            job_disk.remove(&name.file_name())?;
        }
        job_disk.sync_dir()
    };
    disk.run(Queue::Writes, job).await
}

/// Waits for control, as the start has just done to register.
async fn recorded_fingerprints(
    member: &Member,
    keys: BTreeSet<SegmentKey>,
) -> BTreeMap<SegmentKey, Fingerprint> {
    let request = FindFingerprints(keys.iter().map(|key| (key.tenant, key.version)).collect());
    while !keys.is_empty() {
        match member.call_control(request.clone()).await {
            Ok(found) => {
                return keys.into_iter().zip(found).filter_map(|(k, it)| Some((k, it?))).collect();
            }
            Err(error) => tracing::warn!(%error, "cannot ask which keys were destroyed"),
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
    BTreeMap::new()
}

pub fn load_segment(disk: &dyn Disk, name: SegmentName, hiding: Hiding) -> io::Result<Loaded> {
    let file = disk.open(&name.file_name(), Access::Direct)?;
    let mut window = Window::new(&*file, name.id, hiding)?;
    if let Some(entries) = Footer::at_end(&mut window, Footer::entries)? {
        return Ok(Loaded { file_bytes: window.file_bytes as u64, entries, refusal: None });
    }
    // Refuses a later format. A damaged header costs only the tenant's name.
    SegmentHeader::read(&mut window)?;
    // Likewise, the page cache may hold records that the disk does not.
    file.sync()?;
    let records = scan::listing(&mut window)?;
    let entries = records.iter().map(|record| (record.group, record.entry)).collect();
    if let Err(refusal) = window.check_nothing_is_unknown() {
        return Ok(Loaded { file_bytes: file.size()?, entries, refusal: Some(refusal) });
    }
    // A footer only speeds up the next start, and each power cut may tear one and ask for another.
    // The ledger would offer the ballast, since nothing is earmarked yet.
    let space = disk.space()?;
    if space.free_bytes >= space.headroom_bytes() + footer_len(records.len()) as u64 {
        let cached = disk.open(&name.file_name(), Access::Cached)?;
        if let Err(error) = append_footer(&*cached, name, hiding, &records) {
            tracing::warn!(file = name.file_name(), %error, "no footer");
        }
    }
    Ok(Loaded { file_bytes: file.size()?, entries, refusal: None })
}
