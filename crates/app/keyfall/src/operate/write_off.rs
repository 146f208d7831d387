//! `keyfall key write-off`: letting proofs pass over chunks that are already lost.

use anyhow::Result;
use keyfall_admin::bodies::ChunksToWriteOff;
use keyfall_proto::operator::quoted;
use keyfall_proto::write_off::WriteOffReport;

use super::{Session, tenant_name};
use crate::client::{Api, tenant_path};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = tenant_name())]
    tenant: String,
    /// Only search the disks, and say what would be written off
    #[arg(long)]
    dry_run: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(api: &Api, Args { tenant, dry_run, yes }: Args, session: &Session) -> Result<()> {
    let path = tenant_path(&tenant, "/write-off");
    let found: WriteOffReport = session.naming_blockers("the write-off", api.get(&path).await)?;
    if found.chunks.is_empty() {
        return session
            .out
            .report(&found, || format!("No chunk of {} is reported lost.", quoted(&tenant)));
    } else if dry_run {
        return session.out.report(&found, || describe(&found));
    }
    let warning = "Jobs will destroy their keys without these chunks. A copy that turns up after \
                   that CANNOT BE READ. The versions and their locks stay.";
    eprintln!("{}", describe(&found));
    output::confirm(yes, warning)?;
    let body =
        ChunksToWriteOff { chunks: found.chunks.iter().map(|it| it.chunk.clone()).collect() };
    let done = session.naming_blockers("the write-off", api.post(&path, &body).await)?;
    // The answer to a repeated call leaves out what the first call wrote off.
    session.out.report(&WriteOffReport { chunks: found.chunks, ..done }, || {
        format!(
            "Wrote off {} chunk(s). If `keyfall status {}` goes on to name more, run this again.",
            body.chunks.len(),
            quoted(&tenant)
        )
    })
}

fn describe(report: &WriteOffReport) -> String {
    let chunks = report.chunks.iter().map(|it| [it.chunk.clone(), it.object.clone()]);
    let disks = report.disks_outstanding.iter().map(|it| [it.node.clone(), it.reason.clone()]);
    let disks = match report.disks_outstanding.len() {
        0 => "No other disk is known that might have one.".into(),
        _ => format!(
            "These disks were not searched, and might have one:\n{}",
            output::table(["NODE", "WHY"], disks)
        ),
    };
    let chunks = output::table(["CHUNK", "OBJECT"], chunks);
    format!("No member's disk has a sound copy of these chunks:\n{chunks}\n{disks}")
}
