//! Which fault comes when.
//!
//! A lane causes one fault at a time, and waits until its node has recovered. The lanes together never
//! touch more than a minority of the storage nodes or of the key nodes, nor destroy more than one disk
//! of each kind before the cluster has made up for it.

mod commands;
mod containment;
mod deletion;
mod inject;
mod kind;
mod limps;
mod outages;
mod refusal;
mod sick;
mod slips;
mod thefts;
pub mod upgrade;

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::ValueEnum;
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::sync::RwLock;
use tokio::time::sleep;

pub use kind::{Family, Kind};

use crate::cluster::{Node, Role};
use crate::context::Context;
use crate::fault_log::Fault;
use crate::history::now_us;

/// Of each role. Three new key nodes may replace all the founders.
const MAX_ADDED_NODES: usize = 3;
const SINGLE_DISKS: &str = "single disks with a fault";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Overlap {
    /// One fault at a time
    None,
    /// A storage node and a key node at a time
    Roles,
    /// Also a second storage node and a key node without a vote, which keep their disks
    Minority,
}

struct Lane<'a> {
    context: &'a Context<'a>,
    roles: Vec<Role>,
    kinds: Vec<Kind>,
    rng: SmallRng,
}

/// Causes faults until the round winds down, and returns with all of them healed.
pub async fn run(context: &Context<'_>, overlap: Overlap, kinds: &[Kind]) {
    let is_present = |role: &Role| !context.cluster.nodes_of(*role).is_empty();
    let lane = |number: u64, roles: &[Role], allows: fn(Kind) -> bool| {
        let kinds = kinds.iter().copied().filter(|kind| allows(*kind)).collect();
        Lane {
            context,
            roles: roles.iter().copied().filter(is_present).collect(),
            kinds,
            rng: SmallRng::seed_from_u64(context.round.seed.wrapping_mul(8).wrapping_add(number)),
        }
    };
    let mut lanes = match overlap {
        Overlap::None => vec![lane(0, &[Role::Storage, Role::Key, Role::Learner], |_| true)],
        _ => vec![
            lane(0, &[Role::Storage], |_| true),
            lane(1, &[Role::Key, Role::Learner], |_| true),
        ],
    };
    if overlap == Overlap::Minority {
        lanes.push(lane(2, &[Role::Storage], Kind::is_passing));
        lanes.push(lane(3, &[Role::Learner], Kind::is_passing));
    }
    lanes.retain(|lane| !lane.roles.is_empty());
    let whole_cluster = RwLock::new(());
    join_all(lanes.into_iter().map(|lane| lane.run(&whole_cluster))).await;
}

/// Returns once a fault has befallen a single disk, or at once if none can. On a slow machine, the
/// faults of whole nodes could otherwise take up a short round.
pub async fn await_fault_of_one_disk(context: &Context<'_>) {
    let options = &context.round.options;
    let can_strike =
        |kind: &Kind| kind.applies_to(Role::Storage) && kind.chance_of_one_disk() > 0.0;
    let is_due = options.disks > 1 && options.kinds().iter().any(can_strike);
    while is_due && !context.report.lock().covered.contains_key(SINGLE_DISKS) {
        sleep(Duration::from_millis(100)).await;
    }
}

impl Lane<'_> {
    async fn run(mut self, whole_cluster: &RwLock<()>) {
        let context = self.context;
        loop {
            let calm = sleep(Duration::from_millis(self.rng.random_range(200..3000)));
            if context.winding_down.run_until_cancelled(calm).await.is_none() {
                return;
            }
            let role = *self.roles.choose(&mut self.rng).unwrap_or(&Role::Storage);
            let Some(kind) = self.draw_kind(role) else { continue };
            let _turn = match kind.comes_alone() {
                true => (Some(whole_cluster.write().await), None),
                false => (None, Some(whole_cluster.read().await)),
            };
            if context.winding_down.is_cancelled() {
                return;
            }
            if let Err(error) = self.cause(kind, role).await {
                context.give_up(format!("{error:#}")).await;
            }
        }
    }

    fn draw_kind(&mut self, role: Role) -> Option<Kind> {
        let options = &self.context.round.options;
        let founders = match role {
            Role::Storage => options.nodes,
            Role::Key => options.key_nodes,
            Role::Learner => options.key_learners,
        };
        let so_far = self.context.cluster.nodes_ever().iter().filter(|it| it.role == role).count();
        let may_grow = so_far < usize::from(founders) + MAX_ADDED_NODES;
        let weight = |kind: &Kind| {
            kind.weight()
                * u32::from(
                    kind.applies_to(role)
                        && (may_grow || !(*kind == Kind::Grow || kind.replaces_key_node())),
                )
        };
        self.kinds.choose_weighted(&mut self.rng, weight).ok().copied()
    }

    fn draw_victims(&mut self, kind: Kind, role: Role) -> Vec<Node> {
        let (context, rng) = (self.context, &mut self.rng);
        let mut free = context.cluster.nodes_of(role);
        free.retain(|node| !context.was_hit(node, now_us(), |_| true));
        free.shuffle(rng);
        free.truncate(match kind {
            Kind::RestartAll | Kind::KillBesideDead | Kind::PowerCut | Kind::AllClocks => {
                return context.cluster.nodes();
            }
            Kind::FullDisks => free.len(),
            Kind::MissingMounts => rng.random_range(free.len() / 2 + 1..=free.len()),
            Kind::StalePair | Kind::KillPair | Kind::TwoDown | Kind::LimpBesideDead => 2,
            Kind::ZoneDown => {
                let is_there = |node: &Node| free.first().is_some_and(|it| it.zone == node.zone);
                return context.cluster.nodes().into_iter().filter(is_there).collect();
            }
            Kind::StaleTrio | Kind::HastyEviction => 3,
            _ => 1,
        });
        if kind == Kind::CutLink {
            let others = context.cluster.nodes().into_iter();
            let other =
                others.filter(|other| free.iter().all(|node| node.name != other.name)).choose(rng);
            free.extend(other);
        }
        free
    }

    async fn cause(&mut self, kind: Kind, role: Role) -> Result<()> {
        let (context, mut victims) = (self.context, self.draw_victims(kind, role));
        // Most depends on control's leader, and chance alone would seldom pick it.
        if (kind == Kind::CutLink || kind.family() == Family::Sickness && role == Role::Key)
            && self.rng.random_bool(0.4)
            && let Some(leader) = context.cluster.leader().await
            && victims.iter().all(|node| node.name != leader.name)
        {
            victims.pop();
            victims.push(leader);
        }
        if victims.is_empty() {
            // Another lane has the only learner.
            return Ok(());
        }
        for victim in &mut victims {
            let mut disks = victim.disks();
            if disks.len() > 1 && self.rng.random_bool(kind.chance_of_one_disk()) {
                *victim = disks.swap_remove(self.rng.random_range(0..disks.len()));
                context.tally(SINGLE_DISKS, 1);
            }
        }
        let nodes = match kind {
            Kind::Grow | Kind::Commands => Vec::new(),
            _ => victims.clone(),
        };
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let suffer = async {
            let added = inject::inject(context, kind, &victims, &mut rng).await?;
            context.note(format!("healed {kind}"));
            let recovering = if added.is_empty() { &nodes } else { &added };
            try_join_all(recovering.iter().map(|node| recover(context, node, kind))).await.map(drop)
        };
        during(context, kind, &kind.to_string(), &nodes, suffer).await?;
        if role == Role::Learner {
            context.tally("faults of learners", 1);
        }
        Ok(())
    }
}

