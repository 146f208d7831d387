//! Tells control how far each fill has come, so that it aborts only a move that has stalled.

use std::convert::Infallible;
use std::time::Duration;

use keyfall_proto::control::FillProgress;
use keyfall_types::{GroupEpoch, GroupId};
use tokio::time::sleep;

use crate::Repair;

const TICK: Duration = Duration::from_secs(1);

impl Repair {
    /// Runs beside each try at a fill. The tries of one epoch share their counts.
    pub(crate) async fn time_fill(&self, group: GroupId, epoch: GroupEpoch) -> Infallible {
        self.count_from_zero_unless_at(group, epoch);
        loop {
            sleep(TICK).await;
            // An outage of control stops every fill, and another target would fare no better.
            if self.member.has_lease() {
                // A try goes on when the group changes in another seat, and must still be seen to.
                let epoch = self.member.view().groups.get(&group).map_or(epoch, |it| it.epoch);
                self.count_from_zero_unless_at(group, epoch);
                self.change_fill(group, |fill| fill.stalled_for += TICK);
            }
        }
    }

    fn count_from_zero_unless_at(&self, group: GroupId, epoch: GroupEpoch) {
        self.member.update_load(|load| {
            if load.fills.get(&group).is_none_or(|fill| fill.epoch != epoch) {
                let fill = FillProgress { epoch, copies: 0, stalled_for: Duration::ZERO };
                load.fills.insert(group, fill);
            }
        });
    }

    pub(crate) fn note_fetched(&self, group: GroupId) {
        self.change_fill(group, |fill| {
            (fill.copies, fill.stalled_for) = (fill.copies + 1, Duration::ZERO);
        });
    }

    pub(crate) fn forget_fill(&self, group: GroupId) {
        self.member.update_load(|load| _ = load.fills.remove(&group));
    }

    fn change_fill(&self, group: GroupId, change: impl FnOnce(&mut FillProgress)) {
        self.member.update_load(|load| _ = load.fills.entry(group).and_modify(change));
    }
}
