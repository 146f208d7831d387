//! Reads a page of the access log from the storage nodes that hold it.

mod cursor;
mod traffic;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::*;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, TenantId, Timestamp};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use self::cursor::{Cursor, Gap};
pub(crate) use self::traffic::logged_traffic;
use super::bodies::{AccessLogPage, ApiError, Base64, ErrorCode, LogGap, ReadIds};
use super::caller::Caller;
use super::error::Answer;

const ASK_TIMEOUT: Duration = Duration::from_secs(6);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const SEGMENTS_PER_PAGE: usize = 1024;
const SEGMENTS_AT_ONCE: usize = 16;
/// About as many as a full segment has.
const SEGMENT_RECORDS: usize = 20_000;
const PAGE_TIME: Duration = Duration::from_secs(3);
/// Of all the pages that wait for their readers. The largest takes about 170 MiB.
const UNSENT_BYTES: usize = 256 << 20;

/// A page ends with the segment that takes it past `items`, `bytes` or [`PAGE_TIME`].
struct PageSize {
    items: usize,
    /// Of the records as they are stored.
    bytes: usize,
    /// Of the segments that are read together. A larger one is read alone.
    bytes_at_once: usize,
}

const RECORDS: PageSize = PageSize { items: 20_000, bytes: 4 << 20, bytes_at_once: 4 << 20 };
/// Each takes 24 bytes, whatever its record took.
const DIGESTS: PageSize = PageSize { items: 1 << 20, bytes: usize::MAX, bytes_at_once: 96 << 20 };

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
) -> Result<Response, ApiError> {
    records(&caller, live_tenant(&caller, name).await?, search).await
}

pub async fn of_strangers(
    caller: Caller,
    Query(search): Query<Search>,
) -> Result<Response, ApiError> {
    records(&caller, NO_TENANT, search).await
}

pub async fn versions_read(
    caller: Caller,
    Path(name): Path<String>,
    Query(search): Query<Search>,
) -> Answer<ReadIds> {
    let tenant = live_tenant(&caller, name).await?;
    let (mut scope, since) = (Scope::new(&caller, tenant, &search).await?, search.since);
    let since = since.unwrap_or_default();
    let leaks = scope.bounds.leaks.iter().filter(|(date, _)| *date == since);
    let leaks = Vec::from_iter(leaks.map(|(_, stamps)| *stamps));
    scope.window.or_stamped_since = leaks.iter().map(|it| it.earliest()).min();
    scope.window.since = caller.member()?.view().earliest_date_of_reads(tenant, since);
    // Whatever has no stamp is in the window only if its date may be wrong.
    let may_count = |it: Moment| {
        it.stamp.is_none()
            || it.date >= since
            || leaks.iter().any(|leak| leak.may_precede(since, it))
    };
    let read = |record: AccessRecord| Some((record.moment(), record.version_read()?));
    let Page { items, gaps, next, .. } = page(&caller, scope, search, DIGESTS, read).await?;
    let (mut ids, mut doubtful) = (Vec::new(), Vec::new());
    for (moment, id) in items.into_iter().filter(|(moment, _)| may_count(*moment)) {
        if moment.date >= since { &mut ids } else { &mut doubtful }.extend(id);
    }
    let lacks_reads = gaps.iter().any(|(gap, end)| !gap.only_refusals && may_count(*end));
    let has_gaps = lacks_reads || !doubtful.is_empty();
    let only_doubtful = (has_gaps && !lacks_reads).then_some(Base64(doubtful));
    Ok(Json(ReadIds { ids: Base64(ids), has_gaps, only_doubtful, next }))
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

async fn records(caller: &Caller, tenant: TenantId, search: Search) -> Result<Response, ApiError> {
    // A tenant's slow readers must not keep operators from the log.
    static UNSENT: [Semaphore; 2] = [const { Semaphore::const_new(UNSENT_BYTES) }; 2];
    let unsent = &UNSENT[usize::from(caller.grant.tenant.is_some())];
    let listed = |record: AccessRecord| {
        (record.status != COPYING).then_some(AccessRecord { stamp: None, ..record })
    };
    let scope = Scope::new(caller, tenant, &search).await?;
    let Page { items: mut records, gaps, next, turn } =
        page(caller, scope, search, RECORDS, listed).await?;
    let gaps = gaps.into_iter().map(|(gap, _)| gap).collect();
    // Leases share this runtime.
    let written = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        records.sort_by_key(|record| record.time);
        let page = AccessLogPage { records, gaps, next };
        let json = serde_json::to_vec(&page).expect("it has only text and numbers");
        let space = unsent.try_acquire_many(json.len().min(UNSENT_BYTES) as u32).ok()?;
        Some(Bytes::from_owner(Unsent { json, _space: space }))
    });
    let json = written.await.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?;
    let why = "too many pages of the access log wait for their readers; try again";
    let json = json.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, why))?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}

