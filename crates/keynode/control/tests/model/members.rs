//! Starts, leases and views, and calls to control that are late or repeated.

use super::*;

/// As a count of groups that are not compared, it marks a renewal that serves only the gateway.
const ALL_GROUPS: u32 = u32::MAX;

impl World<'_> {
    pub(super) fn post(&mut self, command: Command) {
        if self.chance(0.75) { self.deliver(command) } else { self.mail.push(command) }
    }

    pub(super) fn deliver(&mut self, command: Command) {
        let renewal = match &command {
            Command::Renew(renewals) => Some((renewals[0].0, renewals[0].1.start)),
            Command::GroupFilled(_, filled) if filled.in_doubt => {
                self.seen.insert("fill in doubt");
                self.chunks
                    .iter_mut()
                    .filter(|c| filled.group.contains(c.id))
                    .for_each(|c| c.doubted = true);
                None
            }
            _ => None,
        };
        let is_uncompared =
            |it: &Renewal| it.standing.iter().any(|it| it.groups_uncompared == ALL_GROUPS);
        let is_for_gateway = matches!(&command, Command::Renew(all) if is_uncompared(&all[0].1));
        let was = renewal.is_none().then(|| self.state.view.nodes.clone());
        let outcome = self.apply(command);
        if let (Some((id, start)), Some(Outcome::Renewed { revision, granted })) =
            (renewal, outcome)
        {
            if granted[0] && is_for_gateway {
                self.node(id).gateway_grants.push(revision);
            } else if granted[0] {
                self.node(id).grants.push((start, revision));
            } else if self.process(id).is_some_and(|p| p.start == start) && self.chance(0.5) {
                self.node(id).process = None;
            }
        }
        let is_spurious = |(id, node): (&NodeId, &keyfall_proto::view::Node)| {
            node.incarnation != self.state.view.nodes[id].incarnation
        };
        if was.is_some_and(|was| was.iter().any(is_spurious)) {
            self.fail("new incarnation by a late call");
        }
    }

    pub(super) fn start(&mut self, id: NodeId) -> Option<()> {
        (self.nodes[&id].process.is_none() && self.frozen != Some(id)).then_some(())?;
        let Founder { name, kind, address, zone, .. } = founder(id, self.zones);
        let (nonce, disk) = (self.rng.random(), self.nodes[&id].disk.mark);
        let latest = self.state.view.nodes.get(&id).map(|node| node.start);
        let (reads, follows) = (FormatVersion::NEWEST, Some(latest.unwrap_or_default()));
        let command = Command::Register(
            id,
            Register {
                steady: None,
                suspects_folder: false,
                forgoes_folder: false,
                place: None,
                nonce,
                name,
                kind,
                address,
                zone,
                disk,
                reads,
                follows,
                identity: None,
                host_proof: Default::default(),
                token: Default::default(),
            },
        );
        if self.chance(0.03) {
            self.mail.push(command.clone());
        }
        let Outcome::Registered(answer) = self.apply(command)? else { unreachable!() };
        let (view, state) = (self.views.len() - 1, self.state.view.clone());
        let fails_reads = self.chance(0.15);
        let erases = !self.flag("no-erasure-at-start");
        let node = self.node(id);
        let is_live = |v: &_| !erases || state.key_state(T, *v) != Some(KeyState::Destroyed);
        (node.disk.mark, node.hides_loss) = (Some(answer.disk), false);
        node.disk.copies.retain(|_, (version, _)| is_live(version));
        node.disk.dead_space.retain(is_live);
        node.disk.copies.values_mut().filter(|c| c.1 == Damaged).for_each(|c| c.1 = Rotten);
        let unread = node.disk.copies.keys().copied().filter(|_| fails_reads).collect();
        let (start, incarnation) = (answer.start, answer.disk.incarnation);
        node.process =
            Some(Process { start, incarnation, view, fenced: view, unread, ..Process::default() });
        note!(self, "start {id}, fails reads {fails_reads}");
        Some(())
    }

    /// While the disk stands still, the node stays up and its store gets no lease.
    fn renew_gateway(&mut self, id: NodeId) -> Option<()> {
        let last = self.process(id)?.last_renewal.clone()?;
        let standing = Some(Standing { groups_uncompared: ALL_GROUPS, ..Standing::default() });
        self.post(Command::Renew(vec![(id, Renewal { clean: Vec::new(), standing, ..last })]));
        Some(())
    }

    /// As if the node had just compared each of its groups with the members that run.
    fn count_uncompared(&mut self, me: NodeId) -> Option<u32> {
        let (view, mut count) = (self.view_of(me)?, 0);
        for (id, group) in view.groups.iter().filter(|(_, it)| duty::duty(me, it) == Duty::Keep) {
            let heard = group.nodes().filter(|it| self.nodes[it].process.is_some()).collect();
            let recovered = &mut self.process(me)?.recovered;
            let has_recovered = id.lineage().any(|it| recovered.contains(&it));
            match duty::is_comparison_enough(group, &heard, has_recovered) {
                true => _ = recovered.insert(*id),
                false => count += 1,
            }
        }
        Some(count)
    }

    pub(super) fn renew(&mut self, id: NodeId) -> Option<()> {
        (self.frozen != Some(id)).then_some(())?;
        if id.0 >= 10 && self.now.is_multiple_of(8) {
            return self.renew_gateway(id);
        }
        let groups_uncompared = self.count_uncompared(id)?;
        let keeps_copies =
            self.view_of(id)?.is_evicted(id) && !self.nodes[&id].disk.copies.is_empty();
        let hand_over_failure = keeps_copies.then(String::new);
        let Node { process: Some(process), disk, .. } = self.nodes.get_mut(&id)? else {
            return None;
        };
        let fenced = self.views[process.fenced].revision;
        let clean: Vec<_> = process.clean.iter().filter(|r| r.fenced <= fenced).cloned().collect();
        let mark = disk.mark.as_mut()?;
        mark.counter = mark.counter.next();
        let keys = (id.0 < 10).then(|| process.keys.clone());
        let standing =
            Some(Standing { groups_uncompared, hand_over_failure, ..Standing::default() });
        let renewal = Renewal {
            start: process.start,
            counter: mark.counter,
            clean,
            keys,
            standing,
            ..Renewal::default()
        };
        process.last_renewal = Some(renewal.clone());
        self.post(Command::Renew(vec![(id, renewal)]));
        Some(())
    }

    pub(super) fn follow(&mut self, id: NodeId) -> Option<()> {
        (!self.state.view.is_former_key_node(id) && self.laggard != Some(id)).then_some(())?;
        let (view, stores) = (self.recent_view(), self.chance(0.8));
        let process = self.process(id)?;
        process.view = process.view.max(view);
        if stores {
            process.fenced = process.view;
        }
        Some(())
    }

    pub(super) fn outwait(&mut self, id: NodeId) {
        if !self.nodes[&id].grants.is_empty() {
            let kept = if self.chance(0.5) { 0 } else { 1 };
            let grants = &mut self.node(id).grants;
            grants.drain(..grants.len() - kept);
        }
        let node = self.node(id);
        // The gateway's lease may be the later one to end.
        let has_lapsed = node.grants.is_empty() && node.gateway_grants.drain(..).count() == 0;
        if has_lapsed && self.state.view.is_up(id) {
            self.post(Command::Expire(vec![(id, self.state.members[&id].renewals)]));
        }
    }

    pub(super) fn catch_up(&mut self, id: NodeId, view: usize) -> Option<()> {
        let is_cut_off = self.laggard == Some(id);
        let process = self.process(id).filter(|process| !is_cut_off || process.view >= view)?;
        process.view = process.view.max(view);
        Some(())
    }
}
