//! Gives up the bad blocks that keep a segment unread, once nothing can depend on them.
//!
//! Nobody knows which records they hold. But an acknowledged write is on two witnesses, so another
//! has each that counts, and this node takes whatever only one of the others has. That is the proof
//! by which a whole disk is refilled (rule 10).

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::view::{COPIES, Group};
use keyfall_store::Admission;
use keyfall_types::{FormatVersion, GroupId, NodeId};
use tokio::time::sleep;

use crate::compare::SLICES_PER_LIST;
use crate::wire::{Content, ListCopies};
use crate::{Repair, RepairError, SLOW_CALL};

/// The store tries such a segment several times meanwhile.
const LOOK_EVERY: Duration = Duration::from_secs(4);

impl Repair {
    /// Ends once no segment is unread, as only a start makes one so.
    pub(crate) async fn write_off_bad_blocks(&self) {
        let mut covered = BTreeSet::new();
        while self.store.has_unread_segments() {
            sleep(LOOK_EVERY).await;
            if self.store.has_unread_segments()
                && self.store.disk_works().await
                && self.cover_all_groups(&mut covered).await
            {
                for id in self.store.unread_segments() {
                    let outcome = self.store.write_off_bad_blocks(id).await;
                    tracing::warn!(
                        segment = id.0,
                        ?outcome,
                        "giving up blocks that the disk refuses"
                    );
                }
            }
        }
    }

    async fn cover_all_groups(&self, covered: &mut BTreeSet<GroupId>) -> bool {
        let (me, view) = (self.net.me(), self.member.view());
        for (id, group) in view.groups.iter().filter(|(_, group)| group.has_member(me)) {
            if !covered.contains(id) {
                match self.cover(*id, group).await {
                    Ok(()) => drop(covered.insert(*id)),
                    Err(error) => tracing::debug!(group = %id, %error, "bad blocks must stay"),
                }
            }
        }
        // A group that has left this node took every chunk along, unless a survey is looking for one.
        let view = self.member.view();
        view.format >= FormatVersion::V2
            && !view.is_denied_keys(me)
            && view.surveys.values().all(|survey| survey.groups.is_none())
            && view.groups.iter().all(|(id, group)| !group.has_member(me) || covered.contains(id))
    }

    /// On success, two members have a sound copy of each chunk that either of the others lists.
    async fn cover(&self, id: GroupId, group: &Group) -> Result<(), RepairError> {
        let peers = <[NodeId; COPIES - 1]>::try_from(self.peers_among(group.witnesses()));
        let is_whole = group.moving.is_none() && group.witnesses().count() == COPIES;
        let peers = peers.ok().filter(|_| is_whole).ok_or(RepairError::TooFewWitnesses)?;
        let (mut slices, mut starts) = (BTreeSet::new(), Vec::new());
        for peer in peers {
            let comparison = self.compare_with(peer, id, group.epoch).await?;
            if comparison.has_unread_segments {
                return Err(RepairError::UnreadSegments(peer));
            }
            slices.extend(comparison.slices);
            starts.push(comparison.start);
        }
        for slices in Vec::from_iter(slices).chunks(SLICES_PER_LIST) {
            self.take_lone_copies(id, peers, slices).await?;
        }
        for (peer, start) in peers.into_iter().zip(starts) {
            if self.compare_with(peer, id, group.epoch).await?.start != start {
                return Err(RepairError::Restarted(peer));
            }
        }
        let is_unchanged = self.member.view().groups.get(&id) == Some(group);
        if is_unchanged { Ok(()) } else { Err(RepairError::TooFewWitnesses) }
    }

    /// Only those, so that a full disk can do it too.
    async fn take_lone_copies(
        &self,
        group: GroupId,
        peers: [NodeId; COPIES - 1],
        slices: &[u8],
    ) -> Result<(), RepairError> {
        let mut lists = Vec::new();
        for peer in peers {
            let list = ListCopies { group, slices: slices.to_vec() };
            lists.push(self.net.call(peer, list, SLOW_CALL).await?);
        }
        let [first, second] = [&lists[0], &lists[1]].map(|list| {
            list.iter().filter(|it| !it.is_damaged).map(|it| it.content).collect::<BTreeSet<_>>()
        });
        let is_short = |copy: &Content| {
            !(self.store.has(group, copy.chunk) || first.contains(copy) && second.contains(copy))
        };
        let mut withheld = Vec::new();
        for (peer, list) in peers.into_iter().zip(&lists) {
            let wanted: Vec<_> = list.iter().map(|copy| copy.content).filter(is_short).collect();
            withheld.extend(self.copy_from(peer, group, &wanted, Admission::Mend).await?);
        }
        withheld.retain(|chunk| !self.store.has(group, *chunk));
        if withheld.is_empty() { Ok(()) } else { Err(RepairError::Damaged(withheld.len())) }
    }
}
