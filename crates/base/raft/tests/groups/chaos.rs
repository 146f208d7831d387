//! Random faults under writes and reads. `RAFT_SEEDS=0..1000` runs more of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_raft::{Group, Machine};
use keyfall_types::{Incarnation, NodeId};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Disk, GROUP};
use crate::journal::Journal;

/// Each acknowledged command, by its place in the journal.
type Acknowledged = Arc<Mutex<BTreeMap<usize, Bytes>>>;

#[tokio::test(start_paused = true)]
async fn acknowledged_writes_survive_and_reads_are_never_stale() {
    run_seeds(Cluster::new).await;
}

#[tokio::test(start_paused = true)]
async fn key_voters_lose_no_write_and_give_no_old_answer_beside_copies_of_one() {
    run_seeds(Cluster::of_key_nodes).await;
}

async fn run_seeds(make: fn(u64) -> Cluster) {
    let seeds = std::env::var("RAFT_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        // Voters, and nodes for them to move over.
        let (voters, nodes) = [(5, 5), (3, 3), (5, 7)][seed as usize % 3];
        run(make(seed), seed, voters, nodes).await;
    }
}

async fn run(cluster: Cluster, seed: u64, voters: u32, nodes: u32) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = cluster.found(voters).await;
    mend(&mut cluster, nodes).await;
    let acknowledged = Acknowledged::default();
    // Only this node's disk goes back, and among five voters the next one's gets flipped bits, since
    // a majority that forgets cannot be survived.
    let forgetful = random.random_range(1..=voters);
    let mut old_disk = cluster.copy_disk(forgetful).await;
    let mut clients = tokio::task::JoinSet::new();
    let mut original = None;
    for step in 0..600 {
        if !cluster.starts_are_known && random.random_ratio(1, 40) {
            cluster.network.crash_supplanted(NodeId(forgetful));
            if original.take().is_none() && cluster.nodes().contains(&forgetful) {
                let others = (1..=nodes).filter(|node| *node != forgetful);
                let callers: Vec<_> = others.filter(|_| random.random()).collect();
                let journals = cluster.journals(forgetful);
                original = Some((cluster.start_copy(forgetful, &callers).await, journals));
            }
        }
        if let Some((host, journals)) = &original
            && let Some(group) = host.group(GROUP)
        {
            let journal = journals.opened.lock()[&GROUP].clone();
            clients.spawn(write(group.clone(), format!("{step}").into(), acknowledged.clone()));
            clients.spawn(read(group, journal, acknowledged.clone()));
        }
        if random.random_ratio(1, 12) {
            fault(&mut cluster, &mut random, nodes, forgetful, &mut old_disk).await;
        }
        if let Some(leader) = cluster.find_leader(GROUP)
            && nodes > voters
            && step % 30 == 0
        {
            clients.spawn(move_voter(
                leader,
                NodeId(random.random_range(1..=nodes)),
                random.random(),
            ));
        }
        for node in cluster.nodes() {
            let Some(group) = cluster.host(node).group(GROUP) else { continue };
            if group.status().removed {
                cluster.host(node).destroy(GROUP).await.unwrap();
                continue;
            }
            let journal = cluster.journal(node, GROUP).unwrap();
            let command = Bytes::from(format!("{step} {node}"));
            clients.spawn(write(group.clone(), command, acknowledged.clone()));
            clients.spawn(read(group, journal, acknowledged.clone()));
        }
        tokio::time::sleep(Duration::from_millis(random.random_range(1..80))).await;
    }
    cluster.network.crash_supplanted(NodeId(forgetful));
    drop(original);
    mend(&mut cluster, nodes).await;
    clients.join_all().await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.commit("end").await;
    let commands = cluster.converge(GROUP).await;
    for (place, command) in acknowledged.lock().iter() {
        assert_eq!(commands.get(*place), Some(command));
    }
    assert!(!acknowledged.lock().is_empty());
}

