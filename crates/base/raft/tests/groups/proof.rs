//! A crash of the process alone, and a key voter's clean stop, cost no wait for an absent voter.

use std::time::Duration;

use keyfall_disk::MemoryDisk;
use keyfall_raft::Absence;
use keyfall_types::{Incarnation, NodeId};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, GROUP, eventually, seconds};

const KINDS: [fn(u64) -> Cluster; 2] = [Cluster::new, Cluster::of_key_nodes];

/// A machine as it is while its process is down: its disk and its memory.
struct Machine(MemoryDisk, Option<MemoryDisk>);

impl Cluster {
    fn image_of(&self, node: u32) -> Machine {
        Machine(self.disks[&node].image(), self.memories.get(&node).map(MemoryDisk::image))
    }

    fn put_back(&mut self, node: u32, Machine(disk, memory): Machine) {
        self.disks.insert(node, disk);
        self.memories.remove(&node);
        self.memories.extend(memory.map(|memory| (node, memory)));
    }

    async fn commits_at_once(&self, command: &'static str) {
        let began = Instant::now();
        self.commit(command).await;
        assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
    }

    /// Nodes 1 and 2 commit "b" without node 3.
    async fn commit_without_the_third(&self) {
        self.cut(3, &[1, 2]);
        let leader = || [1, 2].map(|it| self.group(it)).into_iter().find(|it| it.is_leader());
        crate::cluster::confirmed_leader(leader).await.propose("b".into()).await.unwrap();
    }

