//! Faults. Any number of nodes may crash at once, but no chunk ever loses its last good copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use keyfall_control::state::{Command, KeyOrder, Step};
use keyfall_disk::Disk;
use keyfall_proto::view::{Group, Move};
use keyfall_store::SegmentName;
use keyfall_types::{GroupId, NodeId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::cluster::{
    CAPACITY_BYTES, Cluster, Crash, Drive, KEY_NODES, LONGEST_STALL, Node, TENANTS,
};
use crate::operator::change_keys;
use crate::oracle::{good_copies, records_in};
use crate::{pick, random_ms};

const USUAL_DELAY: Duration = Duration::from_millis(2);
const USUAL_JOB_MS: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Fault {
    Crash,
    /// After a few more writes and syncs, and so at any step of a swap.
    CrashMidWrite,
    CrashOfAll,
    KeyNodeCrash,
    Isolation,
    /// From the key nodes alone, so that its view is old while its peers still reach it.
    CutFromControl,
    Cuts,
    Delay,
    Loss,
    SlowDisk,
    StalledDisk,
    FailedSync,
    FullDisk,
    EmptyDisk,
    OldDisk,
    FlippedBit,
    FailedReads,
    /// Of many groups at once, while messages are slow, so that writes straddle them.
    SuddenMoves,
    /// After another node has missed writes, so that the unreadable copy is one of two.
    MovesWithFailedReads,
    /// From a slow disk, so that a copy is on its way while its key is destroyed.
    MovesDuringJob,
    StartOnFullDisk,
    /// While it loads its segments, so that some stay out of its index.
    StartWithFailedSyncs,
}

/// Each run has its own few kinds, since a rare race needs many faults of the kinds that cause it.
pub async fn inject_faults(cluster: Arc<Cluster>) {
    let mut kinds: Vec<_> =
        Fault::value_variants().iter().copied().filter(|_| rand::random_bool(0.4)).collect();
    // A disk that cannot be read is the one loss that each chunk can bear.
    let losses = [Fault::EmptyDisk, Fault::OldDisk, Fault::FlippedBit];
    let failed_reads = [Fault::FailedReads, Fault::MovesWithFailedReads];
    let left_out: &[Fault] = if rand::random_bool(0.2) {
        &losses
    } else if losses.iter().any(|loss| kinds.contains(loss)) {
        &failed_reads
    } else {
        &[]
    };
    kinds.retain(|kind| !left_out.contains(kind));
    let longest_gap_ms = pick([500, 2000, 5000]).expect("there are choices");
    let (mut images, mut running) = (BTreeMap::new(), JoinSet::new());
    let mut views = cluster.control.views.subscribe();
    while let Some(&fault) = pick(&kinds) {
        sleep(random_ms(0..=longest_gap_ms)).await;
        if rand::random() {
            // Most work, and so most races, follow a change of the view.
            views.mark_unchanged();
            _ = tokio::time::timeout(Duration::from_secs(1), views.changed()).await;
            sleep(random_ms(0..=30)).await;
        }
        let node = pick(cluster.storage_nodes()).expect("there are nodes");
        let image = images.entry(node.id).or_insert_with(|| node.drive.lock().image()).image();
        running.spawn(inject(cluster.clone(), node, fault, image));
    }
}

/// Ends every fault.
pub fn heal(cluster: &Arc<Cluster>) {
    cluster.network.heal();
    cluster.network.set_loss(0.0);
    cluster.network.set_delay(Duration::ZERO, USUAL_DELAY);
    for node in cluster.nodes() {
        let files = node.drive.lock().files.clone();
        files.fail_syncs(0);
        files.fail_reads(false);
        files.set_capacity(CAPACITY_BYTES);
        files.stop_after(u64::MAX);
        *node.slowest_job_ms.lock() = USUAL_JOB_MS;
        node.start(cluster);
    }
}

/// Some faults are over at once, and some outlast a lease or the wait for an eviction.
async fn a_while() {
    sleep(random_ms(0..=pick([100, 1500, 5000, 14_000]).expect("there are choices"))).await;
}

async fn inject(cluster: Arc<Cluster>, node: Arc<Node>, fault: Fault, old: Drive) {
    cluster.trace.note("fault", (fault, node.id));
    let files = node.drive.lock().files.clone();
    let mut down = vec![node.clone()];
    match fault {
        Fault::Crash => node.crash(&cluster, Crash::random()),
        Fault::CrashMidWrite => files.stop_after(rand::random_range(1..25)),
        Fault::CrashOfAll | Fault::KeyNodeCrash => {
            let key_node = pick(KEY_NODES).map(|id| cluster.node(id));
            down = if let Fault::CrashOfAll = fault {
                cluster.nodes()
            } else {
                Vec::from_iter(key_node)
            };
            down.iter().for_each(|node| node.crash(&cluster, Crash::PowerLoss));
        }
        Fault::Isolation | Fault::CutFromControl | Fault::Cuts | Fault::Delay | Fault::Loss => {
            return upset_network(&cluster, node.id, fault).await;
        }
        Fault::SlowDisk => return slow_disk(&node).await,
        Fault::StalledDisk => {
            return *node.stalled_until.lock() =
                Instant::now() + LONGEST_STALL.mul_f64(rand::random());
        }
        Fault::FailedSync => return files.fail_syncs(rand::random_range(1..4)),
        Fault::FailedReads => return fail_reads(&cluster, &node).await,
        Fault::SuddenMoves => return move_groups(&cluster).await,
        Fault::MovesWithFailedReads => return move_with_failed_reads(&cluster, &node).await,
        Fault::MovesDuringJob => return move_during_job(&cluster, &node).await,
        Fault::FullDisk => return fill_disk(&node).await,
        Fault::StartOnFullDisk => {
            node.crash(&cluster, Crash::random());
            node.start(&cluster);
            return fill_disk(&node).await;
        }
        Fault::StartWithFailedSyncs => return start_with_failed_syncs(&cluster, &node).await,
        Fault::EmptyDisk => swap_drive(&cluster, &node, Drive::default()),
        Fault::OldDisk => swap_drive(&cluster, &node, old),
        Fault::FlippedBit => return flip_bit(&cluster, &node).unwrap_or_default(),
    }
    a_while().await;
    down.iter().for_each(|node| node.start(&cluster));
}

async fn slow_disk(node: &Node) {
    *node.slowest_job_ms.lock() = rand::random_range(20..400);
    a_while().await;
    *node.slowest_job_ms.lock() = USUAL_JOB_MS;
}

async fn fill_disk(node: &Node) {
    let files = node.drive.lock().files.clone();
    let used = files.space().map_or(0, |space| space.total_bytes - space.free_bytes);
    files.set_capacity(used.max(CAPACITY_BYTES / 32) + rand::random_range(0..20_000));
    a_while().await;
    files.set_capacity(CAPACITY_BYTES);
}

async fn start_with_failed_syncs(cluster: &Arc<Cluster>, node: &Arc<Node>) {
    node.crash(cluster, Crash::random());
    node.start(cluster);
    // Too early, and the directory's sync takes the failures; too late, and a write does.
    sleep(random_ms(0..=25)).await;
    node.drive.lock().files.fail_syncs(rand::random_range(2..12));
}

async fn fail_reads(cluster: &Cluster, node: &Node) {
    let files = node.drive.lock().files.clone();
    files.fail_reads(*cluster.failing_reader.get_or_init(|| node.id) == node.id);
    a_while().await;
    files.fail_reads(false);
}

async fn move_with_failed_reads(cluster: &Cluster, absent: &Node) {
    let any_node = || pick(cluster.storage_nodes()).expect("there are nodes").id;
    let reader = cluster.node(*cluster.failing_reader.get_or_init(any_node));
    cluster.network.isolate(absent.id);
    sleep(random_ms(500..=2000)).await;
    cluster.network.heal();
    let cuts = upset_network(cluster, absent.id, Fault::Cuts);
    tokio::join!(fail_reads(cluster, &reader), move_groups(cluster), cuts);
}

async fn move_during_job(cluster: &Cluster, node: &Node) {
    let job = async {
        sleep(random_ms(0..=500)).await;
        _ = change_keys(cluster, TENANTS[0], KeyOrder::Reprotect { again: true }).await;
    };
    tokio::join!(slow_disk(node), move_groups(cluster), job);
}

async fn upset_network(cluster: &Cluster, node: NodeId, fault: Fault) {
    let (network, hosts) = (&cluster.network, cluster.hosts());
    let any_host = || *pick(&hosts).expect("there are hosts");
    match fault {
        Fault::Delay => network.set_delay(Duration::ZERO, random_ms(5..=600)),
        Fault::Loss => network.set_loss(rand::random_range(0.01..0.3)),
        Fault::Isolation => network.isolate(node),
        Fault::CutFromControl => KEY_NODES.into_iter().for_each(|key| network.cut(node, key)),
        _ => {
            (0..rand::random_range(1..12)).for_each(|_| network.cut_one_way(any_host(), any_host()))
        }
    }
    a_while().await;
    match fault {
        Fault::Delay => network.set_delay(Duration::ZERO, USUAL_DELAY),
        Fault::Loss => network.set_loss(0.0),
        _ => network.heal(),
    }
}

async fn move_groups(cluster: &Cluster) {
    cluster.network.set_delay(Duration::ZERO, random_ms(20..=300));
    let slow = pick(cluster.storage_nodes()).expect("there are nodes");
    *slow.stalled_until.lock() = Instant::now() + random_ms(0..=1500);
    sleep(random_ms(0..=500)).await;
    let view = cluster.control.view();
    let step = |(id, group): (&GroupId, &Group)| {
        let to =
            pick(cluster.storage_nodes().iter().map(|n| n.id).filter(|n| !group.has_member(*n)))?;
        Some(Step::StartMove(*id, group.epoch, Move { from: pick(group.nodes())?, to }))
    };
    let steps = view.groups.iter().filter(|_| rand::random_bool(0.5)).filter_map(step).collect();
    _ = cluster.commit(Command::Plan(steps)).await;
    sleep(random_ms(0..=800)).await;
    cluster.network.set_delay(Duration::ZERO, USUAL_DELAY);
}

/// Whether control has heard of every lost drive, and each has been refilled.
fn losses_are_made_good(cluster: &Cluster) -> bool {
    let view = cluster.control.view();
    view.groups.values().all(|group| group.members.iter().all(|member| member.filled))
        && cluster.nodes().iter().all(|node| !node.hides_a_loss(&view))
}

/// Only for a drive that the counter gives away (rule 11): one at least a renewal behind.
fn swap_drive(cluster: &Cluster, node: &Node, drive: Drive) {
    let state = cluster.state();
    let Some(record) = state.nodes.get(&node.id).filter(|record| record.renewals > 0) else {
        return;
    };
    let incarnation = state.view.nodes[&node.id].incarnation;
    let mark = keyfall_member::read_disk_mark(&drive.mark).expect("a mark in memory");
    let is_behind =
        mark.is_none_or(|mark| (mark.incarnation, mark.counter) < (incarnation, record.counter));
    if is_behind && losses_are_made_good(cluster) {
        cluster.trace.note(if mark.is_some() { "old-disk" } else { "empty-disk" }, node.id);
        node.swap_drive(cluster, drive);
    }
}

/// Anywhere in any file, but in a chunk only once, and only if it is garbage or has all its copies.
fn flip_bit(cluster: &Cluster, node: &Node) -> Option<()> {
    let (files, view) = (node.drive.lock().files.clone(), cluster.control.view());
    let (name, bytes) = pick(files.files().into_iter().filter(|(_, bytes)| !bytes.is_empty()))?;
    let records =
        SegmentName::parse(&name).map(|s| records_in(&files.image(), s)).unwrap_or_default();
    let aimed = pick(&records).filter(|_| rand::random()).map(|(bytes, _)| bytes.clone());
    let offset = rand::random_range(aimed.unwrap_or(0..bytes.len())).min(bytes.len() - 1);
    if let Some((_, header)) = records.iter().find(|(bytes, _)| bytes.contains(&offset)) {
        let chunk = header.chunk;
        let has_it = |id| good_copies(&cluster.node(id), &view).contains(&(chunk.id, chunk.digest));
        let is_safe = cluster.ranges.is_condemned(&chunk, &header.owner)
            || (losses_are_made_good(cluster) && view.groups[&chunk.group].nodes().all(has_it));
        (is_safe && cluster.rotted.lock().insert(chunk.id)).then_some(())?;
        cluster.trace.note("rot", chunk);
    }
    cluster.trace.note("flipped-bit", (node.id, &name, offset));
    files.flip_bit(&name, offset, rand::random_range(0..8));
    Some(())
}
