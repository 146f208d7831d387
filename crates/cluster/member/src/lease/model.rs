//! A node's two leases against a model of control, of the network and of a disk that stalls.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const LEASE: Duration = Duration::from_secs(5);

/// A renewal, from when the node begins it until its grant arrives or the node gives it up.
struct Asking {
    is_for_store: bool,
    in_force: Revision,
    seen: Revision,
    until: Instant,
    granted: Option<Revision>,
}

#[derive(Default)]
struct World {
    leases: Leases,
    asking: Option<Asking>,
    /// When control applied each revocation. Revision `n` is the `n`th.
    revocations: Vec<Instant>,
    last_renewal: Option<Instant>,
    acknowledged: Revision,
    /// The operator was told that the revocations up to this one hold.
    returned: Revision,
    in_memory: Revision,
    stored: Revision,
    is_disk_stalled: bool,
}

impl World {
    fn revision(&self) -> Revision {
        Revision(self.revocations.len() as u64)
    }

    fn step(&mut self, random: &mut SmallRng, now: Instant) {
        match random.random_range(0..40) {
            0 => self.is_disk_stalled = !self.is_disk_stalled,
            1..4 => self.revocations.push(now),
            4..8 => {
                self.in_memory =
                    Revision(random.random_range(self.in_memory.0..=self.revision().0));
                self.leases.gateway.note_fences(self.in_memory);
            }
            8..12 if !self.is_disk_stalled => {
                self.stored = Revision(random.random_range(self.stored.0..=self.in_memory.0));
                self.leases.store.note_fences(self.stored);
                self.acknowledged = self.acknowledged.max(self.stored);
            }
            12 => self.asking = None,
            13.. => self.advance_renewal(now),
            _ => {}
        }
        let is_outwaited = |since: Instant| since + LEASE <= now;
        let outwaited = match self.last_renewal.is_none_or(is_outwaited) {
            true => self.revocations.len(),
            false => self.revocations.partition_point(|at| is_outwaited(*at)),
        };
        self.returned = self.returned.max(self.acknowledged).max(Revision(outwaited as u64));
    }

    fn advance_renewal(&mut self, now: Instant) {
        match self.asking.take() {
            None => {
                let is_for_store = !self.is_disk_stalled;
                let in_force =
                    if is_for_store { self.stored } else { self.leases.fences_in_force(now) };
                let (seen, until) = (self.in_memory, now + LEASE);
                self.asking = Some(Asking { is_for_store, in_force, seen, until, granted: None });
            }
            Some(asking @ Asking { granted: None, .. }) => {
                self.acknowledged = self.acknowledged.max(asking.in_force);
                self.last_renewal = Some(now);
                self.asking = Some(Asking { granted: Some(self.revision()), ..asking });
            }
            Some(Asking { granted: Some(revision), is_for_store, seen, until, .. }) => {
                self.leases.grant_to_gateway(seen, revision, until, now);
                if is_for_store {
                    self.leases.store.grant(revision, until, now);
                }
            }
        }
    }
}

#[test]
fn rule_1_no_order_returns_before_each_lease_is_fenced_or_has_lapsed() {
    let (mut served_without_disk, mut returned_without_disk) = (0, 0);
    for seed in 0..200 {
        let (mut world, mut random) = (World::default(), SmallRng::seed_from_u64(seed));
        let mut now = Instant::now();
        for step in 0..2000 {
            now += Duration::from_millis(random.random_range(0..400));
            world.step(&mut random, now);
            let World { leases, returned, in_memory, stored, acknowledged, .. } = &world;
            let (stores, serves) = (leases.store.is_held(now), leases.may_serve_clients(now));
            assert!(!stores || stored >= returned, "the store: seed {seed}, step {step}");
            assert!(!serves || in_memory >= returned, "the gateway: seed {seed}, step {step}");
            served_without_disk += u32::from(serves && !stores);
            returned_without_disk += u32::from(acknowledged > stored);
        }
    }
    assert!(served_without_disk > 1000 && returned_without_disk > 1000);
}

#[test]
fn rule_14_a_view_that_control_has_lost_gives_the_gateway_no_lease() {
    let (mut leases, now) = (Leases::default(), Instant::now());
    leases.gateway.note_fences(Revision(9));
    leases.grant_to_gateway(Revision(9), Revision(7), now + LEASE, now);
    assert!(!leases.may_serve_clients(now));
    // Control has used the number again, for other orders.
    leases.grant_to_gateway(Revision(9), Revision(9), now + LEASE, now);
    assert!(!leases.may_serve_clients(now));
}
