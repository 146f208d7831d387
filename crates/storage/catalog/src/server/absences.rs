//! Whom a restarted replica waits for (rule 11).

use std::collections::BTreeSet;
use std::io;

use keyfall_disk::Disk;
use keyfall_member::Member;
use keyfall_proto::view::{ClusterView, UNSTORED_REVISIONS};
use keyfall_raft::{Absence, take_first_start};
use keyfall_types::{NodeId, RangeId, Start};

use super::Server;

/// Neither `evict_after` nor an eviction ends the wait, since neither may lose a write.
pub fn absence(view: &ClusterView, node: NodeId) -> Absence {
    if view.is_abandoned(node) {
        Absence::Abandoned
    } else if view.settings.trust_syncs && !view.is_fit(node) {
        Absence::Excused
    } else {
        Absence::Awaited
    }
}

/// Whether no earlier start of this node has had a log.
///
/// A control that was restored, or may have lost the end of its log, could number two starts alike.
/// Its revisions have then jumped.
pub fn is_first_start(member: &Member, memory: Option<&dyn Disk>) -> io::Result<bool> {
    let (disk, start) = (member.incarnation(), member.start());
    let is_passed_on = memory.map_or(Ok(false), |it| take_first_start(it, disk, start))?;
    Ok((start == Start(1) || is_passed_on) && member.view().revision.0 < UNSTORED_REVISIONS)
}

/// An evicted node has no replica that any range still counts, and one that has never started has none.
pub fn possible_holders(view: &ClusterView) -> Vec<NodeId> {
    let members =
        view.gateways().filter(|(id, node)| node.start > Start(0) && !view.is_evicted(**id));
    members.map(|(id, _)| *id).collect()
}

impl Server {
    /// The nodes whose silence keeps a replica here from voting.
    pub fn awaited_nodes(&self) -> BTreeSet<NodeId> {
        let mut groups = self.host.groups();
        groups.retain(|group| self.hosted(RangeId(group.key().0)).is_none_or(|it| !it.is_stray()));
        // No range counts on a new learner that has yet to get an entry.
        groups.retain(|group| group.id().is_founder() || !group.status().voters.is_empty());
        groups.iter().flat_map(|group| group.status().waiting_for).map(|voter| voter.node).collect()
    }
}
