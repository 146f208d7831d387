//! Faults of several nodes, which last until a whole job has finished beside them, unaided.

use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::try_join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::time::sleep;

use super::inject::cuts;
use super::sick::{await_job, blockers};
use super::{Kind, limps};
use crate::cluster::{Node, network};
use crate::context::Context;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Repair mends a chunk that has any copy left in less time than so many looks take.
const LOOKS_TO_GIVE_UP: u32 = 30;

pub async fn inject(
    context: &Context<'_>,
    kind: Kind,
    victims: &[Node],
    rng: &mut SmallRng,
) -> Result<()> {
    let cluster = context.cluster;
    let signal = |signal| try_join_all(victims.iter().map(move |it| cluster.signal(it, signal)));
    // A node that has just restarted may not vote yet.
    super::await_every_node(context).await?;
    if kind == Kind::LimpBesideDead {
        let limp = *limps::KINDS.choose(rng).context("there are kinds")?;
        context.note(format!("{} is dead, and {} has {limp}", victims[0].name, victims[1].name));
        cluster.kill(&victims[0]).await?;
        limps::during(context, limp, &victims[1], rng, outlast(context, victims)).await
    } else if rng.random_ratio(1, 3) {
        context.note("they reach only each other");
        let mut others = cluster.nodes();
        others.retain(|other| victims.iter().all(|node| node.name != other.name));
        let links = victims.iter().flat_map(|node| others.iter().map(move |other| (node, other)));
        let lost = Vec::from_iter(links.flat_map(|(node, other)| cuts(node, other, [true; 4])));
        network::partition("outage", &lost).await?;
        outlast(context, victims).await;
        network::heal("outage").await
    } else {
        signal(if rng.random() { Signal::KILL } else { Signal::STOP }).await?;
        outlast(context, victims).await;
        signal(Signal::CONT).await.map(drop)
    }
}

/// A write that only two victims had synced rightly holds a job until one of them returns. The job
/// must then name its object.
async fn outlast(context: &Context<'_>, victims: &[Node]) {
    let names_an_object = async {
        let mut looks = 0;
        while looks < LOOKS_TO_GIVE_UP {
            sleep(LOOK_EVERY).await;
            let is_named = blockers(context).await.iter().any(|it| it.object.is_some());
            looks = (looks + 1) * u32::from(is_named);
        }
    };
    // A zone has one copy of each chunk at most.
    let may_share_groups = victims.iter().any(|node| node.zone != victims[0].zone);
    tokio::select! {
        () = await_job(context, victims) => {}
        () = names_an_object, if may_share_groups => context.tally("outages that hid a chunk", 1),
    }
}
