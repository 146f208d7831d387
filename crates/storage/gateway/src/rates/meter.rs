//! The arithmetic of rates: a gateway's share of one, and what the tenant owes under that share.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use keyfall_types::NodeId;
use tokio::time::Instant;

/// A tenant that has been idle may use this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// Bodies that share a rate each get a piece about this often.
const ROUND: Duration = Duration::from_millis(500);
/// Beyond so many bodies a round takes longer instead, so that the debt shows how many wait.
const MOST_IN_A_ROUND: f64 = 32.0;
/// Under a high rate more bodies fit in a round, since each still gets this much.
const AMPLE_PIECE: f64 = (64 << 10) as f64;
/// A gateway that has held work back claims this many times its share, so that the share can grow.
const CLAIMED_WHEN_SHORT: f64 = 2.0;
/// This part of a rate goes to the gateways evenly, so that none is left with nothing.
const SHARED_EVENLY: f64 = 0.1;
const LEAST_CLAIM: f64 = 1e-6;
pub const CLAIM_LASTS: Duration = Duration::from_secs(2);

/// A place in a meter's queue: all that was charged before it.
#[derive(Clone, Copy, Default)]
pub struct Turn(u64);

/// One limit of one tenant, at one gateway.
pub struct Meter {
    limit_per_s: Option<NonZeroU64>,
    share: f64,
    /// What was used, less what the time since has paid for.
    debt: f64,
    paid_until: Instant,
    last_turn: Turn,
    /// Since the last claim.
    used: f64,
    was_short: bool,
    claimed_at: Instant,
    last_claim: f64,
}

impl Meter {
    pub fn new(share: f64, now: Instant) -> Self {
        let (limit_per_s, debt, used, was_short, last_claim) = Default::default();
        Self {
            limit_per_s,
            share,
            debt,
            paid_until: now,
            last_turn: Turn::default(),
            used,
            was_short,
            claimed_at: now,
            last_claim,
        }
    }

    fn per_s(&self) -> Option<f64> {
        self.limit_per_s.map(|limit| limit.get() as f64 * self.share)
    }

    fn pay(&mut self, now: Instant) {
        let time = now - std::mem::replace(&mut self.paid_until, now);
        self.debt =
            self.per_s().map_or(0.0, |per_s| (self.debt - per_s * time.as_secs_f64()).max(0.0));
    }

    pub fn set_limit(&mut self, per_s: Option<NonZeroU64>, now: Instant) {
        self.pay(now);
        self.limit_per_s = per_s;
    }

    pub fn set_share(&mut self, share: f64, now: Instant) {
        self.pay(now);
        self.share = share;
    }

    /// Until more may be used.
    pub fn wait(&mut self, now: Instant) -> Duration {
        self.wait_for(self.last_turn, now)
    }

    /// Until what was charged before `turn` is paid for.
    pub fn wait_for(&mut self, turn: Turn, now: Instant) -> Duration {
        self.pay(now);
        let debt = (self.debt - (self.last_turn.0 - turn.0) as f64).max(0.0);
        let owed = Duration::try_from_secs_f64(self.per_s().map_or(0.0, |per_s| debt / per_s));
        let wait = owed.unwrap_or(Duration::MAX).saturating_sub(BURST);
        self.was_short |= !wait.is_zero();
        wait
    }

    pub fn charge(&mut self, amount: u64, now: Instant) -> Turn {
        self.pay(now);
        let turn = self.last_turn;
        if self.limit_per_s.is_some() {
            self.debt += amount as f64;
            self.used += amount as f64;
            self.last_turn.0 += amount;
        }
        turn
    }

    /// The most that one of so many users may charge at once, so that the others' turns come soon.
    pub fn piece(&mut self, users: usize, now: Instant) -> usize {
        self.pay(now);
        self.per_s().map_or(usize::MAX, |per_s| {
            let unused = per_s * BURST.as_secs_f64() - self.debt;
            let round = per_s * ROUND.as_secs_f64();
            let least = (round / MOST_IN_A_ROUND).clamp(1.0, AMPLE_PIECE);
            unused.max(round / users as f64).max(least) as usize
        })
    }

