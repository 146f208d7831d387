use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_disk::{Access, BLOCK_BYTES, MemoryDisk};
use keyfall_proto::standing::Work;
use keyfall_types::{DiskCounter, FormatVersion, Incarnation, NodeId, Start};
use tokio::time::{sleep, timeout};

use super::stamps::{Age, Stamper};
use super::*;
use crate::Member;
use crate::member::Shared;

const NAME: &str = "first";
const NODE: NodeId = NodeId(1);
const FIRST: DiskMark = DiskMark {
    cluster: ClusterId(7),
    incarnation: Incarnation::FIRST,
    counter: DiskCounter(0),
    trusted: true,
    era: Start(0),
};

/// Each format, with its file for the counter and its file for a volume's stamp.
const FORMATS: [(FormatVersion, &str, &str); 2] =
    [(FormatVersion::V4, "member", "stamp"), (FormatVersion::V5, SUPERBLOCK_FILE, SUPERBLOCK_FILE)];

fn open_as(disk: &MemoryDisk, name: &str, kind: NodeKind) -> io::Result<Volumes> {
    Volumes::open(Arc::new(disk.clone()), name, kind)
}

fn open(disk: &MemoryDisk) -> Volumes {
    open_as(disk, NAME, NodeKind::Storage).unwrap()
}

fn stamper(volumes: &Volumes, kind: VolumeKind, floor: u64) -> Stamper {
    let parts = kind.path(Incarnation::FIRST);
    let folder = parts.split('/').fold(volumes.data_dir().clone(), |at, it| at.folder(it).unwrap());
    Stamper::new(volumes.clone(), kind, folder, DiskCounter(floor))
}

/// The disk of a node that has started, and has stamped its volumes.
fn started_as(
    (name, node, cluster): (&str, NodeId, ClusterId),
    kind: NodeKind,
    format: FormatVersion,
) -> (MemoryDisk, Volumes) {
    let disk = MemoryDisk::new(1 << 20);
    let volumes = open_as(&disk, name, kind).unwrap();
    volumes.register(node, DiskMark { cluster, ..FIRST }).unwrap();
    volumes.label_volumes();
    assert!(volumes.run_in(format).unwrap());
    let stamped: &[_] = match kind {
        NodeKind::Storage => &[VolumeKind::Segments, VolumeKind::CatalogLog],
        _ => &[VolumeKind::Keys],
    };
    stamped.iter().for_each(|kind| stamper(&volumes, *kind, 0).advance().unwrap());
    (disk, volumes)
}

fn started(format: FormatVersion) -> (MemoryDisk, Volumes) {
    started_as((NAME, NODE, FIRST.cluster), NodeKind::Storage, format)
}

fn counter_on(disk: &MemoryDisk) -> DiskCounter {
    read_disk_mark(disk).unwrap().unwrap().counter
}

/// Gives `place` the files that `source` has at the top of `from`.
fn mount(disk: &MemoryDisk, place: &str, source: &MemoryDisk, from: &str) {
    let (place, source): (&dyn Disk, &dyn Disk) = (&disk.at(place), &source.at(from));
    place.list().unwrap().iter().for_each(|file| place.remove(file).unwrap());
    for file in source.list().unwrap() {
        place.replace_file(&file, &source.read_file(&file).unwrap().unwrap()).unwrap();
    }
}

