//! After a restore, a disk's view can withdraw a credential, but never grants one.

use keyfall_proto::view::{AccessKey, ClusterView, Restoration};
use keyfall_types::FormatVersion;

use super::Access;
use super::tokens::set_admin;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Recovery, by_cluster};

impl Access {
    pub(in crate::state) fn withdraw_credentials(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        later: &ClusterView,
        source: &str,
    ) {
        let order = by_cluster();
        let waits = cx.view.awaits_disks();
        let mut valid = later.restoration.lost_access_keys.clone();
        valid.extend(later.access_keys.iter().map(|(id, key)| (id.clone(), key.tenant)));
        for (id, key) in cx.view.access_keys.clone() {
            // An access key whose rights have changed is withdrawn too. Disks store no salts, so
            // those are not compared.
            let is_changed = later.access_keys.get(&id).is_some_and(|theirs| {
                cx.view.format >= FormatVersion::V5
                    && key != AccessKey { salt: key.salt, ..theirs.clone() }
            });
            // Nobody was told to replace a key that an earlier restore had lost, so it stays lost.
            let stays_lost = cx.view.format >= FormatVersion::V8
                && later.restoration.lost_access_keys.contains_key(&id)
                && later.is_at_risk(&key);
            if (stays_lost || valid.remove(&id).is_none() || is_changed)
                && (waits || recovery.had_access_key(&id))
            {
                _ = self.revoke_access_key(cx, &order, key.tenant, &id);
            }
        }
        let lost = &mut cx.view.restoration.lost_access_keys;
        // After the wait, a lost access key that control's own list lacks has been revoked since,
        // and must not come back.
        *lost = if waits { valid } else { lost.clone().intersection(valid) };
        if cx.view.format >= FormatVersion::V8 {
            let Restoration { lost_access_keys, lost_rights, .. } = &mut cx.view.restoration;
            let rights_of = |id: &String| {
                let theirs = later.access_keys.get(id).map(|key| &key.rights);
                Some((id.clone(), theirs.or(later.restoration.lost_rights.get(id))?.clone()))
            };
            *lost_rights = lost_access_keys.keys().filter_map(rights_of).collect();
        }
        let unused =
            later.restoration.later_admins.iter().map(|(name, it)| (name, Some(it.clone())));
        for (name, theirs) in unused.chain(later.admins.iter().map(|(name, it)| (name, it.clone())))
        {
            let mine = cx.view.admins.get(name);
            let is_withdrawn = match (mine, theirs) {
                (Some(mine), theirs) => mine.is_some() && *mine != theirs,
                (None, Some(hash)) => {
                    cx.view.restoration.later_admins.insert(name.clone(), hash);
                    continue;
                }
                (None, None) => true,
            };
            if is_withdrawn
                && (waits || recovery.token_after_wait(name).is_none_or(|it| Some(it) == mine))
            {
                withdraw_admin(cx, name, source);
            }
        }
    }
}

pub(in crate::state) fn withdraw_admin(cx: &mut Context, name: &str, source: &str) {
    set_admin(cx.view, name, None);
    let detail = format!("{name}, {source}");
    cx.audit(CLUSTER_ACTOR, "remove-admin-token", About::Cluster, detail);
}
