//! `keyfall node`: membership.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keyfall_admin::bodies::{ChangeNode, Done, ErrorCode, NodeAction, RebuildRanges, Skipped};
use keyfall_proto::operator::{LostRange, NodeInfo, NodeState};
use keyfall_proto::view::NodeKind;

use super::blockers::describe;
use super::progress::ProgressDisplay;
use super::{Session, patiently};
use crate::client::{Api, Refused, escaped};
use crate::output::{self, bytes};
use crate::setup::{ClusterDir, hosts};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the nodes
    List,
    /// Make the config and identity of new nodes. A node joins the cluster by starting
    Add(hosts::Add),
    /// Note a node's new host, and make it a certificate for that
    Move(hosts::Move),
    /// Print a node's join token, which holds its private keys
    Token(hosts::Token),
    /// Move everything off a running node
    Drain(Change),
    /// Rebuild a lost node's data elsewhere and go on without it. Refused while that would lose data
    Evict {
        #[command(flatten)]
        change: Change,
        /// Let it see new object names until its ranges have moved. Otherwise a range that needs its vote waits
        #[arg(long)]
        share_names: bool,
    },
    /// Give up dead nodes for good, so that nothing waits for them. Says first what may be lost
    Abandon(super::abandon::Args),
    /// Take back a drain or an eviction. An evicted storage node erases its disk before it rejoins.
    /// A node that waits for a lost folder goes on without it, and a stolen one counts as back
    Resume {
        name: String,
        /// Say that no thief has this node. A stolen one needs that after a restore of control
        #[arg(long)]
        not_stolen: bool,
    },
    /// Rebuild the catalog's ranges that have lost most of their disks, from what is left. A last resort
    RebuildRanges {
        /// Only say what may be lost
        #[arg(long)]
        dry_run: bool,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Say that the nodes' clocks are right, so that an earlier spell of slow ones delays no lifecycle rule
    ConfirmClocks {
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Let a restarted node vote without hearing from the other voters. A last resort
    SkipRecovery {
        name: String,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Change {
    /// A node with all its disks, or one disk, such as storage-1/2
    name: String,
    /// Wait until it is finished
    #[arg(long)]
    wait: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    match command {
        Command::Add(args) => hosts::add(args, session).await,
        Command::Move(args) => hosts::move_node(&args, out),
        Command::Token(args) => hosts::token(&args, out),
        Command::List => {
            let nodes = list(&session.api()?).await?;
            out.report(&nodes, || table(&nodes))
        }
        Command::Drain(Change { name, wait, yes }) => {
            let nodes = list(&session.api()?).await?;
            if nodes.iter().any(|node| node.name == name && node.kind != NodeKind::Storage) {
                output::confirm(
                    yes,
                    &format!("{name} is a key node, so this evicts it for good."),
                )?;
            }
            change(&name, NodeAction::Drain, wait, session).await
        }
        Command::Evict { change: args, share_names } => {
            let name = &args.name;
            let (action, names) = match share_names {
                true => (NodeAction::EvictSharingNames, "Until then it sees new object names."),
                false => (
                    NodeAction::Evict,
                    "It gets no new object names, so a range that needs its vote waits.",
                ),
            };
            output::confirm(
                args.yes,
                &format!(
                    "Once its data is rebuilt elsewhere, {name} is out. {names} A storage node that \
                     returns erases its disk, and waits for `keyfall node resume`; a key node cannot return."
                ),
            )?;
            change(name, action, args.wait, session).await?;
            eprintln!(
                "If its machine may be in the wrong hands, run `keyfall incident open`, which has you replace \
                 the CAs, with `keyfall pki new-ca`. Until then its identity and any S3 certificate stay valid."
            );
            Ok(())
        }
        Command::Abandon(args) => super::abandon::run(args, session).await,
        Command::Resume { name, not_stolen } => {
            let action = if not_stolen { NodeAction::ResumeNotStolen } else { NodeAction::Resume };
            change(&name, action, false, session).await
        }
        Command::RebuildRanges { dry_run, yes } => rebuild_ranges(dry_run, yes, session).await,
        Command::ConfirmClocks { yes } => {
            output::confirm(yes, "If the clocks are ahead, lifecycle rules may delete early.")?;
            let done: Done = session.api()?.post("/confirm-clocks", &()).await?;
            out.report(&done, || "Lifecycle rules go by the present clocks.")
        }
        Command::SkipRecovery { name, yes } => {
            output::confirm(
                yes,
                &format!(
                    "If the disk of {name} was restored from an older copy, acknowledged writes may be lost."
                ),
            )?;
            let api = session.api()?;
            api.pin_to(&name).await;
            let skipped: Skipped =
                api.post(&format!("/nodes/{}/skip-recovery", escaped(&name)), &Done {}).await?;
            out.report(&skipped, || match skipped.replicas {
                0 => format!(
                    "{name} was not waiting, or has had this order, so nothing was changed."
                ),
                count => format!("{name} votes again, in {count} Raft group(s)."),
            })
        }
    }
}

async fn rebuild_ranges(dry_run: bool, yes: bool, session: &Session) -> Result<()> {
    let api = session.api()?;
    let lines = |ranges: &[LostRange]| {
        ranges.iter().map(|range| format!("\n  {range}")).collect::<String>()
    };
    let mut ranges: Vec<LostRange> =
        api.post("/rebuild-ranges", &RebuildRanges { dry_run: true }).await?;
    if !dry_run && !ranges.is_empty() {
        let warning = "If any of those disks still exists, put it back instead: it counts for nothing after this.";
        output::confirm(yes, &format!("This rebuilds:{}\n{warning}", lines(&ranges)))?;
        ranges = api.post("/rebuild-ranges", &RebuildRanges { dry_run }).await?;
    }
    session.out.report(&ranges, || match (ranges.is_empty(), dry_run) {
        (true, _) => "No range has lost most of its disks, so nothing was changed.".into(),
        (false, true) => format!("This would rebuild:{}", lines(&ranges)),
        (false, false) => format!("Rebuilt:{}", lines(&ranges)),
    })?;
    let is_whole = dry_run || ranges.iter().all(|range| range.rebuilt_from.is_some());
    ensure!(is_whole, "some ranges have no replica left, and stay unavailable");
    Ok(())
}

async fn list(api: &Api) -> Result<Vec<NodeInfo>> {
    api.get("/nodes").await
}

/// Gives an order that sends a node away. Control knows no node that has never started, so this then
/// takes it from the cluster's folder, and withdraws its join tokens first.
pub(super) async fn even_if_never_started<T>(
    api: &Api,
    name: &str,
    session: &Session,
    order: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    let is_unknown = |Refused(error): &Refused| error.code == ErrorCode::NotFound;
    let unknown = match order().await {
        Err(error) if error.downcast_ref().is_some_and(is_unknown) => error,
        outcome => return outcome,
    };
    let Some(folder) = session.cluster_folder() else {
        bail!(
            "{unknown:#}. For a node that has never started, use an admin config in the cluster's folder"
        );
    };
    let node = ClusterDir::open(&folder)?.inventory.find(name).ok_or(unknown)?.founder();
    let _: Done = api.post("/nodes/withdraw", &node).await?;
    eprintln!("Control had not heard of {name}. Its join tokens are withdrawn.");
    order().await
}

async fn change(name: &str, action: NodeAction, wait: bool, session: &Session) -> Result<()> {
    let api = session.api()?;
    let (route, body) = (format!("/nodes/{}/change", escaped(name)), ChangeNode { action });
    let order = async || api.post(&route, &body).await;
    let changed = match body.action {
        NodeAction::Resume | NodeAction::ResumeNotStolen | NodeAction::Drain => order().await,
        _ => even_if_never_started(&api, name, session, order).await,
    };
    let mut node: NodeInfo =
        session.naming_blockers(&format!("going on without {name}"), changed)?;
    if let Some(waits) = node.blockers.iter().find(|blocker| blocker.kind == "names-withheld") {
        eprintln!("RANGES WAIT for {name}. {}", output::plain(&waits.advice));
    }
    let under_way =
        |node: &NodeInfo| matches!(node.state, NodeState::Draining | NodeState::Evicting);
    let (mut progress, at_first) = (ProgressDisplay::new(), node.groups + node.ranges);
    while wait && under_way(&node) {
        let mut lines =
            vec![format!("{} groups and {} ranges left to move", node.groups, node.ranges)];
        lines.extend(describe(&node.blockers));
        let left = node.groups + node.ranges;
        let (title, state) =
            (format!("{name}: {}", output::word(&node.state)), node.blockers.len().to_string());
        progress.show(&title, (at_first.saturating_sub(left).into(), left.into()), &lines, state);
        progress.pause().await;
        let nodes = patiently(async || list(&api).await).await?;
        let now = nodes.iter().flat_map(NodeInfo::with_disks).find(|now| now.name == node.name);
        node = now.context("the node is gone")?.clone();
        ensure!(
            node.state != NodeState::Member,
            "{name} is a member again: it was resumed or came back"
        );
    }
    drop(progress);
    if node.kind != NodeKind::Storage && node.state == NodeState::Evicted {
        crate::setup::attestation::attest_departure(session).await;
    }
    let next = if under_way(&node) { "; `keyfall node list` shows the progress" } else { "" };
    session.out.report(&node, || format!("{name}: {}{next}", output::word(&node.state)))
}

fn table(nodes: &[NodeInfo]) -> String {
    let row = |n: &NodeInfo| {
        let silence = output::duration(Duration::from_secs(n.silent_s));
        let unfilled = if n.groups_unfilled > 0 {
            format!(" ({} unfilled)", n.groups_unfilled)
        } else {
            String::new()
        };
        let unfilled = match n.copies_missing {
            0 => unfilled,
            missing => format!("{unfilled} ({missing} copies missing)"),
        };
        let of_storage = |cell| if n.kind == NodeKind::Storage { cell } else { String::new() };
        let lacks_disk = n.disks.iter().any(|it| !it.up && it.state == NodeState::Member);
        let settling = n.up && n.state == NodeState::Member && !n.settled && !lacks_disk;
        [
            n.name.clone(),
            if n.name.contains('/') { "disk".into() } else { output::word(&n.kind) },
            n.address.clone(),
            n.zone.clone(),
            output::word(&n.state) + if settling { " (settling)" } else { "" },
            match (n.up, n.troubles.keys().next()) {
                (false, _) if n.blockers.iter().any(|it| it.kind == "folder-waits") => {
                    format!("WAITING {silence}")
                }
                (false, _) => format!("DOWN {silence}"),
                (true, None) if lacks_disk => "LACKS A DISK".into(),
                (true, Some(work)) => format!("TROUBLE: {}", work.name()),
                (true, None) if n.blockers.iter().any(|it| it.kind == "node-limping") => {
                    "LIMPING".into()
                }
                (true, None) => "up".into(),
            },
            of_storage(format!("{}{unfilled}", n.groups)),
            of_storage(bytes(n.stored_bytes)),
            of_storage(bytes(n.free_bytes)),
        ]
    };
    let head = ["NAME", "KIND", "ADDRESS", "ZONE", "STATE", "UP", "GROUPS", "STORED", "FREE"];
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_key(|node| node.kind as u8);
    let entries = || nodes.iter().flat_map(|node| node.with_disks());
    let blockers = entries().filter(|n| n.disks.is_empty()).flat_map(|n| {
        describe(&n.blockers).into_iter().map(|line| format!("\n{} waits: {line}", n.name))
    });
    output::table(head, entries().map(row)) + &blockers.collect::<String>()
}