#[test]
fn a_strangers_volume_is_refused_by_name_in_every_folder_and_nothing_changes() {
    let places = [
        (NodeKind::Storage, &["", "segments", "catalog", "catalog/1/raft"][..]),
        (NodeKind::KeyVoter, &["", "control", "keys", "audit"]),
    ];
    let strangers = [
        ((NAME, NODE, ClusterId(8)), "of first of another cluster;"),
        (("second", NodeId(2), FIRST.cluster), "of second;"),
        ((NAME, NodeId(2), FIRST.cluster), "another node of that name"),
    ];
    for (kind, places) in places {
        let own = started_as((NAME, NODE, FIRST.cluster), kind, FormatVersion::V5).0;
        let refusal = |place: &str, source: &MemoryDisk, from: &str| {
            let disk = own.image();
            mount(&disk, place, source, from);
            let before = disk.files();
            let refusal = open_as(&disk, NAME, kind).err().expect("it was taken").to_string();
            assert_eq!(disk.files(), before);
            refusal
        };
        for place in places {
            for (stranger, naming) in strangers {
                let refusal =
                    refusal(place, &started_as(stranger, kind, FormatVersion::V5).0, place);
                assert!(refusal.contains(naming), "{refusal}");
            }
            for other in places.iter().filter(|other| *other != place) {
                assert!(refusal(place, &own, other).contains(&format!("{place} holds")));
            }
        }
    }
}

#[test]
fn an_empty_data_directory_refuses_another_clusters_volume_once_it_has_registered() {
    for (format, ..) in FORMATS {
        let theirs = started_as((NAME, NODE, ClusterId(8)), NodeKind::Storage, format).0;
        let disk = MemoryDisk::new(1 << 20);
        disk.folder("catalog").unwrap();
        mount(&disk, "catalog", &theirs, "catalog");
        let volumes = open(&disk);
        assert_eq!((volumes.mark(), volumes.cluster()), (None, Some(ClusterId(8))));
        let refusal = volumes.register(NODE, FIRST).unwrap_err().to_string();
        assert!(refusal.contains("the catalog of first of another cluster"), "{refusal}");
    }
}

#[test]
fn no_read_error_hands_a_volume_to_another_node() {
    for (format, ..) in FORMATS {
        let disk = started(format).0;
        let beneath_empty = disk.image();
        mount(&beneath_empty, "", &MemoryDisk::new(0), "");
        for (disk, errors) in
            [disk, beneath_empty].iter().flat_map(|it| (0..12).map(move |n| (it, n)))
        {
            let before = disk.files();
            disk.fail_next_reads(errors);
            assert!(open_as(disk, "second", NodeKind::Storage).is_err());
            assert_eq!(disk.files(), before);
        }
    }
}

#[test]
fn segments_that_do_not_read_stop_no_start_and_get_no_stamp_until_they_say_whose_they_are() {
    let disk = started(FormatVersion::V5).0;
    let theirs = started_as((NAME, NODE, ClusterId(8)), NodeKind::Storage, FormatVersion::V5).0;
    mount(&disk, "segments", &theirs, "segments");
    disk.at("segments").fail_reads(true);
    let segments = stamper(&open(&disk), VolumeKind::Segments, 0);
    assert!(segments.advance().is_err());
    disk.at("segments").fail_reads(false);
    assert!(ownership::is_about_a_stranger(&segments.advance().unwrap_err()));
    assert_eq!(disk.at("segments").files(), theirs.at("segments").files());
}

#[test]
fn a_counter_outlasts_a_power_cut_on_a_full_disk_and_a_torn_write_leaves_the_one_before() {
    for (format, file, _) in FORMATS {
        let (disk, volumes) = started(format);
        disk.set_capacity(0);
        (0..2).for_each(|_| _ = volumes.advance(None).unwrap());
        let before = disk.files().remove(file).unwrap();
        volumes.advance(None).unwrap();
        let disk = disk.synced_image();
        assert_eq!(counter_on(&disk), DiskCounter(3));
        let after = disk.files().remove(file).unwrap();
        let blocks = before.chunks(BLOCK_BYTES).zip(after.chunks(BLOCK_BYTES)).enumerate();
        for (block, _) in blocks.filter(|(_, (before, after))| before != after) {
            disk.flip_bit(file, block * BLOCK_BYTES + 8, 0);
        }
        assert_eq!(counter_on(&disk), DiskCounter(2));
    }
}

