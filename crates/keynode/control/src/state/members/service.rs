//! When each gateway can have served clients. A reader of the access log needs that to find its gaps.

use keyfall_proto::access_log::{CUT_OFF_LIMIT, GatewayLife, Moment, Refusing};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, Start, Timestamp};
use serde::{Deserialize, Serialize};

use super::Members;
use crate::state::{Clock, Recovery};

/// Until when a node can have served clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    lease_ended_at: Timestamp,
    eviction: Option<Eviction>,
    /// The end of the last of its earlier starts that did not stop cleanly.
    crashed_at: Option<Timestamp>,
    /// Of the last time that its lease ended, or that it was interrupted.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub(super) stamp: Option<Timestamp>,
}

/// A node may run and hold leases after its eviction, but only refuses requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Eviction {
    at: Timestamp,
    last_start: Start,
    served_until: Timestamp,
    /// That of `served_until`.
    #[serde(default, with = "keyfall_types::since_v8")]
    stamp: Option<Timestamp>,
}

impl Members {
    pub(super) fn note_end_of_lease(&mut self, view: &ClusterView, clock: &Clock, id: NodeId) {
        if view.format >= FormatVersion::V6 {
            self.records[&id].service.lease_ended_at = clock.latest_now(view);
            self.records[&id].service.stamp = view.stamp(clock.steady_now());
        }
    }

    /// Call this just before a node's next start is noted.
    pub(in crate::state) fn note_end_of_start(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        id: NodeId,
    ) {
        if view.format >= FormatVersion::V6 && self.has_unstopped_start(view, id) {
            let ended = self
                .life_of(view, clock, recovery, id)
                .down_since
                .unwrap_or_else(|| clock.latest_now(view));
            self.records[&id].service.crashed_at = Some(ended);
        }
    }

    fn has_unstopped_start(&self, view: &ClusterView, id: NodeId) -> bool {
        view.nodes[&id].start > Start(0) && !self.records[&id].stopped_cleanly
    }

    /// When a gateway last fell silent that may not have reported which access keys it had served.
    pub fn key_uses_lost_at(
        &self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
    ) -> Option<Timestamp> {
        let of_gateway = |id: NodeId| {
            let present = self
                .life_of(view, clock, recovery, id)
                .down_since
                .filter(|_| self.has_unstopped_start(view, id));
            present.max(self.records[&id].service.crashed_at)
        };
        view.gateways().filter_map(|(id, _)| of_gateway(*id)).max()
    }

    /// Call this just before the node is evicted.
    pub(super) fn note_end_of_service(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        id: NodeId,
    ) {
        if view.format >= FormatVersion::V6 {
            let (at, (last_start, ended)) =
                (clock.latest_now(view), self.last_service(view, clock, recovery, id));
            let Moment { date: served_until, stamp } = ended.unwrap_or(Moment {
                date: at.plus(view.longest_lease()),
                stamp: view.stamp(clock.steady_now()).map(|it| it.plus(view.longest_lease())),
            });
            self.records[&id].service.eviction =
                Some(Eviction { at, last_start, served_until, stamp });
        }
    }

    /// The last start in which a member can have served, and when that ended if it has.
    fn last_service(
        &self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        id: NodeId,
    ) -> (Start, Option<Moment>) {
        let (node, record) = (&view.nodes[&id], &self.records[&id]);
        let (mut start, mut ended) =
            (node.start, record.interrupted_at.max(record.service.lease_ended_at));
        let mut stamp = record.service.stamp;
        if !recovery.has_started_since_restore(view, id) {
            // The node may have started and served until control was restored.
            ended = ended.max(
                recovery.restored_at(clock).max(recovery.date_of_era(clock)).unwrap_or_default(),
            );
            let resumed = view.restoration.resumptions.last().map(|it| it.reading.plus(it.setback));
            stamp = stamp.max(resumed.filter(|_| view.format >= FormatVersion::V8));
            if !view.is_evicted(id) {
                start = recovery.least_start();
            }
        }
        (start, (!node.up).then_some(Moment { date: ended, stamp }))
    }

    pub(in crate::state) fn life_of(
        &self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        id: NodeId,
    ) -> GatewayLife {
        let (node, record) = (&view.nodes[&id], &self.records[&id]);
        let is_evicted = view.is_evicted(id);
        let eviction = record.service.eviction.filter(|_| is_evicted);
        let (latest_start, down) = match (eviction, &record.registration) {
            (Some(it), _) => {
                (it.last_start, Some(Moment { date: it.served_until, stamp: it.stamp }))
            }
            // An eviction before format 6 has no date, but it closed the start that was running.
            (None, Some((_, started))) if is_evicted && !record.closed => {
                (node.start, Some(Moment { date: started.time, stamp: None }))
            }
            (None, _) => self.last_service(view, clock, recovery, id),
        };
        // Control cannot tell a dead node from one that is cut off. But no holder takes the records of
        // an evicted one, so that soon stops answering.
        let is_gone = !node.up && (record.stopped_cleanly || is_evicted && record.stays_out);
        let until = is_gone.then(|| match eviction.filter(|_| !record.stopped_cleanly) {
            Some(it) => record.interrupted_at.max(it.at).plus(CUT_OFF_LIMIT + view.longest_lease()),
            None => record.interrupted_at,
        });
        let (down_since, down_stamp) = (down.map(|it| it.date), down.and_then(|it| it.stamp));
        let refusing = down_since.map(|_| Refusing { latest_start: node.start, until });
        GatewayLife { id, joined: record.joined, latest_start, down_since, refusing, down_stamp }
    }
}
