//! Each fault, from its start until its cause is gone.

use std::fs;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{Kind, commands, outages, refusal, sick, slips, thefts};
use crate::cluster::network::{self, Cut};
use crate::cluster::{Node, Role, disk};
use crate::context::Context;
use crate::history::now_us;
use crate::report::Problem;

const CLOCK_OFFSETS: [&str; 8] = ["+90", "-90", "+14m", "-14m", "+3h", "-3h", "+400d", "-400d"];
/// Longer than a lease.
const KEPT_OUT_SECONDS: u32 = 6;

/// Returns the nodes that it added, if it is those that must recover. A node that it leaves stopped is
/// started by the wait for recovery.
pub async fn inject(
    context: &Context<'_>,
    kind: Kind,
    victims: &[Node],
    rng: &mut SmallRng,
) -> Result<Vec<Node>> {
    let (cluster, node, outage) = (context.cluster, &victims[0], draw_outage(rng));
    let must_run_on = node.disk.is_some() && kind.spares_process();
    let pid = if must_run_on { cluster.pid(node).await? } else { None };
    match kind {
        Kind::Kill => cluster.kill(node).await?,
        Kind::Stop => cluster.stop(node).await?,
        Kind::Reboot => {
            if rng.random() { cluster.stop(node).await } else { cluster.kill(node).await }?;
            cluster.erase_proofs(victims).await?;
        }
        Kind::RestartAll if rng.random() => cluster.cut_power().await?,
        Kind::RestartAll => cluster.kill_all().await?,
        Kind::KillBesideDead => kill_beside_dead(context, rng).await?,
        Kind::PowerCut => cut_power(context, rng).await?,
        Kind::EmptyDisk => {
            cluster.kill(node).await?;
            node.disks().iter().try_for_each(|it| disk::empty(&it.data_dir))?;
        }
        Kind::OldDisk => roll_back(context, node, rng).await?,
        Kind::FlipBits => flip_bits(context, node, rng).await?,
        Kind::Freeze => {
            cluster.signal(node, Signal::STOP).await?;
            sleep(outage).await;
            cluster.signal(node, Signal::CONT).await?;
        }
        Kind::Partition | Kind::OneWay => {
            network::partition(&node.number.to_string(), &draw_cuts(context, kind, node, rng))
                .await?;
            sleep(outage).await;
            network::heal(&node.number.to_string()).await?;
        }
        Kind::StalePair | Kind::StaleTrio => strand(context, victims, rng).await?,
        Kind::KillPair => kill_pair(context, victims).await?,
        Kind::HastyEviction => slips::evict_hastily(context, victims, rng).await?,
        Kind::FullDisk => {
            disk::fill(&node.data_dir, rng.random_range(0..200_000)).await?;
            sleep(outage + Duration::from_secs(2)).await;
            disk::free_space(&node.data_dir).await?;
        }
        Kind::ClockJump | Kind::AllClocks => jump_clocks(context, victims, rng).await?,
        Kind::Drain => {
            change_membership(context, node, "drain", "drained").await?;
            let left = cluster.holdings(node).await.unwrap_or_default();
            if !left.is_empty() {
                context.find(
                    Problem::FalseSuccess,
                    format!("the drained {} has {left:?}", node.full_name()),
                );
            }
            resume(context, node).await?;
        }
        Kind::Evict if node.disk.is_some() => evict_disk(context, node, rng).await?,
        Kind::Evict => evict(context, node, rng).await?,
        Kind::Grow => return cluster.grow("dev add").await,
        Kind::Silence => fall_silent(context, node, rng).await?,
        Kind::Replace => return replace(context, node, rng).await,
        Kind::StolenStorageNode => thefts::storage_node(context, node, rng).await?,
        Kind::StolenKeyNode => return thefts::key_node(context, node, rng).await,
        Kind::MissingMount | Kind::MissingMounts => {
            slips::miss_mounts(context, victims, rng).await?
        }
        Kind::LateMount => slips::mount_late(context, node, rng).await?,
        Kind::WrongDisk => refusal::wrong_disk(context, node, rng).await?,
        Kind::WrongBinary => refusal::wrong_binary(context, node).await?,
        Kind::OldBackup => slips::restore_old_backup(context, node, rng).await?,
        Kind::Commands => commands::fumble(context, rng).await?,
        Kind::FullDisks => slips::fill_disks(context, victims, rng).await?,
        Kind::ReadsFail
        | Kind::ReadsHang
        | Kind::SyncsFail
        | Kind::SyncsHang
        | Kind::ReadOnly
        | Kind::DiskGone
        | Kind::PulledDisk
        | Kind::StaysFull
        | Kind::UnreadableFile
        | Kind::StrayFile
        | Kind::Stalls
        | Kind::PacketLoss
        | Kind::LargePacketsLost
        | Kind::TakesNoCalls
        | Kind::CutFromSome
        | Kind::SlowSyncs
        | Kind::CutLink => sick::inject(context, kind, victims, rng).await?,
        Kind::TwoDown | Kind::ZoneDown | Kind::LimpBesideDead => {
            outages::inject(context, kind, victims, rng).await?
        }
    }
    if pid.is_some() && cluster.pid(node).await? != pid {
        context.find(Problem::Disruption, format!("{kind} of {} ended its node", node.full_name()));
    }
    if matches!(
        kind,
        Kind::Kill | Kind::Stop | Kind::Reboot | Kind::RestartAll | Kind::EmptyDisk | Kind::Evict
    ) {
        sleep(outage).await;
    }
    Ok(Vec::new())
}

