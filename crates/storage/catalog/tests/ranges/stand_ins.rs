//! What the catalog needs from control and from the stores.

use std::collections::{BTreeMap, BTreeSet};
use std::future::{pending, ready};
use std::sync::Arc;

use futures::FutureExt;
use keyfall_net::Net;
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::control::{FindRanges, PlaceRange, ReportRanges, ReportSurveys, SurveyFinding};
use keyfall_proto::store::{ConfirmCopies, DropCopies, MendCopies};
use keyfall_types::{ChunkId, NodeId, RangeId, SurveyId};
use parking_lot::Mutex;

#[derive(Default)]
pub struct World {
    pub ranges: BTreeMap<RangeId, RangeDescriptor>,
    /// So many calls that report ranges are never answered.
    pub reports_to_lose: u32,
    /// Where every range should be.
    pub placement: Vec<NodeId>,
    /// But for these.
    pub placed_apart: BTreeMap<RangeId, Vec<NodeId>>,
    pub findings: BTreeMap<(SurveyId, RangeId), SurveyFinding>,
    /// Stores hold every chunk but these.
    pub absent: BTreeSet<(NodeId, ChunkId)>,
    pub dropped: BTreeSet<(NodeId, ChunkId)>,
    pub unmendable: BTreeSet<ChunkId>,
    /// How often a witness was asked about a chunk.
    pub questions: usize,
}

pub fn serve_control(net: &Net, world: &Arc<Mutex<World>>) {
    let shared = world.clone();
    net.handle(move |_, ReportRanges { ranges }| {
        let mut world = shared.lock();
        if let Some(left) = world.reports_to_lose.checked_sub(1) {
            world.reports_to_lose = left;
            return pending().left_future();
        }
        for range in ranges {
            if world.ranges.get(&range.id).is_none_or(|old| old.generation <= range.generation) {
                world.ranges.insert(range.id, range);
            }
        }
        ready(Ok(())).right_future()
    });
    let shared = world.clone();
    net.handle(move |_, FindRanges { from, .. }| {
        let world = shared.lock();
        let holders = world.ranges.values().filter(|range| range.span.contains(&from));
        ready(Ok(Vec::from_iter(holders.max_by_key(|range| range.generation).cloned())))
    });
    let shared = world.clone();
    net.handle(move |_, PlaceRange { range }| {
        let world = shared.lock();
        ready(Ok(world.placed_apart.get(&range.id).unwrap_or(&world.placement).clone()))
    });
    let shared = world.clone();
    net.handle(move |_, ReportSurveys { findings }| {
        shared.lock().findings.extend(findings.into_iter().map(|f| ((f.survey, f.range), f)));
        ready(Ok(()))
    });
}

pub fn serve_store(net: &Net, world: &Arc<Mutex<World>>) {
    let (shared, me) = (world.clone(), net.me());
    net.handle(move |_, ConfirmCopies { chunks, .. }| {
        let mut world = shared.lock();
        world.questions += chunks.len();
        ready(Ok(chunks.iter().map(|chunk| !world.absent.contains(&(me, chunk.id))).collect()))
    });
    let shared = world.clone();
    net.handle(move |_, MendCopies { chunks }| {
        let mut world = shared.lock();
        for chunk in chunks {
            if !world.unmendable.contains(&chunk.id) {
                world.absent.remove(&(me, chunk.id));
            }
        }
        ready(Ok(()))
    });
    let shared = world.clone();
    net.handle(move |_, DropCopies { chunks }| {
        shared.lock().dropped.extend(chunks.into_iter().map(|(_, chunk)| (me, chunk)));
        ready(Ok(()))
    });
}
