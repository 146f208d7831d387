//! The shared log's files: damage, and size.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use keyfall_raft::{GroupKey, LogKey, OpenError};
use tokio::time::timeout;

use crate::cluster::{Cluster, DISK_BYTES, GROUP, eventually, seconds};

fn log_files(cluster: &Cluster) -> Vec<String> {
    cluster.disks[&1].files().into_keys().filter(|name| name.ends_with(".log")).collect()
}

fn log_bytes(cluster: &Cluster) -> usize {
    let files = cluster.disks[&1].files();
    log_files(cluster).iter().map(|name| files[name].len()).sum()
}

/// A sole voter has nobody to repair it, so this fails if a sync is missing.
#[tokio::test(start_paused = true)]
async fn acknowledged_entries_outlast_a_power_cut_at_every_step() {
    for seed in 0..200 {
        let mut cluster = Cluster::new(seed);
        cluster.start(1).await;
        cluster.found_group(GROUP, 1).await;
        let leader = cluster.leader(GROUP).await;
        cluster.disks[&1].stop_after(seed % 10);
        let mut acknowledged = vec![bytes::Bytes::from("first")];
        while leader.propose(vec![b'x'; 700].into()).await.is_ok() {
            acknowledged.push(vec![b'x'; 700].into());
        }
        cluster.crash(1).await;
        cluster.start(1).await;
        assert!(cluster.converge(GROUP).await.starts_with(&acknowledged), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unknown_record_with_good_checksums_is_a_later_format() {
    let mut cluster = Cluster::of(1).await;
    cluster.stop(1).await;
    let (mut disk, name) = (cluster.copy_disk(1).await, log_files(&cluster).remove(0));
    let file = disk.get_mut(&name).unwrap();
    let crc = |bytes: &[u8]| crc_fast::crc32_iscsi(bytes).to_le_bytes();
    // One record, of variant 99.
    let body = [1, 99];
    let fields = [2_u32.to_le_bytes(), crc(&body)].concat();
    let seal = crc(&[&file[8..16], &(file.len() as u64).to_le_bytes(), &fields].concat());
    file.extend([&fields[..], &seal, &body].concat());
    cluster.replace_disk(1, &disk);
    let error = cluster.open(1, true).await.unwrap_err();
    assert!(matches!(&error, OpenError::Io(io) if io.kind() == ErrorKind::Unsupported), "{error}");
    assert_eq!(cluster.copy_disk(1).await, disk);
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_anywhere_is_reported_or_loses_nothing() {
    let mut cluster = Cluster::of(1).await;
    cluster.commit("b").await;
    cluster.stop(1).await;
    let (disk, path) = (cluster.copy_disk(1).await, log_files(&cluster).remove(0));
    let mut unreported = 0;
    for offset in 0..disk[&path].len() {
        let mut damaged = disk.clone();
        damaged.get_mut(&path).unwrap()[offset] ^= 1 << (offset % 8);
        cluster.replace_disk(1, &damaged);
        if let Err(error) = cluster.open(1, true).await {
            assert!(matches!(error, OpenError::Corrupt(_)), "byte {offset}: {error}");
            continue;
        }
        unreported += 1;
        assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"], "byte {offset}");
        cluster.crash(1).await;
    }
    assert!(unreported < 20, "only the mark of the stop can pass for a torn write");
}

#[tokio::test(start_paused = true)]
async fn a_torn_last_write_is_dropped() {
    let mut cluster = Cluster::of(1).await;
    let path = log_files(&cluster).remove(0);
    let synced_bytes = cluster.copy_disk(1).await[&path].len();
    cluster.commit("torn").await;
    cluster.crash(1).await;
    let disk = cluster.copy_disk(1).await;
    for kept_bytes in synced_bytes..disk[&path].len() {
        for zero_bytes in [0, 100] {
            let mut torn = disk.clone();
            let file = torn.get_mut(&path).unwrap();
            file.truncate(kept_bytes);
            file.resize(kept_bytes + zero_bytes, 0);
            cluster.replace_disk(1, &torn);
            cluster.start(1).await;
            cluster.commit("b").await;
            cluster.crash(1).await;
            cluster.start(1).await;
            assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
            cluster.crash(1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_log_grows_in_steps_and_survives_a_crash_and_a_stop() {
    let mut cluster = Cluster::of(1).await;
    cluster.commit(vec![b'x'; 40_000]).await;
    cluster.commit("b").await;
    let zeroed_size = log_bytes(&cluster);
    cluster.commit("c").await;
    assert_eq!(log_bytes(&cluster), zeroed_size);
    cluster.crash(1).await;
    cluster.start(1).await;
    cluster.commit("d").await;
    cluster.stop(1).await;
    assert!(log_bytes(&cluster) < 50_000, "a clean stop leaves no zeroes");
    cluster.start(1).await;
    assert_eq!(cluster.converge(GROUP).await[3..], ["b", "c", "d"]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_group_pins_no_files_and_loses_nothing() {
    let idle = GroupKey(7);
    let mut cluster = Cluster::new(0);
    cluster.checkpoint_entries = 20;
    let mut cluster = cluster.found(1).await;
    cluster.found_group(idle, 1).await;
    cluster.found_group(GroupKey(8), 1).await;
    cluster.leader(idle).await.propose("kept".into()).await.unwrap();
    cluster.host(1).destroy(GroupKey(8)).await.unwrap();
    for _ in 0..10 {
        for _ in 0..30 {
            cluster.commit(vec![1; 200_000]).await;
        }
        seconds(1).await;
    }
    assert!(log_bytes(&cluster) < 45_000_000, "60 MB were written");
    assert!(!log_files(&cluster).iter().any(|path| path.ends_with("000000000001.log")));
    cluster.commit("last").await;
    cluster.crash(1).await;
    cluster.start(1).await;
    assert_eq!(cluster.converge(idle).await, ["first", "kept"]);
    assert_eq!(cluster.converge(GROUP).await.len(), 303);
    cluster.found_group(GroupKey(8), 1).await;
    assert!(cluster.host(1).group(GroupKey(8)).is_none(), "its destruction is remembered");
}

const IDLE: GroupKey = GroupKey(7);
const FIRST_FILE: &str = "log/000000000001.log";

/// One node, whose group [`IDLE`] has 3 MB of live log.
async fn with_idle_log() -> Cluster {
    let mut cluster = Cluster::new(0);
    cluster.log_folder = Some("log");
    let cluster = cluster.found(1).await;
    cluster.found_group(IDLE, 1).await;
    for _ in 0..30 {
        cluster.leader(IDLE).await.propose(vec![7; 100_000].into()).await.unwrap();
    }
    cluster
}

fn leave_log_2_mb(cluster: &Cluster) {
    let log = cluster.disks[&1].at("log");
    log.set_capacity(log_bytes(cluster) as u64 + 2_000_000);
}

async fn first_file_goes_and_nothing_is_lost(mut cluster: Cluster) {
    let is_gone = || !log_files(&cluster).contains(&FIRST_FILE.into());
    tokio::select! {
        cause = async { cluster.host(1).failed().await } => panic!("{cause}"),
        () = eventually("the log is rewritten", is_gone) => {}
    }
    cluster.commit("last").await;
    let commands = cluster.converge(GROUP).await;
    cluster.crash(1).await;
    cluster.start(1).await;
    assert_eq!(cluster.converge(GROUP).await, commands);
    assert_eq!(cluster.converge(IDLE).await.len(), 31);
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_that_does_not_fit_waits_until_the_logs_are_purged() {
    let cluster = with_idle_log().await;
    while log_files(&cluster) == [FIRST_FILE] {
        assert!(log_bytes(&cluster) < 50_000_000, "the file grows for ever");
        leave_log_2_mb(&cluster);
        cluster.commit(vec![1; 200_000]).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    first_file_goes_and_nothing_is_lost(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_that_a_start_takes_up_waits_for_space_too() {
    let mut cluster = with_idle_log().await;
    cluster.stop(1).await;
    let header = cluster.copy_disk(1).await[FIRST_FILE][..20].to_vec();
    let log: &dyn keyfall_disk::Disk = &cluster.disks[&1].at("log");
    log.replace_file("000000000002.log", &header).unwrap();
    leave_log_2_mb(&cluster);
    cluster.start(1).await;
    first_file_goes_and_nothing_is_lost(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_for_rot_waits_for_space_too() {
    let cluster = with_idle_log().await;
    leave_log_2_mb(&cluster);
    cluster.disks[&1].flip_bit(FIRST_FILE, 100, 0);
    seconds(20).await;
    first_file_goes_and_nothing_is_lost(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn sealing_waits_for_space_too() {
    struct NoSecret;
    impl LogKey for NoSecret {
        fn seal(&self, _: u64, _: u64, _: &mut Vec<u8>, _: usize) {}
        fn open(&self, _: u64, _: u64, _: &mut Vec<u8>) -> bool {
            true
        }
    }
    let mut cluster = with_idle_log().await;
    cluster.stop(1).await;
    leave_log_2_mb(&cluster);
    cluster.log_key = Some(Arc::new(NoSecret));
    cluster.start(1).await;
    assert_eq!(log_files(&cluster), [FIRST_FILE]);
    let sealed = timeout(Duration::from_secs(20), async { cluster.host(1).seal_log().await });
    sealed.await.unwrap().unwrap();
    assert_eq!(log_files(&cluster), ["log/000000000002.log"]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_stops_the_host_and_acknowledges_nothing_more() {
    let mut cluster = Cluster::new(0);
    cluster.disks.insert(1, keyfall_disk::MemoryDisk::new(SMALL_DISK_BYTES));
    let cluster = cluster.found(1).await;
    let group = cluster.group(1);
    // The command is longer than the runway, and comes before the host has seen the volume fill.
    fill_volume(&cluster, 1);
    assert!(group.propose(vec![1; 1 << 20].into()).await.is_err());
    cluster.disks[&1].set_capacity(DISK_BYTES);
    assert!(group.propose("more".into()).await.is_err());
    assert!(cluster.host(1).failed().await.contains("no storage space"));
}

const SMALL_DISK_BYTES: u64 = 32 << 20;

fn fill_volume(cluster: &Cluster, node: u32) {
    use keyfall_disk::{Access, Disk};
    let disk = &cluster.disks[&node];
    disk.set_capacity(SMALL_DISK_BYTES);
    let file = disk.open("stranger", Access::Cached);
    let file = file.or_else(|_| disk.create("stranger", Access::Cached)).unwrap();
    file.allocate(file.size().unwrap() + disk.space().unwrap().free_bytes).unwrap();
}

async fn assert_runs_on(cluster: &Cluster, node: u32) {
    let failure = timeout(Duration::from_secs(2), async { cluster.host(node).failed().await });
    assert_eq!(failure.await.ok(), None);
}

#[tokio::test(start_paused = true)]
async fn a_log_stays_within_a_volume_that_is_far_smaller_than_its_usual_limits() {
    let cluster = with_idle_log().await;
    cluster.disks[&1].at("log").set_capacity(12 << 20);
    for _ in 0..600 {
        cluster.group(1).propose(vec![1; 50_000].into()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    first_file_goes_and_nothing_is_lost(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn volumes_with_no_free_byte_refuse_commands_and_still_elect_a_leader() {
    let mut cluster = Cluster::of(3).await;
    (1..=3).for_each(|node| fill_volume(&cluster, node));
    seconds(1).await;
    let (leader, mut accepted) = (cluster.leader(GROUP).await, 0);
    while leader.propose(vec![1; 100_000].into()).await.is_ok() {
        accepted += 1;
    }
    assert!(accepted > 20, "the runway took only {accepted} commands");
    for node in 1..=3 {
        assert_runs_on(&cluster, node).await;
    }
    cluster.crash(leader.status().leader.unwrap().node.0).await;
    seconds(5).await;
    cluster.leader(GROUP).await.read_barrier().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_key_node_whose_volume_is_full_hands_its_leadership_to_one_that_has_space() {
    let mut cluster = Cluster::new(0);
    cluster.role = keyfall_net::Role::Key;
    let cluster = cluster.found(3).await;
    let leader = async || cluster.leader(GROUP).await.status().leader.unwrap().node.0;
    let with_space = leader().await % 3 + 1;
    (1..=3).filter(|node| *node != with_space).for_each(|node| fill_volume(&cluster, node));
    seconds(5).await;
    assert_eq!(leader().await, with_space);
}

#[tokio::test(start_paused = true)]
async fn a_next_file_that_cannot_be_made_stops_the_host_too() {
    let cluster = Cluster::of(1).await;
    // The next file is written under this name first.
    keyfall_disk::Disk::folder(&cluster.disks[&1], "next.tmp").unwrap();
    let group = cluster.group(1);
    for _ in 0..1000 {
        if group.propose(vec![1; 100_000].into()).await.is_err() {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    assert!(group.propose("more".into()).await.is_err());
    assert!(cluster.host(1).failed().await.contains("is a directory"));
}

#[tokio::test(start_paused = true)]
async fn rot_in_the_log_of_a_running_node_is_mended_before_a_power_cut_finds_it() {
    for damage in ["flipped", "unreadable", "deleted"] {
        let mut cluster = Cluster::of(1).await;
        cluster.commit_many(10).await;
        let (commands, files) = (cluster.converge(GROUP).await, log_files(&cluster));
        seconds(20).await;
        assert_eq!(log_files(&cluster), files, "a sound log was replaced");
        match damage {
            "flipped" => cluster.disks[&1].flip_bit(&files[0], 100, 0),
            "unreadable" => cluster.disks[&1].spoil_block(&files[0], 100),
            _ => {
                let disk: &dyn keyfall_disk::Disk = &cluster.disks[&1];
                disk.remove(&files[0]).and_then(|()| disk.sync_dir()).unwrap();
            }
        }
        seconds(20).await;
        cluster.crash(1).await;
        cluster.start(1).await;
        assert_eq!(cluster.converge(GROUP).await, commands);
    }
}
