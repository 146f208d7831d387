//! Stores each new fence: raises it at the door, seals its segments and syncs it (rule 1).

use std::io;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use keyfall_disk::Queue;
use keyfall_member::FenceKeeper;
use keyfall_proto::view::{ClusterView, KeyState};
use tokio::sync::watch;

use crate::fence::Fences;
use crate::format::SegmentKey;
use crate::store::{Shared, Store};

impl Store {
    /// The latest view whose fences are stored: durable, with all earlier entrants gone.
    pub fn fenced_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.0.fenced_view.subscribe()
    }

    /// A test of keys against the fences as they are now, stored or not.
    pub fn fenced(&self) -> impl Fn(SegmentKey) -> bool + use<> {
        self.0.door.fenced()
    }
}

impl Shared {
    pub async fn store_fences(self: &Arc<Self>, view: &ClusterView) -> io::Result<()> {
        let _one_at_a_time = self.growing_fences.lock().await;
        let mut fences = Fences::clone(&self.door.fences());
        fences.grow(&self.fenced_view.borrow(), view);
        let (fences, tenants) = (Arc::new(fences), view.tenants.len());
        let to_save = fences.clone();
        let saving = self.run(Queue::Writes, move |shared| shared.save_fences(&to_save, tenants));
        self.door.raise(fences.clone()).await;
        // Only the active version gets further writes.
        self.seal_where(|key| {
            fences.covers(key) || view.key_state(key.tenant, key.version) > Some(KeyState::Active)
        });
        if let Err(error) = saving.await {
            // Reservation for the next try. The sweep would make it, but waits for these very fences.
            if error.kind() == io::ErrorKind::StorageFull {
                Store(self.clone()).unlink_empty_segments().await?;
            }
            return Err(error);
        }
        self.fenced_view.send_replace(Arc::new(view.clone()));
        Ok(())
    }

    fn save_fences(&self, fences: &Fences, tenants: usize) -> io::Result<()> {
        let mut file = self.fence_file.lock();
        self.disk.write_essential(|| file.store(&*self.disk, fences, tenants))
    }
}

/// Weak, because the store holds the member that holds this.
pub struct Keeper(pub Weak<Shared>);

#[async_trait]
impl FenceKeeper for Keeper {
    async fn forget_keys(&self, _: &ClusterView) {
        if let Some(shared) = self.0.upgrade() {
            shared.data_keys.forget_where(shared.forbidden_keys()).await;
        }
    }

    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        match self.0.upgrade() {
            Some(shared) => shared.store_fences(view).await,
            None => Ok(()),
        }
    }
}
