//! `keyfall exposure`.

use anyhow::Result;
use keyfall_admin::bodies::ExposedVersions;
use keyfall_proto::exposure::ExposedVersion;

use super::Session;
use crate::client::escaped;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    tenant: String,
}

/// CSV, or with `--json` one object a line.
pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    let (mut next, mut count) = (Some(String::new()), 0_u64);
    while let Some(cursor) = next.filter(|_| !output::is_reader_gone()) {
        let path = format!("/tenants/{}/exposure?cursor={cursor}", escaped(&args.tenant));
        let page: ExposedVersions = api.get(&path).await?;
        if cursor.is_empty() && !out.json {
            output::print("bucket,key,version_id,size,held,modified,deleted,certain")?;
        }
        page.versions.iter().try_for_each(|version| out.report(version, || csv(version)))?;
        (next, count) = (page.next, count + page.versions.len() as u64);
    }
    eprintln!("{count} object version(s)");
    Ok(())
}

fn csv(version: &ExposedVersion) -> String {
    let ExposedVersion { bucket, key, version_id, size, held, modified, deleted, certain } =
        version;
    let [bucket, key, version_id] = [bucket, key, version_id].map(|text| cell(text));
    format!("{bucket},{key},{version_id},{size},{held},{modified},{deleted},{certain}")
}

/// A name is a tenant's text, which neither a terminal nor a spreadsheet may run.
fn cell(text: &str) -> String {
    let guard = if text.trim_start().starts_with(['=', '+', '-', '@', '\'']) { "'" } else { "" };
    format!("\"{guard}{}\"", output::plain(text).replace('"', "\"\""))
}
