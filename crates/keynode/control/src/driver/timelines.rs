//! Commits the jobs' samples, and answers questions about them.

use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::RENEWALS_PER_LEASE;
use keyfall_proto::operator::{JobTimeline, TenantStatus};
use keyfall_types::{TenantId, Timestamp};
use tokio::time::{Instant, sleep};

use super::service::Service;
use crate::report::{self, Reporter};
use crate::state::{Command, State};

const SAMPLES_PER_COMMAND: usize = 4096;

impl Service {
    /// After a failure, the time since each job's last sample stays unmeasured.
    pub(super) async fn sample_jobs(&self) -> ControlResult<()> {
        *self.sampler.lock() = Default::default();
        // A new leader first has to hear how far each node is.
        sleep(self.replica.with(|state| state.view.settings.lease) / RENEWALS_PER_LEASE).await;
        let began = Instant::now();
        loop {
            let (state, loads) = (self.replica.state(), self.loads.lock().clone());
            let waits = self.pacing.lock().waits.take_new();
            let now = (began.elapsed(), Timestamp::now());
            let samples = self.sampler.lock().advance(&state, &loads, waits, now);
            for samples in samples.chunks(SAMPLES_PER_COMMAND) {
                self.commit(Command::Samples(samples.to_vec())).await?;
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    pub(super) fn timeline(&self, state: &State, tenant: TenantId) -> JobTimeline {
        report::timeline(state, &self.sampler.lock(), tenant, Timestamp::now())
    }

    pub(super) fn status_with_latency(
        &self,
        reporter: &Reporter,
        tenant: TenantId,
    ) -> TenantStatus {
        let latency = self.timeline(&reporter.state, tenant).latency;
        TenantStatus { latency, ..reporter.tenant_status(tenant) }
    }
}
