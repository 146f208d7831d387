//! Stores each new fence: raises it at the door, seals its segments and syncs it (rule 1).

use std::io;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use keyfall_disk::{Disk, Format, FormatError, Queue};
use keyfall_member::FenceKeeper;
use keyfall_proto::view::ClusterView;
use tokio::sync::watch;

use crate::fence::{self, Fences};
use crate::format::SegmentKey;
use crate::store::{Shared, Store};

pub fn read_fences(disk: &dyn Disk) -> io::Result<Fences> {
    match disk.read_file(fence::FILE_NAME)?.map(|bytes| Fences::decode(&bytes)) {
        // Control's view has every fence, and no record enters before a lease under that view.
        None | Some(Err(FormatError::Damaged)) => Ok(Fences::default()),
        Some(other) => Ok(other?),
    }
}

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
        let mut saved = self.saved_fences.lock().await;
        let mut fences = Fences::clone(&self.door.fences());
        fences.grow(&self.fenced_view.borrow(), view);
        let fences = Arc::new(fences);
        let saving = (fences != *saved).then(|| {
            let bytes = fences.encode();
            self.run(Queue::Writes, move |shared| shared.save_fences(&bytes))
        });
        self.door.raise(fences.clone()).await;
        self.seal_where(|key| fences.covers(key));
        if let Some(saving) = saving
            && let Err(error) = saving.await
        {
            // Room for the next try. The sweep would make it, but waits for these very fences.
            if error.kind() == io::ErrorKind::StorageFull {
                Store(self.clone()).unlink_empty_segments().await?;
            }
            return Err(error);
        }
        *saved = fences;
        self.fenced_view.send_replace(Arc::new(view.clone()));
        Ok(())
    }

    fn save_fences(&self, bytes: &[u8]) -> io::Result<()> {
        match self.disk.replace_file(fence::FILE_NAME, bytes) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.space.release_ballast()?;
                self.disk.replace_file(fence::FILE_NAME, bytes)
            }
            other => other,
        }
    }
}

/// Weak, because the store holds the member that holds this.
pub struct Keeper(pub Weak<Shared>);

#[async_trait]
impl FenceKeeper for Keeper {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        match self.0.upgrade() {
            Some(shared) => shared.store_fences(view).await,
            None => Ok(()),
        }
    }
}
