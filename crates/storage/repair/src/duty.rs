//! What a node owes a placement group. Decisions only: no sockets and no clock.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::{ClusterView, Code, Group, ShardId};
use keyfall_types::{ChunkId, GroupId, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Copy all that the group holds, then tell control: this node is the target of a move, or a
    /// member with a new disk.
    Fill,
    /// Compare with the other members now and then.
    Keep,
    /// Offer the members whatever this disk has of the group, then drop it.
    HandOver,
    /// Keep whatever this disk has of the group. It fetches only the shares of tenants with jobs.
    Deputize,
}

pub fn duty(me: NodeId, group: &Group) -> Duty {
    if group.witnesses().any(|node| node == me) {
        Duty::Keep
    } else if group.is_kept_on(me) {
        Duty::Fill
    } else if group.has_deputy_on(me) {
        Duty::Deputize
    } else {
        Duty::HandOver
    }
}

/// Whether what a node without a seat has found out about `group` still holds in `view`.
pub fn is_still_stray(view: &ClusterView, me: NodeId, id: GroupId, group: &Group) -> bool {
    // An appointment leaves the epoch as it is.
    view.groups.get(&id).is_some_and(|now| now.epoch == group.epoch && !now.has_deputy_on(me))
}

/// Whether `nodes` include a witness of every acknowledged write (rule 10).
///
/// Each such write is on `safe` members, so any majority has the shards that it needs. Where fewer
/// witnesses are left, nothing better is to be had than all of those.
pub fn covers_every_write(group: &Group, nodes: &BTreeSet<NodeId>) -> bool {
    let needed = group.witnesses().count().min(group.code().majority());
    group.witnesses().filter(|node| nodes.contains(node)).count() >= needed
}

/// Whether `nodes` cover every write even if a disk among those of `restarted` went back (rule 11).
///
/// A short rollback leaves no trace, so such a member counts only together with all other witnesses.
fn covers_a_rollback(
    group: &Group,
    nodes: &BTreeSet<NodeId>,
    restarted: &BTreeSet<NodeId>,
) -> bool {
    covers_every_write(group, &(nodes - restarted))
        || group.witnesses().all(|node| nodes.contains(&node))
}

/// Whether a member that has `heard` these, itself included, knows of every acknowledged write.
///
/// Its first comparison after a start needs every witness (rule 11). In a coded group a second disk
/// may have gone back too, and a majority may then list too few shards of a chunk.
pub fn is_comparison_enough(group: &Group, heard: &BTreeSet<NodeId>, has_recovered: bool) -> bool {
    match has_recovered {
        true => covers_every_write(group, heard),
        false => group.witnesses().all(|node| heard.contains(&node)),
    }
}

/// The chunks that `needed` of the peers list. If those are a majority, no other was ever
/// acknowledged, and none can be decoded: a write that fails leaves such shards.
pub fn may_be_acknowledged<'a>(
    code: Code,
    lists: impl IntoIterator<Item = &'a Vec<ChunkId>>,
) -> BTreeSet<ChunkId> {
    let mut counts = BTreeMap::<ChunkId, usize>::new();
    lists.into_iter().flatten().for_each(|chunk| *counts.entry(*chunk).or_default() += 1);
    counts
        .into_iter()
        .filter(|(_, count)| *count >= code.needed())
        .map(|(chunk, _)| chunk)
        .collect()
}

/// Whom a fill has heard from.
#[derive(Default)]
pub struct Sources {
    /// The members that were asked. See [`ClusterView::is_source`].
    pub asked: BTreeSet<NodeId>,
    /// Those that gave all that they could read.
    pub copied: BTreeSet<NodeId>,
    /// Those of them that have nothing, readable or not, that the fill still lacks.
    pub exhausted: BTreeSet<NodeId>,
    /// Those that have not compared the group with all other witnesses since they started.
    pub restarted: BTreeSet<NodeId>,
    /// The group is moving off a lost member, and does not wait for others that are down.
    pub are_all_that_is_left: bool,
    /// The fill has got nowhere for [`keyfall_proto::view::Move::PATIENCE`].
    pub is_overdue: bool,
}

