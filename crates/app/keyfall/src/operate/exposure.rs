//! `keyfall exposure`.

pub(super) mod check;
mod late;
mod reads;
mod sections;

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_admin::bodies::ExposedVersions;
use keyfall_proto::exposure::ExposedVersion;
use keyfall_types::JobId;
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use self::check::{Check, Counted};
use self::late::Late;
use self::reads::Reads;
use super::evidence::exists;
use super::{Session, tenant_name};
use crate::client::{Api, tenant_path};
use crate::output::{self, Output};

const USUAL_LINE_BYTES: usize = 320;

#[derive(Clone, clap::Args)]
pub struct Args {
    #[arg(value_parser = tenant_name())]
    pub(super) tenant: String,
    /// The list of the job with this certificate, from `certificate list`. Default: the newest job's
    #[arg(long, value_name = "N")]
    pub(super) serial: Option<u64>,
}

impl Args {
    fn path(&self, cursor: &str) -> String {
        let serial = self.serial.map(|serial| format!("&serial={serial}")).unwrap_or_default();
        tenant_path(&self.tenant, &format!("/exposure?cursor={cursor}{serial}"))
    }
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    version: ExposedVersion,
    /// Whether a client has read it since the leak. `None` if the access log cannot say.
    read: Option<bool>,
}

#[derive(Default)]
pub struct Totals {
    pub versions: u64,
    /// Those of which the access log cannot say whether they were read.
    pub unknown: u64,
}

/// CSV, or with `--json` one object a line.
pub async fn run(args: Args, session: &Session) -> Result<()> {
    const TITLES: &str = "bucket,key,version_id,size,held,modified,deleted,certain,read,late";
    let mut titles = (!session.out.json).then_some(TITLES);
    let show = |lines: &str| {
        titles.take().into_iter().chain(lines.strip_suffix('\n')).try_for_each(output::print)
    };
    let Totals { versions, unknown } = write(&session.api()?, &args, session.out, show).await?;
    if unknown > 0 {
        eprintln!(
            "The access log has gaps, so {unknown} may or may not have been read; see `keyfall access-log`."
        );
    }
    if !output::is_reader_gone() {
        eprintln!("{versions} object version(s)");
    }
    Ok(())
}

/// `None` if no job has left a list.
pub async fn newest_job(api: &Api, tenant: &str) -> Result<Option<JobId>> {
    let first = api.get(&Args { tenant: tenant.into(), serial: None }.path("")).await;
    let mut job = None;
    exists(first.map(|page: ExposedVersions| job = Some(page.job)))?;
    Ok(job)
}

/// Gives `take` the list's lines, many at a time. If they are not what a certificate has hashed, it
/// gets them all the same, and this then fails with [`check::Differs`].
pub async fn write(
    api: &Api,
    list: &Args,
    out: Output,
    mut take: impl FnMut(&str) -> Result<()>,
) -> Result<Totals> {
    /// One long list already keeps all cores busy, and may fill gigabytes of temporary files.
    static LONG_LIST: Mutex<()> = Mutex::const_new(());
    let first: ExposedVersions = api.get(&list.path("")).await?;
    // The previous release names no sections.
    let cursors =
        if first.sections.is_empty() { Vec::from_iter(first.next) } else { first.sections };
    let _turn = if cursors.is_empty() { None } else { Some(LONG_LIST.lock().await) };
    let rest = sections::pages(api, list, cursors, first.since.is_some());
    let reads = Reads::find(api, &list.tenant, first.since).await?;
    let late =
        if first.lacks_marks { Late::find(api, list, first.job).await? } else { Late::default() };
    let marks = Arc::new(Marks { reads, late, out });
    let rest = rest.map(|page| {
        let marks = marks.clone();
        let rendering = spawn_blocking(move || marks.render(page?.unpack()?));
        async { rendering.await? }
    });
    let first_page = stream::iter([marks.render(first.versions)]);
    let mut pages = std::pin::pin!(first_page.chain(rest.buffered(check::cores())));
    let (mut totals, mut check) = (Totals::default(), first.parts.map(Check::against));
    while let Some(page) = pages.try_next().await? {
        take(&page.lines)?;
        if output::is_reader_gone() {
            return Ok(totals);
        }
        check.iter_mut().for_each(|check| check.add(&page.counted));
        totals.versions += page.totals.versions;
        totals.unknown += page.totals.unknown;
    }
    check.map_or(Ok(()), Check::finish)?;
    Ok(totals)
}

/// What turns a page into lines.
struct Marks {
    reads: Reads,
    late: Late,
    out: Output,
}

struct Rendered {
    lines: String,
    counted: Counted,
    totals: Totals,
}

impl Marks {
    fn render(&self, versions: Vec<ExposedVersion>) -> Result<Rendered> {
        let (mut lines, mut counted, mut totals) = (
            Vec::with_capacity(versions.len() * USUAL_LINE_BYTES),
            Counted::default(),
            Totals::default(),
        );
        for mut version in versions {
            version.late |= self.late.includes(&version)?;
            counted.add(&version);
            let line = Line { read: self.reads.include(&version), version };
            totals.versions += 1;
            totals.unknown += u64::from(line.read.is_none());
            if self.out.json {
                serde_json::to_writer(&mut lines, &line)?;
            } else {
                write_csv(&mut lines, &line)?;
            }
            lines.push(b'\n');
        }
        Ok(Rendered { lines: String::from_utf8(lines)?, counted, totals })
    }
}

fn write_csv(to: &mut Vec<u8>, Line { version, read }: &Line) -> io::Result<()> {
    let flag = |value| if value { ",true" } else { ",false" };
    for text in [&version.bucket, &version.key, &version.version_id] {
        write_cell(to, text);
    }
    write!(to, "{}{},{}", version.size, flag(version.held), version.modified)?;
    for value in [Some(version.deleted), Some(version.certain), *read, Some(version.late)] {
        to.extend(value.map_or(",", flag).as_bytes());
    }
    Ok(())
}

/// A name is a tenant's text, which neither a terminal nor a spreadsheet may run.
fn write_cell(to: &mut Vec<u8>, text: &str) {
    to.push(b'"');
    to.extend(text.trim_start().starts_with(['=', '+', '-', '@', '\'']).then_some(b'\''));
    if text.contains(|letter: char| letter.is_control() || matches!(letter, '\\' | '"')) {
        to.extend(output::plain(&text.replace('\\', r"\\")).replace('"', "\"\"").as_bytes());
    } else {
        to.extend(text.as_bytes());
    }
    to.extend(b"\",");
}
