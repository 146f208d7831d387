//! The key nodes, and the orders that make and destroy keys.

use super::*;

impl World<'_> {
    /// What some key node with a lease gives out: a version that is active in its view.
    pub(super) fn mint(&mut self) -> Option<KeyVersion> {
        let id = self.any(true);
        let active = self.view_of(id)?.tenants[&T].active;
        let serves = |id: NodeId| {
            self.has_lease(id)
                && self.nodes[&id].disk.keys.contains(&(active, self.drawn_by[&active]))
                && self.view_of(id).is_some_and(|view| view.key_state(T, active).is_some())
        };
        // A second key node checks what the first has minted.
        let is_checked = self.nodes.keys().any(|other| *other != id && serves(*other));
        (serves(id) && is_checked).then_some(active)
    }

    /// keys/tending.rs.
    pub(super) fn tend_keys(&mut self, me: NodeId) -> Option<()> {
        let view = self.view_of(me)?;
        let (tenant, peer) = (&view.tenants[&T], self.any(true));
        let live: BTreeSet<_> = tenant.live_keys.keys().map(|v| (*v, self.drawn_by[v])).collect();
        let shares = self
            .view_of(peer)
            .is_some_and(|theirs| !theirs.is_evicted(me) && !view.is_evicted(peer));
        let fetched: Vec<_> =
            self.nodes[&peer].disk.keys.intersection(&live).copied().filter(|_| shares).collect();
        let claims = self.flag("no-held-check");
        let keys = &mut self.node(me).disk.keys;
        keys.retain(|key| key.0 > tenant.active || live.contains(key));
        keys.extend(fetched);
        let is_complete = keys.is_superset(&live) || claims;
        let report = &mut self.process(me)?.keys;
        (report.erased, report.audit_level_with) = (view.revision, view.key_voters().collect());
        report.held = if is_complete { view.revision } else { report.held };
        Some(())
    }

    /// driver/orders.rs: `commit_key_change`, up to the call of `prepare`.
    pub(super) fn order_keys(&mut self) -> Option<()> {
        let tenant = self.state.view.tenants[&T].clone();
        let change = match self.rng.random_range(0..6) {
            0 => KeyOrder::Rotate,
            1 => KeyOrder::Revoke(Vec::new()),
            2 => KeyOrder::Revoke(vec![*tenant.live_keys.keys().choose(&mut self.rng)?]),
            _ => KeyOrder::Reprotect { again: true },
        };
        let order = self.order();
        let version = self
            .state
            .keys
            .version_to_prepare(&self.state.view, &self.state.clock, &order, &change, T)
            .ok()??;
        (version.0 <= MOST_VERSIONS && self.prepared.is_empty()).then_some(())?;
        let voters: Vec<_> = self.state.view.key_voters().collect();
        // A second leader may work on another copy of the order.
        for _ in 0..1 + usize::from(self.chance(0.2)) {
            let (order, change, voters, unsent) =
                (order.clone(), change.clone(), voters.clone(), voters.clone());
            let holders = self.state.view.key_holders();
            self.prepared.push(Prepared {
                order,
                change,
                version,
                holders,
                voters,
                unsent,
                stored: 0,
            });
        }
        Some(())
    }

    pub(super) fn spread(&mut self, stalls: bool) -> Option<()> {
        let n = (0..self.prepared.len()).choose(&mut self.rng)?;
        let mut key = self.prepared.swap_remove(n);
        let needed = key.voters.len() / 2 + 1;
        if key.stored < needed {
            let id = key.unsent.swap_remove((0..key.unsent.len()).choose(&mut self.rng)?);
            if self.nodes[&id].process.is_some() {
                self.node(id).disk.keys.insert((key.version, key.order.id));
                key.stored += 1;
            }
            self.prepared.push(key);
            return None;
        }
        let Prepared { order, change, version, holders, .. } = key;
        let tenants = vec![(T, Some(FreshKey { version, fingerprint: Fingerprint::default() }))];
        let (id, is_first) = (order.id, !self.obeyed.contains(&order.id));
        let command = Command::ChangeKeys { order, change: change.clone(), tenants };
        let command = Command::Keys(KeyCommand::WithNewKeys(holders, Box::new(command)));
        if !is_first && stalls {
            self.mail.push(command);
            return None;
        }
        let is_new = self.state.view.tenants[&T].active < version;
        if is_new {
            self.drawn_by.insert(version, id);
        }
        self.apply(command)?;
        if self.obeyed.insert(id) && matches!(change, KeyOrder::Reprotect { .. }) {
            for version in self.state.view.tenants[&T].revoked_versions() {
                self.doomed.entry(version).or_insert(0);
            }
        }
        Some(())
    }

    pub(super) fn order_destruction(&mut self) -> Option<()> {
        let revoked: Vec<_> = self.state.view.tenants[&T].revoked_versions().collect();
        let versions: Vec<_> = revoked.into_iter().filter(|_| self.chance(0.7)).collect();
        versions.first()?;
        let when =
            [Destruction::Now, Destruction::Cancel, Destruction::At(Timestamp(self.now + 100))]
                [self.rng.random_range(0..3)];
        let before = self.doomed.clone();
        for version in &versions {
            match when {
                Destruction::Now => self.doomed.insert(*version, 0),
                Destruction::At(time) => self.doomed.insert(*version, time.0),
                Destruction::Cancel => self.doomed.remove(version),
                Destruction::After(_) => unreachable!("the model has one clock"),
            };
        }
        let command = Command::Destroy { order: self.order(), tenant: T, versions, when };
        note!(self, "{command:?}");
        match self.apply(command.clone()) {
            Some(_) => self.mail.push(command),
            None => self.doomed = before,
        }
        Some(())
    }
}
