//! Finding a chunk's group, however often its origin has split (rule 15).

use keyfall_types::GroupId;

use super::{ClusterView, Code, Group, Survey};
use crate::catalog::Span;
use crate::chunk::ChunkRef;

impl ClusterView {
    /// `None` if the chunk's origin is newer than the view.
    pub fn group_of(&self, chunk: &ChunkRef) -> Option<&Group> {
        Some(self.group_containing(chunk.narrowest_group())?.1)
    }

    /// The group itself, or the one that has yet to split into it.
    pub fn group_containing(&self, id: GroupId) -> Option<(GroupId, &Group)> {
        id.lineage().find_map(|id| Some((id, self.groups.get(&id)?)))
    }

    /// The groups that have any chunk of `id`, which may be from an earlier or a later view.
    pub fn groups_overlapping(&self, id: GroupId) -> impl Iterator<Item = (GroupId, &Group)> {
        let of_origin = self.groups.range(id.origin()..id.next()).map(|(id, group)| (*id, group));
        of_origin.filter(move |(other, _)| other.overlaps(id))
    }

    pub fn has_split(&self, id: GroupId) -> bool {
        self.group_containing(id).is_none() && self.groups_overlapping(id.origin()).next().is_some()
    }
}

impl Survey {
    /// How many seats must confirm a chunk of this code.
    pub fn seats_needed(&self, code: Code) -> u8 {
        if code == Code::Copies || self.copies_needed == 0 {
            self.copies_needed
        } else {
            code.safe() as u8
        }
    }

    /// Of all groups, and with no disk excused.
    pub fn new(span: Span, copies_needed: u8, accepts_revoked: bool) -> Self {
        Self { span, groups: None, copies_needed, accepts_revoked, excused: Default::default() }
    }

    pub fn covers(&self, chunk: &ChunkRef) -> bool {
        let mut lineage = chunk.narrowest_group().lineage();
        self.groups.as_ref().is_none_or(|groups| lineage.any(|id| groups.contains(&id)))
    }
}
