//! `keyfall access-log`.

use anyhow::Result;
use keyfall_admin::bodies::{AccessLogPage, LogGap};
use keyfall_proto::access_log::AccessRecord;
use keyfall_types::Timestamp;
use serde::Serialize;

use super::{Session, parse_past_time, tenant_name};
use crate::client::{Api, escaped, tenant_path};
use crate::output;

#[derive(clap::Args, Default)]
pub struct Args {
    #[arg(value_parser = tenant_name(), required_unless_present = "strangers")]
    pub tenant: Option<String>,
    /// In place of a tenant's: the requests that name no access key, or one that no tenant has
    #[arg(long, conflicts_with_all = ["tenant", "bucket", "prefix"])]
    pub strangers: bool,
    /// An RFC 3339 time, or how long ago, such as 12h
    #[arg(long, value_name = "TIME", value_parser = parse_past_time)]
    pub since: Option<Timestamp>,
    /// Likewise
    #[arg(long, value_name = "TIME", value_parser = parse_past_time)]
    pub until: Option<Timestamp>,
    /// Only the requests that name this access key
    #[arg(long, value_name = "KEY")]
    pub access_key: Option<String>,
    /// Only those for this bucket
    #[arg(long)]
    pub bucket: Option<String>,
    /// Only those for objects whose keys begin so
    #[arg(long)]
    pub prefix: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Line<'a> {
    Record(&'a AccessRecord),
    Gap { gap: &'a LogGap },
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (mut records, mut gaps) = (0_u64, 0_u64);
    let show = |line: Line<'_>| {
        *(if matches!(line, Line::Record(_)) { &mut records } else { &mut gaps }) += 1;
        session.out.report(&line, || output::plain(&describe(&line)))
    };
    each_line(&session.api()?, &args, show).await?;
    eprintln!("{records} request(s), {gaps} gap(s)");
    Ok(())
}

pub async fn each_line(
    api: &Api,
    args: &Args,
    mut take: impl FnMut(Line<'_>) -> Result<()>,
) -> Result<()> {
    let route =
        args.tenant.as_ref().map_or("/access-log".into(), |it| tenant_path(it, "/access-log"));
    let options = [
        ("since", args.since.map(|time| time.to_string())),
        ("until", args.until.map(|time| time.to_string())),
        ("access_key", args.access_key.clone()),
        ("bucket", args.bucket.clone()),
        ("prefix", args.prefix.clone()),
    ];
    let given =
        options.iter().filter_map(|(name, it)| Some(format!("{name}={}&", escaped(it.as_ref()?))));
    let (query, mut next) = (String::from_iter(given), Some(String::new()));
    while let Some(cursor) = next.filter(|_| !output::is_reader_gone()) {
        let page: AccessLogPage = api.get(&format!("{route}?{query}cursor={cursor}")).await?;
        page.records.iter().try_for_each(|record| take(Line::Record(record)))?;
        page.gaps.iter().try_for_each(|gap| take(Line::Gap { gap }))?;
        next = page.next;
    }
    Ok(())
}

fn describe(line: &Line<'_>) -> String {
    match line {
        Line::Gap { gap: LogGap { node, from, to, only_refusals } } => {
            let did = if *only_refusals { "refused" } else { "answered" };
            format!("GAP  requests that {node} {did} from {from} to {to} may be missing")
        }
        Line::Record(it) => {
            let name =
                Vec::from_iter(it.bucket.iter().chain(&it.key).map(String::as_str)).join("/");
            let others = it.objects.iter().map(|it| format!("{}/{}", it.bucket, it.key));
            let names =
                Vec::from_iter([name].into_iter().chain(others).map(|it| format!("{it:?}")));
            let [key, operation] =
                [&it.access_key, &it.operation].map(|it| it.as_deref().unwrap_or("-"));
            let address = it.address.map_or("-".into(), |address| address.to_string());
            let AccessRecord { time, status, bytes, .. } = it;
            format!(
                "{time}  {}  {address}  {status}  {operation}  {bytes}  {}",
                key.escape_debug(),
                names.join(" ")
            )
        }
    }
}
