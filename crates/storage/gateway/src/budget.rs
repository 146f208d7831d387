//! Shares out something scarce, so that one tenant cannot starve the rest.
//!
//! A tenant may hold at most four times what stays free. Alone it gets four fifths, and however
//! many are greedy, something is left for a newcomer. What is freed goes to whoever holds least.
//! Within a tenant, small amounts go ahead of large ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_types::TenantId;
use parking_lot::Mutex;
use s3s::S3Result;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::error::slow_down;

const HELD_PER_FREE: u64 = 4;
/// An amount is small if the capacity holds so many of it.
const SMALL_FROM_PARTS: u64 = 1024;
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// How often a waiter asks itself whether to give up.
pub(crate) const RECHECK: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Budget(Arc<Mutex<Accounts>>);

/// Given back when it is dropped.
pub(crate) struct Share {
    budget: Budget,
    tenant: TenantId,
    amount: u64,
}

#[derive(Default)]
struct Accounts {
    capacity: u64,
    used: u64,
    held: BTreeMap<TenantId, u64>,
    caps: BTreeMap<TenantId, u64>,
    /// No queue is empty. The limit on connections bounds them.
    waiting: BTreeMap<TenantId, VecDeque<Waiter>>,
}

struct Waiter {
    amount: u64,
    grant: oneshot::Sender<Share>,
}

impl Budget {
    pub fn new(capacity: u64) -> Self {
        Self(Arc::new(Mutex::new(Accounts { capacity, ..Accounts::default() })))
    }

    pub fn capacity_for_one_to_hold(amount: u64) -> u64 {
        amount + amount.div_ceil(HELD_PER_FREE)
    }

    /// Also sets a `cap`, from which on `tenant` gets no more. What is held beyond either stays held.
    pub fn resize(&self, capacity: u64, tenant: TenantId, cap: Option<u64>) {
        self.update(|accounts| {
            let old_cap = match cap {
                Some(cap) => accounts.caps.insert(tenant, cap),
                None => accounts.caps.remove(&tenant),
            };
            std::mem::replace(&mut accounts.capacity, capacity) < capacity
                || old_cap.unwrap_or(u64::MAX) < cap.unwrap_or(u64::MAX)
        });
    }

    /// A share that is to [grow](Share::try_resize).
    pub fn nothing(&self, tenant: TenantId) -> Share {
        Share { budget: self.clone(), tenant, amount: 0 }
    }

    /// For what is not needed: only while most is free, and nobody is waiting for any.
    pub fn take_spare(&self, tenant: TenantId, amount: u64) -> Option<Share> {
        let mut accounts = self.0.lock();
        let is_taken = accounts.waiting.is_empty()
            && accounts.used + amount <= accounts.capacity / 4
            && accounts.try_take(tenant, amount);
        is_taken.then(|| Share { budget: self.clone(), tenant, amount })
    }

    pub fn is_half_used(&self) -> bool {
        let accounts = self.0.lock();
        accounts.used > accounts.capacity / 2
    }

    /// `None` if it would have to wait.
    pub fn try_take(&self, tenant: TenantId, amount: u64) -> Option<Share> {
        self.take_or_count_ahead(tenant, amount).ok()
    }

    fn take_or_count_ahead(&self, tenant: TenantId, amount: u64) -> Result<Share, usize> {
        let mut accounts = self.0.lock();
        let ahead = accounts.place_in_queue(tenant, amount);
        match ahead == 0 && accounts.try_take(tenant, amount) {
            true => Ok(Share { budget: self.clone(), tenant, amount }),
            false => Err(ahead),
        }
    }

    /// Waits briefly, then gives `SlowDown`.
    #[cfg(test)]
    pub async fn take(&self, tenant: TenantId, amount: u64) -> S3Result<Share> {
        self.take_unless(tenant, amount, |waited, _| waited >= PATIENCE).await
    }

    /// `gives_up` is told how long the request has waited, and behind how many of its tenant it began.
    pub async fn take_unless(
        &self,
        tenant: TenantId,
        amount: u64,
        gives_up: impl Fn(Duration, usize) -> bool,
    ) -> S3Result<Share> {
        let ahead = match self.take_or_count_ahead(tenant, amount) {
            Ok(share) => return Ok(share),
            Err(ahead) => ahead,
        };
        if gives_up(Duration::ZERO, ahead) {
            return Err(slow_down());
        }
        let (began, (grant, mut granted)) = (Instant::now(), oneshot::channel());
        self.update(|accounts| {
            let place = accounts.place_in_queue(tenant, amount);
            accounts.waiting.entry(tenant).or_default().insert(place, Waiter { amount, grant });
            true
        });
        loop {
            match timeout(RECHECK, &mut granted).await {
                Ok(Ok(share)) => return Ok(share),
                Err(_) if !gives_up(began.elapsed(), ahead) => {}
                _ => break,
            }
        }
        drop(granted);
        // A smaller request may have been queued behind this one.
        self.update(|_| true);
        Err(slow_down())
    }

