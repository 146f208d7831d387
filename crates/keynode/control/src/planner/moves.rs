//! Choosing moves: off leaving, lost and emptied nodes first, then back to those that have
//! returned, then toward each node's share.

mod deputies;
mod evening;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::view::{Code, Group, GroupMember, Membership, Move, count_nodes};
use keyfall_types::{GroupId, NodeId};

pub(super) use self::deputies::{appointments, deputies_for_stragglers};
use super::balance::{Balance, cohort_of};
use super::space::Room;
use super::zones::{GroupZones, most_in_a_zone, shuffle, without};
use super::{Hindrance, Loads, Outages, can_fill, can_wait, keeps_groups_for_backup, takers};
use crate::state::{State, Step};

/// Moves that one node may receive at once, when they restore copies and when they only even out.
const MAX_REBUILDS_PER_NODE: u32 = 8;
const MAX_BALANCING_PER_NODE: u32 = 4;
/// A whole zone may return at once, and no group is short of a copy for waiting.
const MAX_MOVES_BACK_PER_NODE: u32 = 2;
/// At most one of a code's groups in this many is closed for a move, so that writes always have somewhere to go.
const GROUPS_PER_MOVE: usize = 3;
/// A node refills at the speed of one disk. If that takes longer, other nodes take its groups.
const REFILL_ALONE: Duration = Duration::from_secs(30);
/// With fewer to take them, that gains too little for closing the groups and moving them back.
const FEWEST_DISKS_TO_SPREAD_OVER: usize = 5;

struct Mover<'a> {
    state: &'a State,
    loads: &'a Loads,
    zones: GroupZones<'a>,
    balance: Balance,
    /// Staying, fit and filled. A node needs no space to give groups away.
    givers: Vec<NodeId>,
    /// Those of them that are able to fill more, in order.
    ready: Vec<NodeId>,
    /// Moves from or to each node.
    busy: BTreeMap<NodeId, u32>,
    /// For each code.
    moves_allowed: BTreeMap<Code, usize>,
    room: Room,
    /// Only copies that are of no use where they are may move.
    keeps_groups: bool,
    planned: BTreeMap<GroupId, Move>,
}

pub(super) fn plan_moves(state: &State, outages: &Outages, loads: &Loads) -> Vec<Step> {
    let mut mover = Mover::new(state, loads);
    mover.rebuild(outages, loads);
    if !mover.keeps_groups {
        mover.move_back();
    }
    // Evening out would compete with the relief of a node that is behind, and would copy whole
    // groups that are about to move back.
    let is_any_behind = state.view.conditions.values().any(|condition| condition.behind);
    if !mover.keeps_groups && !is_any_behind && !mover.is_any_moving_back() {
        (1..=state.placement.cohorts().len()).for_each(|cohort| mover.even_out(cohort));
    }
    let planned = mover.planned.into_iter();
    planned.map(|(id, step)| Step::StartMove(id, state.view.groups[&id].epoch, step)).collect()
}

impl<'a> Mover<'a> {
    fn new(state: &'a State, loads: &'a Loads) -> Self {
        let members = state.view.groups.values().flat_map(|group| group.members);
        let refilling: BTreeSet<_> = members.filter(|m| !m.filled).map(|m| m.node).collect();
        let staying = state.view.staying_disks().map(|(id, _)| id);
        let givers: Vec<_> =
            staying.filter(|id| state.view.is_fit(*id) && !refilling.contains(id)).collect();
        let mut mover = Self {
            state,
            loads,
            zones: GroupZones::new(state),
            balance: Balance::of(state),
            ready: givers.iter().copied().filter(|id| can_fill(state, *id)).collect(),
            givers,
            busy: BTreeMap::new(),
            moves_allowed: Code::ALL
                .map(|code| (code, state.view.groups_with(code).count() / GROUPS_PER_MOVE))
                .into(),
            room: Room::at_most(state, loads),
            keeps_groups: keeps_groups_for_backup(state),
            planned: BTreeMap::new(),
        };
        for group in state.view.groups.values() {
            group.moving.inspect(|step| mover.occupy(group.code(), *step));
        }
        mover
    }

    fn occupy(&mut self, code: Code, step: Move) {
        self.moves_allowed.entry(code).and_modify(|count| *count = count.saturating_sub(1));
        [step.from, step.to].iter().for_each(|node| *self.busy.entry(*node).or_default() += 1);
    }

    fn may_move(&self, code: Code, node: NodeId, limit: u32) -> bool {
        self.moves_allowed[&code] > 0 && self.busy.get(&node).copied().unwrap_or(0) < limit
    }

    fn room_on(&self, node: NodeId, code: Code) -> u64 {
        self.room.groups_on(node, code).unwrap_or(u64::MAX)
    }

