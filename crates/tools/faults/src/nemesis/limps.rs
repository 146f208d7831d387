//! A node that half works: it keeps its lease and reports no trouble, but fails its peers.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rustix::process::{Signal, kill_process};
use tokio::time::sleep;

use super::Kind;
use super::inject::cuts;
use super::sick::keep_running;
use crate::cluster::network::{self, Packets};
use crate::cluster::sickness::{SYNCS, SickDisk};
use crate::cluster::{Node, Role};
use crate::context::Context;

pub const KINDS: [Kind; 6] = [
    Kind::Stalls,
    Kind::PacketLoss,
    Kind::LargePacketsLost,
    Kind::TakesNoCalls,
    Kind::CutFromSome,
    Kind::SlowSyncs,
];
const STALLS_BETWEEN_LOOKS: usize = 25;

/// Makes `node` limp until `meanwhile` has ended.
pub async fn during(
    context: &Context<'_>,
    kind: Kind,
    node: &Node,
    rng: &mut SmallRng,
    meanwhile: impl Future<Output = ()>,
) -> Result<()> {
    let cluster = context.cluster;
    let others = |nodes: Vec<Node>| nodes.into_iter().filter(|other| other.name != node.name);
    let (all, storage) = (others(cluster.nodes()), others(cluster.nodes_of(Role::Storage)));
    let (peers, ways, packets) = match kind {
        Kind::PacketLoss => (all.collect(), [true; 4], Packets::OneInFive),
        Kind::LargePacketsLost => (all.collect(), [true; 4], Packets::Large),
        Kind::TakesNoCalls => (storage.collect(), [false, false, true, true], Packets::All),
        Kind::CutFromSome => (storage.sample(rng, 2), [true; 4], Packets::All),
        Kind::Stalls | Kind::SlowSyncs => (Vec::new(), [false; 4], Packets::All),
        _ => bail!("{kind} makes no node limp"),
    };
    let lost = Vec::from_iter(peers.iter().flat_map(|peer| cuts(node, peer, ways)));
    network::lose("limp", &lost, packets).await?;
    let slow_syncs =
        SickDisk { calls: SYNCS.into(), effect: "delay_enter=400ms", only_under: None };
    let limp = async {
        match kind {
            Kind::Stalls => keep_stalling(context, node).await,
            Kind::SlowSyncs => slow_syncs.afflict(cluster, node).await,
            _ => keep_running(context, node).await,
        }
    };
    tokio::select! {
        Err(error) = limp => return Err(error),
        () = meanwhile => {}
    }
    cluster.signal(node, Signal::CONT).await?;
    network::heal("limp").await
}

/// The node runs for 50 ms in every 200, as on an overcommitted host.
async fn keep_stalling(context: &Context<'_>, node: &Node) -> Result<Infallible> {
    loop {
        // It ends by itself once it is evicted.
        let _ = context.cluster.start(node).await;
        let pid = context.cluster.pid(node).await?;
        for (signal, ms) in [(Signal::STOP, 150), (Signal::CONT, 50)].repeat(STALLS_BETWEEN_LOOKS) {
            pid.inspect(|pid| _ = kill_process(*pid, signal));
            sleep(Duration::from_millis(ms)).await;
        }
    }
}
