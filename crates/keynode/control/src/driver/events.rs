//! Commits what the leader notices of jobs, and serves the webhook's sender.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{AwaitEvents, GetWebhook, ReportDelivery};
use tokio::time::{Instant, sleep, timeout};

use super::job_log::log_notice;
use super::service::Service;
use crate::report::JobWatch;
use crate::state::{Command, Notice, State};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_POLL: Duration = Duration::from_secs(10);

fn has_jobs_to_watch(state: &State) -> bool {
    state.jobs.len()
        + state.evidence.uncertified().len()
        + state.webhook.announced_as_blocked().len()
        > 0
}

impl Service {
    pub fn serve_events(self: &Arc<Self>) {
        self.handle(|service, _, GetWebhook| async move {
            Ok(service.read().await?.webhook.webhook_state())
        });
        self.handle(|service, _, AwaitEvents| async move {
            timeout(
                LONGEST_POLL,
                service.replica.wait_until(|state| state.webhook.has_waiting_events()),
            )
            .await
            .ok()?;
            service.group().ok().filter(|group| group.is_leader())?;
            Some(service.read().await.ok()?.webhook.webhook_state())
        });
        self.handle(|service, _, report: ReportDelivery| async move {
            service.commit(Command::Notices(vec![Notice::Delivery(report)])).await
        });
    }

    pub(super) async fn watch_jobs(&self) -> ControlResult<()> {
        self.replica.wait_until(has_jobs_to_watch).await;
        let (mut watch, began) = (JobWatch::default(), Instant::now());
        while self.replica.with(has_jobs_to_watch) {
            sleep(LOOK_EVERY).await;
            let reporter = self.reporter();
            let notices = watch.look(&reporter, began.elapsed());
            if !notices.is_empty() {
                self.commit(Command::Notices(notices.clone())).await?;
                notices.iter().for_each(|notice| log_notice(&reporter.state, notice));
            }
        }
        Ok(())
    }
}
