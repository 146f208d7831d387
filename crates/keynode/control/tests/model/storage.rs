//! The storage nodes: writes, repair, the sweep and surveys.

use super::*;

impl World<'_> {
    pub(super) fn put(&mut self, id: NodeId, chunk: usize, copy: Option<(KeyVersion, Health)>) {
        let Node { disk, process, .. } = self.node(id);
        process.iter_mut().for_each(|process| _ = process.unread.remove(&chunk));
        let old = match copy {
            Some(copy) => disk.copies.insert(chunk, copy),
            None => disk.copies.remove(&chunk),
        };
        disk.dead_space.extend(old.map(|(version, _)| version));
        note!(self, "node {id} chunk {chunk}: {copy:?}");
    }

    fn admit(
        &mut self,
        id: NodeId,
        chunk: usize,
        (version, shard): (KeyVersion, ShardId),
        epoch: Option<GroupEpoch>,
    ) -> Option<()> {
        let view = self.view_of(id)?;
        let group = self.chunks[chunk].group_in(&view);
        let is_welcome = epoch.map_or(group.is_held_on(id), |epoch| {
            self.flag("no-epoch-check")
                || (group.epoch == epoch && group.moving.is_none() && group.has_member(id))
        });
        (group.shard_of(id).is_none_or(|own| own == shard)).then_some(())?;
        let is_open = view.key_state(T, version)? < KeyState::Revoked || self.flag("no-door");
        (is_welcome && is_open && (self.has_lease(id) || self.flag("no-lease-at-door")))
            .then_some(())?;
        if self.returned.contains(&version) {
            self.fail("P3 admitted after the revocation");
        }
        self.node(id).disk.shards.insert(chunk, shard);
        self.put(id, chunk, Some((version, Sound)));
        Some(())
    }

    pub(super) fn write(&mut self) -> Option<()> {
        (self.chunks.len() < MOST_CHUNKS).then_some(())?;
        let (version, view) = (self.mint()?, self.recent_view());
        let (id, group) = self.views[view].groups.iter().choose(&mut self.rng)?;
        (group.moving.is_none() && group.witnesses().count() >= self.code.safe()).then_some(())?;
        let (id, group, mut unsent) = (*id, group.clone(), group.nodes().collect::<Vec<_>>());
        if self.chance(if self.code.safe() < self.code.seats() { 0.6 } else { 0.2 }) {
            unsent.remove(self.rng.random_range(0..self.code.seats()));
        }
        self.chunks.push(Chunk {
            id: id.narrowed_to(*id.slice((self.chunks.len() as u8).reverse_bits()).start()),
            group,
            view,
            version,
            unsent,
            acks: 0,
            committed: false,
            flipped: false,
            was_flipped: false,
            needs_all_copies: false,
            missed_at: None,
            doubted: false,
        });
        Some(())
    }

    pub(super) fn send_copy(&mut self) -> Option<()> {
        let n = (0..self.chunks.len())
            .filter(|n| !self.chunks[*n].unsent.is_empty())
            .choose(&mut self.rng)?;
        // A copy for a node that is cut off may be long on its way.
        (self.chunks[n].unsent.iter().all(|id| self.laggard != Some(*id)) || self.chance(0.15))
            .then_some(())?;
        let chunk = &mut self.chunks[n];
        let id = chunk.unsent.swap_remove(self.rng.random_range(0..chunk.unsent.len()));
        let (view, version, epoch) = (chunk.view, chunk.version, chunk.group.epoch);
        let shard = chunk.group.shard_of(id)?;
        self.catch_up(id, view);
        self.admit(id, n, (version, shard), Some(epoch))?;
        let chunk = &mut self.chunks[n];
        chunk.acks += usize::from(chunk.group.witnesses().any(|node| node == id));
        Some(())
    }

    pub(super) fn commit(&mut self) -> Option<()> {
        let n = (0..self.chunks.len()).choose(&mut self.rng)?;
        (self.chunks[n].acks >= self.acks_needed() && !self.chunks[n].committed).then_some(())?;
        // catalog/client/recheck.rs
        if let Some(at) = self.chunks[n].missed_at {
            let at = at.max(self.recent_view());
            let group = self.chunks[n].group_in(&self.views[at]).clone();
            let confirming = group.witnesses().filter(|node| self.confirms(*node, n, at, true));
            (confirming.count() >= self.code.safe()).then_some(())?;
        }
        note!(self, "commit chunk {n} in group {}", self.chunks[n].id);
        self.chunks[n].committed = true;
        self.seen.insert("committed");
        Some(())
    }

    /// `pull` in repair/compare.rs. Returns what the peer withheld.
    fn pull(
        &mut self,
        me: NodeId,
        peer: NodeId,
        group: GroupId,
        view: usize,
    ) -> Option<Vec<usize>> {
        self.catch_up(peer, view)?;
        let (theirs, mine) = (self.view_of(peer)?, self.view_of(me)?);
        (!theirs.is_evicted(me) && self.chance(0.9)).then_some(())?;
        let mut withheld = Vec::new();
        for n in (0..self.chunks.len())
            .filter(|n| group.contains(self.chunks[*n].id))
            .collect::<Vec<_>>()
        {
            let Some((mut version, health)) = self.entry(peer, n).filter(|_| !self.has(me, n))
            else {
                continue;
            };
            if health != Sound {
                self.node(peer).disk.copies.insert(n, (version, Damaged));
                withheld.push(n);
                continue;
            }
            let resealer = if theirs.is_evicted(peer) {
                mine.is_evicted(peer).then_some(&mine)
            } else {
                Some(&theirs)
            };
            match resealer.and_then(|view| view.key_state(T, version)) {
                Some(KeyState::Destroyed) => continue,
                Some(KeyState::Revoked) if self.is_destroyed(version) => return None,
                Some(KeyState::Revoked) => version = self.mint()?,
                _ => {}
            }
            let shard = self.chunks[n].group_in(&mine).shard_of(me)?;
            if self.obtains(me, peer, n, shard) {
                self.admit(me, n, (version, shard), None)?;
            } else {
                withheld.push(n);
            }
        }
        Some(withheld)
    }

    /// One step of `tend` in repair/groups.rs.
    pub(super) fn tend(&mut self, me: NodeId, compares: bool) -> Option<()> {
        let id = self.groups_to_tend(me)?.into_iter().choose(&mut self.rng)?;
        self.tend_group(me, id, compares)
    }

    /// The task of a group that has split runs on, and its halves wait.
    pub(super) fn groups_to_tend(&mut self, me: NodeId) -> Option<BTreeSet<GroupId>> {
        let (view, tasks) = (self.view_of(me)?, &self.process(me)?.tasks);
        let task_for = |id: &GroupId| id.lineage().find(|it| tasks.contains_key(it)).unwrap_or(*id);
        Some(view.groups.keys().map(task_for).collect())
    }

    pub(super) fn tend_group(&mut self, me: NodeId, id: GroupId, compares: bool) -> Option<()> {
        let (view, at) = (self.view_of(me)?, self.process(me)?.view);
        let Some(mut task) = self.process(me)?.tasks.remove(&id) else {
            let group = view.groups[&id].clone();
            let peers: Vec<_> = group.nodes().filter(|n| *n != me && view.is_up(*n)).collect();
            let here = (0..self.chunks.len())
                .filter(|n| id.contains(self.chunks[*n].id) && self.entry(me, *n).is_some());
            let offered = match duty::duty(me, &group) {
                Duty::Keep => {
                    // repair/mend.rs asks the deputies too.
                    let deputies = group.deputies.iter().map(|it| it.node);
                    let peers = peers.into_iter().chain(deputies.filter(|it| view.is_up(*it)));
                    let peer = peers.choose(&mut self.rng).filter(|_| compares)?;
                    return self.pull(me, peer, id, at).map(drop);
                }
                Duty::Deputize => {
                    let peer = *peers.iter().choose(&mut self.rng)?;
                    return self.pull(me, peer, id, at).map(drop);
                }
                Duty::Fill => None,
                Duty::HandOver => {
                    Some(Some(here.collect::<Vec<_>>()).filter(|here| !here.is_empty())?)
                }
            };
            let sources = Sources::of(me, &group, &view);
            let task = Task { view: at, group, peers, sources, withheld: BTreeMap::new(), offered };
            return self.process(me)?.tasks.insert(id, task).map(drop);
        };
        if task.peers.is_empty() {
            return self.finish(me, id, task);
        }
        let peer = task.peers.swap_remove(self.rng.random_range(0..task.peers.len()));
        if task.offered.is_some() {
            let pulled =
                self.catch_up(peer, task.view).and_then(|()| self.pull(peer, me, id, task.view));
            let keeps = |group| duty::duty(peer, group) == Duty::Keep;
            // An evicted node drops its sound shards on this word alone.
            let is_left = |n: &usize| self.is_good(me, *n) && self.state.view.is_evicted(me);
            if pulled.is_some_and(|withheld| !withheld.iter().any(is_left))
                && self.view_of(peer)?.groups.get(&id).is_some_and(keeps)
            {
                task.sources.copied.insert(peer);
            }
        } else if let Some(withheld) = self.pull(me, peer, id, task.view) {
            if self.process(peer)?.unread.is_empty() {
                task.withheld.insert(peer, withheld);
                task.sources.copied.insert(peer);
            } else if !duty::awaits_unread_segments(me, &task.group) {
                task.sources.copied.insert(peer);
            }
        }
        self.process(me)?.tasks.insert(id, task).map(drop)
    }

    fn finish(&mut self, me: NodeId, id: GroupId, mut task: Task) -> Option<()> {
        if let Some(offered) = task.offered {
            // repair/groups.rs: `hand_over`.
            let offers = !self.flag("no-offer");
            self.view_of(me)?.groups.get(&id).filter(|now| !now.has_deputy_on(me))?;
            let needs_offer = offered.iter().any(|n| self.has(me, *n)) && offers;
            (!needs_offer || duty::are_enough_holders(&task.group, &task.sources.copied))
                .then_some(())?;
            for n in offered {
                let lists = |w: &NodeId| self.nodes[w].process.is_some() && self.has(*w, n);
                let holders = task.sources.copied.iter().copied().filter(lists).collect();
                let reads = |w: &NodeId| lists(w) && self.is_good(*w, n);
                let readers = task.group.witnesses().filter(reads).collect();
                let is_ruined = self.entry(me, n).is_none_or(|(_, health)| health == Damaged);
                if !offers
                    || self.view_of(me)?.is_evicted(me)
                    || duty::may_drop(me, &task.group, Own::Intact, &holders)
                    || is_ruined && duty::may_drop(me, &task.group, Own::Ruined, &readers)
                {
                    self.put(me, n, None);
                }
            }
            return Some(());
        }
        task.sources.exhausted = self.exhausted(me, &task);
        let would_wait = duty::judge_fill(&task.group, &task.sources) == Fill::Unfinished;
        task.sources.is_overdue = self.chance(0.5);
        let in_doubt = match duty::judge_fill(&task.group, &task.sources) {
            _ if self.flag("no-majority-of-sources") && !task.sources.copied.is_empty() => false,
            Fill::Unfinished => return None,
            fill => fill == Fill::InDoubt,
        };
        let incarnation = self.process(me)?.incarnation;
        self.seen.insert("fill");
        if would_wait && in_doubt {
            self.seen.insert("source passed over");
        }
        if !duty::covers_every_write(&task.group, &task.sources.copied) {
            self.seen.insert("fill from the last source");
        }
        self.post(Command::GroupFilled(
            me,
            GroupFilled { group: id, epoch: task.group.epoch, incarnation, in_doubt },
        ));
        Some(())
    }

    pub(super) fn rejoin(&mut self, me: NodeId) -> Option<()> {
        let is_empty = (0..self.chunks.len())
            .all(|n| self.process(me).is_none() || self.entry(me, n).is_none());
        (self.view_of(me)?.is_evicted(me) && is_empty && self.process(me)?.tasks.is_empty())
            .then_some(())?;
        if !std::mem::replace(&mut self.process(me)?.erased, true) {
            note!(self, "node {me} erases");
            let disk = &mut self.node(me).disk;
            (disk.copies, disk.dead_space) = Default::default();
            self.process(me)?.unread.clear();
        }
        self.seen.insert("erased");
        let incarnation = self.process(me)?.incarnation;
        self.post(Command::DiskErased(me, incarnation));
        Some(())
    }

    pub(super) fn sweep(&mut self, me: NodeId) -> Option<()> {
        let (view, fenced) = (self.view_of(me)?, self.process(me)?.fenced);
        let versions: BTreeSet<_> = self.views[fenced].tenants[&T].revoked_versions().collect();
        let disk = &self.nodes[&me].disk;
        let left =
            disk.copies.iter().find(|(_, copy)| versions.contains(&copy.0)).map(|(n, c)| (*n, *c));
        let has_dead = !disk.dead_space.is_disjoint(&versions) && !self.flag("no-walk");
        if left.is_none() && !has_dead && !versions.is_empty() {
            let report = CleanReport {
                tenant: T,
                versions,
                fenced: view.revision,
                totals: Default::default(),
            };
            self.process(me)?.clean = Some(report);
            return Some(());
        }
        (!view.is_evicted(me)).then_some(())?;
        self.node(me).disk.dead_space.retain(|version| !versions.contains(version));
        let (n, (old, health)) = left.filter(|(n, _)| self.entry(me, *n).is_some())?;
        let Some(new) = self.process(me)?.minted.take() else {
            (!self.is_destroyed(old) && !self.state.view.is_evicted(me)).then_some(())?;
            self.process(me)?.minted = Some(self.mint()?);
            return None;
        };
        if health != Sound {
            return self.node(me).disk.copies.insert(n, (old, Damaged)).map(drop);
        }
        (!view.tenants[&T].is_fenced(new) && self.has_lease(me)).then_some(())?;
        if self.returned.contains(&new) {
            self.fail("P3 rewritten after the revocation");
        }
        self.put(me, n, Some((new, Sound)));
        Some(())
    }

    /// One step of catalog/leader/survey.rs and witnesses.rs.
    pub(super) fn survey(&mut self) -> Option<()> {
        let at = self.recent_view();
        let (id, survey) = self.views[at]
            .surveys
            .iter()
            .choose(&mut self.rng)
            .map(|(i, s)| (*i, Survey::clone(s)))?;
        let Some(mut poll) = self.polls.remove(&id) else {
            let is_asked = |c: &Chunk| {
                c.committed
                    && survey.groups.as_ref().is_none_or(|g| g.iter().any(|id| id.contains(c.id)))
            };
            let unchecked = (0..self.chunks.len()).filter(|n| is_asked(&self.chunks[*n])).collect();
            for chunk in self.chunks.iter_mut().filter(|chunk| !chunk.committed) {
                chunk.missed_at = chunk.missed_at.max(Some(at));
            }
            note!(self, "survey {id} of {:?} begins with {unchecked:?}", survey.groups);
            return self
                .polls
                .insert(id, Poll { survey, unchecked, view: at, confirmed: BTreeSet::new() })
                .map(drop);
        };
        let Some(&n) = poll.unchecked.last() else {
            let (range, span, counts) = (RangeId(1), poll.survey.span, Default::default());
            self.post(Command::Findings(vec![SurveyFinding {
                survey: id,
                range,
                span,
                counts,
                lacking: Vec::new(),
                exposed: None,
                excused: None,
                record_bytes: 0,
            }]));
            return Some(());
        };
        let view = self.views[poll.view].clone();
        let group = self.chunks[n].group_in(&view);
        let asked = (poll.survey.witnesses_in(group).flatten())
            .filter(|w| view.is_up(*w) && !poll.confirmed.contains(w))
            .choose(&mut self.rng);
        let needed = match self.flag("no-all-copies") {
            true => poll.survey.copies_needed,
            false => poll.survey.copies_needed_in(group),
        };
        let confirms =
            asked.filter(|w| self.confirms(*w, n, poll.view, poll.survey.accepts_revoked));
        poll.confirmed.extend(confirms);
        if poll.confirmed.len() >= needed.into() || self.flag("no-survey") {
            poll.unchecked.pop();
            poll.confirmed.clear();
        } else if confirms.is_none() && self.chance(0.3) {
            (poll.view, poll.confirmed) = (poll.view.max(at), BTreeSet::new());
        }
        self.polls.insert(id, poll).map(drop)
    }

    fn confirms(&mut self, node: NodeId, n: usize, view: usize, accepts_revoked: bool) -> bool {
        let Some(theirs) = self.catch_up(node, view).and_then(|()| self.view_of(node)) else {
            return false;
        };
        let is_usable = |(version, _)| accepts_revoked || !theirs.tenants[&T].is_fenced(version);
        let group = self.chunks[n].group_in(&theirs);
        self.has(node, n)
            && self.entry(node, n).is_some_and(is_usable)
            && (group.witnesses().any(|witness| witness == node)
                || group.has_deputy_on(node)
                || group.has_member(node) && group.lets_unfilled_confirm(accepts_revoked))
    }
}
