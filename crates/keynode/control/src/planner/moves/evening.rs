//! Moving groups toward each node's share, several of one copyset at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keyfall_proto::view::{Code, Group, Move};
use keyfall_types::{GroupId, NodeId};

use super::{MAX_BALANCING_PER_NODE, Mover};
use crate::planner::balance::{code_of, groups_of};
use crate::planner::copysets::{Copyset, GROUPS_PER_COPYSET};

/// A copyset with over this part of a node's share would make that node's rebuild slow.
const LARGEST_PART: f64 = 0.15;

#[derive(Clone, Copy)]
struct Giver {
    id: NodeId,
    cohort: usize,
    /// Its share of the cohort, in groups.
    due: f64,
}

/// Each list has the emptiest first.
struct Targets {
    able: Vec<NodeId>,
    /// Those of them that are not too busy now.
    free: Vec<NodeId>,
}

/// Groups of one copyset that make the same move.
struct Batch {
    groups: Vec<GroupId>,
    copyset: Copyset,
    step: Move,
}

impl Mover<'_> {
    pub(super) fn even_out(&mut self, cohort: usize) {
        let code = code_of(self.state, cohort);
        let mut groups_on = BTreeMap::<_, Vec<_>>::new();
        for (id, group) in groups_of(self.state, cohort) {
            group.nodes().for_each(|node| groups_on.entry(node).or_default().push((id, group)));
        }
        let mut nodes = self.givers.clone();
        let count: u32 = nodes.iter().map(|id| self.balance.count(cohort, *id)).sum();
        let shares: u64 = nodes.iter().map(|id| self.balance.share(*id)).sum();
        for _ in 0..MAX_BALANCING_PER_NODE {
            let mut able =
                Vec::from_iter(nodes.iter().copied().filter(|node| self.is_able(code, *node)));
            able.sort_by_key(|node| self.balance.next_weight(cohort, *node));
            let free = able.iter().copied().filter(|node| self.takes_more(code, *node)).collect();
            let mut targets = Targets { able, free };
            let is_full = |node| self.state.view.condition(node).full;
            nodes.sort_by_key(|node| (is_full(*node), self.balance.last_weight(cohort, *node)));
            for &id in nodes.iter().rev() {
                let groups = groups_on.get(&id).map_or(&[][..], Vec::as_slice);
                let due = (u64::from(count) * self.balance.share(id)) as f64 / shares as f64;
                if let Some(batch) = self.find_batch(Giver { id, cohort, due }, groups, &targets) {
                    targets.free.retain(|node| *node != batch.step.to);
                    batch.groups.into_iter().for_each(|group| self.start(group, batch.step));
                }
            }
        }
    }

    fn is_able(&self, code: Code, node: NodeId) -> bool {
        self.ready.binary_search(&node).is_ok()
            && self.room_on(node, code) > 0
            && self.state.view.condition(node).limp.is_none()
    }

    fn takes_more(&self, code: Code, node: NodeId) -> bool {
        self.is_able(code, node) && self.may_move(code, node, MAX_BALANCING_PER_NODE)
    }

    fn find_batch(
        &self,
        giver: Giver,
        groups: &[(GroupId, &Group)],
        targets: &Targets,
    ) -> Option<Batch> {
        let Giver { id: from, cohort, .. } = giver;
        let code = code_of(self.state, cohort);
        if !self.may_move(code, from, MAX_BALANCING_PER_NODE) {
            return None;
        }
        let mut idle = BTreeMap::<_, Vec<_>>::new();
        for (id, group) in
            groups.iter().filter(|(id, group)| self.is_idle(*id, group, group.members.len()))
        {
            idle.entry(Copyset::of(group.nodes())).or_default().push(*id);
        }
        let weight = self.balance.last_weight(cohort, from);
        let is_lighter = |to: &NodeId| self.balance.next_weight(cohort, *to) < weight;
        let [able, free] =
            [&targets.able, &targets.free].map(|nodes| &nodes[..nodes.partition_point(is_lighter)]);
        let fits =
            |copyset: Copyset, to| to != from && self.zones.fits(code, &copyset.without(from), to);
        let emptiest = able.iter().copied().find(|to| idle.keys().any(|it| fits(*it, *to)));
        let own_disk = free.iter().copied().find(|to| to.node() == from.node());
        let batches = idle.iter().flat_map(|(&copyset, ids)| {
            let (staying, fits) = (copyset.without(from), move |to: &NodeId| fits(copyset, *to));
            // Members share a zone only if the cluster once had too few zones.
            let is_crowded = !self.zones.fits(code, &staying, from);
            let emptiest_free =
                if is_crowded { &targets.free } else { free }.iter().copied().find(fits);
            let known = self.balance.copysets.completing(staying).chain(own_disk).filter(fits);
            known.filter(|to| self.takes_more(code, *to)).chain(emptiest_free).filter_map(
                move |to| {
                    let step = Move { from, to };
                    let size = match is_crowded && Some(to) == emptiest_free {
                        true => GROUPS_PER_COPYSET,
                        false => self.batch_size(giver, to, Some(to) == emptiest),
                    };
                    let size = u64::from(size).min(self.room_on(to, code));
                    let groups = Vec::from_iter(ids.iter().copied().take(size as usize));
                    (size > 0).then_some(Batch { groups, copyset, step })
                },
            )
        });
        let batch = batches.min_by_key(|batch| self.rank(giver, batch))?;
        // To wait for the whole batch costs less than to scatter it.
        let most_busy = MAX_BALANCING_PER_NODE - batch.groups.len() as u32;
        let are_free =
            [from, batch.step.to].iter().all(|node| self.may_move(code, *node, most_busy + 1));
        (are_free && batch.groups.len() <= self.moves_allowed[&code]).then_some(batch)
    }

    /// Each group of the batch makes the two nodes more even, so moves come to an end.
    fn batch_size(&self, giver: Giver, to: NodeId, is_emptiest: bool) -> u32 {
        let Giver { id: from, cohort, due } = giver;
        let (step, held) = (Move { from, to }, self.balance.count(cohort, from));
        // A node below its due would only get back what it gives, unless no other can give.
        let surplus = held.saturating_sub(due as u32).max(self.busy.is_empty().into());
        // Likewise, one that has its due would only pass on what it gets.
        let its_due = due * self.balance.share(to) as f64 / self.balance.share(from) as f64;
        let room = (its_due.ceil() as u32).saturating_sub(self.balance.count(cohort, to));
        let wanted = surplus.min(room.max(is_emptiest.into()));
        let sizes = 1..=wanted.min(GROUPS_PER_COPYSET);
        sizes.take_while(|size| self.balance.evens_out(cohort, step, *size)).last().unwrap_or(0)
    }

    /// The best is lowest.
    fn rank(&self, giver: Giver, Batch { groups, copyset, step }: &Batch) -> impl Ord + use<> {
        let size = groups.len() as u32;
        let [source, target] =
            [*copyset, copyset.after(*step)].map(|it| self.balance.copysets.groups_on(it));
        let excess = |count: u32| {
            count.saturating_sub(GROUPS_PER_COPYSET.max((giver.due * LARGEST_PART) as u32))
        };
        let copysets_added = i32::from(target == 0) - i32::from(source == size);
        let weight = self.balance.next_weight(giver.cohort, step.to);
        // A rebuild gives the other members several partners, which one node can replace.
        let partners = self.balance.copysets.completing(copyset.without(step.from)).count();
        (
            // A move between a node's own disks makes no new copyset of whole nodes.
            step.to.node() != step.from.node(),
            excess(target + size),
            Reverse(excess(source)),
            copysets_added,
            Reverse((size, partners)),
            weight,
        )
    }
}
