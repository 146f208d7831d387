//! Getting a storage node's sealing key, which only the key nodes can derive.
//!
//! It derives from the first credential key. That is as old as the first tenant, so every backup
//! that can read any chunk has it, even one from before sealing began.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_crypto::SealingKey;
use keyfall_disk::{Disk, Format, Queue};
use keyfall_proto::keys::NodeSealingKey;
use keyfall_proto::view::ClusterView;
use keyfall_types::{Backoff, Fingerprint, FormatVersion};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Member;
use crate::member::Shared;

const FILE_NAME: &str = "sealed";
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY: Backoff = Backoff::between(Duration::from_millis(50), Duration::from_secs(2));

/// The key that this disk's derives from. A control that was restored may not say that sealing is on.
#[derive(Serialize, Deserialize)]
struct SealedUnder(Fingerprint);

impl Format for SealedUnder {
    const MAGIC: [u8; 4] = *b"KFSL";
    const VERSION: u16 = 3;
}

/// The key that sealing keys derive from, once sealing is on.
pub(crate) fn source_in(view: &ClusterView) -> Option<Fingerprint> {
    view.credential_key.filter(|_| view.format >= FormatVersion::V3)
}

impl Member {
    /// `None` until the cluster has format 3 and a tenant. Once a disk has anything sealed, a
    /// storage node does not join without it.
    pub fn sealing_key(&self) -> Option<&Arc<SealingKey>> {
        self.shared.sealing_key.get()
    }

    pub async fn wait_for_sealing_key(&self) -> Arc<SealingKey> {
        self.shared.sealing_key.wait().await.clone()
    }

    /// Waits for the key if sealing is on, and otherwise fetches it once it is.
    pub(crate) async fn get_sealing_key(&self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let folder = disk.clone();
        let noted = disk.run(Queue::Reads, move || folder.load_if_sound(FILE_NAME)).await?;
        let noted = noted.map(|SealedUnder(source)| source);
        let is_on = noted.or(source_in(&self.view())).is_some();
        self.spawn(|shared| async move {
            let source = match noted {
                Some(source) => source,
                None => shared.note_source(disk).await,
            };
            _ = shared.sealing_key.set(Arc::new(shared.ask_for_key(source).await));
        });
        if is_on {
            self.wait_for_sealing_key().await;
        }
        Ok(())
    }
}

impl Shared {
    async fn note_source(&self, disk: Arc<dyn Disk>) -> Fingerprint {
        let mut views = self.views.subscribe();
        _ = views.wait_for(|view| source_in(view).is_some()).await;
        let source = source_in(&views.borrow()).expect("sealing stays on");
        let folder = disk.clone();
        let saved = disk.run(Queue::Writes, move || folder.save(FILE_NAME, &SealedUnder(source)));
        // A full disk must not stop a start. Each sealed file is bound to its key as well.
        _ = saved.await.inspect_err(|error| tracing::warn!(%error, "cannot note the sealing key"));
        source
    }

    async fn ask_for_key(&self, fingerprint: Fingerprint) -> SealingKey {
        let mut retry = RETRY;
        loop {
            let key_nodes: Vec<_> = self.view.load().key_nodes().map(|(id, _)| id).collect();
            for node in key_nodes {
                let call =
                    self.finder().net().call(node, NodeSealingKey { fingerprint }, ASK_TIMEOUT);
                if let Ok(Ok(material)) = call.await {
                    return SealingKey::new(&material);
                }
            }
            if retry.is_at_longest() {
                let advice = "start the key nodes, or restore a backup that has it";
                tracing::error!(%fingerprint, "waiting for the key that seals this disk; {advice}");
            }
            sleep(retry.next_pause()).await;
        }
    }
}
