//! What a storage node's disk noted of every tenant's keys, before format 4 had it store its view.
//!
//! Nothing writes that file any more. But a control that was restored in those formats makes no new
//! key version until the nodes have told it what the file knows beyond the view.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, Format, Queue};
use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys, ReportKnownKeys, UNUSED_KEY};
use keyfall_proto::view::ClusterView;
use keyfall_types::TenantId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Member;
use crate::member::CALL_PATIENCE;

const FILE_NAME: &str = "known-keys";
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Default, Serialize, Deserialize)]
struct Known(BTreeMap<TenantId, KnownKeys>);

impl Format for Known {
    const MAGIC: [u8; 4] = *b"KFKK";
    const VERSION: u16 = 1;
}

/// Every other storage node remembers the same, so a damaged file counts as none.
pub(crate) fn load(disk: &dyn Disk) -> io::Result<BTreeMap<TenantId, KnownKeys>> {
    match disk.load::<Known>(FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(BTreeMap::new()),
        loaded => Ok(loaded?.unwrap_or_default().0),
    }
}

fn is_news(view: &ClusterView, id: TenantId, keys: &KnownKeys) -> bool {
    id != UNUSED_KEY.0
        && (id != CREDENTIAL_KEY.0 || view.credential_key.is_none())
        && view.tenants.get(&id).is_none_or(|now| keys.is_ahead_of(now))
}

impl Member {
    pub(crate) async fn report_known_keys(&self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let (folder, view) = (disk.clone(), self.view());
        let mut ahead = disk.run(Queue::Reads, move || load(&*folder)).await?;
        ahead.retain(|id, keys| is_news(&view, *id, keys));
        self.spawn(|shared| async move {
            let report = ReportKnownKeys { start: shared.start, ahead };
            let mut views = shared.views.subscribe();
            loop {
                // Control would refuse an evicted node, and audit each refusal.
                _ = views.wait_for(|view| !view.is_evicted(shared.me)).await;
                if shared.finder().call(report.clone(), CALL_PATIENCE).await.is_ok() {
                    return;
                }
                sleep(RETRY_AFTER).await;
            }
        });
        Ok(())
    }
}
