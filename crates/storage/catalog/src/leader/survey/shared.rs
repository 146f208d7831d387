//! Lets the surveys of departures share their scans of a range, as a lost zone begins fifty.
//!
//! Only the scan is shared. Each survey then waits for its own groups' chunks alone.

use std::sync::Arc;

use keyfall_proto::catalog::Span;
use keyfall_proto::view::Survey;
use keyfall_types::Revision;
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::{Scanned, Surveyor};
use crate::wire::Declined;

#[derive(Default)]
pub struct SharedScans {
    /// These join the next scan. A running one has read its snapshot too early for them (rule 4).
    waiting: Mutex<Vec<Waiter>>,
    scanning: tokio::sync::Mutex<()>,
}

struct Waiter {
    survey: Arc<Survey>,
    revision: Revision,
    outcome: oneshot::Sender<Option<Scanned>>,
}

impl Surveyor<'_> {
    pub(super) async fn scan_with_others(&self) -> Result<Option<Scanned>, Declined> {
        if self.survey.span != Span::everything() {
            return self.scan().await;
        }
        loop {
            let (outcome, mut own) = oneshot::channel();
            let (survey, revision) = (self.survey.clone(), self.revision);
            self.scans.waiting.lock().push(Waiter { survey, revision, outcome });
            // The other surveys of this view join meanwhile.
            tokio::task::yield_now().await;
            let _alone = self.scans.scanning.lock().await;
            let scanned = match own.try_recv() {
                Err(TryRecvError::Empty) => self.scan_for_all().await.map(|()| own.try_recv())?,
                served => served,
            };
            // Otherwise the survey that was scanning for this one has ended or failed.
            if let Ok(scanned) = scanned {
                return Ok(scanned);
            }
        }
    }

    async fn scan_for_all(&self) -> Result<(), Declined> {
        let ungrouped = |survey: &Survey| Survey { groups: None, ..survey.clone() };
        let is_alike = |other: &mut Waiter| ungrouped(&other.survey) == ungrouped(&self.survey);
        let mut all = Vec::from_iter(self.scans.waiting.lock().extract_if(.., is_alike));
        all.retain(|waiter| !waiter.outcome.is_closed());
        let groups: Option<Vec<_>> = all.iter().map(|it| it.survey.groups.clone()).collect();
        let groups = groups.map(|each| each.into_iter().flatten().collect());
        let survey = Arc::new(Survey { groups, ..ungrouped(&self.survey) });
        let revision = all.iter().map(|it| it.revision).fold(self.revision, Revision::max);
        let scanned = Surveyor { survey, revision, ..*self }.scan().await?;
        for Waiter { survey, outcome, .. } in all {
            let mut own = scanned.clone();
            own.iter_mut().for_each(|it| it.shortfalls.retain(|it| survey.covers(&it.chunk)));
            outcome.send(own).ok();
        }
        Ok(())
    }
}
