//! What the replicas do: elect, append and split.

use super::*;

impl World {
    fn may_skip_split(&self) -> bool {
        !self.committed[CHILD].is_empty() || self.has(Flaw::SplitsAreSkippedEarly)
    }

    /// Whether the call finds a replica. If not, it may make an empty one.
    pub(super) fn deliver(&mut self, from: Node, to: Node, group: usize, by_leader: bool) -> bool {
        let exists = self.stored(to, group).is_some();
        let disk = &self.disks[to as usize];
        // A founder is given time to apply the split itself.
        let is_coming = group == CHILD && self.random.random_ratio(7, 8);
        if !exists && !disk.is_lost && !is_coming {
            if by_leader || !self.has(Flaw::OnlyLeadersMakeReplicas) {
                self.disks[to as usize].replicas[group] = Some(Stored::default());
                self.memories[to as usize][group] = Memory::new(RecoveryState::Recovering);
            }
        } else if exists {
            self.memories[to as usize][group].contacts.insert(from);
        }
        exists
    }

    pub(super) fn adopt_term(&mut self, node: Node, group: usize, term: u64) {
        let (stored, memory) = self.replica(node, group);
        if stored.term < term {
            (stored.term, stored.vote, memory.role) = (term, None, Role::Follower);
        }
    }

    pub(super) fn may_campaign(&self, node: Node, group: usize) -> bool {
        self.stored(node, group).is_some_and(|stored| {
            self.memory(node, group).recovery.may_vote_for(stored.last())
                && stored.members().configs.iter().any(|voters| voters.contains(&id(node)))
        })
    }

    /// Whether `node` takes part in `peer`'s quorums. If not, it goes one step toward that.
    fn serves(&mut self, node: Node, peer: Node, group: usize) -> bool {
        let (at_once, is_patient) =
            (self.has(Flaw::LeaderAnswersAtOnce), self.random.random_ratio(3, 4));
        let memory = self.replica(node, group).1;
        if memory.recovery == RecoveryState::Recovering {
            return false;
        }
        if let Some((asked, ticket)) = memory.clearing.take() {
            memory.cleared.add([id(asked)], ticket);
        }
        if memory.cleared.contains(id(peer)) {
            return true;
        }
        if !self.admits(node, peer, false) {
            return false;
        }
        for member in self.nodes().map(NodeId) {
            self.process(peer).starts.learn(member, self.process(node).starts.of(member));
        }
        let memory = self.replica(node, group).1;
        memory.clearing = Some((peer, memory.cleared.ticket()));
        let (stored, memory) = self.replica(peer, group);
        let waits = match &memory.role {
            Role::Follower => false,
            Role::Candidate { .. } => true,
            Role::Leader { committed, .. } => *committed < stored.log.len() && !at_once,
        };
        if waits && is_patient && matches!(memory.role, Role::Leader { .. }) {
            self.replica(node, group).1.clearing = None;
        } else if waits {
            memory.role = Role::Follower;
        }
        false
    }

    /// A pre-vote, which makes replicas and clears the candidate, and then perhaps a campaign.
    pub(super) fn campaign(&mut self, node: Node, group: usize) -> Verdict {
        if !self.may_campaign(node, group) {
            return Ok(());
        }
        self.replica(node, group).1.role = Role::Follower;
        let mut term = self.replica(node, group).0.term;
        for peer in self.replica(node, group).0.members().voters().iter().map(|id| id.node.0) {
            if self.reaches(node, peer) && self.deliver(node, peer, group, false) {
                self.serves(peer, node, group);
                term = term.max(self.replica(peer, group).0.term);
            }
        }
        let (stored, memory) = self.replica(node, group);
        (stored.term, stored.vote) = (term + 1, Some(node));
        memory.role = Role::Candidate { votes: [id(node)].into() };
        Ok(())
    }

    /// A candidate asks for a vote, or a leader sends its log.
    pub(super) fn call(&mut self, node: Node, peer: Node, group: usize) -> Verdict {
        let leads = match self.memory(node, group).role {
            Role::Follower => return Ok(()),
            Role::Candidate { .. } => false,
            Role::Leader { .. } => true,
        };
        let own = self.replica(node, group).0.clone();
        let is_learner = leads && group == PARENT && peer >= self.voters;
        if !(is_learner || own.members().voters().contains(&id(peer)))
            || !self.reaches(node, peer)
            || !self.deliver(node, peer, group, leads)
            || !self.serves(peer, node, group)
        {
            return Ok(());
        }
        let term = self.replica(peer, group).0.term;
        if term > own.term {
            self.adopt_term(node, group, term);
            return Ok(());
        }
        self.adopt_term(peer, group, own.term);
        if leads {
            self.append(node, peer, group, &own)
        } else {
            self.vote(node, peer, group, &own)
        }
    }

    fn vote(&mut self, node: Node, peer: Node, group: usize, own: &Stored) -> Verdict {
        let (stored, memory) = self.replica(peer, group);
        if stored.vote.is_some_and(|other| other != node)
            || own.last() < stored.last()
            || !memory.recovery.may_vote_for(own.last())
        {
            return Ok(());
        }
        stored.vote = Some(node);
        let (stored, memory) = self.replica(node, group);
        let Role::Candidate { votes } = &mut memory.role else { return Ok(()) };
        votes.insert(id(peer));
        if own.members().is_quorum(votes) {
            memory.role = Role::Leader { matched: BTreeMap::new(), committed: 0 };
            stored.log.push(Entry { term: own.term, members: own.members(), splits: false });
            if self.leaders[group].insert(own.term, node).is_some() {
                return Err("two leaders in one term");
            }
        }
        Ok(())
    }

