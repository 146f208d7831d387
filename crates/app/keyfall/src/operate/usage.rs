//! `keyfall tenant usage`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_admin::bodies::{HourOfUsage, TenantHours, UsagePage};
use keyfall_proto::operator::TenantSummary;
use keyfall_proto::quota::TenantUsage;
use keyfall_proto::usage::Requests;
use keyfall_types::Timestamp;
use serde::Serialize;

use super::evidence::exists;
use super::{Session, parse_past_time};
use crate::client::{Api, escaped, tenant_path};
use crate::{exit, output};

/// A count mostly waits for two commits of control, which concurrent counts share.
const COUNTS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// [default: every tenant]
    #[arg(value_name = "TENANT")]
    names: Vec<String>,
    /// Show each hour's figures to bill by, from the hour that this is in: an RFC 3339 time, or how long ago, such as 30d
    #[arg(long, value_name = "TIME", value_parser = parse_past_time)]
    since: Option<Timestamp>,
    /// Only the hours that begin before this
    #[arg(long, value_name = "TIME", value_parser = parse_past_time, requires = "since")]
    until: Option<Timestamp>,
    /// Print the hours as CSV
    #[arg(long, requires = "since")]
    csv: bool,
}

type Hours = BTreeMap<String, Vec<HourOfUsage>>;

#[derive(Serialize)]
struct WithHours {
    #[serde(flatten)]
    usage: TenantUsage,
    hours: Vec<HourOfUsage>,
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (Args { mut names, since, until, csv }, out) = (args, session.out);
    ensure!(!(csv && out.json), exit::usage("give --csv or --json, not both"));
    let api = &session.api()?;
    let Some(since) = since else {
        if names.is_empty() {
            let tenants: Vec<TenantSummary> = api.get("/tenants").await?;
            names = tenants.into_iter().map(|tenant| tenant.tenant).collect();
        }
        let usages = stream::iter(&names).map(|name| count(api, name));
        let usages: Vec<_> = usages.buffered(COUNTS_AT_ONCE).try_collect().await?;
        return out.report(&usages, || table_of_counts(&usages));
    };
    ensure!(until.is_none_or(|until| since < until), exit::usage("--since must be before --until"));
    names.sort();
    names.dedup();
    let mut hours = Hours::new();
    for name in names.iter().map(Some).chain(names.is_empty().then_some(None)) {
        read_hours(api, name, since, until, &mut hours).await?;
    }
    if csv {
        output::print(to_csv(&hours)?.trim_end())
    } else if out.json {
        let all = stream::iter(hours).map(|(tenant, hours)| with_count(api, tenant, hours));
        let all: Vec<_> = all.buffered(COUNTS_AT_ONCE).try_collect().await?;
        output::print_json_array(&all)
    } else {
        output::print(table_of_hours(&hours))
    }
}

async fn count(api: &Api, tenant: &str) -> Result<TenantUsage> {
    api.get(&tenant_path(tenant, "/usage")).await
}

/// A tenant that a restored control does not know has hours, but stores nothing.
async fn with_count(api: &Api, tenant: String, hours: Vec<HourOfUsage>) -> Result<WithHours> {
    let (bytes, record_bytes, objects, quota) = Default::default();
    let mut usage = TenantUsage { tenant, bytes, record_bytes, objects, quota };
    exists(count(api, &usage.tenant).await.map(|counted| usage = counted))?;
    Ok(WithHours { usage, hours })
}

async fn read_hours(
    api: &Api,
    name: Option<&String>,
    since: Timestamp,
    until: Option<Timestamp>,
    hours: &mut Hours,
) -> Result<()> {
    let name = name.map(|name| format!("&tenant={}", escaped(name))).unwrap_or_default();
    let until = until.map(|until| format!("&until={until}")).unwrap_or_default();
    let mut next = Some(since);
    while let Some(since) = next {
        let page: UsagePage = api.get(&format!("/usage?since={since}{until}{name}")).await?;
        for TenantHours { tenant, hours: more } in page.tenants {
            hours.entry(tenant).or_default().extend(more);
        }
        next = page.next;
    }
    Ok(())
}

fn table_of_counts(usages: &[TenantUsage]) -> String {
    let row = |usage: &TenantUsage| {
        [
            usage.tenant.clone(),
            output::bytes(usage.bytes),
            usage.objects.to_string(),
            output::bytes(usage.record_bytes),
            super::tenant::describe(usage.quota),
        ]
    };
    output::table(["TENANT", "BYTES", "OBJECTS", "RECORDS", "QUOTA"], usages.iter().map(row))
}

fn rows(hours: &Hours) -> impl Iterator<Item = (&String, &HourOfUsage)> {
    hours.iter().flat_map(|(tenant, hours)| hours.iter().map(move |hour| (tenant, hour)))
}

fn table_of_hours(hours: &Hours) -> String {
    let row = |(tenant, hour): (&String, &HourOfUsage)| {
        let Requests { read, write, list, delete, refused } = hour.requests_by_class;
        let notes = [(!hour.closed).then_some("open"), (!hour.complete).then_some("INCOMPLETE")];
        [
            tenant.clone(),
            hour.start.to_string(),
            output::bytes(hour.byte_hours),
            output::bytes(hour.bytes_in),
            output::bytes(hour.bytes_out),
            read.to_string(),
            write.to_string(),
            list.to_string(),
            delete.to_string(),
            refused.to_string(),
            output::list(notes.into_iter().flatten()),
        ]
    };
    let head = [
        "TENANT",
        "HOUR",
        "BYTE-HOURS",
        "IN",
        "OUT",
        "READ",
        "WRITE",
        "LIST",
        "DELETE",
        "REFUSED",
        "NOTE",
    ];
    output::table(head, rows(hours).map(row))
}

fn to_csv(hours: &Hours) -> Result<String> {
    const HEAD: &str = "tenant,start,byte_hours,bytes_in,bytes_out,requests,\
                        read,write,list,delete,refused,complete,closed\n";
    let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::from(HEAD));
    for (tenant, it) in rows(hours) {
        let sums = (it.byte_hours, it.bytes_in, it.bytes_out, it.requests, it.requests_by_class);
        csv.serialize((as_text(tenant), it.start, sums, it.complete, it.closed))?;
    }
    Ok(String::from_utf8(csv.into_inner()?)?)
}

/// A spreadsheet would run a name that looks like a formula, and change one that looks like a number.
/// An apostrophe in front prevents both. A name that begins with one gets another, so none is ambiguous.
fn as_text(name: &str) -> String {
    let name = output::plain(name);
    if name.starts_with(char::is_alphabetic) { name } else { format!("'{name}") }
}