/// Replaces a voter with `node`, giving up at the first error.
async fn move_voter(leader: Group, node: NodeId, choice: u8) {
    _ = async {
        let joiner = leader.add_learner(node, Incarnation::FIRST).await?;
        leader.wait_caught_up(joiner, Duration::from_secs(1)).await?;
        let mut voters: Vec<_> = leader.status().voters.into_iter().collect();
        voters.retain(|voter| *voter != joiner);
        let turn = usize::from(choice) % voters.len();
        voters.rotate_left(turn);
        leader.change_voters(voters.into_iter().take(4).chain([joiner]).collect()).await
    }
    .await;
}

async fn write(group: Group, command: Bytes, acknowledged: Acknowledged) {
    if let Ok(place) = group.propose(command.clone()).await {
        let place = str::from_utf8(&place).unwrap().parse().unwrap();
        assert_eq!(acknowledged.lock().insert(place, command), None, "two writes took one place");
    }
}

async fn read(group: Group, journal: Arc<Journal>, acknowledged: Acknowledged) {
    let latest = acknowledged.lock().last_key_value().map(|(at, command)| (*at, command.clone()));
    if let (Some((place, command)), Ok(())) = (latest, group.read_barrier().await)
// A replica that has been destroyed meanwhile holds nothing.
&& !journal.applied().is_empty()
    {
        assert_eq!(journal.commands().get(place), Some(&command), "a stale read");
    }
}

async fn fault(
    cluster: &mut Cluster,
    random: &mut StdRng,
    nodes: u32,
    forgetful: u32,
    old: &mut Disk,
) {
    let leader = cluster.find_leader(GROUP);
    let [any, other] = [(); 2].map(|()| random.random_range(1..=nodes));
    let node = leader.as_ref().filter(|_| random.random()).map_or(any, |leader| leader.id().node.0);
    let is_up = |node| cluster.nodes().contains(&node);
    match random.random_range(0..16) {
        0 if is_up(node) => cluster.crash(node).await,
        1 if is_up(node) => {
            cluster.stop(node).await;
            cluster.open(node, true).await.unwrap();
        }
        2 | 3 if is_up(forgetful) => {
            cluster.crash(forgetful).await;
            cluster.replace_disk(forgetful, old);
            cluster.start(forgetful).await;
        }
        4 => *old = cluster.copy_disk(forgetful).await,
        5 => cluster.network.isolate(NodeId(node)),
        6 => cluster.cut(node, &[other]),
        7 => cluster.network.cut_one_way(NodeId(node), NodeId(other)),
        8 => cluster.network.set_delay(Duration::ZERO, Duration::from_millis(120)),
        9 => cluster.network.set_loss(0.05),
        10 => {
            if let Some(leader) = leader {
                tokio::spawn(async move { leader.transfer_leadership(NodeId(other)).await });
            }
        }
        11 if nodes >= 5 && is_up(forgetful % 5 + 1) => {
            flip_last_bit(cluster, forgetful % 5 + 1).await
        }
        12 => cluster.network.drop_calls_to(NodeId(node)),
        _ => mend(cluster, nodes).await,
    }
}

async fn flip_last_bit(cluster: &mut Cluster, node: u32) {
    cluster.crash(node).await;
    let mut disk = cluster.copy_disk(node).await;
    let (_, log) = disk.iter_mut().rfind(|(name, _)| name.ends_with(".log")).unwrap();
    *log.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 0x40;
    cluster.replace_disk(node, &disk);
    cluster.start(node).await;
}

async fn mend(cluster: &mut Cluster, nodes: u32) {
    cluster.network.heal();
    cluster.network.set_loss(0.0);
    cluster.network.set_delay(Duration::ZERO, Duration::from_millis(3));
    for node in 1..=nodes {
        if !cluster.nodes().contains(&node) {
            cluster.start(node).await;
        }
    }
}
