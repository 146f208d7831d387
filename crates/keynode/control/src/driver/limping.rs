//! Marking the nodes that limp, and passing on the lead if this one limps, is sick or has no lease.

use std::time::Duration;

use keyfall_net::Score;
use keyfall_proto::control::ControlResult;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use super::service::{Service, redirect};
use crate::planner::LimpJudge;
use crate::state::{Command, State};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// After an outage, voters become fit one after another, and a change of leader would delay that.
const UNFIT_FOR: Duration = Duration::from_secs(3);

impl Service {
    pub async fn mark_limping(&self, judge: &Mutex<LimpJudge>) -> ControlResult<()> {
        sleep(LOOK_EVERY).await;
        let (state, loads) = (self.replica.state(), self.loads.lock().clone());
        // The time for which this leader stalled is no evidence, so it is not counted.
        let steps = judge.lock().steps(&state.view, &loads, LOOK_EVERY);
        if steps.is_empty() { Ok(()) } else { self.commit(Command::Plan(steps)).await }
    }

    pub async fn hand_over_if_limping(&self) -> ControlResult<()> {
        let me = self.net.me();
        sleep(LOOK_EVERY).await;
        let limps = |state: &State| state.view.condition(me).limp.is_some();
        self.replica.wait_until(|state| limps(state) || !state.view.is_fit(me)).await;
        let recovery = self.replica.wait_until(|state| state.view.is_fit(me));
        if !self.replica.with(limps) && timeout(UNFIT_FOR, recovery).await.is_ok() {
            return Ok(());
        }
        let (group, view) = (self.group()?, self.replica.state().view);
        // An overload would slow the next leader as much, and that would begin without a limit.
        let is_congested = self.pacing.lock().congestion.most_at_work().is_some();
        if view.is_fit(me)
            && (view.answers_late_among_many(me) || is_congested && view.only_answers_late(me))
        {
            return Ok(());
        }
        let voters = group.status().voters.into_iter().map(|voter| voter.node);
        let sound = voters.filter(|id| {
            view.is_fit(*id)
                && view.condition(*id).limp.is_none()
                && self.net.score(*id) < Score::Limping
        });
        let Some(successor) = sound.choose(&mut rand::rng()) else { return Ok(()) };
        group.transfer_leadership(successor).await.map_err(redirect)
    }
}