#[test]
fn no_one_bad_block_stops_a_start_or_makes_a_volume_look_old() {
    for (format, ..) in FORMATS {
        let (whole, volumes) = started(format);
        let counter = volumes.advance(None).unwrap();
        for (file, bytes) in whole.files() {
            for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
                let disk = whole.image();
                disk.spoil_block(&file, offset);
                let disk = disk.power_loss(0);
                assert!(open_as(&disk, "second", NodeKind::Storage).is_err());
                let volumes = open(&disk);
                assert_ne!(volumes.age_of(VolumeKind::Segments), Age::Behind, "{file}");
                assert_eq!(volumes.advance(None).unwrap(), counter.next(), "{file}");
            }
        }
    }
}

#[test]
fn a_file_that_cannot_be_read_is_named() {
    for (format, file, _) in FORMATS {
        let disk = started(format).0;
        disk.fail_reads(true);
        assert!(read_disk_mark(&disk).unwrap_err().to_string().contains(&format!("{file}: ")));
    }
}

#[test]
fn a_counters_file_that_is_deleted_while_its_node_runs_is_back_after_a_renewal() {
    for (format, file, _) in FORMATS {
        let (disk, volumes) = started(format);
        disk.remove(file).and_then(|()| disk.sync_dir()).unwrap();
        for _ in 0..2 {
            let counter = volumes.advance(None).unwrap();
            assert_eq!(counter_on(&disk.synced_image()), counter);
        }
    }
}

#[test]
fn an_old_copy_that_is_written_in_place_is_noticed_and_stays() {
    for (format, root_file, stamp_file) in FORMATS {
        let (disk, volumes) = started(format);
        let segments = stamper(&volumes, VolumeKind::Segments, 0);
        let advance_root = || volumes.advance(None).map(drop);
        let advances: [(_, &dyn Fn() -> _); 2] = [
            (format!("segments/{stamp_file}"), &|| segments.advance()),
            (root_file.into(), &advance_root),
        ];
        for (file, advance) in advances {
            let old = disk.files().remove(&file).unwrap();
            advance().unwrap();
            disk.open(&file, Access::Cached).unwrap().write_at(&old, 0).unwrap();
            for _ in 0..2 {
                assert_eq!(advance().unwrap_err().kind(), io::ErrorKind::Interrupted);
            }
            assert_eq!(disk.files()[&file], old);
        }
    }
}

#[test]
fn distrust_outlasts_damage_to_either_slot() {
    for (format, file, _) in FORMATS {
        for (turn, spoil) in
            [0, 1].into_iter().flat_map(|it| [Volumes::distrust, Volumes::disown].map(|f| (it, f)))
        {
            let (disk, volumes) = started(format);
            (0..9).for_each(|_| _ = volumes.advance(None).unwrap());
            spoil(&volumes).unwrap();
            [turn, turn + 2]
                .into_iter()
                .for_each(|nth| disk.flip_bit(file, nth * BLOCK_BYTES + 8, 0));
            assert!(!read_disk_mark(&disk).unwrap().unwrap().trusted);
        }
    }
}

#[test]
fn an_old_or_empty_volume_is_behind_even_if_the_disk_is_full() {
    for (format, ..) in FORMATS {
        for kind in [VolumeKind::Segments, VolumeKind::CatalogLog] {
            let ((disk, volumes), path) = (started(format), kind.path(Incarnation::FIRST));
            let old = disk.image();
            disk.set_capacity(0);
            stamper(&volumes, kind, 0).advance().unwrap();
            let disk = disk.synced_image();
            disk.set_capacity(1 << 20);
            assert_eq!(open(&disk).age_of(kind), Age::Current);
            for source in [old, MemoryDisk::new(0)] {
                let from = if source.files().is_empty() { "" } else { &path };
                mount(&disk, &path, &source, from);
                assert_eq!(open(&disk).age_of(kind), Age::Behind);
            }
        }
    }
}

#[test]
fn a_start_that_ended_before_its_first_stamp_does_not_excuse_a_missing_volume() {
    for (format, ..) in FORMATS {
        for kind in [VolumeKind::Segments, VolumeKind::CatalogLog] {
            let (disk, volumes) = started(format);
            volumes.register(NODE, DiskMark { incarnation: Incarnation(2), ..FIRST }).unwrap();
            assert!(open(&disk).is_as_last_noted(kind));
            mount(&disk, &kind.path(Incarnation::FIRST), &MemoryDisk::new(0), "");
            assert!(!open(&disk).is_as_last_noted(kind));
        }
    }
}

