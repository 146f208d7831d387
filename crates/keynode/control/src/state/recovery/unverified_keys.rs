//! The keys that are unverified once control has gathered: those of an offline backup's last moments,
//! and those that only a key file has named.
//!
//! Such a key takes no new data. So all data of its version is under the one key that was committed,
//! and a late disk, or a voter that knows it as committed, may name that at any time.

use keyfall_member::Memory;
use keyfall_proto::operator::{Blocker, quoted};
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::{KeyVersion, TenantId};

use super::{Recall, Recovery};

impl Recovery {
    /// Versions stay unverified if the disk has data under them, and cannot name the key.
    pub(in crate::state) fn keep_unverified_of(
        &mut self,
        view: &mut ClusterView,
        Memory { view: theirs, traces, .. }: &Memory,
    ) {
        let unnamed = traces.iter().flat_map(|(id, traces)| {
            traces.used.iter().filter(|(_, key)| key.is_none()).map(|(version, _)| (*id, *version))
        });
        let inherited = theirs.iter().flat_map(|it| it.restoration.unverified_keys.iter().copied());
        let kept = Vec::from_iter(
            unnamed.chain(inherited).filter(|name| self.is_key_unverified(view, *name)),
        );
        keep_unverified(view, kept);
    }

    /// True if a restore left one of this tenant's keys unverified. A sound copy may then pass for damaged.
    pub fn has_unverified_live_key(&self, view: &ClusterView, tenant: TenantId) -> bool {
        let live = view.tenants.get(&tenant).into_iter().flat_map(|it| it.live_keys.keys());
        live.copied().any(|version| self.is_key_unverified(view, (tenant, version)))
    }

    /// Advice for each tenant that takes no writes because its active key is unverified.
    pub fn unverified_active_keys(&self, view: &ClusterView) -> impl Iterator<Item = Blocker> {
        view.restoration.unverified_keys.iter().filter_map(|(id, version)| {
            let is_active = view.key_state(*id, *version) == Some(KeyState::Active);
            let name = quoted(&view.tenants.get(id).filter(|_| is_active)?.name);
            Some(Blocker::new("key-in-doubt", format!(
                "Version {version} of the key of {name} may be from an order that never took effect, \
                 and its data may be under another key of that number. It takes no writes until you \
                 run `keyfall key rotate {name}`. If objects cannot be read, start the nodes that were \
                 given up, or stop one voter and run `keyfall backup restore` there with a later \
                 backup, without --control."
            )))
        })
    }

    /// A disk has named the key of this number. Returns whether the backup's was unverified.
    pub(in crate::state) fn mark_verified(&mut self, name: (TenantId, KeyVersion)) -> bool {
        self.recall_mut().unverified_keys.remove(&name).is_some()
    }
}

/// Ends the doubt about the versions that no disk has named. No data is under them, unless a disk
/// that was given up has it.
pub(super) fn end_verification(view: &mut ClusterView, recall: &mut Recall) {
    let open = std::mem::take(&mut recall.unverified_keys);
    if !recall.given_up.is_empty() {
        keep_unverified(view, open);
    }
}

pub(in crate::state) fn keep_unverified(
    view: &mut ClusterView,
    names: impl IntoIterator<Item = (TenantId, KeyVersion)>,
) {
    // A tenant's id is drawn with its first key, which therefore has no rival.
    let later = names.into_iter().filter(|(_, version)| *version > KeyVersion::FIRST);
    view.restoration.unverified_keys.extend(later);
}
