//! The pages of a job's list of exposed objects.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use keyfall_proto::access_log::version_digest;
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::exposure::{
    ExposedPage, ExposedVersion, Exposure, FindExposureList, ListExposed,
};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{JobId, NodeId, Revision, TenantId};
use parking_lot::Mutex;
use serde::Deserialize;

use super::bodies::{ApiError, Base64, ErrorCode, ExposedVersions, PackedVersions};
use super::caller::Caller;
use super::evidence::tenant_id;

const PAGE_TIMEOUT: Duration = Duration::from_secs(15);
const NODES_TRIED: usize = 3;
const LISTS_CACHED: usize = 1024;

/// Which versions each certificate's list has, so that not every page asks control.
type Cache = Mutex<HashMap<(TenantId, u64), Exposure>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    serial: Option<u64>,
    job: Option<JobId>,
    #[serde(default)]
    cursor: String,
    #[serde(default)]
    packed: bool,
}

pub async fn page(
    caller: Caller,
    State(cache): State<Arc<Cache>>,
    Path(name): Path<String>,
    Query(Asked { serial, job, cursor, packed }): Query<Asked>,
) -> Result<Response, ApiError> {
    let (tenant, member) = (tenant_id(&caller, name).await?, caller.member()?);
    let view = member.view();
    let cursors = |exposure: &_| Cursors::new(tenant, exposure);
    let known = match serial {
        Some(serial) => cache.lock().get(&(tenant, serial)).cloned(),
        None => view.exposure_to_note(tenant).cloned(),
    };
    let (mut since, mut parts, mut range_starts) = (None, None, Vec::new());
    let exposure = match known {
        Some(known) if !cursor.is_empty() && cursors(&known).read(&cursor).is_some() => known,
        _ => {
            let Json((list, starts)) =
                caller.control(FindExposureList { tenant, serial, job }).await?;
            // A leader of the earlier release ignores the job's number.
            if let Some(job) = job.filter(|job| *job != list.exposure.job) {
                let why = format!(
                    "that is not the list of job {job}; give only the certificate's serial"
                );
                return Err(ApiError::new(ErrorCode::Invalid, why));
            }
            if cursor.is_empty() {
                (since, parts, range_starts) = (Some(list.since), list.parts, starts);
            }
            let mut cache = cache.lock();
            if cache.len() >= LISTS_CACHED {
                cache.clear();
            }
            cache.extend(serial.map(|serial| ((tenant, serial), list.exposure.clone())));
            list.exposure
        }
    };
    let (job, cursors) = (exposure.job, cursors(&exposure));
    let span = cursors.read(&cursor).ok_or_else(|| {
        let why = "the cursor is of another list, or a key has been revoked since; start again";
        ApiError::new(ErrorCode::Invalid, why)
    })?;
    let is_open = view.tenants[&tenant].job.is_some_and(|open| open.id == job);
    let lacks_marks = !is_open && exposure.counted_at <= Some(Revision(0));
    let page = fetch(&caller, ListExposed { tenant, exposure, cursor: span.start.0 }).await?;
    // Asked last, as the catalog may have begun to forget it meanwhile.
    if !member.view().keeps_list(tenant, job) {
        let why = "that job's list is gone, with its tenant or its certificate";
        return Err(ApiError::new(ErrorCode::NotFound, why));
    }
    let (versions, rest) = cut_off(tenant, page, span.end);
    let sections = rest.iter().flat_map(|rest| sections(&rest.start, &range_starts));
    let sections = sections.filter(|_| cursor.is_empty()).map(|it| cursors.write(&it)).collect();
    let (next, predates_restore) = (rest.map(|it| cursors.write(&it)), job.0 < member.era().0);
    let mut page = ExposedVersions {
        job,
        versions,
        packed: None,
        read_ids: None,
        lacks_marks,
        predates_restore,
        since,
        parts,
        sections,
        storage_nodes: storage_nodes(&view).count(),
        next,
    };
    // Dozens of pages are written at once, and leases share this runtime.
    let written = tokio::task::spawn_blocking(move || {
        page.packed = packed.then(|| PackedVersions::new(&std::mem::take(&mut page.versions)));
        page.read_ids = (!packed).then(|| Base64(page.versions.iter().flat_map(read_id).collect()));
        Json(page).into_response()
    });
    written.await.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))
}

fn read_id(version: &ExposedVersion) -> [u8; 16] {
    version_digest(&version.bucket, &version.key, &version.version_id, version.modified)
}

