//! Moves, orders about nodes and lost disks, and the choice of the next step.

use super::*;

impl World<'_> {
    fn plan(&mut self, evens_out: bool) -> Option<()> {
        let (view, to) = (self.state.view.clone(), self.any(false));
        let (id, group) = view.groups.iter().choose(&mut self.rng)?;
        let leaves = |n: &NodeId| view.nodes[n].membership != Membership::Member;
        let going = group.nodes().filter(|n| leaves(n) || evens_out && !view.is_up(*n));
        let (going, sources) = (going.choose(&mut self.rng), view.witnesses_up(group).count());
        let has_sources = |from| Outages::of(&self.state, &LongAgo).has_sources(group, from);
        let can_go_on = group.moving.map(|step| step.from).or(going).is_some_and(has_sources);
        let step = match (group.moving, going) {
            _ if view.groups.len() < 4 && self.now.is_multiple_of(128) => {
                self.seen.insert(if group.moving.is_some() { "split in a move" } else { "split" });
                Step::SplitGroups(vec![*id])
            }
            (Some(step), _) if !view.is_up(step.to) || !can_go_on || self.chance(0.02) => {
                Step::AbortMove(*id, group.epoch)
            }
            (None, Some(from)) if can_go_on && view.is_up(to) => {
                Step::StartMove(*id, group.epoch, Move { from, to })
            }
            (None, None) if sources == self.code.seats() && view.is_up(to) && evens_out => {
                Step::StartMove(
                    *id,
                    group.epoch,
                    Move { from: group.nodes().choose(&mut self.rng)?, to },
                )
            }
            _ => return None,
        };
        self.post(Command::Plan(vec![step]));
        Some(())
    }

    fn change_node(&mut self, keys: bool) -> Option<()> {
        let (node, order) = (self.any(keys), self.order());
        let command = match self.rng.random_range(0..5) {
            0 => Command::ChangeNode { order, node, change: NodeChange::Drain },
            1 => Command::ChangeNode { order, node, change: NodeChange::Evict },
            2 => Command::ChangeNode { order, node, change: NodeChange::Resume },
            _ => Command::Plan(vec![Step::EvictSilent(node)]),
        };
        self.apply(command).map(drop)
    }

    /// docs/promises.md: one lost disk at a time, until it is settled or the copy is mended.
    fn lose_disk(&mut self, id: NodeId, flips: bool) -> Option<()> {
        let view = self.state.view.clone();
        let record = self.state.members.get(&id).filter(|record| record.renewals > 0)?.clone();
        let hidden =
            self.nodes.iter().any(|(other, node)| node.hides_loss && (other.0 < 10) == (id.0 < 10));
        let is_settled = if id.0 < 10 {
            view.key_voters().count() >= 3
                && !view.is_evicted(id)
                && !self.state.gaps(Without::AnyDisk).iter().any(|gap| {
                    // A first disk that lacks the newest key has lost nothing.
                    matches!(gap, Gap::KeyNotHeld(v) if self.state.members[v].former_disks.any_since(Revision(0)))
                })
        } else {
            view.groups.values().all(|g| g.witnesses().count() == self.code.seats())
                && !self.is_in_doubt()
                && self.chunks.iter().all(|c| !c.flipped)
        };
        (is_settled && !hidden).then_some(())?;
        let kind = self.rng.random_range(0..2);
        if flips {
            let n = *self.nodes[&id].disk.copies.keys().choose(&mut self.rng)?;
            let version = self.nodes[&id].disk.copies[&n].0;
            // In a segment with no footer, a start does not find the record at all.
            let vanishes = kind == 0 && self.nodes[&id].process.is_none();
            self.put(id, n, Some((version, Rotten)).filter(|_| !vanishes));
            (self.chunks[n].flipped, self.chunks[n].was_flipped) = (true, true);
            self.seen.insert("flipped");
            return Some(());
        }
        let disk = self.nodes[&id].image.clone().filter(|_| kind == 1).unwrap_or_default();
        let is_behind = disk.mark.is_none_or(|m| {
            m.incarnation != view.nodes[&id].incarnation || m.counter < record.counter
        });
        is_behind.then_some(())?;
        note!(self, "node {id} gets {disk:?}");
        self.seen.insert("disk lost");
        let node = self.node(id);
        (node.disk, node.process, node.hides_loss) = (disk, None, true);
        Some(())
    }

    pub(super) fn step(&mut self, action: usize) {
        self.act(action);
        self.mend_budget();
        self.check();
    }

    fn mend_budget(&mut self) {
        for n in 0..self.chunks.len() {
            let group = self.chunks[n].group_in(&self.state.view);
            let is_whole = group.moving.is_none()
                && group.nodes().all(|id| self.has_good_own(id, n, &self.state.view));
            self.chunks[n].flipped &= !is_whole;
        }
    }

    fn act(&mut self, action: usize) -> Option<()> {
        let (storage, key) = (self.any(false), self.any(true));
        let any = if self.chance(0.7) { storage } else { key };
        match action {
            0 => self.follow(any),
            1 => self.renew(any),
            2 => self.tend(storage, false),
            3 => self.sweep(storage),
            4 => self.survey(),
            5 => self.tend_keys(key),
            6 => self.send_copy(),
            7 => self.plan(false),
            8 => (self.nodes[&any].process.is_none() || self.laggard == Some(any))
                .then(|| self.outwait(any)),
            9 => self.spread(true),
            10 => {
                let n = (0..self.mail.len()).choose(&mut self.rng)?;
                let command =
                    if self.chance(0.2) { self.mail[n].clone() } else { self.mail.swap_remove(n) };
                self.deliver(command);
                Some(())
            }
            11 => self.certify(),
            // From here on, each run has its own few kinds.
            12 => self.start(any),
            13 => self.write(),
            14 => self.commit(),
            15 => self.order_keys(),
            16 => self.tend(storage, true),
            17 => self.rejoin(storage),
            18 => self.process(storage).map(|process| process.unread.clear()),
            19 => self.change_node(false),
            20 => self.change_node(true),
            21 => self.order_destruction(),
            22 => self.plan(true),
            23 => self.node(storage).process.take().map(|_| note!(self, "crash {storage}")),
            24 => self.node(key).process.take().map(|_| note!(self, "crash {key}")),
            25 => {
                self.outwait(any);
                Some(())
            }
            26 => self.lose_disk(storage, false),
            27 => self.lose_disk(key, false),
            28 => self.lose_disk(storage, true),
            29 => {
                for id in self.outage_around(storage) {
                    self.node(id).process = None;
                }
                Some(())
            }
            30 => {
                let node = self.node(any);
                node.image.replace(node.disk.clone()).map(drop)
            }
            31 => self.plan_deputies(),
            _ => self.shed(storage),
        }
    }
}
