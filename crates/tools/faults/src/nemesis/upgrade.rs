//! A cluster of the released binary is upgraded node by node: all but one, back again, and then all.
//!
//! Load and jobs go on throughout, and one job that the released binary began ends under the new one.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::{Kind, during, recover, refusal};
use crate::cluster::{Node, Role};
use crate::context::Context;
use crate::jobs::{Destroyed, SideJob, await_sweep_of_every_tenant};
use crate::report::Problem;

/// Longer than a lease, so that control sees the node as down.
const LAST_NODE_DOWN: Duration = Duration::from_secs(8);
const UPGRADE: &str = "upgrade";
const DOWNGRADE: &str = "downgrade";

/// Whether these faults are one node's change of release, which must cost other nodes no request.
pub fn is_one_step(faults: &str) -> bool {
    !faults.contains('+') && [UPGRADE, DOWNGRADE].iter().any(|label| faults.starts_with(label))
}

struct Upgrade<'a> {
    context: &'a Context<'a>,
    released: &'a Path,
    released_format: u64,
    rng: SmallRng,
}

/// Returns what the job that spans the upgrade destroyed.
pub async fn run(context: &Context<'_>, released: &Path) -> Result<Destroyed> {
    let (rng, released_format) =
        (SmallRng::seed_from_u64(context.round.seed), context.format().await?);
    let mut upgrade = Upgrade { context, released, released_format, rng };
    let incarnations_before = incarnations(context).await?;
    await_sweep_of_every_tenant(context).await;
    let mut job = SideJob::prepare(context, &mut upgrade.rng).await?;
    job.revoke_while_paused().await?;

    upgrade.nearly_and_back().await?;
    job.read().await?;
    upgrade.wholly().await?;
    job.read().await?;
    let destroyed = job.finish().await?;
    await_sweep_of_every_tenant(context).await;

    for role in [Role::Storage, Role::Key] {
        let nodes = context.cluster.nodes_of(role);
        let node = nodes.choose(&mut upgrade.rng).context("a role has no node")?;
        let attempt = refusal::wrong_binary(context, node);
        during(context, Kind::Stop, "released binary", std::slice::from_ref(node), attempt).await?;
    }
    // A node that took its files for damaged ones would be refilled by the others, unnoticed.
    let incarnations = incarnations(context).await?;
    if incarnations != incarnations_before {
        let detail = format!("incarnations went from {incarnations_before:?} to {incarnations:?}");
        context.find(Problem::BadUpgrade, detail);
    }
    context.tally("upgrades", 1);
    Ok(destroyed)
}

impl Upgrade<'_> {
    async fn nearly_and_back(&mut self) -> Result<()> {
        let (context, mut nodes) = (self.context, self.shuffled_nodes());
        let last = nodes.pop().context("there are no nodes")?;
        self.roll(&nodes, UPGRADE, &context.round.keyfall).await?;
        let absence = async {
            context.cluster.kill(&last).await?;
            sleep(LAST_NODE_DOWN).await;
            recover(context, &last, Kind::Kill).await
        };
        during(context, Kind::Kill, "kill", std::slice::from_ref(&last), absence).await?;
        await_sweep_of_every_tenant(context).await;
        self.confirm_released_format().await?;
        nodes.shuffle(&mut self.rng);
        self.roll(&nodes, DOWNGRADE, self.released).await
    }

    /// This time the operator upgrades their own binary first.
    async fn wholly(&mut self) -> Result<()> {
        let (context, nodes) = (self.context, self.shuffled_nodes());
        context.cluster.cli.install(&context.round.keyfall);
        self.roll(&nodes, UPGRADE, &context.round.keyfall).await?;
        let has_risen = async || {
            let format = context.format().await?;
            ensure!(format > self.released_format, "it is {format}");
            Ok(())
        };
        context.eventually("the cluster's format to rise", has_risen).await?;
        context.note("the cluster's format has risen");
        Ok(())
    }

    async fn roll(&mut self, nodes: &[Node], label: &str, binary: &Path) -> Result<()> {
        let (context, cluster) = (self.context, self.context.cluster);
        for node in nodes {
            ensure!(!context.winding_down.is_cancelled(), "the round has ended");
            self.confirm_released_format().await?;
            let crashes = self.rng.random_bool(0.25);
            let restart = async {
                if crashes { cluster.kill(node).await } else { cluster.stop(node).await }?;
                cluster.install(node, binary);
                recover(context, node, Kind::Stop).await
            };
            let kind = if crashes { Kind::Kill } else { Kind::Stop };
            during(context, kind, label, std::slice::from_ref(node), restart).await?;
            sleep(Duration::from_millis(self.rng.random_range(200..3000))).await;
        }
        Ok(())
    }

    async fn confirm_released_format(&self) -> Result<()> {
        let format = self.context.format().await?;
        if format != self.released_format {
            let detail = format!("the format is {format} while a node runs the released binary");
            self.context.find(Problem::BadUpgrade, detail);
        }
        Ok(())
    }

    fn shuffled_nodes(&mut self) -> Vec<Node> {
        let mut nodes = self.context.cluster.nodes();
        nodes.shuffle(&mut self.rng);
        nodes
    }
}

async fn incarnations(context: &Context<'_>) -> Result<BTreeMap<String, u64>> {
    let members = context.eventually("`node list`", async || context.cluster.members().await);
    Ok(members.await?.into_iter().map(|member| (member.name, member.incarnation)).collect())
}
