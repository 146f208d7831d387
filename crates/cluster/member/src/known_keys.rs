//! What a storage node's disk remembers of every tenant's keys, before format 4 has it store its view.
//!
//! A control that was restored from a backup may have forgotten versions and revocations. Each start
//! tells it whatever the disk knows beyond the view.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use keyfall_disk::{Disk, Format, Queue};
use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys, ReportKnownKeys, UNUSED_KEY};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, TenantId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::FenceKeeper;
use crate::member::{CALL_PATIENCE, Shared};

const FILE_NAME: &str = "known-keys";
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Known(BTreeMap<TenantId, KnownKeys>);

impl Format for Known {
    const MAGIC: [u8; 4] = *b"KFKK";
    const VERSION: u16 = 1;
}

pub(crate) struct KeyMemory {
    disk: Arc<dyn Disk>,
    /// What the disk knew beyond this start's first view, until control has heard of it.
    ahead: Mutex<Known>,
}

/// Every other storage node remembers the same, so a damaged file counts as none.
pub(crate) fn load(disk: &dyn Disk) -> io::Result<BTreeMap<TenantId, KnownKeys>> {
    match disk.load::<Known>(FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(BTreeMap::new()),
        loaded => Ok(loaded?.unwrap_or_default().0),
    }
}

impl KeyMemory {
    pub async fn recall(disk: Arc<dyn Disk>, view: &ClusterView) -> io::Result<Self> {
        let folder = disk.clone();
        let mut known = Known(disk.run(Queue::Reads, move || load(&*folder)).await?);
        known.0.retain(|id, keys| view.tenants.get(id).is_none_or(|now| keys.is_ahead_of(now)));
        known.0.remove(&UNUSED_KEY.0);
        if view.credential_key.is_some() {
            known.0.remove(&CREDENTIAL_KEY.0);
        }
        Ok(Self { disk, ahead: Mutex::new(known) })
    }

    pub async fn tell_control(self: Arc<Self>, shared: Arc<Shared>) {
        let mut views = shared.views.subscribe();
        _ = views.wait_for(|view| view.format >= FormatVersion::V2).await;
        let report = ReportKnownKeys { start: shared.start, ahead: self.ahead.lock().0.clone() };
        let revision = loop {
            match shared.finder().call(report.clone(), CALL_PATIENCE).await {
                Ok(revision) => break revision,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        shared.want(revision);
        _ = views.wait_for(|view| view.revision >= revision).await;
        self.ahead.lock().0.clear();
    }
}

#[async_trait]
impl FenceKeeper for KeyMemory {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        if view.format >= FormatVersion::V4 {
            return Ok(());
        }
        let mut known = self.ahead.lock().clone();
        // `ahead` may have been dropped for a later view than this one, which then comes next.
        let tenants = view.tenants.iter().map(|(id, tenant)| (*id, KnownKeys::of(tenant)));
        let sealing = view.credential_key.map(KnownKeys::of_credential_key);
        for (id, now) in tenants.chain(sealing.map(|key| (CREDENTIAL_KEY.0, key))) {
            known.0.entry(id).and_modify(|keys| keys.merge(&now)).or_insert(now);
        }
        let disk = self.disk.clone();
        let saved = self.disk.run(Queue::Writes, move || disk.save(FILE_NAME, &known)).await;
        // A full disk must not cost the lease. The store's own fences hold without this file.
        _ = saved.inspect_err(|error| tracing::warn!(%error, "cannot save the known keys"));
        Ok(())
    }
}
