//! `keyfall audit`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use keyfall_admin::bodies::{AuditEntries, VerifyAudit};
use keyfall_proto::audit::{AUDIT_GAP, AuditLine, AuditReport};

use super::audit_archive::Verified;
use super::{Session, audit_archive};
use crate::client::{Api, escaped};
use crate::{exit, output};

const DAMAGED: &str = "DAMAGED";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List entries, oldest first. With --json, one object a line
    List {
        /// [default: every tenant, and entries that concern none]
        tenant: Option<String>,
        /// From this archive, and not from the cluster
        #[arg(long, value_name = "DIR")]
        archive: Option<PathBuf>,
    },
    /// Check every chain on every voter, and name an altered or missing entry
    Verify {
        /// Set a damaged copy aside, and fetch a sound one from another voter
        #[arg(long)]
        repair: bool,
        /// Check this archive instead, against what the cluster recorded of it
        #[arg(long, value_name = "DIR", conflicts_with = "repair")]
        archive: Option<PathBuf>,
    },
    /// Move the entries so far to a folder, and free their space. Run on a voter's host
    Archive(audit_archive::Args),
}

pub async fn each_entry(
    api: &Api,
    tenant: Option<&str>,
    mut visit: impl FnMut(AuditLine) -> Result<()>,
) -> Result<()> {
    let filter = tenant.map(|tenant| format!("&tenant={}", escaped(tenant))).unwrap_or_default();
    let mut next = Some(String::new());
    while let Some(cursor) = next.filter(|_| !output::is_reader_gone()) {
        let page: AuditEntries =
            api.get(&format!("/audit?cursor={}{filter}", escaped(&cursor))).await?;
        page.entries.into_iter().try_for_each(&mut visit)?;
        next = page.next;
    }
    Ok(())
}

/// What a listing with this entry may lack.
pub fn gap_in(entry: &AuditLine) -> Option<String> {
    (entry.action == AUDIT_GAP).then(|| {
        format!(
            "The audit may lack entries from before {}, when a key voter went on without all of \
             its own. See the `{AUDIT_GAP}` entries.",
            entry.time
        )
    })
}

pub async fn verify(api: &Api, repair: bool) -> Result<AuditReport> {
    api.post("/audit/verify", &VerifyAudit { repair }).await
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    match command {
        Command::Archive(args) => audit_archive::run(args, session).await,
        Command::List { tenant, archive } => {
            let mut gap = None;
            let print = |entry: AuditLine| {
                gap = gap_in(&entry).or(gap.take());
                out.report(&entry, || line(&entry))
            };
            match archive {
                Some(dir) => audit_archive::each_entry(&dir, tenant.as_deref(), print)?,
                None => each_entry(&session.api()?, tenant.as_deref(), print).await?,
            }
            gap.inspect(|gap| eprintln!("{gap}"));
            Ok(())
        }
        Command::Verify { archive: Some(dir), .. } => {
            let Verified { report, absent, is_only_short } =
                audit_archive::verify(&dir, session).await?;
            out.report(&report, || {
                summary(&report, if is_only_short { "INCOMPLETE" } else { DAMAGED })
            })?;
            ensure!(is_only_short, "the archive is damaged; use another copy of it");
            ensure!(
                report.problems.is_empty(),
                "that folder has only the start of {}, which nothing vouches for. Either the rest was \
                 cut off, or it is a copy of an earlier release's archive from before they were \
                 archived; use a later copy",
                output::list(report.problems.iter().map(|problem| &problem.chain))
            );
            ensure!(
                absent.is_empty(),
                "these archived chains are not in that folder: {}; it may be a copy from before they \
                 were archived, and their `audit-archive` entries say where they went",
                output::list(absent)
            );
            Ok(())
        }
        Command::Verify { repair, .. } => {
            let report = verify(&session.api()?, repair).await?;
            out.report(&report, || summary(&report, DAMAGED))?;
            ensure!(
                report.problems.is_empty(),
                "the audit is damaged. Keep a copy of those nodes' data directories as evidence; \
                 `keyfall audit verify --repair` then restores what another voter still has"
            );
            if !report.unreachable.is_empty() {
                let unchecked = output::list(&report.unreachable);
                return Err(exit::not_safe_yet(format!(
                    "the copies on {unchecked} were not checked; run this again once they can be"
                )));
            }
            Ok(())
        }
    }
}

fn line(entry: &AuditLine) -> String {
    let mut parts = vec![format!("{}  {:20}  {}", entry.time, entry.actor, entry.action)];
    parts.extend(entry.tenant.iter().map(|tenant| format!("tenant={tenant}")));
    parts.extend(entry.version.map(|version| format!("version={version}")));
    parts.extend(entry.purpose.map(|purpose| format!("purpose={}", output::word(&purpose))));
    parts.extend((entry.count != 1).then(|| format!("count={}", entry.count)));
    parts.extend((!entry.detail.is_empty()).then(|| format!("({})", entry.detail)));
    output::plain(&parts.join(" "))
}

fn summary(report: &AuditReport, if_faulty: &str) -> String {
    let AuditReport { chains, entries, checked, unreachable, problems, repaired } = report;
    let verdict = match (problems.is_empty(), unreachable.is_empty()) {
        (true, true) => "intact",
        (true, false) => "intact there, but other voters may have more",
        (false, _) => if_faulty,
    };
    let mut lines = vec![format!(
        "{entries} entries in {chains} chains, checked on {}: {verdict}",
        checked.join(", ")
    )];
    lines.extend(
        unreachable
            .iter()
            .map(|node| format!("Not checked: {node} does not answer, or has yet to catch up")),
    );
    lines.extend(problems.iter().map(|problem| format!("Problem: {problem}")));
    lines.extend(repaired.iter().map(|problem| format!("Repaired: {problem}")));
    lines.join("\n")
}