impl Sources {
    /// Before any has answered.
    pub fn of(me: NodeId, group: &Group, view: &ClusterView) -> Self {
        let asked =
            group.nodes().filter(|node| *node != me && view.is_source(group, *node)).collect();
        let step = group.moving.filter(|step| step.to == me);
        let are_all_that_is_left = step.is_some_and(|it| view.may_replace_in_doubt(group, it.from));
        Self { asked, are_all_that_is_left, ..Self::default() }
    }

    /// Whether the fill goes on while a chunk waits for this witness to confirm its shard (P1). Only
    /// one that has long failed as a source too is passed over.
    pub fn awaits_confirmation_by(&self, witness: NodeId) -> bool {
        !self.is_overdue || self.copied.contains(&witness)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fill {
    Complete,
    /// A chunk may be missing, but no node supplies it. To wait for one that is down or failing
    /// would keep the group closed, and all its other chunks short of a copy.
    InDoubt,
    Unfinished,
}

fn has_most_witnesses(group: &Group) -> bool {
    group.witnesses().count() >= group.code().majority()
}

/// A source is no witness of a write that it cannot read, or may have forgotten.
pub fn judge_fill(group: &Group, sources: &Sources) -> Fill {
    // With fewer witnesses, a write may have been only on the disks that went.
    if has_most_witnesses(group) && covers_a_rollback(group, &sources.exhausted, &sources.restarted)
    {
        Fill::Complete
    } else if covers_every_write(group, &sources.exhausted)
        || may_pass_over_one(group, sources)
        || (covers_every_write(group, &sources.copied) || sources.are_all_that_is_left)
            && sources.copied == sources.asked
    {
        Fill::InDoubt
    } else {
        Fill::Unfinished
    }
}

/// A member may be up, and yet out of reach or unable to read. Beside a lost member it cannot
/// acknowledge a write without the third, which has learnt of the move as it was copied from.
fn may_pass_over_one(group: &Group, sources: &Sources) -> bool {
    sources.are_all_that_is_left
        && sources.is_overdue
        && sources.asked.difference(&sources.copied).count() == 1
        && group.witnesses().any(|node| sources.copied.contains(&node))
}

/// Whether a fill goes on asking a source that has unread segments, which may hold a last copy.
///
/// A refill does, as the group stays open meanwhile. A move keeps it closed, and costs no copy: a
/// former member drops nothing that the members lack.
pub fn awaits_unread_segments(me: NodeId, group: &Group) -> bool {
    group.has_member(me)
}

/// Whether a fill that would end in doubt goes on, while a passing fault keeps a chunk from it (P1).
///
/// A refill does, for the same reasons. But a group without a majority of witnesses takes no
/// writes, and cannot move off a failing one, so only the refill's end lets it go on.
pub fn awaits_withheld_chunks(me: NodeId, group: &Group) -> bool {
    awaits_unread_segments(me, group) && has_most_witnesses(group)
}

/// What a node has of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    /// It was read just now, and is the shard of this node's seat.
    Sound,
    /// Its head can be read, or may be once the disk's errors have passed. Or the node has unread
    /// segments, and so cannot say that it lacks the chunk.
    Damaged,
    /// Its head is lost for good, and its wrapped key with it.
    Headless,
}

/// Whether to drop a copy that names no owner, so that no range can condemn it. `others` are those
/// of every other member, each a witness.
///
/// Copies that are all headless can never be opened, so nothing is lost. Were the chunk live, the
/// survey would still block destruction and name its object.
pub fn may_give_up(mine: Condition, others: &[Condition]) -> bool {
    mine == Condition::Headless
        && others.iter().all(|other| matches!(other, Condition::Absent | Condition::Headless))
}

/// What a node knows of the record that it would give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Own {
    /// Its bytes may be right. That includes a record which the disk does not give just now.
    Intact,
    /// Its bytes were read just now, and are wrong.
    Ruined,
    /// The shard of a seat that the node once had, which would give way to that of its present one.
    /// `None` stands for whichever shard an unread segment may hold.
    OldShard(Option<ShardId>),
}