#[test]
fn another_volume_of_the_same_node_is_behind_whatever_its_counter() {
    let [(disk, _), (other, its_volumes)] = [FormatVersion::V5; 2].map(started);
    stamper(&its_volumes, VolumeKind::Segments, 100).advance().unwrap();
    mount(&disk, "segments", &other, "segments");
    assert_eq!(open(&disk).age_of(VolumeKind::Segments), Age::Behind);
}

#[test]
fn a_superblock_whose_name_was_never_synced_does_not_make_its_volume_look_old() {
    let disk = MemoryDisk::new(1 << 20);
    let volumes = open(&disk);
    volumes.register(NODE, FIRST).unwrap();
    let segments = stamper(&volumes, VolumeKind::Segments, 0);
    let unnamed = segments.folder.create(SUPERBLOCK_FILE, Access::Cached).unwrap();
    unnamed.allocate(4 * BLOCK_BYTES as u64).unwrap();
    segments.advance().unwrap();
    assert_eq!(open(&disk.synced_image()).age_of(VolumeKind::Segments), Age::Current);
}

#[test]
fn a_stand_ins_stamp_is_old_only_once_the_disk_itself_has_run_again() {
    let stamp = |incarnation, counter| Stamp {
        incarnation: Incarnation(incarnation),
        counter: DiskCounter(counter),
    };
    assert!(!stamp(2, 200).is_behind(stamp(1, 100)));
    assert!(stamp(2, 200).is_behind(stamp(1, 300)));
}

#[test]
fn a_start_that_cannot_read_a_stamp_counts_on_from_above_it() {
    for (format, ..) in FORMATS {
        let (disk, volumes) = started(format);
        let first = stamper(&volumes, VolumeKind::Segments, 100);
        (0..3).for_each(|_| first.advance().unwrap());
        let (before, volumes) = (disk.image(), open(&disk));
        disk.fail_reads(true);
        assert_eq!(volumes.age_of(VolumeKind::Segments), Age::Unknown);
        disk.fail_reads(false);
        disk.fail_next_reads(if format == FormatVersion::V4 { 1 } else { 4 });
        stamper(&volumes, VolumeKind::Segments, 200).advance().unwrap();
        assert_eq!(open(&disk).age_of(VolumeKind::Segments), Age::Current);
        // As if it had ended before it noted that stamp.
        mount(&disk, "", &before, "");
        assert_eq!(open(&disk).age_of(VolumeKind::Segments), Age::Current);
    }
}

#[test]
fn a_power_cut_at_any_step_of_the_rise_from_format_4_costs_no_volume() {
    cut_each_step_of_the_rise(FormatVersion::V4);
    // An earlier try may have got as far as that file, and then no write of it syncs the directory.
    cut_each_step_of_the_rise(FormatVersion::V5);
}

fn cut_each_step_of_the_rise(owner_format: FormatVersion) {
    let (before, volumes) = started(FormatVersion::V4);
    let owner = &started(owner_format).0.files()["owner"];
    (&before as &dyn Disk).replace_file("owner", owner).unwrap();
    volumes.advance(None).unwrap();
    let mark = volumes.mark();
    // As the earlier release left it.
    for file in before.files().keys() {
        if let Some(folder) = file.strip_suffix(SUPERBLOCK_FILE) {
            before.remove(file).unwrap();
            before.at(folder.trim_end_matches('/')).sync_dir().unwrap();
        }
    }
    let kinds = [VolumeKind::Segments, VolumeKind::CatalogLog];
    let rise = |disk: &MemoryDisk, steps| {
        let volumes = open(disk);
        let stampers = kinds.map(|kind| stamper(&volumes, kind, 0));
        disk.stop_after(steps);
        volumes.note_format(FormatVersion::V5)?;
        stampers.iter().try_for_each(Stamper::advance)?;
        volumes.note_format(FormatVersion::V5)
    };
    for steps in 0.. {
        let disk = before.image();
        let has_risen = rise(&disk, steps).is_ok() && !disk.has_stopped();
        for disk in [disk.synced_image(), disk.power_loss(steps)] {
            let volumes = open(&disk);
            assert_eq!(volumes.mark(), mark, "after {steps} steps");
            assert_eq!(kinds.map(|kind| volumes.age_of(kind)), [Age::Current; 2]);
            assert!(!has_risen || !volumes.is_format_4());
            assert!(rise(&disk, u64::MAX).unwrap());
            let names = disk.files().into_keys().filter(|it| !it.ends_with(SUPERBLOCK_FILE));
            assert_eq!(Vec::from_iter(names), ["owner"]);
        }
        if has_risen {
            break;
        }
    }
}

