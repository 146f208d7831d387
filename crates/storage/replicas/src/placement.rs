//! Which group takes a new chunk, and which holder is asked first for an old one.

use keyfall_net::{Rank, Score};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{ClusterView, Code, Group, GroupMember};
use keyfall_types::{ChunkId, GroupId, NodeId};

use crate::relay::COSTLY_BYTES;

/// How many groups are looked at for one with only good members, before a lesser one will do.
const CANDIDATES: usize = 16;
const PREFERRED_CANDIDATES: usize = 4;
/// While a zone is down no coded group will do, and every write would otherwise look at them all.
const MOST_CODED_CANDIDATES: usize = 128;

/// Draws at random, so that each tenant's bytes spread evenly: first from `preferred`, then from all
/// the groups of `code`.
/// The chunk's id came with its key, and leaves one group of each origin to choose from.
pub fn choose_group<'a>(
    view: &'a ClusterView,
    code: Code,
    chunk: ChunkId,
    preferred: &[GroupId],
    score: impl Fn(NodeId) -> Score,
    mut draw: impl FnMut() -> u32,
) -> Option<(GroupId, &'a Group)> {
    let (first, last) = view.origins(code)?.into_inner();
    let can_take = |id: &GroupId| code.group_ids().contains(id) && id.covers(chunk);
    let preferred = Vec::from_iter(preferred.iter().copied().filter(can_take));
    let draw_one = |nth| match preferred.len() {
        count @ 1.. if nth < PREFERRED_CANDIDATES => preferred[draw() as usize % count],
        _ => GroupId(first + draw() % (last - first + 1)),
    };
    let (draws, most) = match code {
        Code::Copies => (CANDIDATES, usize::MAX),
        _ => (MOST_CODED_CANDIDATES / 2, MOST_CODED_CANDIDATES),
    };
    let candidates = (0..draws).map(draw_one).chain((first..=last).map(GroupId)).take(most);
    let candidates = candidates.filter_map(|id| view.group_containing(id.narrowed_to(chunk)));
    let mut best = None;
    for (looked_at, (id, group)) in candidates.enumerate() {
        let counts = |one: &GroupMember| one.filled && !view.is_denied_keys(one.node);
        if group.moving.is_some()
            || group.members.into_iter().filter(counts).count() < group.code().safe()
        {
            continue;
        }
        let score_of = |one| if counts(one) { score(one.node) } else { Score::Silent };
        let mut scores = Vec::from_iter(group.members.iter().map(score_of));
        // Bare mount points alone make no majority.
        let mounted = group.members.iter().zip(scores.iter().copied());
        let mounted =
            mounted.filter(|(one, _)| counts(one) && !view.condition(one.node).is_unmounted());
        let mut mounted = Vec::from_iter(mounted.map(|(_, score)| score));
        mounted.sort();
        let Some(&best_mounted) = mounted.get(code.needed() - 1) else { continue };
        scores.sort();
        // First the member that completes the majority, then the last.
        let rank = (scores[group.code().safe() - 1].max(best_mounted), scores[scores.len() - 1]);
        if best.is_none_or(|(best, _, _)| rank < best) {
            best = Some((rank, id, group));
        }
        let worst = if code == Code::Copies { Score::Limping } else { Score::Slow };
        let will_do =
            |(majority, all)| all == Score::Good || (looked_at >= CANDIDATES && majority <= worst);
        if best.is_some_and(|(best, _, _)| will_do(best)) {
            break;
        }
    }
    best.map(|(_, id, group)| (id, group))
}

