//! Builds the ledger from the files, at each start.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::{StreamExt, stream};
use keyfall_disk::{Access, Disk, Queue};
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::GroupId;

use crate::append::append_footer;
use crate::drops;
use crate::format::footer::{Entry, Footer, footer_len};
use crate::format::{Place, SegmentHeader, SegmentId, SegmentKey, SegmentName, scan};
use crate::index::{Census, IndexBuilder};
use crate::ledger::{Ledger, Phase};
use crate::space::can_spare;

const FILES_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Loaded {
    pub file_bytes: u64,
    pub entries: Vec<(GroupId, Entry)>,
}

pub async fn load(
    disk: &Arc<dyn Disk>,
    view: Arc<ClusterView>,
    is_fenced: impl Fn(SegmentKey) -> bool,
) -> io::Result<Ledger> {
    let job_disk = disk.clone();
    let (names, drops) = disk
        .run(Queue::Reads, move || {
            io::Result::Ok((list_live_segments(&*job_disk, &view)?, drops::read(&*job_disk)?))
        })
        .await?;
    let mut ledger = Ledger::default();
    if let Some(last) = drops.last() {
        ledger.never_reuse(last.segment);
    }
    let load_one = |name| {
        let job_disk = disk.clone();
        disk.run(Queue::Reads, move || (name, load_segment(&*job_disk, name)))
    };
    // The footers are read twice, as growing thousands of vectors at once nearly doubles memory.
    let mut census = Census::default();
    let mut files = stream::iter(names.clone()).map(load_one).buffered(FILES_AT_ONCE);
    while let Some((_, loaded)) = files.next().await {
        let entries = loaded.into_iter().flat_map(|loaded| loaded.entries);
        entries.for_each(|(group, entry)| census.count(group, entry.chunk));
    }
    let mut builder = IndexBuilder::sized_for(census);
    let mut files = stream::iter(names).map(load_one).buffered(FILES_AT_ONCE);
    while let Some((name, loaded)) = files.next().await {
        match loaded {
            Ok(loaded) => add(&mut ledger, &mut builder, name, loaded, &drops),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => {
                tracing::error!(file = name.file_name(), %error, "cannot read a segment");
                ledger.add_segment(name, Phase::Unreadable);
                // The log is written afresh from the ledger, and the segment may be read later.
                drops_in(name.id, &drops).iter().for_each(|place| ledger.bury(*place));
            }
        }
    }
    let (index, rivals) = builder.finish();
    ledger.adopt(index);
    choose_between(disk, &mut ledger, rivals, is_fenced).await;
    Ok(ledger)
}

/// Deletes what an old disk holds under destroyed keys, and returns the other segments.
fn list_live_segments(disk: &dyn Disk, view: &ClusterView) -> io::Result<Vec<SegmentName>> {
    let mut names: BTreeMap<SegmentId, SegmentName> = BTreeMap::new();
    for name in disk.list()?.iter().filter_map(|file_name| SegmentName::parse(file_name)) {
        let state = view.tenants.get(&name.key.tenant).and_then(|t| t.key_state(name.key.version));
        if state == Some(KeyState::Destroyed) {
            tracing::warn!(file = name.file_name(), "deleting a segment under a destroyed key");
            disk.remove(&name.file_name())?;
        } else if let Some(other) = names.insert(name.id, name) {
            let (a, b) = (name.file_name(), other.file_name());
            let advice = "two disks were mixed; empty the data directory and the node refills";
            return Err(io::Error::other(format!("segments {a} and {b} share a number: {advice}")));
        }
    }
    // The last process may have died before it synced a name that this one is about to rely on.
    disk.sync_dir()?;
    Ok(names.into_values().collect())
}

