//! Getting a storage node's sealing key, which only the key nodes can derive.
//!
//! It derives from the first credential key, which control makes as soon as the cluster is founded.
//! So every backup that can read any chunk has it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_crypto::SealingKey;
use keyfall_disk::{Disk, Format, Queue};
use keyfall_proto::keys::NodeSealingKey;
use keyfall_types::{Backoff, Fingerprint};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Member;

const FILE_NAME: &str = "sealed";
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const REMIND_EVERY: Duration = Duration::from_secs(5);
const RETRY: Backoff = Backoff::between(Duration::from_millis(50), Duration::from_secs(2));

/// The key that this disk's derives from. A control that was restored may not know of it.
#[derive(Serialize, Deserialize)]
struct SealedUnder(Fingerprint);

impl Format for SealedUnder {
    const MAGIC: [u8; 4] = *b"KFSL";
    const VERSION: u16 = 3;
}

impl Member {
    /// Storage nodes only. They have it from the moment that they join.
    pub fn sealing_key(&self) -> &Arc<SealingKey> {
        self.shared.sealing_key.get().expect("a storage node does not join without it")
    }

    pub(crate) async fn get_sealing_key(&self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let folder = disk.clone();
        let source = match disk.run(Queue::Reads, move || folder.load_if_sound(FILE_NAME)).await? {
            Some(SealedUnder(source)) => source,
            None => self.note_source(disk).await,
        };
        _ = self.shared.sealing_key.set(Arc::new(self.ask_for_key(source).await));
        Ok(())
    }

    async fn note_source(&self, disk: Arc<dyn Disk>) -> Fingerprint {
        let mut views = self.watch();
        let source = loop {
            if let Some(source) = self.view().credential_key {
                break source;
            }
            if timeout(REMIND_EVERY, views.wait_for(|it| it.credential_key.is_some()))
                .await
                .is_err()
            {
                let advice = "start a majority of the key nodes. If this is an upgrade of a cluster \
                              with no tenant, upgrade the other nodes too, or create a tenant";
                tracing::warn!(
                    "waiting for control to make the key that seals this disk; {advice}"
                );
            }
        };
        let folder = disk.clone();
        let saved = disk.run(Queue::Writes, move || folder.save(FILE_NAME, &SealedUnder(source)));
        // A full disk must not stop a start. Each sealed file is bound to its key as well.
        _ = saved.await.inspect_err(|error| tracing::warn!(%error, "cannot note the sealing key"));
        source
    }

    async fn ask_for_key(&self, fingerprint: Fingerprint) -> SealingKey {
        let mut retry = RETRY;
        loop {
            let mut views = self.watch();
            if views.borrow().condition(self.me()).has_erased_all {
                tracing::warn!(
                    "this node was evicted and has erased its disk, so it gets no sealing key; \
                     stop it, or take it back with `keyfall node resume`"
                );
                _ = views.wait_for(|view| !view.condition(self.me()).has_erased_all).await;
            }
            let key_nodes: Vec<_> = self.view().key_nodes().map(|(id, _)| id).collect();
            for node in key_nodes {
                let call = self.shared.finder().net().call(
                    node,
                    NodeSealingKey { fingerprint },
                    ASK_TIMEOUT,
                );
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
