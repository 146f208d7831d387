//! Decides which absent nodes a recovering replica waits for no longer.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_member::Member;
use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

pub struct Absences {
    views: watch::Receiver<Arc<ClusterView>>,
    /// As this process has seen it, so never earlier than in truth.
    unfit_since: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    _stop_on_drop: DropGuard,
}

impl Absences {
    pub fn watch(member: &Member) -> Self {
        let unfit_since = Arc::new(Mutex::new(BTreeMap::new()));
        let (mut views, noted) = (member.watch(), unfit_since.clone());
        let stop = CancellationToken::new();
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            loop {
                let view = views.borrow_and_update().clone();
                note(&mut noted.lock(), &view);
                if views.changed().await.is_err() {
                    return;
                }
            }
        }));
        Self { views: member.watch(), unfit_since, _stop_on_drop: stop.drop_guard() }
    }

    /// Control holds an eviction back while chunks are at risk. The ranges must not wait for that.
    pub fn is_given_up(&self, id: NodeId) -> bool {
        let view = self.views.borrow().clone();
        let leaves = view.nodes.get(&id).is_some_and(|it| it.membership != Membership::Member);
        let since = self.unfit_since.lock().get(&id).copied();
        let is_overdue = since.is_some_and(|since| since.elapsed() >= view.settings.evict_after);
        !view.is_fit(id) && (leaves || is_overdue)
    }
}

fn note(unfit_since: &mut BTreeMap<NodeId, Instant>, view: &ClusterView) {
    unfit_since.retain(|id, _| !view.is_fit(*id));
    for id in view.nodes.keys().filter(|id| !view.is_fit(**id)) {
        unfit_since.entry(*id).or_insert_with(Instant::now);
    }
}
