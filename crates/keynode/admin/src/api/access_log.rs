//! Reads a page of the access log from the storage nodes that hold it.

mod cursor;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query};
use futures::future::join_all;
use futures::{StreamExt, stream};
use keyfall_net::Net;
use keyfall_proto::access_log::*;
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, TenantId, Timestamp};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::cursor::{Cursor, Gap};
use super::bodies::{AccessLogPage, ApiError, ErrorCode, LogGap};
use super::caller::Caller;
use super::error::Answer;

const ASK_TIMEOUT: Duration = Duration::from_secs(6);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const SEGMENTS_PER_PAGE: usize = 1024;
const SEGMENTS_AT_ONCE: usize = 16;
/// A page ends with the segment that takes it past either.
const PAGE_RECORDS: usize = 20_000;
const PAGE_TIME: Duration = Duration::from_secs(3);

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
    let tenant = super::evidence::tenant_id(&caller, name).await?;
    if caller.member()?.view().tenants[&tenant].is_emptied() {
        return Err(ApiError::new(
            ErrorCode::NotFound,
            "the tenant is deleted, and its access log with it",
        ));
    }
    page(&caller, tenant, search).await.map(Json)
}

pub async fn of_strangers(caller: Caller, Query(search): Query<Search>) -> Answer<AccessLogPage> {
    page(&caller, NO_TENANT, search).await.map(Json)
}

async fn page(
    caller: &Caller,
    tenant: TenantId,
    search: Search,
) -> Result<AccessLogPage, ApiError> {
    /// Each may hold some tens of MB.
    static PAGES: Semaphore = Semaphore::const_new(4);
    let Search { since, until, access_key, bucket, prefix, cursor } = search;
    let asked =
        Window { since: since.unwrap_or_default(), until: until.unwrap_or(Timestamp(u64::MAX)) };
    let invalid = |why| ApiError::new(ErrorCode::Invalid, why);
    if asked.since > asked.until {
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
    let window = cursor.bound(asked);
    let filter = AccessFilter { tenant, former_keys, window, access_key, bucket, prefix };
    let segments = next_segments(net, &view, &cursor, window).await;
    let (mut records, mut gaps, mut is_last) =
        (Vec::new(), Vec::new(), segments.len() < SEGMENTS_PER_PAGE);
    let reads = Vec::from_iter(segments.iter().map(|copies| read(net, copies, &filter)));
    let (mut reads, began) = (stream::iter(reads).buffered(SEGMENTS_AT_ONCE), Instant::now());
    for copies in &segments {
        cursor.after = Some(copies[0].0.rank());
        if let Some((extent, bytes)) = reads.next().await.flatten()
            && let Ok(found) = AccessRecord::all_in(&bytes).collect::<Result<Vec<_>, _>>()
        {
            records.extend(found.into_iter().map(|(record, _)| record));
            gaps.extend(cursor.cover(extent));
        }
        if records.len() >= PAGE_RECORDS || began.elapsed() >= PAGE_TIME {
            is_last = false;
            break;
        }
    }
    gaps.extend(cursor.finish().filter(|_| is_last));
    gaps.retain(|&Gap(_, from, to)| asked.overlaps(from, to));
    records.sort_by_key(|record| record.time);
    let name = |id| view.nodes.get(&id).map_or_else(|| format!("node {id}"), |it| it.name.clone());
    let gaps =
        gaps.into_iter().map(|Gap(id, from, to)| LogGap { node: name(id), from, to }).collect();
    Ok(AccessLogPage { records, gaps, next: (!is_last).then(|| cursor.encode()) })
}

/// Has every gateway store what it has answered so far.
async fn begin(net: &Net, view: &ClusterView, gateways: Vec<GatewayLife>) -> Cursor {
    let flush = async |life: GatewayLife| {
        let is_up = life.down_since.is_none() && !view.is_evicted(life.id);
        let flushed =
            if is_up { net.call(life.id, FlushAccessLog, ASK_TIMEOUT).await.ok() } else { None };
        (life, flushed.flatten())
    };
    let mut cursor = Cursor::default();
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
    let list = ListLogSegments { after: cursor.after, window, limit: SEGMENTS_PER_PAGE as u32 };
    let up = view.gateways().filter(|(id, it)| it.up && !view.is_evicted(**id));
    let nodes = Vec::from_iter(up.map(|(id, _)| *id));
    let calls = Vec::from_iter(nodes.iter().map(|id| net.call(*id, list.clone(), ASK_TIMEOUT)));
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for (node, listed) in nodes.iter().zip(join_all(calls).await) {
        for extent in listed.unwrap_or_default() {
            let copies = segments.entry(extent.rank()).or_default();
            copies.push((extent, *node));
            copies.sort_by_key(|(extent, _)| Reverse(extent.batches));
        }
    }
    segments.into_values().take(SEGMENTS_PER_PAGE).collect()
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