    /// Serves the waiters for whom there are now bytes, if `change` says that there may be more.
    fn update(&self, change: impl FnOnce(&mut Accounts) -> bool) {
        let served = {
            let mut accounts = self.0.lock();
            if change(&mut accounts) { accounts.serve_waiters() } else { Vec::new() }
        };
        for (tenant, Waiter { amount, grant }) in served {
            // If the waiter has just left, dropping its share passes it on.
            drop(grant.send(Share { budget: self.clone(), tenant, amount }));
        }
    }
}

/// Keeps `memory` until the last of `bytes` has gone to the client.
pub(crate) fn counted(bytes: Bytes, memory: impl Send + 'static) -> Bytes {
    struct Counted<M> {
        bytes: Bytes,
        _memory: M,
    }
    impl<M> AsRef<[u8]> for Counted<M> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Counted { bytes, _memory: memory })
}

impl Share {
    /// False if it would have to wait for more.
    pub fn try_resize(&mut self, amount: u64) -> bool {
        if amount <= self.amount {
            drop(self.split_off(self.amount - amount));
        } else if self.budget.0.lock().try_take(self.tenant, amount - self.amount) {
            self.amount = amount;
        }
        self.amount == amount
    }

    pub fn give_back_after(self, delay: Duration) {
        if !delay.is_zero() {
            tokio::spawn(async move {
                sleep(delay).await;
                drop(self);
            });
        }
    }

    pub fn split_off(&mut self, amount: u64) -> Self {
        self.amount = self.amount.checked_sub(amount).expect("a part is no more than the whole");
        Self { budget: self.budget.clone(), tenant: self.tenant, amount }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.update(|accounts| {
            accounts.give_back(self.tenant, self.amount);
            true
        });
    }
}

impl Accounts {
    fn held(&self, tenant: TenantId) -> u64 {
        self.held.get(&tenant).copied().unwrap_or(0)
    }

    fn place_in_queue(&self, tenant: TenantId, amount: u64) -> usize {
        let is_small = |amount| amount <= self.capacity / SMALL_FROM_PARTS;
        let is_ahead = |waiter: &Waiter| is_small(waiter.amount) || !is_small(amount);
        self.waiting.get(&tenant).map_or(0, |queue| queue.partition_point(is_ahead))
    }

    fn try_take(&mut self, tenant: TenantId, amount: u64) -> bool {
        let held = self.held(tenant);
        if self.caps.get(&tenant).is_some_and(|cap| held >= *cap) {
            return false;
        }
        let is_fair = |left: &u64| held == 0 || held + amount <= left.saturating_mul(HELD_PER_FREE);
        let Some(left) = self.capacity.checked_sub(self.used + amount).filter(is_fair) else {
            return false;
        };
        self.used = self.capacity - left;
        self.held.insert(tenant, held + amount);
        true
    }

    fn give_back(&mut self, tenant: TenantId, amount: u64) {
        self.used -= amount;
        match self.held(tenant) - amount {
            0 => self.held.remove(&tenant),
            held => self.held.insert(tenant, held),
        };
    }

    fn serve_waiters(&mut self) -> Vec<(TenantId, Waiter)> {
        let mut served = Vec::new();
        let mut turns: BTreeSet<_> = self.waiting.keys().map(|&id| (self.held(id), id)).collect();
        while let Some((_, tenant)) = turns.pop_first() {
            let mut queue = self.waiting.remove(&tenant).unwrap_or_default();
            while queue.pop_front_if(|waiter| waiter.grant.is_closed()).is_some() {}
            if let Some(waiter) = queue.pop_front_if(|waiter| self.try_take(tenant, waiter.amount))
            {
                served.push((tenant, waiter));
                turns.insert((self.held(tenant), tenant));
            }
            if !queue.is_empty() {
                self.waiting.insert(tenant, queue);
            }
        }
        served
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use s3s::S3ErrorCode;

    use super::*;

    const GREEDY: TenantId = TenantId(1);
    const MODEST: TenantId = TenantId(2);

    fn take_all(budget: &Budget, tenant: TenantId) -> Vec<Share> {
        std::iter::from_fn(|| budget.take(tenant, 1).now_or_never()?.ok()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_greedy_tenant_is_slowed_down_while_another_is_served() {
        let budget = Budget::new(100);
        let hoard = take_all(&budget, GREEDY);
        assert_eq!(hoard.len(), 80);
        let refusal = budget.take(GREEDY, 1).await.err().unwrap();
        assert_eq!(*refusal.code(), S3ErrorCode::SlowDown);
        assert_eq!(take_all(&budget, MODEST).len(), 16);
        drop(hoard);
        let accounts = budget.0.lock();
        assert_eq!((accounts.used, accounts.held.len(), accounts.waiting.len()), (0, 0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_freed_goes_to_whoever_holds_least() {
        let budget = Budget::new(100);
        let mut hoard = take_all(&budget, GREEDY);
        let _modest = take_all(&budget, MODEST);
        let mut greedy = Box::pin(budget.take(GREEDY, 1));
        let mut modest = Box::pin(budget.take(MODEST, 1));
        assert!((&mut greedy).now_or_never().is_none() && (&mut modest).now_or_never().is_none());
        hoard.truncate(78);
        assert!(modest.await.is_ok());
        assert!(greedy.await.is_err());
    }
}