/// Logs a fault as in force on `nodes` until `suffer`, which includes their recovery, has ended.
async fn during(
    context: &Context<'_>,
    kind: Kind,
    label: &str,
    nodes: &[Node],
    suffer: impl Future<Output = Result<()>>,
) -> Result<()> {
    let names: Vec<String> = nodes.iter().map(Node::full_name).collect();
    let title = format!("{label} of {}", names.join(" "));
    context.note(format!("begin {title}"));
    // The clients of a node that must serve on count as those of a healthy node.
    let serves_on =
        |node: &Node| kind == Kind::Drain || node.is_further_disk() && kind.spares_process();
    let suffering = nodes.iter().filter(|node| !serves_on(node));
    let fault = Fault {
        kind: match nodes {
            [node] => format!("{label} {:?}", node.role).to_lowercase(),
            _ => label.into(),
        },
        nodes: names,
        endpoints: suffering.filter_map(|node| node.s3_url.clone()).collect(),
        from_us: now_us(),
        until_us: u64::MAX,
    };
    let index = {
        let mut faults = context.faults.lock();
        faults.push((kind, fault));
        faults.len() - 1
    };
    suffer.await.with_context(|| title.clone())?;
    context.note(format!("recovered from {title}"));
    context.faults.lock()[index].1.until_us = now_us();
    *context.report.lock().faults.entry(label.into()).or_default() += 1;
    Ok(())
}

/// Returns once every node serves, and holds all that it should.
pub async fn await_every_node(context: &Context<'_>) -> Result<()> {
    let nodes = context.cluster.nodes();
    try_join_all(nodes.iter().map(|node| recover(context, node, Kind::EmptyDisk))).await.map(drop)
}

/// Starts the node as a service manager would, and waits until it has caught up.
async fn recover(context: &Context<'_>, node: &Node, kind: Kind) -> Result<()> {
    let (cluster, revoked) = (context.cluster, context.revoked.lock().clone());
    let attempt = async || {
        cluster.start(node).await?;
        cluster.confirm_ready(node).await?;
        if let Some(url) = &node.s3_url {
            ensure!(context.recorder.is_served_by(url).await, "it does not serve S3");
        }
        for member in cluster.membership(&node.whole()).await?.disks() {
            ensure!(
                member.up && member.state == "member" && (member.settled || !kind.unsettles()),
                "it is {member:?}"
            );
        }
        Ok(())
    };
    context.eventually(&format!("{} to recover", node.name), attempt).await?;
    if kind.brings_back_data() && node.role == Role::Storage {
        let is_purged = async || {
            let mut holdings = cluster.holdings(node).await?;
            holdings
                .retain(|holding| revoked.contains(&(holding.tenant.clone(), holding.key_version)));
            ensure!(holdings.is_empty(), "it holds {holdings:?}");
            Ok(())
        };
        context.eventually(&format!("{} to purge its old disk", node.name), is_purged).await?;
    }
    Ok(())
}

/// Starts any node that has ended with no fault in force on it, as a service manager would.
pub async fn supervise(context: &Context<'_>) {
    loop {
        sleep(Duration::from_secs(1)).await;
        let since_us = now_us();
        for process in context
            .cluster
            .processes()
            .await
            .into_iter()
            .flatten()
            .filter(|process| process.pid.is_none())
        {
            let node = context.cluster.nodes().into_iter().find(|node| node.name == process.name);
            if !context.is_restoring.load(Ordering::Relaxed)
                && let Some(node) =
                    node.filter(|node| !context.was_hit(node, since_us, |kind| kind != Kind::Drain))
            {
                context.report.lock().restarts += 1;
                context.note(format!(
                    "{} ended by itself; starting it: {:?}",
                    node.name,
                    context.cluster.start(&node).await.map_err(|error| error.to_string())
                ));
            }
        }
    }
}