struct Unsent {
    json: Vec<u8>,
    _space: SemaphorePermit<'static>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

/// The part of the log that a page is of.
struct Scope {
    tenant: TenantId,
    window: Window,
    bounds: LogBounds,
    turn: SemaphorePermit<'static>,
}

impl Scope {
    async fn new(caller: &Caller, tenant: TenantId, search: &Search) -> Result<Self, ApiError> {
        /// Each may hold some tens of MB.
        static PAGES: Semaphore = Semaphore::const_new(4);
        let until = search.until.unwrap_or(Timestamp(u64::MAX));
        let window = Window::between(search.since.unwrap_or_default(), until);
        if window.since > window.until {
            return Err(ApiError::new(ErrorCode::Invalid, "`since` is after `until`"));
        }
        let turn = PAGES.acquire().await.expect("it is never closed");
        let Json(bounds) = caller.control(GetLogBounds(tenant)).await?;
        Ok(Self { tenant, window, bounds, turn })
    }
}

struct Page<T> {
    items: Vec<T>,
    /// Each with its end.
    gaps: Vec<(LogGap, Moment)>,
    next: Option<String>,
    turn: SemaphorePermit<'static>,
}

/// What a segment has for a page.
struct Found<T> {
    extent: Extent,
    items: Vec<T>,
    /// Where refusals have no records.
    omissions: Vec<Gap>,
    /// The holder has dropped the tenant's records.
    displaced: Option<Gap>,
    bytes: usize,
}

enum Unread {
    Missing,
    /// It must be read alone.
    TooLarge,
}

/// The storage nodes from which one listing reads.
struct Holders<'a> {
    net: &'a Net,
    view: &'a ClusterView,
    /// A holder that has let a read time out is not asked again while it is sick, since its disk hangs.
    /// Its segments then come from shorter copies, or count as gaps.
    timed_out: Mutex<BTreeSet<NodeId>>,
}