#[test]
fn a_converted_or_unregistered_directory_shuts_the_release_of_format_4_out() {
    let (disk, volumes) = started(FormatVersion::V4);
    let version = |files: BTreeMap<String, Vec<u8>>| files["owner"][4];
    let own = ["catalog.stamp", "member", "owner", "owner.spare", "segments.stamp"];
    assert_eq!((disk.list().unwrap(), version(disk.files())), (own.map(String::from).into(), 4));
    assert!(volumes.note_format(FormatVersion::V5).unwrap());
    assert_eq!(version(disk.synced_image().files()), 5);

    let unregistered = MemoryDisk::new(1 << 20);
    open(&unregistered);
    assert_eq!(version(unregistered.files()), 5);
}

#[test]
fn a_later_format_is_refused() {
    let (disk, volumes) = started(FormatVersion::V5);
    volumes.note_format(FormatVersion(FormatVersion::NEWEST.0 + 1)).unwrap();
    let refusal = open_as(&disk, NAME, NodeKind::Storage).err().unwrap();
    assert!(refusal.to_string().contains("upgrade Keyfall"));
}

/// A member that keeps its catalog's log stamped.
async fn stamping_member() -> (MemoryDisk, Member) {
    let (disk, volumes) = started(FormatVersion::V5);
    let log = stamper(&volumes, VolumeKind::CatalogLog, 0).folder;
    let shared =
        Shared { volumes: Some(volumes), ..Shared::new(NODE, Incarnation::FIRST, Start(1)) };
    let guard = Arc::new(shared.stopped.clone().drop_guard());
    let member = Member { shared: Arc::new(shared), _stop_on_drop: guard };
    member.stamp_folder(VolumeKind::CatalogLog, log).await.unwrap();
    (disk, member)
}

#[tokio::test(start_paused = true)]
async fn a_volume_whose_syncs_hang_is_named_as_trouble_until_one_ends_in_time() {
    let (disk, member) = stamping_member().await;
    let trouble_after = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        // The store says so each second.
        member.report_trouble(Work::Store, None);
        member.troubles().remove(&Work::Store)
    };
    disk.hold_jobs();
    assert_eq!(trouble_after(9).await, None);
    assert!(trouble_after(5).await.expect("the hang went unnoticed").contains("catalog/1/raft"));
    assert_eq!(disk.run_held_jobs(), 1);
    assert!(trouble_after(5).await.is_some(), "one late sync ended the trouble");
    disk.release_jobs();
    assert_eq!(trouble_after(5).await, None);
}

#[tokio::test(start_paused = true)]
async fn stamping_for_a_proof_gives_up_on_a_volume_that_hangs_and_leaves_one_job_there() {
    let (disk, member) = stamping_member().await;
    disk.hold_jobs();
    for _ in 0..3 {
        let stamping = timeout(Duration::from_secs(11), member.stamp_folders_now());
        let error = stamping.await.expect("it waits for good").unwrap_err();
        assert!(error.to_string().contains("catalog/1/raft"), "{error}");
    }
    assert_eq!(disk.run_held_jobs(), 1);
    disk.release_jobs();
    member.stamp_folders_now().await.unwrap();
}