    /// Whether nothing is owed, and the claims have died away.
    pub fn is_idle(&self) -> bool {
        self.debt == 0.0 && self.used == 0.0 && self.last_claim < LEAST_CLAIM
    }

    /// The part of the limit that this gateway could use, judging by the time since the last claim.
    pub fn claim(&mut self, now: Instant) -> f64 {
        self.pay(now);
        let time = (now - std::mem::replace(&mut self.claimed_at, now)).max(BURST / 10);
        let used_per_s = std::mem::take(&mut self.used) / time.as_secs_f64();
        let used = self.limit_per_s.map_or(0.0, |limit| used_per_s / limit.get() as f64);
        self.last_claim = match std::mem::take(&mut self.was_short) {
            true => self.share * CLAIMED_WHEN_SHORT,
            false => self.last_claim.midpoint(used.min(1.0)),
        };
        self.last_claim
    }
}

/// Every gateway's latest claims on one tenant's two limits.
#[derive(Default)]
pub struct Claims(BTreeMap<NodeId, ([f64; 2], Instant)>);

impl Claims {
    /// Returns the gateway's shares. Those of all gateways add up to one.
    pub fn note(&mut self, gateway: NodeId, claims: [f64; 2], now: Instant) -> [f64; 2] {
        self.0.insert(gateway, (claims, now));
        self.forget_old(now);
        let even_part = SHARED_EVENLY / self.0.len() as f64;
        std::array::from_fn(|nth| {
            let all: f64 = self.0.values().map(|(claims, _)| claims[nth]).sum();
            (claims[nth] + even_part) / (all + SHARED_EVENLY)
        })
    }

    /// Returns whether any are left.
    pub fn forget_old(&mut self, now: Instant) -> bool {
        self.0.retain(|_, (_, at)| now < *at + CLAIM_LASTS);
        !self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1000;

    /// Each gateway is offered so many requests a second, and takes those that need not wait.
    /// Returns what each took a second, once the first ten seconds were over.
    fn taken(offered: &[u64]) -> Vec<u64> {
        let (began, mut claims) = (Instant::now(), Claims::default());
        let mut gateways =
            Vec::from_iter(offered.iter().map(|_| (Meter::new(1.0 / 150.0, began), 0)));
        for ms in 0..20_000 {
            let now = began + Duration::from_millis(ms);
            for (nth, (meter, taken)) in gateways.iter_mut().enumerate() {
                meter.set_limit(NonZeroU64::new(LIMIT), now);
                for _ in ms * offered[nth] / 1000..(ms + 1) * offered[nth] / 1000 {
                    if meter.wait(now).is_zero() {
                        meter.charge(1, now);
                        *taken += u64::from(ms >= 10_000);
                    }
                }
                if (ms + 7 * nth as u64).is_multiple_of(500) {
                    let [share, _] = claims.note(NodeId(nth as u32), [meter.claim(now), 0.0], now);
                    meter.set_share(share, now);
                }
            }
        }
        gateways.into_iter().map(|(_, taken)| taken / 10).collect()
    }

    #[test]
    fn gateways_together_take_the_limit_however_the_load_is_spread() {
        for offered in [&[5000][..], &[100; 50], &[4000, 300, 20, 20, 2]] {
            let all: u64 = taken(offered).iter().sum();
            assert!((LIMIT * 9 / 10..LIMIT * 11 / 10).contains(&all), "{all} of {offered:?}");
        }
    }

    #[test]
    fn an_uneven_load_below_the_limit_never_waits() {
        let offered = [700, 100, 20, 20, 2];
        assert_eq!(taken(&offered), offered);
    }
}
