//! The destroyed key versions that some backup lacks, once there are too many for the view.
//!
//! Every node is sent each change of the view, so that has a bound. A storage node keeps the rest, and
//! a restored control takes them from all disks together.

use std::collections::BTreeMap;
use std::io;

use keyfall_disk::{Disk, Format};
use keyfall_proto::view::{ClusterView, KeyHistory};
use keyfall_types::{FormatVersion, KeyVersion, TenantId};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "past-keys";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastKeys(pub BTreeMap<TenantId, BTreeMap<KeyVersion, KeyHistory>>);

impl Format for PastKeys {
    const MAGIC: [u8; 4] = *b"KFPK";
    const VERSION: u16 = 8;
}

impl PastKeys {
    /// Other nodes remember the same, so a file that cannot be read is passed over.
    pub(crate) fn load(disk: &dyn Disk) -> Self {
        disk.load(FILE_NAME).ok().flatten().unwrap_or_default()
    }

    /// Call it with each view. Returns whether anything has changed.
    pub fn follow(&mut self, view: &ClusterView) -> bool {
        let mut has_changed = false;
        for (id, tenant) in view.tenants.iter().filter(|_| view.format >= FormatVersion::V8) {
            let destroyed = || tenant.history.iter().filter(|(_, it)| it.destroyed.is_some());
            if destroyed().count() < KeyHistory::MOST_UNSAVED {
                // The view has all that any backup lacks.
                has_changed |= self.0.remove(id).is_some();
                continue;
            }
            let kept = self.0.entry(*id).or_default();
            for (version, history) in destroyed() {
                has_changed |= kept.insert(*version, history.clone()).is_none();
            }
        }
        has_changed
    }

    pub(crate) fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        if self.0.is_empty() { disk.remove(FILE_NAME) } else { disk.save(FILE_NAME, self) }
    }
}