/// Whether a node may give up its record of a live chunk, given the `holders` of their seats' shards.
///
/// No node's own act takes a chunk below `safe` intact copies, or lower than it is (rule 10).
pub fn may_drop(me: NodeId, group: &Group, own: Own, holders: &BTreeSet<NodeId>) -> bool {
    let holds = |node: &NodeId| holders.contains(node);
    match own {
        // It adds nothing to the chunk, but is the last trace of one that is lost.
        Own::Ruined => group.witnesses().filter(holds).count() >= group.code().needed(),
        // A member's deputy must have it too, and the chunk stays safe without that one.
        Own::Intact if group.has_member(me) => {
            group.deputy_for(me).is_some_and(|deputy| holds(&deputy.node))
                && are_enough_holders(group, &vouchers(me, group).filter(holds).collect())
        }
        Own::Intact => are_enough_holders(group, holders),
        Own::OldShard(old) => {
            let fellows = fellow_witnesses(me, group).filter(holds);
            let elsewhere = fellows.filter_map(|node| group.shard_of(node)).collect();
            group.shard_of(me).is_some_and(|new| may_displace(old, new, &elsewhere))
        }
    }
}

/// Whether a chunk that `nodes` hold is safe.
pub fn are_enough_holders(group: &Group, nodes: &BTreeSet<NodeId>) -> bool {
    group.witnesses().filter(|node| nodes.contains(node)).count() >= group.code().safe()
}

/// The witnesses that stay once this node has its seat, on whose shards it may count.
///
/// A move's target leaves out the member that it replaces. The new shard would otherwise seem to
/// add nothing, and the target would become a witness without it (P1).
pub fn fellow_witnesses(me: NodeId, group: &Group) -> impl Iterator<Item = NodeId> {
    let replaced = group.moving.filter(|step| step.to == me).map(|step| step.from);
    group.witnesses().filter(move |node| *node != me && Some(*node) != replaced)
}

/// The witnesses have the shards in `elsewhere`. The chunk must stay safe, or else be no worse off.
fn may_displace(old: Option<ShardId>, new: ShardId, elsewhere: &BTreeSet<ShardId>) -> bool {
    let adds = |shard: Option<ShardId>| shard.is_none_or(|it| !elsewhere.contains(&it));
    let [before, after] = [old, Some(new)].map(|it| elsewhere.len() + usize::from(adds(it)));
    after >= before.clamp(new.code().needed(), new.code().safe())
}

/// The nodes on whose word a member may drop copies: its deputy, and the witnesses that have none.
/// Two members with deputies could otherwise each drop on the other's word.
pub fn vouchers(me: NodeId, group: &Group) -> impl Iterator<Item = NodeId> {
    let witnesses = group.witnesses().filter(|node| group.deputy_for(*node).is_none());
    witnesses.chain(group.deputy_for(me).map(|deputy| deputy.node))
}

#[cfg(test)]
mod tests {
    use keyfall_proto::view::{GroupMember, Move};

    use super::*;

