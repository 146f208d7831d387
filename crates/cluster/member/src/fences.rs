//! Handing each change of keys to the parts of the node that must act on it (rule 1).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use keyfall_proto::lease::Acknowledge;
use keyfall_proto::standing::Work;
use keyfall_proto::view::{ClusterView, changes};
use keyfall_types::{NodeId, Revision};
use tokio::sync::watch;

use crate::member::Shared;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);
const RETRY_FULL_DISK_AFTER: Duration = Duration::from_secs(2);

/// A part of the node that holds keys or admits records.
///
/// Each method is called once at first, then after each published view in which a tenant's keys
/// changed, or whether this node may hold any. The node acknowledges that revision, and uses leases
/// granted at it, only once both have succeeded. The gateway's lease needs only the first.
#[async_trait]
pub trait FenceKeeper: Send + Sync + 'static {
    /// Wipes from memory what the node may no longer hold. It must not wait for a disk, which may hang.
    async fn forget_keys(&self, _view: &ClusterView) {}

    async fn store_fences(&self, _view: &ClusterView) -> io::Result<()> {
        Ok(())
    }
}

fn keys_changed(old: &ClusterView, new: &ClusterView, me: NodeId) -> bool {
    old.cluster_keys != new.cluster_keys
        || old.is_denied_keys(me) != new.is_denied_keys(me)
        || changes(&old.tenants, &new.tenants).any(|(id, tenant)| {
            old.tenants.get(id).map(|old| &old.live_keys) != tenant.map(|new| &new.live_keys)
        })
}

impl Shared {
    pub async fn keep_fences(&self) {
        let (tell_forgotten, forgotten) = watch::channel(Revision(0));
        let (tell_tried, tried) = watch::channel(Revision(0));
        tokio::join!(
            self.keep_forgetting_keys(tell_forgotten),
            self.keep_storing_views(tell_tried),
            self.keep_storing_fences([forgotten, tried]),
        );
    }

    async fn keep_forgetting_keys(&self, forgotten: watch::Sender<Revision>) {
        let (mut views, mut last) = (self.views.subscribe(), None);
        loop {
            let view = views.borrow_and_update().clone();
            let old = last.replace(view.clone());
            if old.as_ref().is_none_or(|old| keys_changed(old, &view, self.me)) {
                self.forget_keys(&view).await;
            }
            self.leases.send_modify(|leases| leases.gateway.note_fences(view.revision));
            if old.is_some_and(|old| view.has_orders_since(&old)) {
                self.fenced_in_memory.notify_waiters();
            }
            forgotten.send_replace(view.revision);
            _ = views.changed().await;
        }
    }

    /// A fence waits for the writes that came before it. The record of later orders must not.
    /// `tried` is the last view that was stored, or did not fit.
    async fn keep_storing_views(&self, tried: watch::Sender<Revision>) {
        let Some(mut keeper) = self.view_keeper.lock().take() else {
            tried.send_replace(Revision(u64::MAX));
            return;
        };
        let (mut views, mut has_failed) = (self.views.subscribe(), false);
        loop {
            let view = views.borrow_and_update().clone();
            let is_stored = match keeper.store(&view).await {
                Ok(is_stored) => is_stored,
                Err(error) => {
                    has_failed = true;
                    self.pause_after(error).await;
                    continue;
                }
            };
            if std::mem::take(&mut has_failed) {
                self.report_trouble(Work::Fences, None);
            }
            if is_stored {
                self.outbox.lock().stored_view = view.revision;
            }
            tried.send_replace(view.revision);
            if is_stored {
                _ = views.changed().await;
            } else {
                _ = tokio::time::timeout(RETRY_FULL_DISK_AFTER, views.changed()).await;
            }
        }
    }

    async fn pause_after(&self, error: io::Error) {
        self.report_trouble(Work::Fences, Some(format!("cannot store the fences: {error}")));
        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
    }

    /// A view is acknowledged only once the `others` have reached it too.
    async fn keep_storing_fences(&self, mut others: [watch::Receiver<Revision>; 2]) {
        let mut views = self.views.subscribe();
        let mut stored: Option<Arc<ClusterView>> = None;
        loop {
            let view = views.borrow_and_update().clone();
            let has_new_keys = stored.as_ref().is_none_or(|old| keys_changed(old, &view, self.me));
            if has_new_keys && let Err(error) = self.store_fences(&view).await {
                self.pause_after(error).await;
                continue;
            }
            for other in &mut others {
                _ = other.wait_for(|revision| *revision >= view.revision).await;
            }
            self.leases.send_modify(|leases| leases.store.note_fences(view.revision));
            self.report_trouble(Work::Fences, None);
            // Operators wait for these changes alone, so others cost no message.
            if stored.is_none_or(|old| view.has_orders_since(&old)) {
                self.acknowledge_now.notify_one();
            }
            if self.outbox.lock().has_clean_reports() {
                self.renew_now.notify_one();
            }
            stored = Some(view);
            _ = views.changed().await;
        }
    }

    pub async fn forget_keys(&self, view: &ClusterView) {
        let keepers = self.keepers.lock().clone();
        join_all(keepers.iter().map(|keeper| keeper.forget_keys(view))).await;
    }

    pub async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        let keepers = self.keepers.lock().clone();
        join_all(keepers.iter().map(|keeper| keeper.store_fences(view))).await.into_iter().collect()
    }

    pub async fn send_acknowledgements(&self) {
        loop {
            self.acknowledge_now.notified().await;
            let fenced = self.leases.borrow().store.fenced();
            let stored_view = self.outbox.lock().stored_view;
            let request = Acknowledge { start: self.start, fenced, stored_view };
            // If this is lost, the next renewal says the same.
            _ = self.finder().call(request, self.view.load().settings.lease).await;
        }
    }
}