fn storage_nodes(view: &ClusterView) -> impl Iterator<Item = NodeId> {
    let storage = (view.nodes.iter())
        .filter(|(id, node)| node.kind == NodeKind::Storage && node.up && !view.is_evicted(**id));
    storage.map(|(id, _)| *id).filter(|id| !id.is_further_disk())
}

/// Any storage node passes the call on to the range. They take turns, as many pages are asked for at once.
async fn fetch(caller: &Caller, call: ListExposed) -> Result<ExposedPage, ApiError> {
    let view = caller.member()?.view();
    let mut nodes = Vec::from_iter(storage_nodes(&view));
    nodes.sort_by_cached_key(|node| (!view.is_fit(*node), rand::random::<u32>()));
    let mut why = "no storage node is up".to_owned();
    for node in nodes.into_iter().take(NODES_TRIED) {
        let answer = caller.node.net.call(node, call.clone(), PAGE_TIMEOUT).await;
        match answer.unwrap_or_else(|error| Err(error.to_string())) {
            Ok(page) => return Ok(page),
            Err(cause) => why = cause,
        }
    }
    Err(ApiError::new(ErrorCode::Unavailable, why))
}

/// The page's versions before `end`, and what is left up to there. Ranges may have merged across `end`.
fn cut_off(
    tenant: TenantId,
    ExposedPage { mut versions, next }: ExposedPage,
    end: Option<Position>,
) -> (Vec<ExposedVersion>, Option<Span>) {
    let is_before = |position: &Position| end.as_ref().is_none_or(|end| position < end);
    versions.truncate(versions.partition_point(|ExposedVersion { bucket, key, .. }| {
        is_before(&ObjectName { tenant, bucket: bucket.clone(), key: key.clone() }.position())
    }));
    (versions, next.map(Position).filter(is_before).map(|start| Span { start, end }))
}

fn sections(from: &Position, range_starts: &[Position]) -> Vec<Span> {
    let cuts = range_starts.iter().filter(|start| *start > from).cloned();
    let starts = std::iter::once(from.clone()).chain(cuts.clone());
    starts.zip(cuts.map(Some).chain([None])).map(|(start, end)| Span { start, end }).collect()
}

/// A cursor is `LIST-START` or `LIST-START-END`, with the positions in hexadecimal.
struct Cursors {
    tenant: TenantId,
    list: String,
}

impl Cursors {
    fn new(tenant: TenantId, exposure: &Exposure) -> Self {
        let Exposure { job, through, except, .. } = exposure;
        Self { tenant, list: format!("{job}.{through}.{}", except.len()) }
    }

    fn write(&self, span: &Span) -> String {
        let positions = std::iter::once(&span.start).chain(&span.end);
        positions.fold(self.list.clone(), |text, at| text + "-" + &hex::encode(&at.0))
    }

    fn read(&self, cursor: &str) -> Option<Span> {
        let position = |text| {
            Some(Position(hex::decode(text).ok()?.into()))
                .filter(|it| it.tenant() == Some(self.tenant))
        };
        let (start, end) = match Vec::from_iter(cursor.split('-'))[..] {
            [""] => return Some(Span::everything()),
            [list, start] if list == self.list => (start, None),
            [list, start, end] if list == self.list => (start, Some(position(end)?)),
            _ => return None,
        };
        Some(Span { start: position(start)?, end })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_section_ends_where_it_should_though_its_range_now_goes_further() {
        let tenant = TenantId(7);
        let at = |key: &str| ObjectName { tenant, bucket: "b".into(), key: key.into() }.position();
        let version = |key| {
            json!({ "bucket": "b", "key": key, "version_id": "null", "size": 1, "held": false,
                "modified": "2030-01-01T00:00:00Z", "deleted": false, "certain": true })
        };
        let versions: Vec<_> = serde_json::from_value(["a", "c", "e"].map(version).into()).unwrap();
        let cut = |end: Option<&str>| {
            let page = ExposedPage { versions: versions.clone(), next: Some(at("g").0) };
            let (versions, rest) = cut_off(tenant, page, end.map(at));
            (versions.len(), rest.map(|rest| rest.start))
        };
        assert_eq!([cut(Some("c")), cut(Some("g"))], [(1, None), (3, None)]);
        assert_eq!([cut(Some("h")), cut(None)], [(3, Some(at("g"))), (3, Some(at("g")))]);
    }
}