/// Too short to be noticed, about an election, or longer than a lease.
pub fn draw_outage(rng: &mut SmallRng) -> Duration {
    let range = [0..500, 500..3000, 3000..9000][rng.random_range(0..3)].clone();
    Duration::from_millis(rng.random_range(range))
}

fn draw_cuts(context: &Context<'_>, kind: Kind, node: &Node, rng: &mut SmallRng) -> Vec<Cut> {
    let mut others: Vec<Node> =
        context.cluster.nodes().into_iter().filter(|other| other.name != node.name).collect();
    if rng.random_bool(0.4) {
        let count = rng.random_range(1..others.len());
        others = others.into_iter().sample(rng, count);
    }
    let (what, lost) = draw_losses(kind == Kind::OneWay, rng);
    let names: Vec<&str> = others.iter().map(|other| other.name.as_str()).collect();
    context.note(format!("{} loses {what}, towards {}", node.name, names.join(" ")));
    others.iter().flat_map(|other| cuts(node, other, lost)).collect()
}

/// In words, and as `cuts` takes them.
pub fn draw_losses(one_way: bool, rng: &mut SmallRng) -> (&'static str, [bool; 4]) {
    let ways = [
        ("what it sends", [true, false, false, true]),
        ("what it receives", [false, true, true, false]),
        ("the connections that it opens", [true, true, false, false]),
        ("the connections to it", [false, false, true, true]),
    ];
    if one_way { ways[rng.random_range(0..4)] } else { ("everything", [true; 4]) }
}

/// Whether these are `lost`: the node's calls, the replies to it, the calls to it, its replies.
pub fn cuts(node: &Node, other: &Node, lost: [bool; 4]) -> [Cut; 2] {
    [
        Cut { caller: node.number, callee: other.number, calls: lost[0], replies: lost[1] },
        Cut { caller: other.number, callee: node.number, calls: lost[2], replies: lost[3] },
    ]
}

/// The nodes wake under their leases, as a leader that has been replaced and a follower that still
/// believes in it. Two reach the key nodes, and only a third node's word keeps them from stale reads.
/// Three are cut off from the key nodes too, so they serve only until their leases end.
async fn strand(context: &Context<'_>, stranded: &[Node], rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    let mut others =
        if stranded.len() == 2 { cluster.nodes_of(Role::Storage) } else { cluster.nodes() };
    others.retain(|other| stranded.iter().all(|node| node.name != other.name));
    let links = stranded.iter().flat_map(|node| others.iter().map(move |other| (node, other)));
    let lost: Vec<Cut> = links.flat_map(|(node, other)| cuts(node, other, [true; 4])).collect();
    let signal =
        |signal| try_join_all(stranded.iter().map(move |node| cluster.signal(node, signal)));
    signal(Signal::STOP).await?;
    network::partition("pair", &lost).await?;
    sleep(Duration::from_millis(rng.random_range(1500..3500))).await;
    signal(Signal::CONT).await?;
    sleep(Duration::from_millis(rng.random_range(500..2000))).await;
    network::heal("pair").await
}

/// A listing reads every range of its bucket, and no chunk.
async fn kill_pair(context: &Context<'_>, pair: &[Node]) -> Result<()> {
    // A node that has just restarted may not vote yet.
    super::await_every_node(context).await?;
    try_join_all(pair.iter().map(|node| context.cluster.kill(node))).await?;
    let list = async || context.recorder.list_every_bucket().await;
    context.eventually("every range to serve", list).await
}