    /// The group's witnesses that are up, and yet do not answer `node`.
    fn cut_sources(&self, group: &Group, node: NodeId) -> usize {
        let silent = self.loads.get(&node).into_iter().flat_map(|it| &it.observations.silent);
        let is_cut = |source: &NodeId| silent.clone().any(|it| it.node() == source.node());
        self.state.view.witnesses_up(group).filter(is_cut).count()
    }

    fn start(&mut self, id: GroupId, step: Move) {
        self.room.take(step.to, Code::of_group(id));
        self.occupy(Code::of_group(id), step);
        self.balance.shift(self.state, id, step);
        self.planned.insert(id, step);
    }

    fn is_idle(&self, id: GroupId, group: &Group, sources_needed: usize) -> bool {
        let sources = self.state.view.witnesses_up(group);
        group.moving.is_none()
            && !self.planned.contains_key(&id)
            && sources.count() >= sources_needed
    }

    /// The nodes whose groups move before they are overdue, so that a job need not wait for that.
    /// A part of such a rebuild would fill disks and gain the job nothing.
    fn rebuilt_early(&self, outages: &Outages, fitting: &Room) -> BTreeSet<NodeId> {
        let early = &outages.awaited_by_jobs() - &outages.overdue();
        let unmoved = self.state.view.groups.values().flat_map(|group| {
            let unmoved =
                group.nodes().filter(|node| group.moving.is_none_or(|step| step.from != *node));
            let going = unmoved.filter(|node| self.goes_early(&early, group.code(), *node));
            going.map(|_| group.code())
        });
        if fitting.fits_all(unmoved) { early } else { BTreeSet::new() }
    }

    /// A down node's shards wait until it is overdue, and deputies then serve the jobs first.
    /// To decode them sends several times their bytes, in vain if the node was only rebooting.
    fn goes_early(&self, early: &BTreeSet<NodeId>, code: Code, node: NodeId) -> bool {
        early.contains(&node) && (code == Code::Copies || self.state.view.is_up(node))
    }

    /// Each group is judged by itself, whether or not its member may be evicted yet.
    fn rebuild(&mut self, outages: &Outages, loads: &Loads) {
        let (state, view) = (self.state, &self.state.view);
        let mut fitting = Room::beside_clients(state, loads, &self.ready);
        let (overdue, early) = match outages.is_widespread() {
            true => Default::default(),
            false => (outages.overdue(), self.rebuilt_early(outages, &fitting)),
        };
        let nodes = count_nodes(state.view.staying_disks().map(|(id, _)| id));
        let has_many_takers = |code: Code, from: NodeId| {
            let is_on_all_nodes = nodes <= code.seats();
            // A group that has a copy on every node can move only within one.
            let takers =
                self.ready.iter().filter(|to| !is_on_all_nodes || to.node() == from.node());
            takers.take(FEWEST_DISKS_TO_SPREAD_OVER).count() == FEWEST_DISKS_TO_SPREAD_OVER
        };
        // A disk that is too small would never end its refill.
        let spreads_refill =
            |code, node: NodeId| has_many_takers(code, node) || view.condition(node).full;
        let must_go = |code, GroupMember { node, filled }: &GroupMember| {
            let refills_slowly = || {
                state.clock.uptime() - state.members[node].refilling_since >= REFILL_ALONE
                    // Such a disk has all but the destroyed copies, so no other would end sooner.
                    && (!view.condition(*node).missed_destruction || view.condition(*node).full)
            };
            view.nodes[node].membership != Membership::Member
                || view.condition(*node).catalog_only
                || overdue.contains(node)
                || self.goes_early(&early, code, *node)
                || (!filled && spreads_refill(code, *node) && refills_slowly())
        };
        let serves = |member: &GroupMember| member.filled && view.is_fit(member.node);
        let going = view.groups.iter().filter_map(|(id, group)| {
            // Of two that go, the one that can still be copied from goes last.
            let members = group.members.into_iter().filter(|it| must_go(group.code(), it));
            let from = members.min_by_key(|member| {
                // The only free node may be the other one's deputy.
                let taker = takers(state, group, member.node, Hindrance::SpareDeputy).next();
                (taker.is_none(), serves(member), view.is_up(member.node))
            })?;
            Some((id, group, from))
        });
        let mut going: Vec<_> = going.collect();
        going.sort_by_key(|(_, group, _)| group.members.into_iter().filter(serves).count());
        // Disks that took a part of a lost zone up to the brim would have no space for any job's share.
        let lost = going.iter().filter(|(_, _, from)| !view.is_up(from.node));
        let unmoved = lost.clone().filter(|(_, group, _)| group.moving.is_none());
        let leaves_space = count_nodes(lost.map(|(_, _, from)| from.node)) > 1
            && !self.room.fits_all(unmoved.map(|(_, group, _)| group.code()));
        for (id, group, member) in going {
            let is_allowed = group.moving.is_none() && self.moves_allowed[&group.code()] > 0;
            if !is_allowed || !outages.has_sources(group, member.node) {
                continue;
            }
            let (cohort, from) = (cohort_of(self.state, *id), member.node);
            let staying = without(group.nodes(), from);
            // A former member's shards are of use only in the seat that it had.
            let has_copies = |node| {
                let taker = view.condition(node).groups_due_back.get(id);
                taker.is_some_and(|taker| group.code() == Code::Copies || *taker == from)
            };
            // A group that could not bear a further loss takes any space.
            let is_sparing = leaves_space
                && group.members.into_iter().filter(serves).count() >= group.code().majority();
            let has_room = |node| {
                let is_spared = is_sparing && fitting.groups_on(node, group.code()) == Some(0);
                self.room_on(node, group.code()) > 0 && !is_spared || has_copies(node)
            };
            let ready = |borne| {
                takers(state, group, from, borne).filter(|it| self.ready.binary_search(it).is_ok())
            };
            let free = ready(Hindrance::None).filter(|node| {
                has_room(*node) && self.may_move(group.code(), *node, MAX_REBUILDS_PER_NODE)
            });
            // Only a copy that is of no use where it is goes to a crowded zone rather than wait.
            let stays = view.nodes[&from].membership == Membership::Member;
            let fits = |node| self.zones.fits(group.code(), &staying, node);
            let is_of_use = member.filled && can_wait(state, from);
            if is_of_use && self.keeps_groups {
                continue;
            }
            let can_keep_apart = match is_of_use || (stays && can_fill(state, from)) {
                true => {
                    let may_keep_it = stays && !view.condition(from).catalog_only && fits(from);
                    may_keep_it || takers(state, group, from, Hindrance::Full).any(fits)
                }
                // What has arrived of a running move counts twice, so a busy node may have room yet.
                false => ready(Hindrance::SpareDeputy)
                    .any(|node| fits(node) && (has_room(node) || self.busy.contains_key(&node))),
            };
            let has_space =
                |node: &NodeId| !early.contains(&from) || fitting.has_one(*node, group.code());
            let best = free.filter(|node| !can_keep_apart || fits(*node)).filter(has_space);
            // A deputy has a part of the group, so the move waits while that node is only busy.
            let deputy = group.deputy_for(from).map(|deputy| deputy.node).filter(|node| {
                self.ready.contains(node) && has_room(*node) && (!can_keep_apart || fits(*node))
            });
            let best = best.filter(|node| deputy.is_none_or(|deputy| deputy == *node));
            let best = best.min_by_key(|node| {
                let weight = self.balance.next_weight(cohort, *node);
                (self.cut_sources(group, *node), !has_copies(*node), weight, shuffle(*node, id.0))
            });
            if let Some(to) = best {
                fitting.take(to, group.code());
                self.start(*id, Move { from, to });
            }
        }
    }