/// Witnesses by their ranks, with data shards before parity of the same score. Among equals the chunk's id decides,
/// so that gateways ask the same holder, which then has the data key and the pages at hand.
/// But all three share the readers of a chunk that is costly to send.
pub fn read_order(
    group: &Group,
    chunk: &ChunkRef,
    me: NodeId,
    rank: impl Fn(NodeId) -> Rank,
) -> Vec<NodeId> {
    let mut members = group.members;
    let reader = if chunk.len >= COSTLY_BYTES { me.0 as usize } else { 0 };
    members.rotate_left((usize::from(chunk.id.0[1]) + reader) % group.members.len());
    members.sort_by_cached_key(|&GroupMember { node, filled }| {
        let rank = rank(node);
        let is_parity = group.shard_of(node).is_some_and(|shard| !shard.is_data());
        (rank.score == Score::Silent, !filled, rank.score, is_parity, rank)
    });
    members.iter().map(|member| member.node).collect()
}

#[cfg(test)]
mod tests {
    use keyfall_proto::view::Move;
    use keyfall_types::Digest;

    use super::*;

    fn group(nodes: [u32; 3]) -> Group {
        let members = nodes.map(|node| GroupMember { node: NodeId(node), filled: true });
        Group::new(members)
    }

    fn view(groups: impl IntoIterator<Item = Group>) -> ClusterView {
        ClusterView { groups: (1..).map(GroupId).zip(groups).collect(), ..ClusterView::default() }
    }

    fn scores(odd: u32, score: Score) -> impl Fn(NodeId) -> Score {
        move |node| if node.0 == odd { score } else { Score::Good }
    }

    fn chosen(view: &ClusterView, sick: u32) -> Option<u32> {
        let mut draws = 0..;
        choose_group(
            view,
            Code::Copies,
            ChunkId::random(),
            &[],
            scores(sick, Score::Silent),
            || draws.next().unwrap(),
        )
        .map(|(id, _)| id.0)
    }

    #[test]
    fn a_healthy_group_comes_first_and_two_live_members_will_do() {
        assert_eq!(chosen(&view([group([1, 2, 3]), group([2, 3, 4])]), 1), Some(2));
        assert_eq!(chosen(&view([group([1, 2, 3])]), 1), Some(1));
    }

    #[test]
    fn a_group_whose_only_mounted_disk_is_silent_comes_last_and_one_with_none_is_closed() {
        let mut view = view([group([1, 2, 3]), group([2, 3, 4])]);
        let unmounted = Some((keyfall_types::Incarnation::FIRST, 1));
        let bare = keyfall_proto::view::Condition { unmounted, ..Default::default() };
        view.conditions.extend([1, 2].map(|id| (NodeId(id), bare.clone())));
        assert_eq!(chosen(&view, 3), Some(2));
        view.conditions.extend([3, 4].map(|id| (NodeId(id), bare.clone())));
        assert_eq!(chosen(&view, 0), None);
    }

    #[test]
    fn the_only_open_group_is_found_among_many_closed_ones() {
        let moving = Some(Move { from: NodeId(1), to: NodeId(4) });
        let closed = vec![Group { moving, ..group([1, 2, 3]) }; 100];
        assert_eq!(chosen(&view(closed.clone()), 0), None);
        assert_eq!(chosen(&view(closed.into_iter().chain([group([1, 2, 3])])), 0), Some(101));
    }

    fn ranks(me: u32, odd: u32, score: Score) -> impl Fn(NodeId) -> Rank {
        let net = keyfall_net::memory::Network::new(1).join(NodeId(me), keyfall_net::Role::Storage);
        net.mark(NodeId(odd), score);
        move |node| net.rank(node)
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
        let order =
            |group: &Group| read_order(group, &chunk, NodeId(3), ranks(3, 1, Score::Silent));
        assert_eq!(order(&group), [3, 2, 1].map(NodeId));
        group.members[2].filled = false;
        assert_eq!(order(&group), [2, 3, 1].map(NodeId));
        for score in [Score::Slow, Score::Avoided] {
            let order = read_order(&group, &chunk, NodeId(9), ranks(9, 1, score));
            assert_eq!(order, [2, 1, 3].map(NodeId));
        }
    }
}