/// What `pick` makes of the next records.
async fn page<T: Send + 'static>(
    caller: &Caller,
    Scope { tenant, window, bounds, turn }: Scope,
    search: Search,
    size: PageSize,
    pick: fn(AccessRecord) -> Option<T>,
) -> Result<Page<T>, ApiError> {
    let Search { access_key, bucket, prefix, cursor, .. } = search;
    let LogBounds { gateways, former_keys, .. } = bounds;
    let invalid = |why| ApiError::new(ErrorCode::Invalid, why);
    let (net, view) = (&caller.node.net, caller.member()?.view());
    let mut cursor = match cursor.is_empty() {
        true => begin(net, caller.member()?, gateways, window).await,
        false => {
            Cursor::decode(&cursor).ok_or_else(|| invalid("that is no cursor; start again"))?
        }
    };
    let mut filter =
        AccessFilter { tenant, former_keys, window, access_key, bucket, prefix, most_bytes: None };
    let segments = next_segments(net, &view, &cursor, window.searched()).await;
    let holders = Holders { net, view: &view, timed_out: cursor.timed_out.clone().into() };
    let (mut items, mut gaps, began) = (Vec::new(), Vec::new(), Instant::now());
    let (mut omissions, mut displaced) = (Vec::new(), Vec::new());
    let (mut taken, mut bytes, mut fullest, mut largest) = (0, 0, SEGMENT_RECORDS, 1);
    let has_room = |items: &[T], bytes| items.len() < size.items && bytes < size.bytes;
    while taken < segments.len()
        && has_room(&items, bytes)
        && (taken == 0 || began.elapsed() < PAGE_TIME)
    {
        // Segments that do not fit would be read again for the next page.
        let fitting = ((size.items - items.len()) / fullest).min(size.bytes_at_once / largest);
        let at_once = fitting.clamp(1, SEGMENTS_AT_ONCE);
        let share = size.bytes_at_once / at_once;
        filter.most_bytes = (at_once > 1).then_some(share as u64);
        let reads = segments[taken..].iter().take(at_once);
        let reads = reads.map(|it| if cursor.is_past_goal(it[0].0.id) { &[][..] } else { it });
        let found =
            join_all(Vec::from_iter(reads.map(|it| read_best(&holders, it, &filter, pick)))).await;
        fullest = found.iter().flatten().map(|it| it.items.len()).fold(1, usize::max);
        largest = found.iter().flatten().map(|it| it.bytes).fold(largest, usize::max);
        for segment in found {
            match segment {
                Ok(found) => {
                    items.extend(found.items);
                    omissions.extend(found.omissions);
                    displaced.extend(found.displaced);
                    bytes += found.bytes;
                    gaps.extend(cursor.cover(found.extent));
                }
                Err(Unread::Missing) => {}
                Err(Unread::TooLarge) => {
                    largest = share * 2;
                    break;
                }
            }
            cursor.after = Some(segments[taken][0].0.rank(cursor.in_sequence));
            taken += 1;
            if !has_room(&items, bytes) {
                break;
            }
        }
    }
    cursor.timed_out = holders.timed_out.into_inner();
    let is_last = taken == segments.len() && segments.len() < SEGMENTS_PER_PAGE;
    gaps.extend(cursor.finish().filter(|_| is_last));
    gaps.iter_mut().for_each(|gap| gap.from = view.clocks.start_of_gap(gap.from, gap.to));
    gaps.extend(Gap::joined(displaced));
    let refusals = cursor.refusals().filter(|_| is_last).chain(Gap::joined(omissions));
    let refusals = refusals.map(|gap| (gap, true));
    let name = |id| view.nodes.get(&id).map_or_else(|| format!("node {id}"), |it| it.name.clone());
    let gaps = (gaps.into_iter().map(|gap| (gap, false)).chain(refusals))
        .filter(|(gap, _)| window.searched().meets(gap.from, Moment { date: gap.to, ..gap.end }))
        .map(|(Gap { gateway, from, to, end }, only_refusals)| {
            (LogGap { node: name(gateway), from, to, only_refusals }, end)
        })
        .collect();
    Ok(Page { items, gaps, next: (!is_last).then(|| cursor.encode()), turn })
}

/// Has every gateway store what it has answered so far.
async fn begin(net: &Net, member: &Member, gateways: Vec<GatewayLife>, window: Window) -> Cursor {
    let view = member.view();
    let flush = async |life: GatewayLife| {
        let is_up = life.down_since.is_none() && !view.is_evicted(life.id);
        let flushed =
            if is_up { net.call(life.id, FlushAccessLog, ASK_TIMEOUT).await.ok() } else { None };
        (life, flushed.flatten())
    };
    let mut cursor = Cursor::new();
    let flushes = join_all(Vec::from_iter(gateways.into_iter().map(flush))).await;
    // A silent gateway's gap lasts until now, and this node's clock may be behind with nobody to say so.
    let least = member.least_time().zip(view.clocks.lead()).map(|(time, lead)| time.minus(lead));
    let mut now = member.moment();
    now.date = now.date.max(least.unwrap_or_default()).max(window.since);
    flushes.into_iter().for_each(|(life, flushed)| cursor.add(life, flushed, now));
    cursor
}