/// The image is taken now, of a crashed or a cleanly stopped node, or was taken for an earlier rollback.
async fn roll_back(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    let (cluster, image) = (context.cluster, context.round.scratch_dir().join(node.full_name()));
    if !image.try_exists()? || rng.random() {
        let cleanly = rng.random();
        if cleanly { cluster.stop(node).await } else { cluster.kill(node).await }?;
        disk::copy(&node.data_dir, &image).await?;
        context.note(format!(
            "took an image of {}, which had {}",
            node.full_name(),
            if cleanly { "stopped" } else { "crashed" }
        ));
        super::recover(context, node, Kind::Kill).await?;
        sleep(draw_outage(rng)).await;
    }
    if rng.random_bool(0.3) { cluster.stop(node).await } else { cluster.kill(node).await }?;
    if rng.random() {
        cluster.erase_proofs(std::slice::from_ref(node)).await?;
    }
    disk::copy(&image, &node.data_dir).await
}

/// The restart makes the node read what it had only in memory, so that the damage does not lie in
/// wait for another node's.
async fn flip_bits(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    for _ in 0..rng.random_range(1..=6) {
        if let Some((path, offset)) = disk::flip_bit(&node.data_dir, rng)? {
            context.note(format!("flipped a bit of {} at {offset}", path.display()));
        }
    }
    sleep(draw_outage(rng)).await;
    context.cluster.kill(node).await?;
    super::recover(context, node, Kind::Kill).await?;
    if node.role != Role::Storage {
        // A damaged chain looks like tampering, so only an operator may replace it.
        let repair = async || context.cluster.cli.run("audit verify --repair").await;
        context.eventually("the audit to be repaired", repair).await?;
    }
    // Only a sweep is sure to read every copy, and to mend the damaged ones.
    crate::jobs::await_sweep_of_every_tenant(context).await;
    Ok(())
}

/// The nodes' clocks stay in step with each other.
async fn jump_clocks(context: &Context<'_>, nodes: &[Node], rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    let file = context.round.scratch_dir().join(format!("{}.clock", now_us()));
    let whose = if let [node] = nodes { &node.name } else { "every node" };
    let set_offset = |offset: &str| {
        context.note(format!("the clock of {whose} is off by {offset}"));
        fs::write(file.with_extension("next"), offset)
            .and_then(|()| fs::rename(file.with_extension("next"), &file))
    };
    set_offset("+0")?;
    let library = &context.round.options.faketime;
    try_join_all(nodes.iter().map(|node| cluster.kill(node))).await?;
    try_join_all(nodes.iter().map(|node| cluster.start_with_false_clock(node, library, &file)))
        .await?;
    try_join_all(nodes.iter().map(|node| super::recover(context, node, Kind::Kill))).await?;
    for _ in 0..2 {
        set_offset(CLOCK_OFFSETS.choose(rng).context("there are offsets")?)?;
        sleep(Duration::from_millis(rng.random_range(1500..4000)) * nodes.len().min(3) as u32)
            .await;
    }
    set_offset("+0")?;
    sleep(Duration::from_secs(2)).await;
    Ok(())
}

/// The node is dead until it is resumed, comes back before that, or runs throughout.
async fn evict(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    let (dies, runs_while_out) =
        [(true, false), (true, true), (false, true)][rng.random_range(0..3)];
    if dies {
        context.cluster.kill(node).await?;
    }
    change_membership(context, node, "evict", "evicted").await?;
    if runs_while_out {
        context.note(format!("{} runs while evicted, and had died: {dies}", node.name));
        confirm_kept_out(context, node).await?;
    }
    resume(context, node).await
}

/// The disk runs throughout, or is pulled until a job has finished without it.
async fn evict_disk(context: &Context<'_>, disk: &Node, rng: &mut SmallRng) -> Result<()> {
    let eviction = change_membership(context, disk, "evict", "evicted");
    if rng.random_ratio(1, 3) {
        eviction.await?;
    } else {
        let go_on_without = async {
            eviction.await?;
            sick::await_job(context, std::slice::from_ref(disk)).await;
            Ok(())
        };
        context.note(format!("pulling {}", disk.full_name()));
        context.cluster.pull(disk, go_on_without).await?;
    }
    confirm_kept_out(context, disk).await?;
    resume(context, disk).await
}

/// No order is given, and no timer ends a wait for a dead voter. So only the restart proofs can.
async fn kill_beside_dead(context: &Context<'_>, rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    super::await_every_node(context).await?;
    let mut draw = |role| cluster.nodes_of(role).into_iter().choose(rng).context("there are nodes");
    let (storage_node, voter) = (draw(Role::Storage)?, draw(Role::Key)?);
    let dead = [storage_node.name.clone(), voter.name];
    context.note(format!("{} stay dead", dead.join(" and ")));
    cluster.kill_all().await?;
    let survivors =
        Vec::from_iter(cluster.nodes().into_iter().filter(|it| !dead.contains(&it.name)));
    let serves = async || {
        try_join_all(survivors.iter().map(|node| cluster.start(node))).await?;
        context.recorder.list_every_bucket().await
    };
    stay_dead(context, &storage_node, context.eventually("every range to serve", serves)).await
}