    /// Node 2 has forgotten "b". It must not make a majority with node 3, who never had it.
    async fn second_waits_for_the_first(mut self) {
        self.kill(1).await;
        self.network.heal();
        self.start(2).await;
        seconds(20).await;
        assert!(self.find_leader(GROUP).is_none(), "an acknowledged write was lost");
        self.start(1).await;
        assert_eq!(self.converge(GROUP).await, ["first", "a", "b"]);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_11_killed_voters_serve_at_once_beside_dead_ones() {
    for kind in KINDS {
        for (voters, dead) in [(3, 1), (5, 1), (5, 2)] {
            let mut cluster = kind(0).found(voters).await;
            for node in 1..=dead {
                cluster.crash(node).await;
            }
            for command in ["b", "c"] {
                for node in dead + 1..=voters {
                    cluster.kill(node).await;
                }
                for node in dead + 1..=voters {
                    cluster.start(node).await;
                }
                cluster.commits_at_once(command).await;
            }
            assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b", "c"]);
        }
    }
}

impl Cluster {
    /// Node 2 stops cleanly and reboots. The start that is told so ends before it opens the log.
    async fn reboot_and_start_in_vain(&mut self) {
        self.stop(2).await;
        self.memories.insert(2, MemoryDisk::new(1 << 20));
        self.register_next_start(true);
        self.skip_a_start();
    }

    fn register_next_start(&self, is_told: bool) {
        let start = self.starts[&NodeId(2)].next();
        keyfall_raft::pass_on_clean_stop(&self.memories[&2], Incarnation::FIRST, start, is_told);
    }

    fn skip_a_start(&mut self) {
        self.starts.entry(NodeId(2)).or_default().0 += 1;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_clean_stop_outlasts_starts_that_never_open_the_log() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.reboot_and_start_in_vain().await;
    cluster.register_next_start(false);
    cluster.skip_a_start();
    cluster.register_next_start(false);
    cluster.start(2).await;
    cluster.commits_at_once("b").await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_clean_stop_is_not_passed_on_once_the_log_was_open_here_or_elsewhere() {
    for is_elsewhere in [false, true] {
        let mut cluster = Cluster::of(3).await;
        cluster.reboot_and_start_in_vain().await;
        let Machine(disk, memory) = cluster.image_of(2);
        cluster.register_next_start(false);
        cluster.start(2).await;
        cluster.commit_without_the_third().await;
        cluster.kill(2).await;
        let memory = if is_elsewhere { memory } else { cluster.image_of(2).1 };
        cluster.put_back(2, Machine(disk, memory));
        cluster.register_next_start(false);
        cluster.second_waits_for_the_first().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_proof_outlasts_kills_at_any_step_of_a_write_or_a_start() {
    for kind in KINDS {
        let mut cluster = kind(0).found(3).await;
        cluster.crash(3).await;
        for step in 0..60 {
            // The disk or the memory takes so many more changes, and the process is then as good as dead.
            let leader = cluster.leader(GROUP).await;
            let writes = async move { while leader.propose("w".into()).await.is_ok() {} };
            let writing = tokio::spawn(writes);
            cluster.disks[&2].stop_after(step % 7);
            sleep(Duration::from_millis(20)).await;
            cluster.kill(2).await;
            cluster.disks[&2].stop_after(step % 11);
            if cluster.open(2, false).await.is_ok() {
                sleep(Duration::from_millis(step * 20)).await;
                cluster.kill(2).await;
            }
            cluster.disks.insert(2, cluster.disks[&2].crash());
            if let Some(start) = cluster.starts.get(&NodeId(2)).filter(|_| cluster.starts_are_known)
            {
                keyfall_raft::note_start(&cluster.memories[&2], *start, keyfall_types::Start(0));
            }
            writing.abort();
            cluster.start(2).await;
            cluster.commit("c").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_was_synced_but_never_acknowledged_does_not_spoil_the_proof() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    seconds(5).await;
    let before = cluster.memories[&2].image();
    cluster.commit("b").await;
    cluster.kill(2).await;
    cluster.memories.insert(2, before);
    cluster.start(2).await;
    cluster.commits_at_once("c").await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_an_old_disk_on_a_machine_that_stayed_up_has_no_proof() {
    for kind in KINDS {
        let mut cluster = kind(0).found(3).await;
        let old = cluster.disks[&2].image();
        cluster.commit_without_the_third().await;
        cluster.kill(2).await;
        cluster.disks.insert(2, old);
        cluster.second_waits_for_the_first().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_known_to_be_old_is_not_trusted_even_after_a_power_cut() {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.disks[&2].image();
    cluster.commit_without_the_third().await;
    cluster.kill(2).await;
    cluster.disks.insert(2, old);
    cluster.cut(2, &[1]);
    cluster.start(2).await;
    cluster.crash(2).await;
    cluster.give_up([1], Absence::Excused);
    cluster.second_waits_for_the_first().await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_a_kill_cuts_short_is_still_owed() {
    for kind in KINDS {
        let mut cluster = kind(0).found(3).await;
        let old = cluster.disks[&2].image();
        cluster.commit_without_the_third().await;
        cluster.crash(2).await;
        cluster.disks.insert(2, old);
        cluster.cut(2, &[1]);
        cluster.start(2).await;
        seconds(2).await;
        cluster.kill(2).await;
        cluster.second_waits_for_the_first().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_killed_before_it_has_reached_its_floor_has_no_proof() {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.disks[&2].image();
    cluster.commit_without_the_third().await;
    cluster.crash(2).await;
    cluster.disks.insert(2, old);
    cluster.network.heal();
    cluster.cut(3, &[1]);
    cluster.entry_gates.insert(2, std::sync::Arc::new(|_| false));
    cluster.start(2).await;
    eventually("its recovery", || !cluster.group(2).status().recovering).await;
    cluster.kill(2).await;
    cluster.entry_gates.clear();
    cluster.second_waits_for_the_first().await;
}

/// The other start is a copy on another machine, a release that keeps no proof, or this very machine
/// before it was restored from a snapshot.
#[tokio::test(start_paused = true)]
async fn rule_11_a_proof_is_void_once_another_start_has_run() {
    for kind in KINDS {
        for other_has_the_proof in [false, true] {
            let mut cluster = kind(0).found(3).await;
            cluster.kill(2).await;
            let original = cluster.image_of(2);
            cluster.memories.retain(|node, _| *node != 2 || other_has_the_proof);
            cluster.start(2).await;
            seconds(3).await;
            cluster.commit_without_the_third().await;
            cluster.kill(2).await;
            cluster.put_back(2, original);
            // What node 3 has heard of that start outlasts its own crash.
            cluster.kill(3).await;
            cluster.start(3).await;
            cluster.second_waits_for_the_first().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_that_dies_before_it_opens_its_log_does_not_pass_for_a_copy() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.kill(2).await;
    let start = cluster.starts.get_mut(&NodeId(2)).unwrap();
    *start = start.next();
    keyfall_raft::note_start(&cluster.memories[&2], *start, keyfall_types::Start(0));
    cluster.start(2).await;
    cluster.commits_at_once("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_sound_log_beside_an_old_state_machine_has_no_proof() {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(2).await;
    cluster.cut(3, &[1, 2]);
    cluster.commit_many(200).await;
    seconds(5).await;
    cluster.kill(2).await;
    let mut files = cluster.copy_disk(2).await;
    files.extend(old.into_iter().filter(|(name, _)| name.starts_with("journal")));
    cluster.replace_disk(2, &files);
    cluster.kill(1).await;
    cluster.network.heal();
    // The first start drops the log, which the second cannot see any more.
    for _ in 0..2 {
        cluster.start(2).await;
        seconds(20).await;
        assert!(cluster.find_leader(GROUP).is_none());
        cluster.kill(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_memory_that_takes_no_more_writes_stops_the_log_rather_than_fall_behind() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.memories[&2].stop_after(0);
    assert!(cluster.group(1).propose("b".into()).await.is_err());
    assert!(cluster.host(2).failed().await.contains("restart proof"));
}

#[tokio::test(start_paused = true)]
async fn key_voters_reboot_one_by_one_beside_dead_ones() {
    for (voters, dead) in [(3, 1), (5, 1), (5, 2)] {
        let mut cluster = Cluster::of_key_nodes(0).found(voters).await;
        for node in 1..=dead {
            cluster.crash(node).await;
        }
        for node in (dead + 1..=voters).cycle().take(6) {
            cluster.commit("b").await;
            cluster.converge(GROUP).await;
            cluster.stop(node).await;
            cluster.start(node).await;
            cluster.commits_at_once("c").await;
            eventually("its recovery", || cluster.host(node).is_complete()).await;
        }
    }
}

/// The third voter is away while the second stops, so the first is its only witness. The start after
/// that stop is one that the third never hears of.
#[tokio::test(start_paused = true)]
async fn rule_11_an_old_image_of_a_cleanly_stopped_key_voter_does_not_vote() {
    for reboots in [true, false] {
        let mut cluster = Cluster::of_key_nodes(0).found(3).await;
        cluster.cut(3, &[1, 2]);
        cluster.stop_process(2).await;
        let image = Machine(cluster.disks[&2].image(), None);
        cluster.memories.retain(|node, _| *node != 2 || !reboots);
        cluster.start(2).await;
        cluster.commit_without_the_third().await;
        cluster.crash(2).await;
        cluster.put_back(2, image);
        // The witness itself refuses the record, too.
        let image = cluster.image_of(2);
        cluster.start(2).await;
        seconds(10).await;
        assert!(cluster.group(2).status().recovering);
        cluster.crash(2).await;
        cluster.put_back(2, image);
        cluster.second_waits_for_the_first().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_after_a_recorded_stop_is_made_known_to_its_witness() {
    let mut cluster = Cluster::of_key_nodes(0).found(3).await;
    cluster.cut(3, &[1, 2]);
    cluster.stop_process(2).await;
    cluster.kill(1).await;
    cluster.network.heal();
    cluster.start(2).await;
    seconds(10).await;
    assert!(cluster.group(2).status().recovering, "the witness would confirm an old image");
    cluster.start(1).await;
    cluster.commits_at_once("b").await;
}
