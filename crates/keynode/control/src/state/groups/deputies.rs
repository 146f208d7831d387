//! Appointing and releasing deputies (rule 10).

use keyfall_proto::view::{Deputy, Move};
use keyfall_types::{FormatVersion, GroupId, NodeId};

use crate::state::State;

impl State {
    pub fn may_appoint_deputies(&self) -> bool {
        self.format() >= FormatVersion::V7 && !self.is_gathering() && !self.awaits_disks()
    }

    /// The epoch stays, so that neither a write nor a fill has to begin again.
    pub(super) fn appoint_deputy(&mut self, id: GroupId, step: Move) {
        let Some(group) = self.view.groups.get(&id) else { return };
        let is_new = group.has_place_for(step) && !group.has_deputy_on(step.to);
        if is_new && self.may_appoint_deputies() && self.takes_groups(step.to) {
            self.release_deputy(id, step.from);
            let deputy = Deputy { member: step.from, node: step.to, since: self.next_revision() };
            self.view.groups[&id].deputies.push(deputy);
            self.nodes[&step.to].former_groups.iter_mut().for_each(|ids| _ = ids.insert(id));
        }
    }

    /// Unless the deputy has taken the seat, it will drop copies that a survey may have counted.
    pub(super) fn release_deputy(&mut self, id: GroupId, member: NodeId) {
        let deputies = &self.view.groups[&id].deputies;
        let Some(at) = deputies.iter().position(|it| it.member == member) else { return };
        let group = self.change_group(id);
        let deputy = group.deputies.remove(at);
        if !group.has_member(deputy.node) {
            self.void_proofs_without(member);
        }
    }

    pub(in crate::state) fn release_deputies_on(&mut self, node: NodeId) {
        for (id, group) in self.view.groups.clone() {
            for deputy in group.deputies.iter().filter(|deputy| deputy.node == node) {
                self.release_deputy(id, deputy.member);
            }
        }
    }
}
