//! For how long each running move has got no further.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::view::ClusterView;
use keyfall_types::{GroupEpoch, GroupId};

use super::Loads;

/// A new leader starts with none.
#[derive(Clone, Default)]
pub struct Stalls(BTreeMap<GroupId, Stall>);

#[derive(Clone, Copy)]
struct Stall {
    epoch: GroupEpoch,
    /// What the target last said that it had fetched.
    copies: u64,
    lasted: Duration,
}

impl Stalls {
    /// The stalls once `elapsed` has passed.
    ///
    /// The target's own count of the time outlasts a change of leader, and the leader's outlasts a
    /// restart of the target. If a target reports no fills, its moves stall from their start.
    pub fn after(&self, elapsed: Duration, view: &ClusterView, loads: &Loads) -> Self {
        let stalls = view.groups.iter().filter_map(|(id, group)| {
            let (to, epoch) = (group.moving?.to, group.epoch);
            let fill = loads.get(&to).and_then(|load| load.fills.get(id));
            let fill = fill.filter(|fill| fill.epoch == epoch);
            let (copies, told) = fill.map(|it| (it.copies, it.stalled_for)).unwrap_or_default();
            let earlier = self.0.get(id).filter(|stall| stall.epoch == epoch);
            // A target that has restarted counts from zero, which is no progress.
            let unchanged = earlier.filter(|stall| copies == 0 || copies == stall.copies);
            let seen = unchanged.map_or(Duration::ZERO, |stall| stall.lasted + elapsed);
            Some((*id, Stall { epoch, copies, lasted: seen.max(told) }))
        });
        Self(stalls.collect())
    }

    pub fn of(&self, group: GroupId) -> Duration {
        self.0.get(&group).map_or(Duration::ZERO, |stall| stall.lasted)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
