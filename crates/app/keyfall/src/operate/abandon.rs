//! `keyfall node abandon`: giving up dead nodes for good.

use std::time::Duration;

use anyhow::{Result, bail};
use keyfall_admin::bodies::AbandonNodes;
use keyfall_proto::operator::{Abandonment, NodeInfo, NodeState};
use keyfall_proto::view::NodeKind;
use tokio::time::{Instant, sleep};

use super::Session;
use super::blockers::not_safe_yet;
use crate::client::Api;
use crate::output;
use crate::setup::attestation::attest_departure;

/// The voters elect a leader within seconds of the order.
const LEADER_PATIENCE: Duration = Duration::from_mins(1);
const EVICTION_PATIENCE: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Storage nodes or key nodes that are down
    #[arg(value_name = "NAME", required_unless_present = "zones")]
    names: Vec<String>,
    /// Every node of this zone
    #[arg(long = "zone", value_name = "ZONE")]
    zones: Vec<String>,
    /// Only say what may be lost
    #[arg(long)]
    dry_run: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let api = session.api()?;
    api.prefer_ready().await;
    let done = if args.dry_run { args.send(&api, true).await } else { args.order(&api).await };
    let done = session.naming_blockers("abandoning those nodes", done)?;
    if !args.dry_run {
        attest_former_voters(&api, &done, session).await;
    }
    session.out.report(&done, || {
        if args.dry_run {
            return consequences(&done);
        }
        format!(
            "Abandoned: {}. `keyfall node list` shows what is left to move.",
            output::plain(&done.nodes.join(", "))
        )
    })
}

/// Control evicts an abandoned voter as soon as the others have all its keys and its audit.
async fn attest_former_voters(api: &Api, done: &Abandonment, session: &Session) {
    let give_up_at = Instant::now() + EVICTION_PATIENCE;
    while Instant::now() < give_up_at {
        let Ok(mut nodes) = api.get::<Vec<NodeInfo>>("/nodes").await else { break };
        nodes.retain(|node| node.kind != NodeKind::Storage && done.nodes.contains(&node.name));
        if nodes.is_empty() {
            return;
        } else if nodes.iter().all(|node| node.state == NodeState::Evicted) {
            return attest_departure(session).await;
        }
        sleep(ASK_EVERY).await;
    }
    eprintln!(
        "An abandoned voter's identity can still sign certificates. Once `keyfall node list` shows \
         it as evicted, run `keyfall pki attest --dir D` with the cluster's folder."
    );
}

impl Args {
    async fn send(&self, api: &Api, dry_run: bool) -> Result<Abandonment> {
        let (nodes, zones) = (self.names.clone(), self.zones.clone());
        let is_cut_off = |answer: &Result<Abandonment>| {
            not_safe_yet(answer)
                .is_some_and(|it| it.blockers.iter().any(|it| it.kind == "no-quorum"))
        };
        api.post_to_any("/nodes/abandon", &AbandonNodes { nodes, zones, dry_run }, is_cut_off).await
    }

    /// Without a leader only key voters can be given up, so the rest take a second order.
    async fn order(&self, api: &Api) -> Result<Abandonment> {
        let mut plan = self.send(api, true).await?;
        self.confirm(&plan)?;
        if !plan.has_leader {
            self.send(api, false).await?;
            eprintln!(
                "Abandoned for good, whatever follows: {}. The other voting key nodes are electing a leader.",
                output::plain(&plan.nodes.join(", "))
            );
            let told = std::mem::replace(&mut plan, self.plan_under_leader(api).await?);
            if plan.nodes != told.nodes {
                self.confirm(&plan)?;
            }
        }
        let done = self.send(api, false).await?;
        if !done.has_leader || !done.nodes_left.is_empty() {
            bail!("control lost its leader before the order was complete; give it again");
        }
        Ok(done)
    }

    async fn plan_under_leader(&self, api: &Api) -> Result<Abandonment> {
        let give_up_at = Instant::now() + LEADER_PATIENCE;
        while Instant::now() < give_up_at {
            let plan = self.send(api, true).await?;
            if plan.has_leader {
                return Ok(plan);
            }
            sleep(ASK_EVERY).await;
        }
        bail!("control still has no leader; see `keyfall status`")
    }

    fn confirm(&self, plan: &Abandonment) -> Result<()> {
        eprintln!("{}", consequences(plan));
        output::confirm(
            self.yes,
            "If any of them can be started, do that instead: it loses nothing.",
        )
    }
}

fn consequences(plan: &Abandonment) -> String {
    let mut lines = vec![format!("This gives up {} for good.", plan.nodes.join(", "))];
    lines.extend((!plan.may_be_lost.is_empty()).then(|| "What may be lost:".into()));
    lines.extend(plan.may_be_lost.iter().map(|loss| format!("  {loss}")));
    if !plan.nodes_left.is_empty() {
        let left = plan.nodes_left.join(", ");
        lines.push(format!("Only once control has a leader can it say what is lost with {left}."));
    }
    Vec::from_iter(lines.iter().map(|line| output::plain(line))).join("\n")
}