    /// The groups that the node has copies of and has yet to get back, and who took its place.
    fn due_back(
        &self,
        node: NodeId,
    ) -> impl Iterator<Item = (GroupId, &'a Group, NodeId)> + use<'a> {
        let view = &self.state.view;
        let due = view.condition(node).groups_due_back.iter();
        let due = due.filter_map(|(id, taker)| Some((*id, view.groups.get(id)?, *taker)));
        due.filter(move |(_, group, _)| !group.is_kept_on(node))
    }

    fn is_any_moving_back(&self) -> bool {
        let view = &self.state.view;
        let running =
            view.groups.iter().filter_map(|(id, group)| Some((id, group.moving.as_ref()?)));
        let mut moves = running.chain(&self.planned);
        moves.any(|(id, step)| view.condition(step.to).groups_due_back.contains_key(id))
    }

    fn move_back(&mut self) {
        let view = &self.state.view;
        let halves = Code::ALL.map(|it| (it, view.groups_with(it).count() / GROUPS_PER_MOVE / 2));
        let kept_for_rebuilds = BTreeMap::from(halves);
        for to in self.ready.clone() {
            for (id, group, taker) in self.due_back(to) {
                let makes_way = |from: &NodeId| to.is_apart_from(&without(group.nodes(), *from));
                let from = group.nodes().filter(makes_way).min_by_key(|from| {
                    let after = without(group.nodes(), *from).into_iter().chain([to]);
                    let weight = self.balance.last_weight(cohort_of(self.state, id), *from);
                    (most_in_a_zone(self.state, after), *from != taker, Reverse(weight))
                });
                let step = Move { from: from.expect("a group has members"), to };
                if self.may_move(group.code(), to, MAX_MOVES_BACK_PER_NODE)
                    && self.may_move(group.code(), step.from, MAX_BALANCING_PER_NODE)
                    && self.moves_allowed[&group.code()] > kept_for_rebuilds[&group.code()]
                    && self.is_idle(id, group, group.code().majority())
                {
                    self.start(id, step);
                } else {
                    // Otherwise evening out would copy groups to fill a gap that is about to close.
                    self.balance.shift(self.state, id, step);
                }
            }
        }
    }
}