pub fn load_segment(disk: &dyn Disk, name: SegmentName) -> io::Result<Loaded> {
    let file = disk.open(&name.file_name(), Access::Direct)?;
    // Refuses a later format. A damaged header costs only the tenant's name.
    SegmentHeader::read(&*file)?;
    if let Some(footer) = Footer::find(&*file, name.id)?
        && let Some(entries) = footer.entries()?
    {
        return Ok(Loaded { file_bytes: file.size()?, entries });
    }
    // Likewise, the page cache may hold records that the disk does not.
    file.sync()?;
    let records = scan::scan(&*file, name.id)?;
    // A footer only speeds up the next start, and each power cut may tear one and ask for another.
    if can_spare(disk, footer_len(records.len()) as u64)? {
        let cached = disk.open(&name.file_name(), Access::Cached)?;
        if let Err(error) = append_footer(&*cached, name, &records) {
            tracing::warn!(file = name.file_name(), %error, "no footer");
        }
    }
    let entries = records.iter().map(|record| (record.group, record.entry)).collect();
    Ok(Loaded { file_bytes: file.size()?, entries })
}

fn add(
    ledger: &mut Ledger,
    builder: &mut IndexBuilder,
    name: SegmentName,
    loaded: Loaded,
    drops: &[Place],
) {
    ledger.add_segment(name, Phase::Sealed);
    ledger.set_file_bytes(name.id, loaded.file_bytes);
    let drops = drops_in(name.id, drops);
    for (group, entry) in loaded.entries {
        if drops.binary_search(&entry.place()).is_ok() {
            ledger.bury(entry.place());
        } else {
            builder.push(group, entry);
        }
    }
}

/// `drops` are in order of place.
fn drops_in(segment: SegmentId, drops: &[Place]) -> &[Place] {
    let drops = &drops[drops.partition_point(|place| place.segment < segment)..];
    &drops[..drops.partition_point(|place| place.segment == segment)]
}

/// A crash between a swap and its unlink leaves two records of a chunk. Keeps a sound one, then an
/// unfenced one, then the newer. The loser will be unlinked, so the footers' word is not enough.
async fn choose_between(
    disk: &Arc<dyn Disk>,
    ledger: &mut Ledger,
    rivals: Vec<(GroupId, Entry)>,
    is_fenced: impl Fn(SegmentKey) -> bool,
) {
    let holder = |ledger: &Ledger, group, rival: &Entry| {
        ledger.index().get(group, rival.chunk).expect("a rival has a holder")
    };
    let name = |ledger: &Ledger, id| ledger.segment(id).expect("it was added").name;
    let contested: BTreeSet<SegmentId> = rivals
        .iter()
        .flat_map(|(group, rival)| [rival.segment, holder(ledger, *group, rival).segment])
        .collect();
    let names: Vec<_> = contested.into_iter().map(|id| name(ledger, id)).collect();
    let check = |name| {
        let job_disk = disk.clone();
        disk.run(Queue::Reads, move || sound_places(&*job_disk, name).unwrap_or_default())
    };
    let mut sound: Vec<Place> =
        stream::iter(names).map(check).buffered(FILES_AT_ONCE).concat().await;
    sound.sort_unstable();
    for (group, rival) in rivals {
        let rank = |entry: &Entry| {
            let is_sound = sound.binary_search(&entry.place()).is_ok();
            (is_sound, !is_fenced(name(ledger, entry.segment).key), entry.place())
        };
        let (rival_rank, holder_rank) = (rank(&rival), rank(&holder(ledger, group, &rival)));
        if rival_rank > holder_rank {
            ledger.install(group, rival);
        } else {
            ledger.bury(rival.place());
        }
        if let (false, _, place) = rival_rank.max(holder_rank) {
            ledger.mark_damaged(group, rival.chunk, place);
        }
    }
}

fn sound_places(disk: &dyn Disk, name: SegmentName) -> io::Result<Vec<Place>> {
    let (file, mut places) = (disk.open(&name.file_name(), Access::Direct)?, Vec::new());
    scan::for_each_record(&*file, name.id, |place, _, body| places.extend(body.map(|_| place)))?;
    Ok(places)
}
