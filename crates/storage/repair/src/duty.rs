//! What a node owes a placement group. Decisions only: no sockets and no clock.

use std::collections::BTreeSet;

use keyfall_proto::view::{Group, MAJORITY};
use keyfall_types::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Copy all that the group holds, then tell control: this node is the target of a move, or a
    /// member with a new disk.
    Fill,
    /// Compare with the other members now and then.
    Keep,
    /// Offer the members whatever this disk has of the group, then drop it.
    HandOver,
}

pub fn duty(me: NodeId, group: &Group) -> Duty {
    if group.witnesses().any(|node| node == me) {
        Duty::Keep
    } else if group.is_kept_on(me) {
        Duty::Fill
    } else {
        Duty::HandOver
    }
}

/// Whether `nodes` include a witness of every acknowledged write (rule 10).
///
/// Each such write is on a majority of the members, so any two witnesses cover them all. Where
/// fewer are left, nothing better is to be had than all of those.
pub fn covers_every_write(group: &Group, nodes: &BTreeSet<NodeId>) -> bool {
    let needed = group.witnesses().count().min(MAJORITY);
    group.witnesses().filter(|node| nodes.contains(node)).count() >= needed
}

/// Whether a former member may drop copies that `takers` have confirmed they hold too.
pub fn may_drop(group: &Group, takers: &BTreeSet<NodeId>) -> bool {
    group.witnesses().filter(|node| takers.contains(node)).count() >= MAJORITY
}

#[cfg(test)]
mod tests {
    use keyfall_proto::view::{GroupMember, Move};
    use keyfall_types::GroupEpoch;

    use super::*;

    fn group(filled: [bool; 3]) -> Group {
        let members =
            [0, 1, 2].map(|i| GroupMember { node: NodeId(i), filled: filled[i as usize] });
        Group {
            epoch: GroupEpoch(1),
            members,
            moving: Some(Move { from: NodeId(0), to: NodeId(3) }),
        }
    }

    fn nodes<const N: usize>(ids: [u32; N]) -> BTreeSet<NodeId> {
        ids.map(NodeId).into()
    }

    #[test]
    fn duties_follow_the_group() {
        let duties = [0, 1, 2, 3, 4].map(|me| duty(NodeId(me), &group([true, true, false])));
        assert_eq!(duties, [Duty::Keep, Duty::Keep, Duty::Fill, Duty::Fill, Duty::HandOver]);
    }

    #[test]
    fn rule_10_one_old_member_is_too_few_to_copy_from() {
        assert!(!covers_every_write(&group([true; 3]), &nodes([1])));
        assert!(covers_every_write(&group([true; 3]), &nodes([1, 2])));
    }

    #[test]
    fn rule_11_a_new_disk_is_no_witness() {
        let group = group([true, true, false]);
        assert!(!covers_every_write(&group, &nodes([1, 2])));
        assert!(!may_drop(&group, &nodes([1, 2])));
        assert!(may_drop(&group, &nodes([0, 1])));
    }

    #[test]
    fn the_last_witness_refills_the_others_but_lets_nobody_drop() {
        let group = group([true, false, false]);
        assert!(!covers_every_write(&group, &nodes([1, 2])));
        assert!(covers_every_write(&group, &nodes([0])));
        assert!(!may_drop(&group, &nodes([0, 1, 2])));
    }
}
