//! Telling what does not exist from what this node has yet to hear of.
//!
//! A lease proves only that the node has missed no withdrawal. But a grant names control's revision,
//! so that of a renewal which began after a question covers all that was done before the question.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::view::ClusterView;
use keyfall_types::Revision;
use tokio::time::{sleep, timeout};

use crate::Member;

const CONFIRM_LIMIT: Duration = Duration::from_secs(3);
/// Longer than the default lease leaves between renewals. Strangers can ask, so this also bounds
/// the renewals that they cause under a longer lease.
const HASTEN_AFTER: Duration = Duration::from_millis(1200);

/// Renewals are numbered from 1.
#[derive(Clone, Copy, Default)]
pub(crate) struct Renewals {
    pub begun: u64,
    pub granted: u64,
    /// Control's, at that grant.
    pub revision: Revision,
}

#[derive(Debug, thiserror::Error)]
#[error("control did not confirm that this node's view is current")]
pub struct Unconfirmed;

impl Member {
    /// A view that `shows` something, or else one with all that control did before this call.
    pub async fn view_showing_or_current(
        &self,
        shows: impl Fn(&ClusterView) -> bool,
    ) -> Result<Arc<ClusterView>, Unconfirmed> {
        let view = self.view();
        if shows(&view) {
            return Ok(view);
        }
        // Boxed, so that the rare wait does not enlarge the future of every request.
        Box::pin(async {
            let mut views = self.watch();
            tokio::select! {
                biased;
                Ok(view) = views.wait_for(|view| shows(view)) => Ok(view.clone()),
                () = self.become_current() => Ok(self.view()),
                () = sleep(CONFIRM_LIMIT) => Err(Unconfirmed),
            }
        })
        .await
    }

    async fn become_current(&self) {
        let mut renewals = self.shared.renewals.subscribe();
        let before = renewals.borrow().begun;
        if timeout(HASTEN_AFTER, renewals.wait_for(|it| it.begun > before)).await.is_err() {
            self.shared.renew_now.notify_one();
        }
        _ = renewals.wait_for(|it| it.granted > before).await;
        let revision = renewals.borrow().revision;
        _ = self.watch().wait_for(|view| view.revision >= revision).await;
    }
}
