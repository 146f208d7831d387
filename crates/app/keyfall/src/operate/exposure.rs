//! `keyfall exposure`.

mod late;

use std::collections::HashSet;

use anyhow::Result;
use keyfall_admin::bodies::ExposedVersions;
use keyfall_proto::audit::{AuditLine, ChainHead};
use keyfall_proto::exposure::ExposedVersion;
use keyfall_proto::operator::KeyInfo;
use keyfall_types::{ChunkId, JobId, KeyVersion};
use serde::Serialize;

use self::late::Late;
use super::{Session, audit, keys, status};
use crate::client::{Api, escaped};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    tenant: String,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    version: ExposedVersion,
    /// Whether the audit has a read of it through the custodian. `None` if its chunks are unknown,
    /// or the entry may be in an archive or lost in a restore.
    read: Option<bool>,
}

/// CSV, or with `--json` one object a line.
pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    let (mut read, mut revocations) = (HashSet::<ChunkId>::new(), HashSet::new());
    let note_reads = |entry: AuditLine| {
        revocations.extend(entry.version.filter(|_| entry.action == "revoke"));
        read.extend(entry.chunks.iter().filter_map(|id| id.parse::<ChunkId>().ok()));
        Ok(())
    };
    audit::each_entry(&api, Some(&args.tenant), note_reads).await?;
    let was_read =
        |ids: &Vec<String>| ids.iter().any(|id| id.parse().is_ok_and(|id| read.contains(&id)));
    let (mut next, mut count) = (Some(String::new()), 0_u64);
    let (mut gap, mut late) = (None, Late::default());
    while let Some(cursor) = next.filter(|_| !output::is_reader_gone()) {
        let page = page(&api, &args.tenant, &cursor).await?;
        if cursor.is_empty() && page.lacks_marks {
            late = Late::find(&api, &args.tenant, page.job).await?;
        }
        if cursor.is_empty() && page.predates_restore {
            gap = Some("Control was restored since the job began, so the audit may lack reads.");
        } else if cursor.is_empty()
            && is_partly_archived(&api, &args.tenant, page.job, &revocations).await?
        {
            gap = Some(
                "The job's reads may be in an archive of the audit; see `keyfall audit list --archive`.",
            );
        }
        if cursor.is_empty() && !out.json {
            output::print("bucket,key,version_id,size,held,modified,deleted,certain,read,late")?;
        }
        (next, count) = (page.next, count + page.versions.len() as u64);
        for mut version in page.versions {
            version.late |= late.includes(&version)?;
            let read = version.chunks.as_ref().map(was_read).or(read.is_empty().then_some(false));
            let line = Line { version, read: read.filter(|read| *read || gap.is_none()) };
            out.report(&line, || csv(&line))?;
        }
    }
    if let Some(gap) = gap {
        eprintln!("{gap}");
    }
    eprintln!("{count} object version(s)");
    Ok(())
}

async fn page(api: &Api, tenant: &str, cursor: &str) -> Result<ExposedVersions> {
    api.get(&format!("/tenants/{}/exposure?cursor={cursor}", escaped(tenant))).await
}

/// Whether an archive was made since the job began. It then took the entry of a revocation.
async fn is_partly_archived(
    api: &Api,
    tenant: &str,
    job: JobId,
    revocations: &HashSet<KeyVersion>,
) -> Result<bool> {
    if api.get::<Vec<ChainHead>>("/audit/archived").await?.is_empty() {
        return Ok(false);
    }
    let status = status::of(api, tenant).await?;
    // After a prune, it is not known which of the earlier revocations were the job's.
    let began = status.started_at.filter(|_| status.job == Some(job)).unwrap_or_default();
    let is_archived =
        |key: &KeyInfo| key.revoked_at >= Some(began) && !revocations.contains(&key.version);
    Ok(keys(api, tenant).await?.iter().any(is_archived))
}

fn csv(Line { version, read }: &Line) -> String {
    let ExposedVersion { bucket, key, version_id, size, held, modified, deleted, certain, .. } =
        version;
    let [bucket, key, version_id] = [bucket, key, version_id].map(|text| cell(text));
    let read = read.map(|read| read.to_string()).unwrap_or_default();
    format!(
        "{bucket},{key},{version_id},{size},{held},{modified},{deleted},{certain},{read},{}",
        version.late
    )
}

/// A name is a tenant's text, which neither a terminal nor a spreadsheet may run.
fn cell(text: &str) -> String {
    let guard = if text.trim_start().starts_with(['=', '+', '-', '@', '\'']) { "'" } else { "" };
    let text = output::plain(&text.replace('\\', r"\\"));
    format!("\"{guard}{}\"", text.replace('"', "\"\""))
}
