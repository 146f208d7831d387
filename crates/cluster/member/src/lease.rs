//! When a granted lease may be used. Times come from the caller, who reads them with [`now`].
//!
//! A node has two leases, and control bounds both by the node's last renewal. The store's needs a
//! synced counter and stored fences. The gateway's needs no disk, since it ends with the process.

use std::collections::VecDeque;
use std::time::Duration;

use keyfall_types::Revision;
use nix::time::ClockId;
use tokio::time::Instant;

/// The clock that leases run on. It also counts the time for which the machine was suspended, as
/// control goes on counting then. So it is of no use for a timer.
pub(crate) fn now() -> Instant {
    let suspended = since_boot().saturating_sub(read(ClockId::CLOCK_MONOTONIC));
    Instant::now() + suspended
}

pub(crate) fn since_boot() -> Duration {
    read(ClockId::CLOCK_BOOTTIME)
}

/// Through the C library, like `Instant`, so that simulated time holds for both.
fn read(clock: ClockId) -> Duration {
    clock.now().expect("Linux has this clock").into()
}

#[derive(Debug, Default)]
pub(crate) struct Leases {
    /// For all but the gateway's work. Its fences count once they are on the disk.
    pub store: Lease,
    /// Its fences count once the node has their view, and has wiped the keys that they revoke.
    pub gateway: Lease,
}

impl Leases {
    /// `seen` is the revision that the node had as it asked. A control that is behind it has lost
    /// orders, and notices that only from a stored fence. So the node's memory then proves nothing.
    pub fn grant_to_gateway(
        &mut self,
        seen: Revision,
        revision: Revision,
        until: Instant,
        now: Instant,
    ) {
        if revision < seen {
            self.gateway.give_up();
        }
        self.gateway.grant(revision, until, now);
    }

    pub fn may_serve_clients(&self, now: Instant) -> bool {
        self.store.is_held(now) || self.gateway.is_held(now)
    }

    /// The revision up to which each lease is fenced or has lapsed, so that no order need wait for
    /// this node. The caller must await no grant for the store: any later one needs these fences.
    pub fn fences_in_force(&self, now: Instant) -> Revision {
        if self.store.has_lapsed(now) { self.gateway.fenced } else { self.store.fenced }
    }

    pub fn give_up(&mut self) {
        self.store.give_up();
        self.gateway.give_up();
    }
}

/// A grant waits here until the node has the fences of the revision that made it. So a revocation
/// need only outwait the grants before it, and never has to refuse a renewal.
#[derive(Debug, Default)]
pub(crate) struct Lease {
    fenced: Revision,
    waiting: VecDeque<(Revision, Instant)>,
    usable_until: Option<Instant>,
    given_up: bool,
}

impl Lease {
    pub fn grant(&mut self, revision: Revision, until: Instant, now: Instant) {
        self.waiting.retain(|(_, until)| *until > now);
        self.waiting.push_back((revision, until));
        self.note_fences(self.fenced);
    }

    pub fn note_fences(&mut self, fenced: Revision) {
        self.fenced = fenced;
        while let Some((_, until)) = self.waiting.pop_front_if(|(needs, _)| *needs <= fenced) {
            self.usable_until = self.usable_until.max(Some(until));
        }
    }

    /// For good: no later grant counts.
    pub fn give_up(&mut self) {
        self.given_up = true;
    }

    pub fn fenced(&self) -> Revision {
        self.fenced
    }

    /// `None` if it is not held.
    pub fn time_left(&self, now: Instant) -> Option<Duration> {
        self.usable_until.filter(|_| self.is_held(now)).map(|until| until - now)
    }

    pub fn is_held(&self, now: Instant) -> bool {
        !self.given_up && self.usable_until.is_some_and(|until| now < until)
    }

    /// No fence that is stored later can bring it back.
    fn has_lapsed(&self, now: Instant) -> bool {
        !self.is_held(now) && self.waiting.iter().all(|(_, until)| *until <= now)
    }
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rule_1_a_grant_waits_for_the_fences_of_its_revision() {
        let (mut lease, now) = (Lease::default(), Instant::now());
        let after = |seconds| now + Duration::from_secs(seconds);
        lease.grant(Revision(4), after(5), now);
        lease.grant(Revision(9), after(6), now);
        assert!(!lease.is_held(now));
        lease.note_fences(Revision(8));
        assert!(lease.is_held(after(4)) && !lease.is_held(after(5)));
        lease.note_fences(Revision(9));
        assert!(lease.is_held(after(5)) && !lease.is_held(after(6)));
        lease.give_up();
        lease.grant(Revision(9), after(7), now);
        assert!(!lease.is_held(now));
    }
}
