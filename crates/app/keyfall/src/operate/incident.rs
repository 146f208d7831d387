//! `keyfall incident`: the whole answer to a theft. The cluster keeps the steps; this only shows them.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keyfall_admin::bodies::{Done, ErrorCode, NewIncident, WaiveSteps};
use keyfall_proto::operator::{IncidentReport, StepState, StolenKind};
use keyfall_proto::view::TheftStep;
use keyfall_types::Timestamp;
use tokio::time::{Instant, sleep};

use super::{Session, patiently};
use crate::client::{Api, Refused};
use crate::exit;
use crate::output::{self, Output};
use crate::setup::ClusterDir;

/// A node that has just stopped may seem to be needed until its lease has run out.
const WAITING_PATIENCE: Duration = Duration::from_secs(15);
const RUNNING_PATIENCE: Duration = Duration::from_mins(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Report a theft. Returns once the thief is shut out and the stolen keys are revoked, or exits 3
    Open(OpenArgs),
    /// Show an incident's steps, and what you must do for each
    Show {
        /// [default: the newest]
        number: Option<u64>,
    },
    /// List the incidents
    List,
    /// End steps undone. The audit and the evidence record that
    Waive {
        #[arg(value_name = "STEP", required = true, value_parser = parse_step)]
        steps: Vec<TheftStep>,
        /// [default: the newest]
        #[arg(long, value_name = "NUMBER")]
        incident: Option<u64>,
        /// Why they may stay undone
        #[arg(long, value_name = "TEXT")]
        reason: String,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("stolen").required(true)))]
