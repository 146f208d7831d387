//! A page of the hourly figures to bill by.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use futures::{StreamExt, stream};
use keyfall_proto::operator::Names;
use keyfall_proto::usage::{Hour, Row, Sheet};
use keyfall_proto::view::ClusterView;
use keyfall_types::{TenantId, Timestamp};
use serde::Deserialize;

use super::bodies::{ApiError, ErrorCode, HourOfUsage, TenantHours, UsagePage};
use super::caller::Caller;
use super::error::Answer;
use crate::usage::Sheets;

/// Each takes about 220 bytes as JSON.
const ROWS_PER_PAGE: usize = 100_000;
const SHEETS_AT_ONCE: usize = 8;
/// For the counts of what is stored in the hours that have no sheet yet.
const COUNTING_TIME: Duration = Duration::from_mins(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    tenant: Option<String>,
    since: Option<Timestamp>,
    until: Option<Timestamp>,
}

/// Has each hour that begins before `until`, from the one that `since` is in.
pub async fn hours(caller: Caller, Query(period): Query<Period>) -> Answer<UsagePage> {
    let Period { tenant, since, until } = period;
    if since.zip(until).is_some_and(|(since, until)| until <= since) {
        return Err(ApiError::new(ErrorCode::Invalid, "`since` must be before `until`"));
    }
    let tenant = match caller.narrow(tenant)? {
        Some(name) => Some(super::evidence::tenant_id(&caller, name).await?),
        None => None,
    };
    let member = caller.member()?;
    let sheets = Sheets::list(&caller.node.net, member).await?;
    let (now, first_open) = (sheets.now, sheets.first_open());
    let first = Hour::of(since.unwrap_or(now)).max(sheets.first());
    let last = until.map_or(now, |until| until.minus(Duration::from_millis(1)).min(now));
    let end = Hour::of(last).next();
    let rows_per_hour = if tenant.is_some() { 1 } else { member.view().tenants.len().max(1) };
    let page_end = end.min(Hour(first.0 + ROWS_PER_PAGE.div_ceil(rows_per_hour) as u64));

    let mut open = BTreeMap::new();
    if page_end > first_open.max(first) {
        let hours = sheets.open_hours(tenant, |_| false, COUNTING_TIME).await;
        open.extend(hours.sheets().take_while(|it| it.0 < page_end).filter(|it| it.0 >= first));
    }
    let sheets = &sheets;
    let read = |hour| {
        let counted = open.remove(&hour);
        async move {
            // An open hour's draft may be the final sheet on a holder that does not answer.
            let has_sheet = sheets.has(hour);
            let stored =
                if has_sheet || hour < first_open { sheets.read(hour, tenant).await } else { None };
            // A sheet that cannot be read now may be read later.
            let is_closed = hour < first_open && (stored.is_some() || !has_sheet);
            let lost = Sheet { has_gap: true, rows: Vec::new() };
            (hour, stored.or(counted).unwrap_or(lost), is_closed)
        }
    };
    let hours = stream::iter((first.0..page_end.0).map(Hour)).map(read);
    let found: Vec<_> = hours.buffered(SHEETS_AT_ONCE).collect().await;
    let view = member.view();
    // Leases share this runtime.
    let page = tokio::task::spawn_blocking(move || by_tenant(&view, tenant, &found, now));
    let tenants = page.await.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?;
    Ok(Json(UsagePage { tenants, next: (page_end < end).then(|| page_end.start()) }))
}

/// Each sheet comes with whether it is final. Of the deleted tenants, a list of all has only the
/// hours in which they had anything.
fn by_tenant(
    view: &ClusterView,
    asked: Option<TenantId>,
    sheets: &[(Hour, Sheet, bool)],
    now: Timestamp,
) -> Vec<TenantHours> {
    let mut names = Names::of(view).tenants;
    // A control that was restored from an earlier backup may not know a tenant any more.
    for (id, _) in sheets.iter().flat_map(|(_, sheet, _)| &sheet.rows) {
        names.entry(*id).or_insert_with(|| Names::once_taken("unknown", *id));
    }
    names.retain(|id, _| asked.is_none_or(|asked| asked == *id));
    let of_tenant = |(id, tenant)| {
        let shows_all = asked.is_some() || view.tenants.get(&id).is_some_and(|it| !it.is_emptied());
        let hours = sheets.iter().filter_map(|&(hour, ref sheet, closed)| {
            let row @ Row { traffic, stored_bytes, is_estimate } = sheet.row(id);
            let millis = now.since(hour.start()).as_millis().min(Hour::MILLIS.into());
            (shows_all || row != Row::default()).then(|| HourOfUsage {
                start: hour.start(),
                byte_hours: (u128::from(stored_bytes) * millis / u128::from(Hour::MILLIS)) as u64,
                bytes_in: traffic.bytes_in,
                bytes_out: traffic.bytes_out,
                requests: traffic.requests.total(),
                requests_by_class: traffic.requests,
                complete: !sheet.has_gap && !is_estimate,
                closed,
            })
        });
        Some(TenantHours { hours: hours.collect(), tenant })
            .filter(|it| shows_all || !it.hours.is_empty())
    };
    names.into_iter().filter_map(of_tenant).collect()
}
