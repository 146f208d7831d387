//! What must hold after every step.

use super::*;

impl World<'_> {
    pub(super) fn check_destruction(&mut self, versions: &[KeyVersion], old: &ClusterView) {
        note!(self, "  destroyed {versions:?}");
        self.seen.insert("destroyed");
        let view = self.state.view.clone();
        if versions.iter().any(|v| self.doomed.get(v).is_none_or(|time| *time > self.now)) {
            self.fail("destroyed unasked");
        }
        let keeps = |(id, node): (&NodeId, &Node)| {
            let under = node.disk.copies.values().map(|(version, _)| version);
            view.nodes.contains_key(id)
                && !view.is_evicted(*id)
                && !node.hides_loss
                && under.chain(&node.disk.dead_space).any(|version| versions.contains(version))
        };
        for id in Vec::from_iter(self.nodes.iter().filter(|it| keeps(*it)).map(|(id, _)| *id)) {
            if old.is_up(id) {
                self.fail("P4 old data on a member");
            }
            self.check_excuse(id, old);
        }
        let is_short = |(n, chunk): (usize, &Chunk)| {
            let group = chunk.group_in(&view);
            let is_excused = chunk.flipped
                || group.nodes().any(|id| self.nodes[&id].hides_loss)
                // This destruction may have unfilled a member, which excuses nothing.
                || chunk.group_in(old).members.iter().any(|m| !m.filled);
            let has_it = |id: NodeId| self.has_good_own(id, n, &view);
            let is_there = |id: &NodeId| {
                has_it(*id) || group.deputy_for(*id).is_some_and(|it| has_it(it.node))
            };
            let good = group.nodes().filter(is_there).count();
            chunk.committed && good + usize::from(is_excused) < self.code.safe()
        };
        if self.chunks.iter().enumerate().any(is_short) {
            self.fail("P4 too few copies");
        }
        let active = view.tenants[&T].active;
        let holds = |id: &NodeId| {
            self.nodes[id].hides_loss
                || self.nodes[id].disk.keys.contains(&(active, self.drawn_by[&active]))
        };
        if view.key_voters().filter(holds).count() * 2 <= view.key_voters().count() {
            self.fail("rule 5 new key on a minority");
        }
    }

    /// A group may move back to a former member with a flipped bit that nobody has met.
    fn note_returned_flips(&mut self) {
        for (n, chunk) in self.chunks.iter_mut().enumerate() {
            let is_rotten =
                |id| self.nodes[&id].disk.copies.get(&n).is_some_and(|it| it.1 == Rotten);
            chunk.flipped |= chunk.group_in(&self.state.view).witnesses().any(is_rotten);
        }
    }

    pub(super) fn check(&mut self) {
        self.note_returned_flips();
        self.check_witnesses_have_no_destroyed_copy();
        let is_on_a_minority = |(n, chunk): (usize, &Chunk)| {
            let lacks = |id: &NodeId| {
                !self.has_good_own(*id, n, &self.state.view) && !self.nodes[id].hides_loss
            };
            let witnesses = chunk.group_in(&self.state.view).witnesses();
            let is_excused =
                chunk.flipped || chunk.doubted && (!chunk.committed || self.is_in_doubt());
            chunk.acks >= self.acks_needed()
                && !is_excused
                && witnesses.filter(lacks).count() > self.code.seats() - self.code.safe()
        };
        if self.chunks.iter().enumerate().any(is_on_a_minority) {
            self.fail("P1 too many witnesses lack a chunk");
        }
        for n in (0..self.chunks.len()).filter(|n| self.chunks[*n].committed).collect::<Vec<_>>() {
            let nodes = || self.nodes.keys().copied();
            if !self.can_give(nodes(), n) {
                self.fail("P1 chunk lost");
            } else if !self.can_give(nodes().filter(|id| !self.state.view.is_evicted(*id)), n) {
                self.fail("P1 last copy evicted");
            }
        }
        for version in
            self.chunks.iter().filter(|c| c.committed).map(|c| c.version).collect::<Vec<_>>()
        {
            let key = (version, self.drawn_by[&version]);
            let holds = |id| self.nodes[&id].disk.keys.contains(&key);
            if !self.is_destroyed(version) && !self.state.view.key_voters().any(holds) {
                self.fail("rule 5 key lost");
            }
        }
        // A job that lacks nothing gets no further report, so only the leader can wake it.
        let is_unproven =
            self.state.jobs.contains_key(&T) && self.state.jobs.proven_jobs().is_empty();
        if is_unproven
            && self.state.destruction_gaps(T).is_empty()
            && !self.state.jobs.awaits_fence(&self.state.view, &self.state.jobs[&T])
            && self.state.jobs_to_advance(self.state.clock.now()).is_empty()
        {
            self.fail("a job waits for nothing");
        }
        // At once, so that no proof here rests on the wait for the fence.
        if self.state.jobs.get(&T).is_some_and(|job| job.fenced_at.is_none()) {
            self.apply(Command::Fenced { tenants: vec![T], revision: self.state.view.revision });
        }
        let holds_lease = |node: &Node| !node.grants.is_empty() || !node.gateway_grants.is_empty();
        if self.nodes.iter().any(|(id, node)| holds_lease(node) && !self.state.view.is_up(*id)) {
            self.fail("a node that is down holds a lease");
        }
        for (version, at) in self.revoked_at.clone() {
            let is_fenced = |node: &Node| {
                let has = |view: fn(&Process) -> usize| {
                    node.process.as_ref().is_some_and(|p| self.views[view(p)].revision >= at)
                };
                (node.grants.iter().all(|(_, granted)| *granted >= at) || has(|p| p.fenced))
                    && (node.gateway_grants.iter().all(|granted| *granted >= at) || has(|p| p.view))
            };
            if !self.returned.contains(&version) && self.nodes.values().all(is_fenced) {
                self.returned.insert(version);
            }
        }
    }

    pub(super) fn certify(&mut self) -> Option<()> {
        self.apply(Command::Advance(vec![T]));
        let serial = *self.state.evidence.uncertified().get_min()?;
        self.apply(Command::Certify { serials: vec![serial], heads: Vec::new() });
        let certificate = report::certificate(&self.state, serial)?;
        self.seen.insert("certified");
        let is_unnamed = |(id, node): (&NodeId, &Node)| {
            let under = node
                .disk
                .copies
                .values()
                .map(|copy| copy.0)
                .chain(node.disk.dead_space.iter().copied());
            let keys = node
                .disk
                .keys
                .iter()
                .filter(|(v, by)| self.drawn_by.get(v) == Some(by))
                .map(|key| key.0);
            under.chain(keys).any(|v| certificate.versions.iter().any(|gone| gone.version == v))
                && !node.hides_loss
                && certificate.disks_outstanding.iter().all(|disk| disk.node != founder(*id, self.zones).name)
                // An old disk that came back after the destruction.
                && (id.0 < 10 || self.state.view.is_evicted(*id))
        };
        if self.nodes.iter().any(is_unnamed) {
            self.fail("P4 certificate omits a disk");
        }
        Some(())
    }
}
