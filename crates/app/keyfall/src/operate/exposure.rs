//! `keyfall exposure`.

mod late;
mod lines;
mod reads;
mod sections;

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_admin::bodies::{ExposedVersions, PackedVersions};
use keyfall_evidence::exposure::{Check, Counted, cores};
use keyfall_types::{JobId, from_marked};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use self::late::Late;
use self::lines::{Lines, Row};
use self::reads::Reads;
use super::evidence::exists;
use super::{Session, tenant_name};
use crate::client::{Api, tenant_path};
use crate::output::{self, Output};

#[derive(Clone, clap::Args)]
pub struct Args {
    #[arg(value_parser = tenant_name())]
    pub(super) tenant: String,
    /// The list of the job with this certificate, from `certificate list`. Default: the newest job's
    #[arg(long, value_name = "N")]
    pub(super) serial: Option<u64>,
    /// The list of the job with this number, which need have no certificate
    #[arg(long, value_name = "N", conflicts_with = "serial")]
    pub(super) job: Option<u64>,
}

impl Args {
    fn path(&self, cursor: &str) -> String {
        let serial = self.serial.map(|serial| format!("&serial={serial}")).unwrap_or_default();
        let job = self.job.map(|job| format!("&job={job}")).unwrap_or_default();
        tenant_path(&self.tenant, &format!("/exposure?cursor={cursor}{serial}{job}"))
    }
}

#[derive(Default)]
pub struct Totals {
    pub versions: u64,
    /// The versions that a client may have read during a gap in the access log.
    pub unknown: u64,
}

/// CSV, or with `--json` one object a line.
pub async fn run(args: Args, session: &Session) -> Result<()> {
    const TITLES: &str = "bucket,key,version_id,size,held,modified,deleted,certain,read,late";
    output::widen_pipe();
    let mut titles = (!session.out.json).then_some(TITLES);
    let show = |lines: &str| {
        titles.take().into_iter().chain(lines.strip_suffix('\n')).try_for_each(output::print)
    };
    let (job, Totals { versions, unknown }) =
        write(&session.api()?, &args, session.out, show).await?;
    if unknown > 0 {
        eprintln!(
            "The access log has gaps, or the cluster's clocks may have been behind, so {unknown} may \
             or may not have been read; see `keyfall access-log`."
        );
    }
    if !output::is_reader_gone() {
        eprintln!("{versions} object version(s) in the list of job {job}");
    }
    Ok(())
}

/// The newest job if it has a list, or else why it has none.
pub async fn newest_job(api: &Api, tenant: &str) -> Result<Result<JobId, String>> {
    let first = api.get(&Args { tenant: tenant.into(), serial: None, job: None }.path("")).await;
    match first.map(|page: ExposedVersions| page.job) {
        Ok(job) => Ok(Ok(job)),
        Err(error) => {
            let why = error.to_string();
            exists(Err(error)).map(|_| Err(why))
        }
    }
}

/// Gives `take` the list's lines, many at a time. If they are not what a certificate has hashed, it
/// gets them all the same, and this then fails with [`keyfall_evidence::exposure::Differs`]. Returns
/// whose list it was.
pub async fn write(
    api: &Api,
    list: &Args,
    out: Output,
    mut take: impl FnMut(&str) -> Result<()>,
) -> Result<(JobId, Totals)> {
    /// One long list already keeps all cores busy, and may fill gigabytes of temporary files.
    static LONG_LIST: Mutex<()> = Mutex::const_new(());
    let first: ExposedVersions = api.get(&list.path("")).await?;
    // An older key node names no sections, so the whole list is then one.
    let cursors =
        if first.sections.is_empty() { Vec::from_iter(first.next) } else { first.sections };
    let _turn = if cursors.is_empty() { None } else { Some(LONG_LIST.lock().await) };
    let rest = sections::pages(api, list, cursors, first.storage_nodes, first.since.is_some());
    let reads = Reads::find(api, &list.tenant, first.since).await?;
    let late =
        if first.lacks_marks { Late::find(api, list, first.job).await? } else { Late::default() };
    let marks = Arc::new(Marks { reads, late, out });
    let rest = rest.map(|page| {
        let marks = marks.clone();
        let rendering = spawn_blocking(move || marks.render(&page?));
        async { rendering.await? }
    });
    let first_page = stream::iter([marks.render(&PackedVersions::new(&first.versions))]);
    let mut pages = std::pin::pin!(first_page.chain(rest.buffered(cores())));
    let (mut totals, mut check) = (Totals::default(), first.parts.map(Check::against));
    while let Some(page) = pages.try_next().await? {
        take(&page.lines)?;
        if output::is_reader_gone() {
            return Ok((first.job, totals));
        }
        check.iter_mut().for_each(|check| check.add(&page.counted));
        totals.versions += page.totals.versions;
        totals.unknown += page.totals.unknown;
    }
    check.map_or(Ok(()), Check::finish)?;
    Ok((first.job, totals))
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
    fn render(&self, page: &PackedVersions) -> Result<Rendered> {
        let bytes = page.to_bytes()?;
        let rows: Vec<Row> = from_marked(&bytes)?;
        let (mut lines, mut counted, mut totals) =
            (Lines::new(self.out, rows.len()), Counted::default(), Totals::default());
        let reads = self.reads.include(&rows);
        for (mut row, read) in rows.into_iter().zip(reads) {
            row.late |= self.late.includes(&row.lasting_fields())?;
            counted.add(&row.lasting_fields(), row.late);
            lines.add(&row, read)?;
            totals.versions += 1;
            totals.unknown += u64::from(read.is_none());
        }
        Ok(Rendered { lines: lines.finish()?, counted, totals })
    }
}