    fn group(filled: [bool; 3]) -> Group {
        let members =
            [0, 1, 2].map(|i| GroupMember { node: NodeId(i), filled: filled[i as usize] });
        Group { moving: Some(Move { from: NodeId(0), to: NodeId(3) }), ..Group::new(members) }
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
    fn rule_10_a_source_with_damage_counts_only_once_all_who_are_up_have_answered() {
        let judge = |asked, copied, exhausted| {
            let sources = Sources { asked, copied, exhausted, ..Sources::default() };
            judge_fill(&group([true; 3]), &sources)
        };
        assert_eq!(judge(nodes([0, 1, 2]), nodes([0, 1]), nodes([0, 1])), Fill::Complete);
        assert_eq!(judge(nodes([0, 1, 2]), nodes([0, 1]), nodes([1])), Fill::Unfinished);
        assert_eq!(judge(nodes([0, 1]), nodes([0, 1]), nodes([1])), Fill::InDoubt);
        assert_eq!(judge(nodes([1]), nodes([1]), nodes([1])), Fill::Unfinished);
    }

    #[test]
    fn rule_10_the_last_source_ends_a_move_off_a_lost_member_only_in_doubt() {
        let judge = |copied: BTreeSet<_>| {
            let (asked, exhausted) = (nodes([1]), copied.clone());
            let sources = Sources {
                asked,
                copied,
                exhausted,
                are_all_that_is_left: true,
                ..Sources::default()
            };
            judge_fill(&group([true; 3]), &sources)
        };
        assert_eq!(judge(nodes([1])), Fill::InDoubt);
        assert_eq!(judge(nodes([])), Fill::Unfinished);
    }

    #[test]
    fn rule_10_a_failing_source_is_passed_over_only_beside_a_lost_member_and_after_a_wait() {
        let judge = |asked, are_all_that_is_left, is_overdue| {
            let (copied, exhausted, restarted) = (nodes([1]), nodes([1]), nodes([]));
            let sources =
                Sources { asked, copied, exhausted, restarted, are_all_that_is_left, is_overdue };
            judge_fill(&group([true; 3]), &sources)
        };
        assert_eq!(judge(nodes([1, 2]), true, true), Fill::InDoubt);
        assert_eq!(judge(nodes([1, 2]), true, false), Fill::Unfinished);
        assert_eq!(judge(nodes([1, 2]), false, true), Fill::Unfinished);
        assert_eq!(judge(nodes([0, 1, 2]), true, true), Fill::Unfinished);
    }

    #[test]
    fn rule_10_a_restarted_source_counts_only_with_both_others() {
        let judge = |exhausted: BTreeSet<_>, restarted| {
            let (asked, copied) = (nodes([0, 1, 2]), exhausted.clone());
            let sources = Sources { asked, copied, exhausted, restarted, ..Sources::default() };
            judge_fill(&group([true; 3]), &sources)
        };
        assert_eq!(judge(nodes([1, 2]), nodes([1])), Fill::InDoubt);
        assert_eq!(judge(nodes([1, 2]), nodes([0])), Fill::Complete);
        assert_eq!(judge(nodes([0, 1, 2]), nodes([0, 1, 2])), Fill::Complete);
    }

    #[test]
    fn a_copy_without_an_owner_stays_while_any_copy_may_yet_be_read() {
        use Condition::*;
        assert!(may_give_up(Headless, &[Headless, Absent]));
        assert!(!may_give_up(Damaged, &[Absent, Absent]));
        assert!(!may_give_up(Headless, &[Damaged, Absent]));
        assert!(!may_give_up(Headless, &[Sound, Absent]));
    }

    #[test]
    fn rule_10_a_member_sheds_a_copy_only_if_it_is_safe_on_the_others_and_its_deputy_has_it() {
        let deputy = |member, node| {
            let (member, node, since) = (NodeId(member), NodeId(node), Default::default());
            keyfall_proto::view::Deputy { member, node, since }
        };
        let mut group = Group { deputies: vec![deputy(0, 3)], ..group([true; 3]) };
        assert!(may_drop(NodeId(0), &group, Own::Intact, &nodes([1, 2, 3])));
        assert!(!may_drop(NodeId(0), &group, Own::Intact, &nodes([0, 1, 3])));
        assert!(!may_drop(NodeId(0), &group, Own::Intact, &nodes([1, 2])));
        group.deputies.push(deputy(1, 4));
        assert!(!may_drop(NodeId(0), &group, Own::Intact, &nodes([1, 2, 3, 4])));
    }

    #[test]
    fn rule_11_a_new_disk_is_no_witness() {
        let group = group([true, true, false]);
        assert!(!covers_every_write(&group, &nodes([1, 2])));
        assert!(!may_drop(NodeId(4), &group, Own::Intact, &nodes([1, 2])));
        assert!(may_drop(NodeId(4), &group, Own::Intact, &nodes([0, 1])));
    }

    #[test]
    fn the_last_witness_refills_the_others_but_lets_nobody_drop() {
        let group = group([true, false, false]);
        assert!(!covers_every_write(&group, &nodes([1, 2])));
        assert!(covers_every_write(&group, &nodes([0])));
        assert!(!may_drop(NodeId(4), &group, Own::Intact, &nodes([0, 1, 2])));
    }
}