/// In order of rank, each with its copies, the longest first. A sick holder comes after its equals,
/// since its disk may hang.
async fn next_segments(
    net: &Net,
    view: &ClusterView,
    cursor: &Cursor,
    window: Window,
) -> Vec<Vec<(Extent, NodeId)>> {
    let &Cursor { after, in_sequence, .. } = cursor;
    // A segment that is not listed passes for a gap, which must not reach back into the window.
    let window = Window { until: view.clocks.last_batch_of_gap_by(window.until), ..window };
    let list = ListLogSegments { after, window, limit: SEGMENTS_PER_PAGE as u32, in_sequence };
    let up = view.gateways().filter(|(id, it)| it.up && !view.is_evicted(**id));
    let nodes = Vec::from_iter(up.map(|(id, _)| *id));
    let calls = Vec::from_iter(nodes.iter().map(|id| net.call(*id, list.clone(), ASK_TIMEOUT)));
    let mut segments = BTreeMap::<_, Vec<_>>::new();
    for (node, listed) in nodes.iter().zip(join_all(calls).await) {
        for extent in listed.unwrap_or_default() {
            let copies = segments.entry(extent.rank(in_sequence)).or_default();
            copies.push((extent, *node));
            copies.sort_by_key(|(extent, node)| (Reverse(extent.batches), !view.is_fit(*node)));
        }
    }
    segments.into_values().take(SEGMENTS_PER_PAGE).collect()
}

/// Holders drop a tenant's records each by its own limit, so another copy may still have them.
async fn read_best<T: Send + 'static>(
    holders: &Holders<'_>,
    copies: &[(Extent, NodeId)],
    filter: &AccessFilter,
    pick: fn(AccessRecord) -> Option<T>,
) -> Result<Found<T>, Unread> {
    let mut thinned = None;
    for &(extent, node) in copies {
        match read(holders, extent, node, filter, pick).await {
            Ok(found) if found.displaced.is_some() => thinned = thinned.or(Some(found)),
            Err(Unread::Missing) => {}
            outcome => return outcome,
        }
    }
    thinned.ok_or(Unread::Missing)
}

async fn read<T: Send + 'static>(
    Holders { net, view, timed_out }: &Holders<'_>,
    extent: Extent,
    node: NodeId,
    filter: &AccessFilter,
    pick: fn(AccessRecord) -> Option<T>,
) -> Result<Found<T>, Unread> {
    let (extent, bytes) = if filter.window.searched().meets(extent.from, extent.end()) {
        if !view.is_fit(node) && timed_out.lock().contains(&node) {
            return Err(Unread::Missing);
        }
        let began = Instant::now();
        match net.call(node, ReadLogSegment(extent.id, filter.clone()), READ_TIMEOUT).await {
            Ok(Ok(found)) => found,
            Ok(Err(why)) if why == TOO_MUCH && filter.most_bytes.is_some() => {
                return Err(Unread::TooLarge);
            }
            _ => {
                // The holder drops the call just before the caller gives up.
                timed_out.lock().extend((began.elapsed() > READ_TIMEOUT / 2).then_some(node));
                return Err(Unread::Missing);
            }
        }
    } else {
        (extent, Bytes::new())
    };
    let picking = tokio::task::spawn_blocking(move || {
        let (mut items, mut omissions, mut displaced) = (Vec::new(), Vec::new(), None);
        for decoded in AccessRecord::all_in(&bytes) {
            let record = decoded.ok()?.0;
            let gap =
                record.continues.map(|from| Gap::new(extent.id.gateway, from, record.moment()));
            match record.status {
                OMITTED => omissions.push(gap?),
                DISPLACED => displaced = Some(gap?),
                _ => items.extend(pick(record)),
            }
        }
        Some(Found { extent, items, omissions, displaced, bytes: bytes.len() })
    });
    picking.await.ok().flatten().ok_or(Unread::Missing)
}
