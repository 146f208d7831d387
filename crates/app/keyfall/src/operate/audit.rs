//! `keyfall audit`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use keyfall_admin::bodies::{AuditEntries, VerifyAudit};
use keyfall_proto::audit::{AuditLine, AuditReport};

use super::{Session, audit_archive};
use crate::client::{Api, escaped};
use crate::{exit, output};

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

pub async fn verify(api: &Api, repair: bool) -> Result<AuditReport> {
    api.post("/audit/verify", &VerifyAudit { repair }).await
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    let print = |entry: AuditLine| out.report(&entry, || line(&entry));
    match command {
        Command::Archive(args) => audit_archive::run(args, session).await,
        Command::List { tenant, archive: Some(dir) } => {
            audit_archive::each_entry(&dir, tenant.as_deref(), print)
        }
        Command::List { tenant, .. } => each_entry(&session.api()?, tenant.as_deref(), print).await,
        Command::Verify { archive: Some(dir), .. } => {
            let (report, absent) = audit_archive::verify(&dir, session).await?;
            out.report(&report, || summary(&report))?;
            ensure!(report.problems.is_empty(), "the archive is damaged; use another copy of it");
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
            out.report(&report, || summary(&report))?;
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

fn summary(report: &AuditReport) -> String {
    let AuditReport { chains, entries, checked, unreachable, problems, repaired } = report;
    let verdict = if problems.is_empty() { "intact" } else { "DAMAGED" };
    let mut lines = vec![format!(
        "{entries} entries in {chains} chains, checked on {}: {verdict}",
        checked.join(", ")
    )];
    lines.extend(
        unreachable
            .iter()
            .map(|node| format!("Not checked: {node} does not answer, or has no room to catch up")),
    );
    lines.extend(problems.iter().map(|problem| format!("Problem: {problem}")));
    lines.extend(repaired.iter().map(|problem| format!("Repaired: {problem}")));
    lines.join("\n")
}
