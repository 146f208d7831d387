//! Which group takes a new chunk, and which holder is asked first for an old one.

use std::time::Duration;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{COPIES, ClusterView, Group, GroupMember, MAJORITY};
use keyfall_types::{GroupId, NodeId};

/// How many groups are looked at for one with every member healthy, before a lesser one will do.
const CANDIDATES: usize = 16;
const PREFERRED_CANDIDATES: usize = 4;
const LATENCY_NOISE: Duration = Duration::from_millis(3);

/// Draws at random, so that each tenant's bytes spread evenly: first from `preferred`, then from all.
pub fn choose_group<'a>(
    view: &'a ClusterView,
    preferred: &[GroupId],
    is_healthy: impl Fn(NodeId) -> bool,
    mut draw: impl FnMut() -> u32,
) -> Option<(GroupId, &'a Group)> {
    let (first, last) = (view.groups.get_min()?.0.0, view.groups.get_max()?.0.0);
    let draw_one = |nth| match preferred.len() {
        count @ 1.. if nth < PREFERRED_CANDIDATES => preferred[draw() as usize % count],
        _ => GroupId(first + draw() % (last - first + 1)),
    };
    let drawn = (0..CANDIDATES).map(draw_one).filter_map(|id| view.groups.get_key_value(&id));
    let everything = std::iter::once_with(|| view.groups.iter()).flatten();
    let mut best = None;
    for (looked_at, (id, group)) in drawn.chain(everything).enumerate() {
        if group.moving.is_some() || group.witnesses().count() < MAJORITY {
            continue;
        }
        let healthy = group.witnesses().filter(|node| is_healthy(*node)).count();
        if best.is_none_or(|(most, _, _)| healthy > most) {
            best = Some((healthy, *id, group));
        }
        let enough = if looked_at < CANDIDATES { COPIES } else { MAJORITY };
        if best.is_some_and(|(most, _, _)| most >= enough) {
            break;
        }
    }
    best.map(|(_, id, group)| (id, group))
}

/// Healthy witnesses first, among them this node, and a slow or strained one last. Otherwise the chunk's
/// id decides, so that all gateways ask the same holder, which then has the data key and the pages at hand.
pub fn read_order(
    group: &Group,
    chunk: &ChunkRef,
    me: NodeId,
    is_healthy: impl Fn(NodeId) -> bool,
    latency: impl Fn(NodeId) -> Duration,
    relief: impl Fn(NodeId) -> f64,
) -> [NodeId; COPIES] {
    let mut latencies = group.members.map(|member| latency(member.node));
    latencies.sort();
    let slow = latencies[COPIES / 2] * 3 / 2 + LATENCY_NOISE;
    let mut members = group.members;
    members.rotate_left(usize::from(chunk.id.0[1]) % COPIES);
    let lot = f64::from(chunk.id.0[2]) / 256.0;
    members.sort_by_cached_key(|&GroupMember { node, filled }| {
        (!is_healthy(node), !filled, node != me, latency(node) > slow, lot < relief(node))
    });
    members.map(|member| member.node)
}

#[cfg(test)]
mod tests {
    use keyfall_proto::view::Move;
    use keyfall_types::{ChunkId, Digest, GroupEpoch};

    use super::*;

    fn group(nodes: [u32; COPIES]) -> Group {
        let members = nodes.map(|node| GroupMember { node: NodeId(node), filled: true });
        Group { epoch: GroupEpoch(1), members, moving: None }
    }

    fn view(groups: impl IntoIterator<Item = Group>) -> ClusterView {
        ClusterView { groups: (1..).map(GroupId).zip(groups).collect(), ..ClusterView::default() }
    }

    fn chosen(view: &ClusterView, sick: u32) -> Option<u32> {
        let mut draws = 0..;
        choose_group(view, &[], |node| node.0 != sick, || draws.next().unwrap()).map(|(id, _)| id.0)
    }

    #[test]
    fn a_healthy_group_comes_first_and_two_live_members_will_do() {
        assert_eq!(chosen(&view([group([1, 2, 3]), group([2, 3, 4])]), 1), Some(2));
        assert_eq!(chosen(&view([group([1, 2, 3])]), 1), Some(1));
    }

    #[test]
    fn the_only_open_group_is_found_among_many_closed_ones() {
        let moving = Some(Move { from: NodeId(1), to: NodeId(4) });
        let closed = vec![Group { moving, ..group([1, 2, 3]) }; 100];
        assert_eq!(chosen(&view(closed.clone()), 0), None);
        assert_eq!(chosen(&view(closed.into_iter().chain([group([1, 2, 3])])), 0), Some(101));
    }

    #[test]
    fn reads_start_here_unless_this_node_is_being_refilled() {
        let chunk = ChunkRef {
            id: ChunkId::default(),
            group: GroupId(1),
            digest: Digest::default(),
            len: 1,
        };
        let mut group = group([1, 2, 3]);
        let order = |group: &Group| {
            read_order(group, &chunk, NodeId(3), |node| node.0 != 1, |_| Duration::ZERO, |_| 0.0)
                .map(|node| node.0)
        };
        assert_eq!(order(&group), [3, 2, 1]);
        group.members[2].filled = false;
        assert_eq!(order(&group), [2, 3, 1]);
        let latency = |node: NodeId| Duration::from_millis(if node.0 == 1 { 40 } else { 5 });
        assert_eq!(
            read_order(&group, &chunk, NodeId(9), |_| true, latency, |_| 0.0).map(|n| n.0),
            [2, 1, 3]
        );
    }

    #[test]
    fn a_strained_holder_is_spared_its_share_of_the_chunks() {
        let relief = |node: NodeId| if node.0 == 1 { 0.75 } else { 0.0 };
        let firsts = (0..=u8::MAX).map(|lot| {
            let mut id = ChunkId::default();
            id.0[2] = lot;
            let chunk = ChunkRef { id, group: GroupId(1), digest: Digest::default(), len: 1 };
            read_order(&group([1, 2, 3]), &chunk, NodeId(9), |_| true, |_| Duration::ZERO, relief)
        });
        assert_eq!(firsts.filter(|order| order[0] == NodeId(1)).count(), 64);
    }
}