    fn append(&mut self, node: Node, peer: Node, group: usize, own: &Stored) -> Verdict {
        let as_snapshot = self.random.random() && self.may_skip_split();
        // A leader that has purged the split can only send a snapshot, and holds that back.
        let has_applied_split = own.log[..own.applied].iter().any(|entry| entry.splits);
        let is_behind = self.replica(peer, group).0.log.len() < own.applied;
        if self.purges_logs && has_applied_split && is_behind && !self.may_skip_split() {
            return Ok(());
        }
        let (stored, memory) = self.replica(peer, group);
        if as_snapshot {
            stored.applied = stored.applied.max(own.applied);
        }
        (stored.log, stored.vote, memory.role) = (own.log.clone(), Some(node), Role::Follower);
        let Role::Leader { matched, committed } = &mut self.replica(node, group).1.role else {
            return Ok(());
        };
        matched.extend([(node, own.log.len()), (peer, own.log.len())]);
        let is_committed = |index: &usize| {
            let holders = matched.iter().filter(|(_, held)| *held >= index);
            own.log[index - 1].term == own.term
                && own.members().is_quorum(&holders.map(|(holder, _)| id(*holder)).collect())
        };
        let newly = (*committed + 1..=own.log.len()).rfind(is_committed);
        *committed = newly.unwrap_or(*committed);
        let upto = *committed;
        if newly.is_none() {
            // An abandoned leader still believes in the commits that were given up with it.
        } else if own.log[..upto].starts_with(&self.committed[group]) {
            self.committed[group] = own.log[..upto].to_vec();
        } else if !self.committed[group].starts_with(&own.log[..upto]) {
            return Err("a committed entry was replaced");
        }
        self.apply(node, group, upto);
        self.apply(peer, group, upto);
        self.read(group)
    }

    fn apply(&mut self, node: Node, group: usize, upto: usize) {
        let stored = self.replica(node, group).0;
        let split = (stored.applied..upto).find(|at| stored.log[*at].splits);
        let split = split.map(|at| (at as u64 + 1, stored.log[at].members.voters()));
        stored.applied = stored.applied.max(upto);
        if let Some(split) = split.filter(|(_, voters)| voters.contains(&id(node))) {
            self.disks[node as usize].split = Some(split);
        }
    }

    pub(super) fn found_child(&mut self, node: Node) {
        let Some((index, voters)) = self.disks[node as usize].split.take() else { return };
        let (mut stored, mut memory) =
            (founded(voters.clone()), Memory::new(RecoveryState::Recovering));
        if let Some(earlier) = self.stored(node, CHILD) {
            if !earlier.log.is_empty() || self.has(Flaw::EmptyChildrenStayEmpty) {
                return;
            }
            (stored.term, stored.vote) = (earlier.term, earlier.vote);
        } else if self.recovery_since_loss(node, PARENT).is_new(index)
            || self.has(Flaw::ChildIsAlwaysNew)
        {
            memory.recovery = RecoveryState::Recovered { floor: stored.last() };
            self.process(node).lineage.lock().floors.insert(key(CHILD), stored.last());
            memory.cleared.add(voters, memory.cleared.ticket());
        }
        self.disks[node as usize].replicas[CHILD] = Some(stored);
        self.memories[node as usize][CHILD] = memory;
    }

    /// A write, a split, or the next step of replacing a voter, who may be the leader.
    pub(super) fn propose(&mut self, node: Node, group: usize, kind: Proposal) {
        let Role::Leader { committed, .. } = self.memory(node, group).role else { return };
        let (leaver, newcomers) =
            (self.random.random_range(0..self.voters), self.voters..self.voters + 2);
        let leaver = id(if self.random.random() { node } else { leaver });
        let may_leave = self.leaders_leave;
        let may_split = !self.are_key_voters && self.policy != Policy::Abandon;
        let (stored, memory) = self.replica(node, group);
        let mut entry = Entry { term: stored.term, members: stored.members(), splits: false };
        let may_change = group == PARENT && committed == stored.log.len();
        let has_voted = |newcomer: &Node| {
            stored.log.iter().any(|e| e.members.voters().contains(&id(*newcomer)))
        };
        let configs = match &entry.members.configs[..] {
            [_, new] if may_change && !may_leave && !new.contains(&id(node)) => {
                return memory.role = Role::Follower;
            }
            [_, new] if may_change => vec![new.clone()],
            [old] if may_change && kind == Proposal::Change && old.contains(&leaver) => {
                let Some(newcomer) = newcomers.into_iter().find(|newcomer| !has_voted(newcomer))
                else {
                    return;
                };
                vec![old.clone(), &(old - &[leaver].into()) | &[id(newcomer)].into()]
            }
            same => {
                let is_first = stored.log.iter().all(|entry| !entry.splits);
                entry.splits = kind == Proposal::Split
                    && may_split
                    && group == PARENT
                    && same.len() == 1
                    && is_first;
                same.to_vec()
            }
        };
        entry.members = Members { configs, ..Members::default() }.into();
        stored.log.push(entry);
    }
}