pub struct OpenArgs {
    /// A key node was stolen or taken over, or its files and root key were copied
    #[arg(long, value_name = "NAME", group = "stolen")]
    key_node: Option<String>,
    /// A storage node was stolen or taken over
    #[arg(long, value_name = "NAME", group = "stolen")]
    storage_node: Option<String>,
    /// A backup and its key were stolen. Give its place from `keyfall backup list`
    #[arg(long, value_name = "PLACE", group = "stolen")]
    backup: Option<String>,
    /// Why, such as a ticket's number. It goes into the audit and the certificates
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// The earliest time of the theft, or how long ago
    #[arg(long, value_name = "TIME", value_parser = super::parse_past_time)]
    leaked_at: Option<Timestamp>,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

fn parse_step(text: &str) -> Result<TheftStep, serde_json::Error> {
    serde_json::from_value(text.into())
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    match command {
        Command::Open(args) => open(&api, args, session).await,
        Command::Show { number } => report(&find(&api, number).await?, out),
        Command::List => {
            let all = list(&api).await?;
            let row = |it: &IncidentReport| {
                let (number, closed) = (it.number.to_string(), output::list(it.closed_at));
                [
                    number,
                    output::word(&it.stolen),
                    it.name.clone(),
                    it.opened_at.to_string(),
                    closed,
                ]
            };
            out.report(&all, || {
                output::table(["NUMBER", "STOLEN", "NAME", "OPENED", "CLOSED"], all.iter().map(row))
            })
        }
        Command::Waive { steps, incident, reason, yes } => {
            let incident = find(&api, incident).await?.number;
            let mut effect =
                format!("This leaves {} undone in incident {incident}.", output::list(&steps));
            if steps.contains(&TheftStep::ShutOut) {
                effect +=
                    " The node still counts as stolen, but gets new keys until it is evicted.";
            }
            output::confirm(yes, &effect)?;
            let _: Done =
                api.post("/incidents/waive", &WaiveSteps { incident, steps, reason }).await?;
            report(&find(&api, Some(incident)).await?, out)
        }
    }
}

pub async fn list(api: &Api) -> Result<Vec<IncidentReport>> {
    api.get("/incidents").await
}

async fn find(api: &Api, number: Option<u64>) -> Result<IncidentReport> {
    let found =
        list(api).await?.into_iter().rfind(|it| number.is_none_or(|wanted| wanted == it.number));
    found.context("there is no such incident; see `keyfall incident list`")
}

async fn open(api: &Api, args: OpenArgs, session: &Session) -> Result<()> {
    const REWRITES: &str = "revokes every tenant's key, and rewrites all data. Clients carry on";
    let OpenArgs { key_node, storage_node, backup, reason, leaked_at, yes } = args;
    let (stolen, name, effect) = match (key_node, storage_node, backup) {
        (Some(name), ..) => (StolenKind::KeyNode, name, format!("evicts it for good, {REWRITES}")),
        (_, Some(name), _) => (StolenKind::StorageNode, name, "evicts it. Clients carry on".into()),
        (.., place) => (StolenKind::Backup, place.unwrap_or_default(), REWRITES.into()),
    };
    output::confirm(
        yes,
        &format!("This reports {} as stolen, and {effect}.", output::plain(&name)),
    )?;
    if stolen == StolenKind::KeyNode {
        api.avoid(&name).await;
    }
    let theft = NewIncident { stolen, name, reason, leaked_at };
    let order = async || api.post("/incidents", &theft).await;
    let opened = super::node::even_if_never_started(api, &theft.name, session, order).await;
    let mut incident: IncidentReport = session.naming_blockers("the incident", opened)?;
    let (number, began) = (incident.number, Instant::now());
    eprintln!("Incident {number} is open. The cluster goes on with it if you interrupt this.");
    if let Some(folder) = session.cluster_folder().filter(|_| incident.missing_node.is_some()) {
        let noted = ClusterDir::open_to_change(&folder)
            .and_then(|cluster| cluster.note_stolen_nodes(std::slice::from_ref(&incident)));
        if let Err(why) = noted {
            eprintln!(
                "The cluster's folder learns of this only with `keyfall pki new-ca`: {why:#}"
            );
        }
    }
    while !incident.contained {
        let is_waiting = incident.steps[0].state == StepState::Waiting;
        if began.elapsed() > if is_waiting { WAITING_PATIENCE } else { RUNNING_PATIENCE } {
            report(&incident, session.out)?;
            return Err(exit::not_safe_yet(
                "THE THEFT IS NOT CONTAINED YET. Follow the first open step, and the cluster goes on by itself",
            ));
        }
        sleep(LOOK_EVERY).await;
        incident = patiently(async || find(api, Some(number)).await).await?;
    }
    if stolen == StolenKind::KeyNode {
        eprintln!("The theft is contained. The CA now attests the certificates so far.");
        crate::setup::attestation::attest_departure(session).await;
    }
    report(&incident, session.out)?;
    api.check_lasting()?;
    if let Some(time) =
        leaked_at.filter(|time| incident.leaked_at.is_none_or(|known| *time < known))
    {
        bail!(
            "the theft is contained, but incident {number} was open already, and did not take this --leaked-at. \
             For lists of what was read since then, run `keyfall reprotect --all --again --leaked-at {time}`"
        );
    }
    Ok(())
}

fn report(incident: &IncidentReport, out: Output) -> Result<()> {
    out.report(incident, || {
        let IncidentReport { number, name, opened_at, opened_by, .. } = incident;
        let state = incident
            .closed_at
            .map_or("It is OPEN".into(), |time| format!("It was closed at {time}"));
        let head = format!(
            "Incident {number}: {name} was stolen, as {opened_by} reported at {opened_at}. {state}."
        );
        let steps = (1..).zip(&incident.steps).map(|(nth, step)| {
            format!(
                "\n\n{nth}. {}: {}\n   {}",
                step.name,
                output::word(&step.state),
                output::plain(&step.advice)
            )
        });
        output::plain(&head) + &String::from_iter(steps)
    })
}

/// Saves every incident in a folder of evidence. Returns the caveats.
pub(super) async fn export(api: &Api, dir: &Path) -> Result<Vec<String>> {
    let all = match list(api).await {
        // A key node of the previous release shows a tenant's token none.
        Err(error)
            if error.downcast_ref().is_some_and(|Refused(it)| it.code == ErrorCode::Forbidden) =>
        {
            return Ok(vec![
                "Incidents are left out, since this token may not see them yet.".into(),
            ]);
        }
        all => all?,
    };
    if !all.is_empty() {
        std::fs::write(dir.join("incidents.json"), serde_json::to_vec_pretty(&all)?)?;
    }
    let undone = all.iter().flat_map(|incident| {
        let steps = incident.steps.iter().filter(|step| step.state != StepState::Done);
        steps.map(|it| {
            format!(
                "The step {} of incident {} is {}.",
                it.name,
                incident.number,
                output::word(&it.state)
            )
        })
    });
    let thefts = all.iter().map(|IncidentReport { number, name, opened_at, .. }| {
        format!("Incident {number}: {name} was reported as STOLEN at {opened_at}.")
    });
    Ok(thefts.chain(undone).collect())
}
