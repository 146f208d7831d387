//! Deputies, and proofs that do without dead disks. Any step is tried, whether or not the planner would.

use keyfall_proto::view::Excuse;

use super::*;

/// A member asks who else has a copy, so that it need not sweep its own.
pub struct Shedding {
    chunk: usize,
    view: usize,
    group: Group,
    unasked: Vec<NodeId>,
    holders: BTreeSet<NodeId>,
}

impl World<'_> {
    pub(super) fn plan_deputies(&mut self) -> Option<()> {
        let (view, to) = (self.state.view.clone(), self.any(false));
        let (&id, group) = view.groups.iter().choose(&mut self.rng)?;
        let step = match self.rng.random_range(0..40) {
            0 => Step::ReleaseDeputy((id, group.epoch, group.deputies.first()?.member)),
            1 if view.is_evicted(to) => Step::Readmit(to),
            1..20 => {
                let is_slow = self.chance(0.03);
                let lacks_one =
                    |it: &NodeId| (is_slow || !view.is_up(*it)) && group.deputy_for(*it).is_none();
                let from = group.nodes().filter(lacks_one).choose(&mut self.rng)?;
                view.is_up(to).then_some(Step::AppointDeputy((id, Move { from, to })))?
            }
            number => {
                let excuse = if number == 20 { Excuse::SafeCopies } else { Excuse::AllCopies };
                let unreported =
                    self.state.jobs.unreported(&self.state.view, self.state.jobs.get(&T)?);
                Step::SurveyWithout((T, unreported.map(|id| (id, excuse)).collect()))
            }
        };
        self.post(Command::Plan(vec![step]));
        Some(())
    }

    /// One step of repair/shed.rs.
    pub(super) fn shed(&mut self, me: NodeId) -> Option<()> {
        let (view, at) = (self.view_of(me)?, self.process(me)?.view);
        let Some(mut shed) = self.process(me)?.shedding.take() else {
            let is_revoked =
                |n: &usize| self.entry(me, *n).is_some_and(|it| view.tenants[&T].is_fenced(it.0));
            let revoked = Vec::from_iter((0..self.chunks.len()).filter(is_revoked));
            let chunk = *revoked.iter().choose(&mut self.rng)?;
            let group = self.chunks[chunk].group_in(&view).clone();
            group.deputy_for(me)?;
            let (unasked, holders) = (duty::vouchers(me, &group).collect(), BTreeSet::new());
            self.process(me)?.shedding =
                Some(Shedding { chunk, view: at, group, unasked, holders });
            return Some(());
        };
        if let Some(peer) = shed.unasked.pop() {
            let lists = self.catch_up(peer, shed.view).is_some() && self.has(peer, shed.chunk);
            shed.holders.extend(lists.then_some(peer));
            self.process(me)?.shedding = Some(shed);
        } else if self.chunks[shed.chunk].group_in(&view).epoch == shed.group.epoch
            && (duty::may_drop(me, &shed.group, Own::Intact, &shed.holders)
                || self.flag("no-list-before-shedding"))
        {
            self.seen.insert("shed");
            self.put(me, shed.chunk, None);
        }
        Some(())
    }

    /// Takes steps of these kinds, until `is_done` or for so long.
    fn wander(&mut self, actions: &[usize], steps: usize, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..steps {
            if self.broken.is_some() || is_done(self) {
                return;
            }
            self.now += 1;
            let action = *actions.iter().choose(&mut self.rng).unwrap();
            self.step(action);
        }
    }

    /// Chance alone seldom has a node with data die in a job, and its groups stay for long.
    pub(super) fn lose_a_node_in_a_job(&mut self) -> Option<()> {
        let commits = |world: &Self| world.chunks.iter().filter(|it| it.committed).count();
        self.wander(&[0, 1, 5, 6, 6, 6, 10, 13, 14], 200, |world| commits(world) >= 2);
        let group = self.chunks.first()?.group_in(&self.state.view).clone();
        let id = group.nodes().choose(&mut self.rng)?;
        // One that is only frozen keeps its process, and with it its index.
        if self.chance(0.5) {
            self.node(id).process = None;
        }
        (self.laggard, self.frozen) = (Some(id), Some(id));
        self.node(id).grants.clear();
        self.node(id).gateway_grants.clear();
        self.apply(Command::Expire(vec![(id, self.state.members[&id].renewals)]));
        self.apply(Command::Plan(vec![Step::EvictSilent(id)]));
        self.wander(&[0, 5, 9, 15], 100, |world| !world.doomed.is_empty());

        let work = [0, 0, 1, 1, 2, 3, 3, 3, 4, 4, 5, 6, 10, 12, 14, 18, 31, 31, 32];
        let mut actions = [work; 4].concat();
        actions
            .extend([7, 13, 16, 19, 21, 23, 26, 28, 30].into_iter().filter(|_| self.chance(0.2)));
        let steps = self.rng.random_range(300..1500);
        self.wander(&actions, steps, |world| !world.state.evidence.destructions().is_empty());
        (self.laggard, self.frozen) = (None, None);
        self.wander(&actions, 300, |_| false);
        Some(())
    }

    /// As a survey without some disks begins.
    pub(super) fn note_excuses(&mut self, old: &ClusterView) {
        let mut surveys = self.state.view.surveys.iter();
        if surveys.any(|(id, it)| !it.excused.is_empty() && !old.surveys.contains_key(id)) {
            self.chunks.iter_mut().for_each(|chunk| chunk.needs_all_copies = chunk.committed);
        }
    }

    /// At a destruction that did without this member's walk. `old` is the view before it.
    pub(super) fn check_excuse(&mut self, id: NodeId, old: &ClusterView) {
        self.seen.insert("destroyed without a disk");
        let facts = self.state.evidence.destructions().get_max().unwrap().1.clone();
        if !facts.outstanding().any(|(listed, _)| listed == id) {
            self.fail("P4 certificate omits a disk");
        } else if self.has_lease(id) || old.nodes[&id].membership != Membership::Leaving {
            self.fail("P4 a working disk is excused");
        }
        let view = &self.state.view;
        let is_short = |(n, chunk): (usize, &Chunk)| {
            let group = chunk.group_in(view);
            let others = group.nodes().filter(|node| *node != id);
            let holders = others.chain(group.deputy_for(id).map(|deputy| deputy.node));
            let good =
                holders.filter(|it| self.has_good_own(*it, n, view) || self.nodes[it].hides_loss);
            chunk.needs_all_copies
                && !chunk.was_flipped
                && group.has_member(id)
                && good.count() < group.code().seats()
        };
        if self.chunks.iter().enumerate().any(is_short) {
            self.fail("P4 an excused disk's copy is not made up");
        }
    }

    pub(super) fn check_witnesses_have_no_destroyed_copy(&mut self) {
        let has_one = |id: NodeId| {
            let Node { disk, hides_loss, .. } = &self.nodes[&id];
            !hides_loss && disk.copies.values().any(|(version, _)| self.is_destroyed(*version))
        };
        if self.state.view.groups.values().flat_map(Group::witnesses).any(has_one) {
            self.fail("P4 a witness has a copy under a destroyed key");
        }
    }
}
