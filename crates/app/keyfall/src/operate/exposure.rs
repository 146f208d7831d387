//! `keyfall exposure`.

mod late;
mod reads;

use anyhow::Result;
use keyfall_admin::bodies::ExposedVersions;
use keyfall_proto::exposure::ExposedVersion;
use serde::Serialize;

use self::late::Late;
use self::reads::Reads;
use super::Session;
use crate::client::{Api, escaped};
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    tenant: String,
}

#[derive(Serialize)]
pub struct Line {
    #[serde(flatten)]
    version: ExposedVersion,
    /// Whether a client has read it since the leak. `None` if the access log cannot say.
    read: Option<bool>,
}

/// CSV, or with `--json` one object a line.
pub async fn run(args: Args, session: &Session) -> Result<()> {
    const TITLES: &str = "bucket,key,version_id,size,held,modified,deleted,certain,read,late";
    let (out, mut count, mut unknown) = (session.out, 0_u64, 0_u64);
    let show_titles = |count| if count == 0 && !out.json { output::print(TITLES) } else { Ok(()) };
    let show = |line: &Line| {
        show_titles(count)?;
        (count, unknown) = (count + 1, unknown + u64::from(line.read.is_none()));
        out.report(line, || csv(line))
    };
    each_line(&session.api()?, &args.tenant, show).await?;
    show_titles(count)?;
    if unknown > 0 {
        eprintln!(
            "The access log has gaps, so {unknown} may or may not have been read; see `keyfall access-log`."
        );
    }
    eprintln!("{count} object version(s)");
    Ok(())
}

pub async fn each_line(
    api: &Api,
    tenant: &str,
    mut take: impl FnMut(&Line) -> Result<()>,
) -> Result<()> {
    let mut listed = page(api, tenant, "").await?;
    let reads = Reads::find(api, tenant, listed.since).await?;
    let late = if listed.lacks_marks {
        Late::find(api, tenant, listed.job).await?
    } else {
        Late::default()
    };
    loop {
        for mut version in listed.versions {
            version.late |= late.includes(&version)?;
            take(&Line { read: reads.include(&version), version })?;
        }
        let Some(cursor) = listed.next.filter(|_| !output::is_reader_gone()) else { return Ok(()) };
        listed = page(api, tenant, &cursor).await?;
    }
}

async fn page(api: &Api, tenant: &str, cursor: &str) -> Result<ExposedVersions> {
    api.get(&format!("/tenants/{}/exposure?cursor={cursor}", escaped(tenant))).await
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