/// Only this node may be evicted, so the checks of certificates and disks excuse no other.
async fn stay_dead(
    context: &Context<'_>,
    node: &Node,
    meanwhile: impl Future<Output = Result<()>>,
) -> Result<()> {
    let absence = async {
        meanwhile.await?;
        super::recover(context, node, Kind::Silence).await
    };
    super::during(context, Kind::Silence, "absence", std::slice::from_ref(node), absence).await
}

/// The order is given only if `status` names it. The node then returns after all, with its disk.
async fn cut_power(context: &Context<'_>, rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    super::await_every_node(context).await?;
    let dead =
        cluster.nodes_of(Role::Storage).into_iter().choose(rng).context("there are nodes")?;
    context.note(format!("{} does not survive the power cut", dead.name));
    cluster.cut_power().await?;
    let survivors = Vec::from_iter(cluster.nodes().into_iter().filter(|it| it.name != dead.name));
    let order = format!("node abandon {}", dead.name);
    let follow_status = async || {
        try_join_all(survivors.iter().map(|node| cluster.start(node))).await?;
        let status = cluster.cli.run("status").await?;
        if String::from_utf8_lossy(&status).contains(&format!("`keyfall {order}`")) {
            cluster.cli.run(&format!("{order} --yes")).await?;
            context.tally("nodes abandoned", 1);
        }
        context.recorder.list_every_bucket().await
    };
    let give_up_and_resume = async {
        context.eventually("every range to serve", follow_status).await?;
        sleep(draw_outage(rng)).await;
        resume(context, &dead).await
    };
    stay_dead(context, &dead, give_up_and_resume).await
}

/// No operator evicts the node, and none takes it back.
async fn fall_silent(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    cluster.signal(node, if rng.random() { Signal::KILL } else { Signal::STOP }).await?;
    let is_evicted = async || confirm_state(context, node, "evicted").await;
    context.eventually("the cluster to evict the node", is_evicted).await?;
    sleep(draw_outage(rng)).await;
    cluster.signal(node, Signal::CONT).await.map(drop)
}

/// As `docs/deployment.md` has it. The old node is dead from the start, or runs until after its eviction.
async fn replace(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<Vec<Node>> {
    let (cluster, dies) = (context.cluster, rng.random());
    if dies {
        cluster.kill(node).await?;
    }
    context.note(format!("{} has died: {dies}", node.name));
    let added = add_successor(context, node).await?;
    change_membership(context, node, "evict", "evicted").await?;
    sleep(draw_outage(rng)).await;
    cluster.retire(node).await?;
    Ok(added)
}

/// Adds a key node of the same role, and waits until it has caught up.
pub async fn add_successor(context: &Context<'_>, node: &Node) -> Result<Vec<Node>> {
    let (port, role) =
        (context.round.port, if node.role == Role::Learner { "key-learner" } else { "key" });
    let line = format!("node add 127.0.0.1 --role {role} --port {port} --data-dir data");
    let added = context.cluster.grow(&line).await?;
    let successor = added.first().context("no node was added")?;
    context.note(format!("{} replaces {}", successor.name, node.name));
    super::recover(context, successor, Kind::Replace).await.map(|()| added.clone())
}

pub async fn confirm_kept_out(context: &Context<'_>, node: &Node) -> Result<()> {
    for _ in 0..KEPT_OUT_SECONDS {
        context.cluster.start(node).await?;
        sleep(Duration::from_secs(1)).await;
    }
    let url = node.s3_url.as_deref().context("it is no storage node")?;
    let serves = !node.is_further_disk() && context.recorder.is_served_by(url).await;
    let look = async || context.cluster.membership(node).await;
    let member = context.eventually("`node list`", look).await?;
    if serves || member.state != "evicted" {
        context.find(Problem::EvictionUndone, format!("{member:?}; serves S3: {serves}"));
    }
    context.tally("evicted nodes kept out", 1);
    Ok(())
}

pub async fn resume(context: &Context<'_>, node: &Node) -> Result<()> {
    context.order(&format!("node resume {}", node.full_name())).await
}

async fn change_membership(
    context: &Context<'_>,
    node: &Node,
    command: &str,
    goal: &str,
) -> Result<()> {
    let attempt = async || {
        context.cluster.cli.run(&format!("node {command} {} --yes", node.full_name())).await?;
        confirm_state(context, node, goal).await
    };
    context.eventually(&format!("the node to be {goal}"), attempt).await
}

pub async fn confirm_state(context: &Context<'_>, node: &Node, state: &str) -> Result<()> {
    let member = context.cluster.membership(node).await?;
    ensure!(member.state == state, "it is {member:?}");
    Ok(())
}
