//! The faults, and the steps that a seed draws.

use super::*;

impl World {
    fn restart(&mut self, node: Node, cleanly: bool) {
        for group in [PARENT, CHILD] {
            let Some(last) = self.stored(node, group).map(Stored::last) else {
                self.memories[node as usize][group] = Memory::new(Standing::Recovering);
                continue;
            };
            let (old, mut new) = (self.memory(node, group), Memory::new(Standing::Recovering));
            if cleanly
                && (old.standing.may_vote_for(last) || self.has(Flaw::StopVouchesWhileBehind))
            {
                let floor = match old.standing {
                    Standing::Recovered { floor } if old.standing.may_vote_for(last) => floor,
                    _ => last,
                };
                let floor = floor.filter(|_| !self.has(Flaw::StopVouchesForSplits));
                (new.standing, new.cleared) = (Standing::Recovered { floor }, old.cleared.clone());
            } else if self.has(Flaw::StartClearsEverybody) {
                new.cleared.add(self.nodes().map(id), new.cleared.ticket());
            }
            self.memories[node as usize][group] = new;
        }
    }

    fn forget(&mut self, (node, leaves_trace): (Node, bool), wholly: bool) {
        let (disk, image) = (&mut self.disks[node as usize], &self.images[node as usize]);
        let is_doubtful = disk.is_doubtful || leaves_trace;
        *disk = match wholly || disk.is_lost {
            true => Disk { is_lost: true, ..Disk::default() },
            false => Disk { is_doubtful, ..image.clone() },
        };
        self.restart(node, false);
    }

    pub(super) fn step(&mut self, event: Event, group: usize) -> Verdict {
        let [any, peer] = [(); 2].map(|()| self.random.random_range(0..self.voters + 2));
        let forgetful = self.forgetful[self.random.random_range(0..self.forgetful.len())];
        let node = if self.random.random() { any } else { forgetful.0 };
        let is_active = |node: &Node| !matches!(self.memory(*node, group).role, Role::Follower);
        let active: Vec<_> = self.nodes().filter(is_active).collect();
        let active = active.into_iter().choose(&mut self.random);
        match (event, active) {
            (Event::Call, Some(active)) => self.call(active, node, group)?,
            (Event::CallAll, Some(active)) => {
                self.nodes().try_for_each(|peer| self.call(active, peer, group))?;
            }
            (Event::Propose(kind), Some(active)) => self.propose(active, group, kind),
            (Event::PromiseAndForget, Some(active)) => {
                self.images = self.disks.clone();
                self.propose(active, group, Proposal::Write);
                self.slow.clear();
                self.call(active, forgetful.0, group)?;
                self.forget(forgetful, false);
                self.slow = [if self.random.random_ratio(3, 4) { active } else { any }].into();
                self.recover_fully(forgetful.0, group);
                if self.random.random() {
                    self.slow.clear();
                }
            }
            (Event::Call | Event::CallAll | Event::Propose(_) | Event::PromiseAndForget, None)
            | (Event::Campaign, _) => self.campaign(any, group)?,
            (Event::Ask, _) => self.recover(node, group),
            (Event::RecoverAll, _) => self.nodes().for_each(|node| self.recover_fully(node, group)),
            (Event::FoundChild, _) => self.found_child(node),
            (Event::Crash, _) => self.restart(any, false),
            (Event::CrashAll, _) => self.nodes().for_each(|node| self.restart(node, false)),
            (Event::Stop, _) => self.restart(node, true),
            (Event::CopyDisks, _) => self.images = self.disks.clone(),
            (Event::OldDisk, _) => self.forget(forgetful, false),
            (Event::ForgetSplit, _) => {
                self.images = self.unsplit.clone();
                self.forget(forgetful, false);
                self.recover_fully(forgetful.0, PARENT);
                for leader in self.nodes().cycle().take(2 * self.nodes().len()) {
                    self.call(leader, forgetful.0, PARENT)?;
                }
                if self.random.random() {
                    self.restart(forgetful.0, true);
                }
                self.found_child(forgetful.0);
            }
            (Event::LostDisk, _) => self.forget(forgetful, true),
            (Event::Slow, _) => self.slow = [active.unwrap_or(any), peer].into(),
            (Event::Heal, _) => self.slow.clear(),
        }
        if self.founds_promptly && !matches!(event, Event::Call) {
            self.nodes()
                .filter(|node| *node != forgetful.0)
                .for_each(|node| self.found_child(node));
        }
        self.check(group).and(self.check_split())
    }
}
