//! Reads a page of the access log from the storage nodes that hold it.

mod cursor;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query};
use futures::future::join_all;
use keyfall_net::Net;
use keyfall_proto::access_log::*;
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, TenantId, Timestamp};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::cursor::{Cursor, Gap};
use super::bodies::{AccessLogPage, ApiError, Base64, ErrorCode, LogGap, ReadIds};
use super::caller::Caller;
use super::error::Answer;

const ASK_TIMEOUT: Duration = Duration::from_secs(6);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const SEGMENTS_PER_PAGE: usize = 1024;
const SEGMENTS_AT_ONCE: usize = 16;
/// A page ends with the segment that takes it past either.
const PAGE_RECORDS: usize = 20_000;
const PAGE_TIME: Duration = Duration::from_secs(3);
/// In place of [`PAGE_RECORDS`], where each takes 16 bytes.
const PAGE_DIGESTS: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Search {
    since: Option<Timestamp>,
    until: Option<Timestamp>,
    access_key: Option<String>,
    bucket: Option<String>,
    prefix: Option<String>,
    #[serde(default)]
    cursor: String,
}

pub async fn of_tenant(
    caller: Caller,
    Path(name): Path<String>,
    Query(search): Query<Search>,
) -> Answer<AccessLogPage> {
    records(&caller, live_tenant(&caller, name).await?, search).await
}

pub async fn of_strangers(caller: Caller, Query(search): Query<Search>) -> Answer<AccessLogPage> {
    records(&caller, NO_TENANT, search).await
}

pub async fn versions_read(
    caller: Caller,
    Path(name): Path<String>,
    Query(search): Query<Search>,
) -> Answer<ReadIds> {
    let tenant = live_tenant(&caller, name).await?;
    let Page { items, gaps, next } =
        page(&caller, tenant, search, PAGE_DIGESTS, |record| record.version_read()).await?;
    Ok(Json(ReadIds { ids: Base64(items.into_flattened()), has_gaps: !gaps.is_empty(), next }))
}

async fn live_tenant(caller: &Caller, name: String) -> Result<TenantId, ApiError> {
    let tenant = super::evidence::tenant_id(caller, name).await?;
    if caller.member()?.view().tenants[&tenant].is_emptied() {
        return Err(ApiError::new(
            ErrorCode::NotFound,
            "the tenant is deleted, and its access log with it",
        ));
    }
    Ok(tenant)
}

async fn records(caller: &Caller, tenant: TenantId, search: Search) -> Answer<AccessLogPage> {
    let Page { items: mut records, gaps, next } =
        page(caller, tenant, search, PAGE_RECORDS, Some).await?;
    records.sort_by_key(|record| record.time);
    Ok(Json(AccessLogPage { records, gaps, next }))
}

struct Page<T> {
    items: Vec<T>,
    gaps: Vec<LogGap>,
    next: Option<String>,
}

/// What `pick` makes of the next records, until there are `enough` such items.
async fn page<T: Send + 'static>(
    caller: &Caller,
    tenant: TenantId,
    search: Search,
    enough: usize,
    pick: fn(AccessRecord) -> Option<T>,
) -> Result<Page<T>, ApiError> {
    /// Each may hold some tens of MB.
    static PAGES: Semaphore = Semaphore::const_new(4);
    let Search { since, until, access_key, bucket, prefix, cursor } = search;
    let window =
        Window { since: since.unwrap_or_default(), until: until.unwrap_or(Timestamp(u64::MAX)) };
    let invalid = |why| ApiError::new(ErrorCode::Invalid, why);
    if window.since > window.until {
        return Err(invalid("`since` is after `until`"));
    }
    caller.refuse_before(FormatVersion::V5)?;
    let _turn = PAGES.acquire().await;
    let Json(LogBounds { gateways, former_keys }) = caller.control(GetLogBounds(tenant)).await?;
    let (net, view) = (&caller.node.net, caller.member()?.view());
    let mut cursor = match cursor.is_empty() {
        true => begin(net, &view, gateways).await,
        false => {
            Cursor::decode(&cursor).ok_or_else(|| invalid("that is no cursor; start again"))?
        }
    };
    let filter = AccessFilter { tenant, former_keys, window, access_key, bucket, prefix };
    let segments = next_segments(net, &view, &cursor, window).await;
    let (mut items, mut gaps, began) = (Vec::new(), Vec::new(), Instant::now());
    let (mut taken, mut fullest) = (0, PAGE_RECORDS);
    while taken < segments.len() && items.len() < enough && began.elapsed() < PAGE_TIME {
        // Segments that do not fit would be read again for the next page.
        let at_once = ((enough - items.len()) / fullest).clamp(1, SEGMENTS_AT_ONCE);
        let reads = segments[taken..].iter().take(at_once);
        let reads = reads.map(|it| if cursor.is_past_goal(it[0].0.id) { &[][..] } else { it });
        let found = join_all(Vec::from_iter(reads.map(|it| decode(net, it, &filter, pick)))).await;
        fullest = found.iter().flatten().map(|(_, items)| items.len()).fold(1, usize::max);
        for segment in found {
            cursor.after = Some(segments[taken][0].0.rank(cursor.in_sequence));
            taken += 1;
            if let Some((extent, more)) = segment {
                items.extend(more);
                gaps.extend(cursor.cover(extent));
            }
            if items.len() >= enough {
                break;
            }
        }
    }
    let is_last = taken == segments.len() && segments.len() < SEGMENTS_PER_PAGE;
    gaps.extend(cursor.finish().filter(|_| is_last));
    gaps.retain(|&Gap(_, from, to)| window.overlaps(from, to));
    let name = |id| view.nodes.get(&id).map_or_else(|| format!("node {id}"), |it| it.name.clone());
    let gaps =
        gaps.into_iter().map(|Gap(id, from, to)| LogGap { node: name(id), from, to }).collect();
    Ok(Page { items, gaps, next: (!is_last).then(|| cursor.encode()) })
}

