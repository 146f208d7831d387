//! Feeds the leader's record of what clients wait, the limit on requests, and the finish line.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::control::{ControlResult, NodeLoad};
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep};

use super::service::Service;
use crate::client_waits::WaitLog;
use crate::congestion::Congestion;
use crate::planner::FinishLine;
use crate::state::{Command, Step};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Each term of a leader begins with a new one.
pub(super) struct Pacing {
    began: Instant,
    pub waits: WaitLog,
    pub congestion: Congestion,
    line: FinishLine,
}

impl Pacing {
    pub fn reliefs(&self) -> BTreeMap<NodeId, Duration> {
        self.line.reliefs(self.began.elapsed())
    }
}

impl Default for Pacing {
    fn default() -> Self {
        let (waits, congestion, line) = Default::default();
        Self { began: Instant::now(), waits, congestion, line }
    }
}

impl Pacing {
    pub fn note(&mut self, node: NodeId, load: &NodeLoad) {
        self.waits.note(node, &load.waits, self.began.elapsed());
        load.queueing_ms.inspect(|wait_ms| self.congestion.note(node, *wait_ms));
    }
}

impl Service {
    pub(super) async fn keep_pace(&self) -> ControlResult<()> {
        sleep(LOOK_EVERY).await;
        let state = self.replica.state();
        let (mut line, now) = {
            let Pacing { began, waits, congestion, line } = &mut *self.pacing.lock();
            if !waits.advance(began.elapsed()) {
                return Ok(());
            }
            let before = congestion.most_at_work();
            congestion.advance();
            match (before, congestion.most_at_work()) {
                (None, Some(_)) => tracing::warn!("the cluster is overloaded, so it admits less"),
                (Some(_), None) => tracing::info!("the cluster is no longer overloaded"),
                _ => {}
            }
            line.is_cluster_congested = congestion.most_at_work().is_some();
            (line.clone(), began.elapsed())
        };
        // Renewals go on with the old line meanwhile.
        let loads = self.loads.lock().clone();
        let advance = move || (line.advance(&state, &loads, now), line);
        let (steps, line) = self.replica.compute(advance).await;
        self.pacing.lock().line = line;
        let groups = steps.iter().filter(|step| matches!(step, Step::StartMove(..))).count();
        if groups > 0 {
            tracing::info!(groups, "moving groups off nodes whose sweeps are behind");
        }
        if steps.is_empty() { Ok(()) } else { self.commit(Command::Plan(steps)).await }
    }
}
