//! How to go on without a node, by a step that control would not refuse.

use keyfall_proto::operator::{abandon_command, quoted};
use keyfall_proto::view::Membership;
use keyfall_types::NodeId;

use super::Reporter;
use crate::state::Gap;

impl Reporter {
    /// The end of a sentence, for one disk or key node.
    pub(super) fn way_without(&self, node: NodeId) -> String {
        self.way_without_all(node, self.name(node), &[node])
    }

    /// The same for a disk that is down, or for its whole node if that is.
    pub(super) fn way_without_dead(&self, disk: NodeId) -> String {
        let (view, name) = (&self.state.view, self.name_of_what_is_down(disk));
        if name == self.name(disk) {
            return self.way_without(disk);
        }
        // An order for a dead node is refused if it is for any of its disks.
        let short = view.groups.values().find_map(|group| {
            let member = group.nodes().find(|member| member.node() == disk.node())?;
            let stays = view.nodes[&member].membership == Membership::Member;
            (stays && view.witnesses_up(group).count() < group.code().majority()).then_some(member)
        });
        self.way_without_all(
            short.unwrap_or(disk),
            name,
            &Vec::from_iter(view.disks_of(disk.node())),
        )
    }

    /// `name` stands for `disks`, of which `hardest` is the hardest to spare.
    fn way_without_all(&self, hardest: NodeId, name: &str, disks: &[NodeId]) -> String {
        let (state, view) = (&self.state, &self.state.view);
        let stays = |id: &NodeId| view.nodes[id].membership == Membership::Member;
        let gap = match disks {
            _ if !disks.iter().any(stays) => None,
            [_, _, ..] if state.view.count_staying_nodes(disks) < state.view.most_seats() => {
                Some(Gap::TooFewNodes(hardest))
            }
            _ => state.departure_gaps(hardest).into_iter().next(),
        };
        let first = match gap {
            None if self.would_stop_ranges(hardest).is_some() => "let the other evictions end",
            None => return format!("run `keyfall node evict {}`", quoted(name)),
            Some(Gap::NeededAsSource(_)) if !state.view.is_up(hardest) => {
                return format!("run `{}`", abandon_command([name]));
            }
            Some(Gap::TooFewNodes(_)) if view.is_storage(hardest) => {
                "add a storage node with `keyfall node add`"
            }
            Some(Gap::TooFewNodes(_)) => "add a voter with `keyfall node add --role key`",
            Some(Gap::TooFewZones(_)) => "add a node in its zone with `keyfall node add`",
            Some(_) => "start or mend the other nodes that `keyfall node list` names",
        };
        format!("{first}, so that it can be evicted")
    }
}