/// Has every gateway store what it has answered so far.
async fn begin(net: &Net, view: &ClusterView, gateways: Vec<GatewayLife>) -> Cursor {
    let flush = async |life: GatewayLife| {
        let is_up = life.down_since.is_none() && !view.is_evicted(life.id);
        let flushed =
            if is_up { net.call(life.id, FlushAccessLog, ASK_TIMEOUT).await.ok() } else { None };
        (life, flushed.flatten())
    };
    let mut cursor = Cursor::new(view.format >= FormatVersion::V6);
    for (life, flushed) in join_all(Vec::from_iter(gateways.into_iter().map(flush))).await {
        cursor.add(life, flushed, Timestamp::now());
    }
    cursor
}

/// In order of rank, each with its copies, the longest first.
async fn next_segments(
    net: &Net,
    view: &ClusterView,
    cursor: &Cursor,
    window: Window,
) -> Vec<Vec<(Extent, NodeId)>> {
    let &Cursor { after, in_sequence, .. } = cursor;
    let list = ListLogSegments { after, window, limit: SEGMENTS_PER_PAGE as u32, in_sequence };
    let up = view.gateways().filter(|(id, it)| it.up && !view.is_evicted(**id));
    let nodes = Vec::from_iter(up.map(|(id, _)| *id));
    let calls = Vec::from_iter(nodes.iter().map(|id| net.call(*id, list.clone(), ASK_TIMEOUT)));
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for (node, listed) in nodes.iter().zip(join_all(calls).await) {
        for extent in listed.unwrap_or_default() {
            let copies = segments.entry(extent.rank(in_sequence)).or_default();
            copies.push((extent, *node));
            copies.sort_by_key(|(extent, _)| Reverse(extent.batches));
        }
    }
    segments.into_values().take(SEGMENTS_PER_PAGE).collect()
}

async fn decode<T: Send + 'static>(
    net: &Net,
    copies: &[(Extent, NodeId)],
    filter: &AccessFilter,
    pick: fn(AccessRecord) -> Option<T>,
) -> Option<(Extent, Vec<T>)> {
    let (extent, bytes) = read(net, copies, filter).await?;
    let picking = tokio::task::spawn_blocking(move || {
        let mut items = Vec::new();
        for decoded in AccessRecord::all_in(&bytes) {
            items.extend(pick(decoded.ok()?.0));
        }
        Some((extent, items))
    });
    picking.await.ok()?
}

async fn read(
    net: &Net,
    copies: &[(Extent, NodeId)],
    filter: &AccessFilter,
) -> Option<(Extent, Bytes)> {
    for &(extent, node) in copies {
        if !filter.window.overlaps(extent.from, extent.to) {
            return Some((extent, Bytes::new()));
        }
        if let Ok(Ok(found)) =
            net.call(node, ReadLogSegment(extent.id, filter.clone()), READ_TIMEOUT).await
        {
            return Some(found);
        }
    }
    None
}
