//! The faults, and the steps that a seed draws.

use super::*;

impl World {
    fn forget(&mut self, (node, leaves_trace): (Node, bool), wholly: bool) {
        let (disk, image) = (&mut self.disks[node as usize], &self.images[node as usize]);
        let is_suspect = disk.is_suspect || leaves_trace;
        *disk = match wholly || disk.is_lost {
            true => Disk { is_lost: true, ..Disk::default() },
            false => Disk { is_suspect, ..image.clone() },
        };
        // If the machine stays up, the log does not end where its proof says.
        let keeps_proof = self.has(Flaw::ProofIgnoresTheDisk) && !wholly;
        self.restart(node, if keeps_proof { Ending::Kill } else { Ending::PowerCut });
    }

    fn stop(&mut self, node: Node) {
        let reboots = self.random.random();
        self.restart(node, Ending::Stop { reboots });
    }

    /// Until the event ends, `node` hears a bare majority.
    pub(super) fn cut_off_a_minority(&mut self, node: Node) {
        let others = (0..self.voters).filter(|other| *other != node);
        let cut_off = others.sample(&mut self.random, self.voters as usize / 2);
        (self.dead, self.slow) = (cut_off.into_iter().collect(), BTreeSet::new());
    }

    /// The node recovers, and tries to lead and commit.
    pub(super) fn work(&mut self, node: Node) -> Verdict {
        self.recover_fully(node, PARENT);
        for _ in 0..2 {
            self.campaign(node, PARENT)?;
        }
        let mut peers = self.nodes().cycle().take(4 * self.nodes().len());
        peers.try_for_each(|peer| self.call(node, peer, PARENT))
    }

    fn return_to_a_stop(&mut self, forgetful: (Node, bool)) -> Verdict {
        self.cut_off_a_minority(forgetful.0);
        self.stop(forgetful.0);
        self.cut_off_a_minority(forgetful.0);
        self.work(forgetful.0)?;
        self.forget(forgetful, false);
        self.cut_off_a_minority(forgetful.0);
        self.recover_fully(forgetful.0, PARENT);
        Ok(())
    }

    fn run_copy_meanwhile(&mut self, node: Node, other: Node) -> Verdict {
        self.start_copy(node);
        self.slow.clear();
        self.recover_fully(node, PARENT);
        self.cut_off_a_minority(node);
        self.work(node)?;
        self.change_twins(node);
        self.restart(other, Ending::Kill);
        self.restart(node, Ending::Kill);
        self.cut_off_a_minority(node);
        self.nodes().for_each(|node| self.recover_fully(node, PARENT));
        Ok(())
    }

    /// A copy recovers, all but its original lose power, and a bare majority commits. Then the original returns.
    pub(super) fn cut_power_beside_an_original(&mut self) -> Verdict {
        let forgetful @ (node, _) = self.forgetful[0];
        self.finish(PARENT)?;
        self.catch_up()?;
        // The others hear of this start only by answering it.
        self.restart(node, Ending::PowerCut);
        self.catch_up()?;
        self.start_copy(node);
        self.catch_up()?;
        if self.random.random() {
            self.forget(forgetful, false);
        }
        self.nodes().for_each(|it| self.restart(it, Ending::PowerCut));
        self.catch_up()?;
        self.cut_off_a_minority(node);
        self.work(node)?;
        self.dead.clear();
        self.change_twins(node);
        self.check(PARENT)
    }

    /// The voters change while a minority hears nothing. One forgets that, and the order is given.
    fn forget_changes(&mut self, forgetful: (Node, bool)) -> Verdict {
        self.images = self.disks.clone();
        self.cut_off_a_minority(forgetful.0);
        for _ in 0..self.random.random_range(1..=6) {
            for node in self.nodes() {
                self.propose(node, PARENT, Proposal::Change);
                self.nodes().for_each(|node| self.recover_fully(node, PARENT));
                let mut peers = self.nodes().cycle().take(3 * self.nodes().len());
                peers.try_for_each(|peer| self.call(node, peer, PARENT))?;
            }
        }
        self.forget(forgetful, false);
        self.dead.clear();
        self.abandoned.1 = self.nodes().filter(|it| !self.abandoned.0.contains(it)).collect();
        self.slow = [self.random.random_range(0..self.voters + 2)].into();
        self.recover_fully(forgetful.0, PARENT);
        Ok(())
    }

    /// One machine is left of each node, and an order that was begun reaches everybody.
    pub(super) fn end_faults(&mut self) {
        std::mem::take(&mut self.twins).into_keys().for_each(|it| self.restart(it, Ending::Kill));
        if !self.abandoned.1.is_empty() {
            self.abandoned.1 = self.nodes().filter(|it| !self.abandoned.0.contains(it)).collect();
        }
    }

    pub(super) fn step(&mut self, event: Event, group: usize) -> Verdict {
        let [any, peer] = [(); 2].map(|()| self.random.random_range(0..self.voters + 2));
        let forgetful = self.forgetful[self.random.random_range(0..self.forgetful.len())];
        let node = if self.random.random() { any } else { forgetful.0 };
        let is_active = |node: &Node| !matches!(self.memory(*node, group).role, Role::Follower);
        let active: Vec<_> = self.nodes().filter(is_active).collect();
        let active = active.into_iter().choose(&mut self.random);
        let may_copy = self.policy == Policy::Await;
        self.start_again_if_outranked(peer);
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
            (Event::Kill, _) => self.restart(node, Ending::Kill),
            (Event::KillAll, _) => self.nodes().for_each(|node| self.restart(node, Ending::Kill)),
            (Event::PowerCut, _) => self.restart(any, Ending::PowerCut),
            (Event::PowerCutAll, _) => {
                self.nodes().for_each(|it| self.restart(it, Ending::PowerCut))
            }
            (Event::Stop, _) => self.stop(node),
            (Event::ReturnToAStop, _) if self.are_key_voters => self.return_to_a_stop(forgetful)?,
            (Event::StartCopy, _) if may_copy => self.start_copy(forgetful.0),
            (Event::ChangeTwins, _) => self.change_twins(forgetful.0),
            (Event::RunCopyMeanwhile, _) if may_copy => {
                self.run_copy_meanwhile(forgetful.0, any)?
            }
            (Event::Abandon, Some(_))
                if self.policy == Policy::Abandon && peer > 1 && self.abandoned.1.is_empty() =>
            {
                self.forget_changes(forgetful)?
            }
            (Event::Abandon, _) if self.policy == Policy::Abandon => {
                let others = self.nodes().filter(|it| !self.abandoned.0.contains(it));
                let reached = Vec::from_iter(others.filter(|it| *it == node || peer % 2 == 0));
                self.abandoned.1.extend(reached);
            }
            (
                Event::ReturnToAStop | Event::StartCopy | Event::RunCopyMeanwhile | Event::Abandon,
                _,
            ) => {}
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
                    self.stop(forgetful.0);
                }
                self.found_child(forgetful.0);
            }
            // With the abandoned, that could leave no majority.
            (Event::LostDisk, _) => self.forget(forgetful, self.policy != Policy::Abandon),
            (Event::Slow, _) => self.slow = [active.unwrap_or(any), peer].into(),
            (Event::Heal, _) => self.slow.clear(),
        }
        self.dead.clear();
        if self.founds_promptly && !matches!(event, Event::Call) {
            self.nodes()
                .filter(|node| *node != forgetful.0)
                .for_each(|node| self.found_child(node));
        }
        self.check(group).and(self.check_split()).and(self.read(group))
    }
}
