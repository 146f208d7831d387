//! A member that cannot sweep in time drops its copies under revoked keys unread, once its deputy has them.
//!
//! It stays a member, gives its own clean walk, and fetches those chunks again as it compares.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::ClusterView;
use keyfall_store::format::footer::Entry;
use keyfall_types::{GroupId, NodeId, TenantId};

use crate::compare::SLICES_PER_LIST;
use crate::duty::{Own, may_drop, vouchers};
use crate::last_copies::is_sought;
use crate::wire::ShedShares;
use crate::{Repair, RepairError};

impl Repair {
    pub(crate) async fn shed(&self, deputy: NodeId, call: ShedShares) -> Result<(), RepairError> {
        let (ShedShares { group: id, epoch, tenants }, me) = (call, self.net.me());
        self.store.drain_writes(id, epoch).await?;
        let view = self.member.view();
        let has_caller = |it: &&keyfall_proto::view::Group| {
            it.deputy_for(me).is_some_and(|it| it.node == deputy)
        };
        let Some(group) = view.groups.get(&id).filter(has_caller) else { return Ok(()) };
        let mut peers = self.peers_among(vouchers(me, group));
        if !may_drop(me, group, Own::Intact, &BTreeSet::from_iter(peers.iter().copied())) {
            return Ok(());
        }
        // A peer whose own deputy has been released then drops nothing more on this node's word.
        for peer in std::mem::take(&mut peers) {
            peers.extend(self.compare_with(peer, id, group.epoch).await.ok().map(|_| peer));
        }
        let is_as_it_was =
            |view: &ClusterView| view.groups.get(&id).is_some_and(|now| now.epoch == group.epoch);
        for slices in Vec::from_iter(0..=u8::MAX).chunks(SLICES_PER_LIST) {
            let mut copies = self.revoked_copies(id, slices, &tenants);
            if copies.is_empty() {
                continue;
            }
            let mut lists = Vec::new();
            for &peer in &peers {
                lists.push((peer, self.list_sound(peer, id, slices).await?));
            }
            copies.retain(|copy| {
                let holders = lists.iter().filter(|(peer, sound)| {
                    sound.get(&(*copy).into()).is_some_and(|it| Some(*it) == group.shard_of(*peer))
                });
                may_drop(me, group, Own::Intact, &holders.map(|(node, _)| *node).collect())
            });
            let copies = Vec::from_iter(copies.iter().map(|copy| (id, copy.chunk)));
            self.store.drop_while(&copies, is_as_it_was).await;
            // The node is not settled, and keeps its deputy, until it has fetched them again.
            self.member.report_failed_comparison(id);
        }
        // A node that is denied keys makes no pass of the sweep that would.
        Ok(self.store.unlink_empty_segments().await?)
    }

    /// Leaves out the tenants whose sweeps are paused, since a backup may open only these copies.
    fn revoked_copies(
        &self,
        id: GroupId,
        slices: &[u8],
        tenants: &BTreeSet<TenantId>,
    ) -> Vec<Entry> {
        let (view, is_fenced, mut keys) =
            (self.member.view(), self.store.fenced(), BTreeMap::new());
        let is_swept = |tenant| view.tenants.get(&tenant).is_some_and(|it| !it.pace().paused);
        let mut copies = Vec::from_iter(slices.iter().flat_map(|it| self.store.entries(id, *it)));
        copies.retain(|copy| {
            let key = || self.store.segment(copy.segment).map(|segment| segment.name.key);
            keys.entry(copy.segment).or_insert_with(key).is_some_and(|key| {
                tenants.contains(&key.tenant)
                    && is_fenced(key)
                    && is_swept(key.tenant)
                    && !is_sought(&view, key, copy.chunk)
            })
        });
        copies
    }
}
