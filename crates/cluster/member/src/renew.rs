//! Renewing the lease, and the reports that ride on renewals.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::time::Duration;

use keyfall_proto::control::{KeyReport, NodeLoad};
use keyfall_proto::lease::{CleanReport, Grant, RENEWALS_PER_LEASE, RelayRenewal, Renew, Renewal};
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::Membership;
use keyfall_types::{
    DiskCounter, FormatVersion, NodeId, Revision, TenantId, Timestamp, until_bytes,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::boot::{BootTime, Clocks};
use crate::lease::{self, Leases};
use crate::member::Shared;
use crate::volumes::VolumeKind;

const NODES_PER_COHORT: usize = 32;
/// Shared out among the nodes, so that control's queue is short even when all have thousands.
const MAX_REPORTS_IN_FLIGHT: usize = 40_000;
const MAX_REPORTS_PER_RENEWAL: usize = 1000;
/// Each report lists its revoked versions, of which a tenant may have thousands.
const REPORT_BYTES_PER_RENEWAL: usize = 64 << 10;
const MAX_SWEEPS_PER_RENEWAL: usize = 64;
const STALLED_DISK: &str = "a sync of its counter has outlasted its lease, so its disk may hang";

/// What control has yet to commit.
#[derive(Default)]
pub(crate) struct Outbox {
    pub clean: BTreeMap<TenantId, CleanReport>,
    pub keys: Option<KeyReport>,
    pub stored_view: Revision,
}

impl Outbox {
    pub fn has_clean_reports(&self) -> bool {
        !self.clean.is_empty()
    }

    /// A disk report counts only after the fence is stored (rule 4).
    fn ready(&self, fenced: Revision) -> impl Iterator<Item = &CleanReport> {
        self.clean.values().filter(move |report| report.fenced <= fenced)
    }

    fn forget(&mut self, committed: &Renewal) {
        for report in &committed.clean {
            if self.clean.get(&report.tenant) == Some(report) {
                self.clean.remove(&report.tenant);
            }
        }
        self.keys.take_if(|keys| committed.keys.as_ref() == Some(keys));
    }
}

/// How long after a renewal at `now`, by control's clock, the next is due: about `period` at most.
///
/// Nodes renew in cohorts, which share a Raft entry and its syncs. All at once, they would keep
/// control's leader from its key calls.
fn until_turn(now: Timestamp, period: Duration, me: NodeId, nodes: usize) -> Duration {
    let period_ms = (period.as_millis() as u64).max(1);
    let cohorts = nodes.div_ceil(NODES_PER_COHORT).max(1) as u64;
    let turn_ms = u64::from(me.node().first_disk().0) % cohorts * period_ms / cohorts;
    // Or a renewal that is a little early for its turn would be followed at once by another.
    let latest_ms = period_ms + period_ms / 10;
    Duration::from_millis(latest_ms - (now.0 % period_ms + latest_ms - turn_ms) % period_ms)
}

impl Shared {
    pub async fn keep_renewing(&self) {
        let (mut last_synced, mut in_the_way_since) = (None, None);
        while !self.superseded.is_cancelled() {
            let period = self.view.load().settings.lease / RENEWALS_PER_LEASE;
            if self.stands_down(&mut in_the_way_since) {
                sleep(period).await;
                continue;
            }
            let nodes =
                self.view.load().nodes.keys().take_while(|id| !id.is_further_disk()).count();
            let clock = *self.control_clock.lock();
            let now = clock.map(|(time, at)| time.plus(at.elapsed())).unwrap_or_default();
            let due = Instant::now() + until_turn(now, period, self.me, nodes);
            match self.renew(&mut last_synced, period).await {
                Ok(()) => _ = timeout_at(due, self.renew_now.notified()).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot renew the lease");
                    sleep(period / 4).await;
                }
            }
        }
    }

    /// Whether the node has taken no calls for `evict_after`, and keeps a group from moving by its lease.
    fn stands_down(&self, since: &mut Option<Instant>) -> bool {
        let view = self.view.load();
        let is_due = since.is_some_and(|it| it.elapsed() >= view.settings.evict_after);
        // Nobody probes a node that is down, so its own mark then says nothing.
        let is_in_the_way = (is_due || view.is_deaf(self.me)) && view.needs_to_stand_down(self.me);
        *since = is_in_the_way.then(|| since.unwrap_or_else(Instant::now));
        if is_due && is_in_the_way {
            tracing::warn!(
                "this node takes no calls, and lets its lease end so that its groups move"
            );
        }
        is_due && is_in_the_way
    }

    /// `last_synced` is the renewal that has the disk's latest counter.
    async fn renew(&self, last_synced: &mut Option<Renewal>, period: Duration) -> io::Result<()> {
        let number = self.number_renewal();
        let fenced = self.leases.borrow().store.fenced();
        let share = MAX_REPORTS_IN_FLIGHT.div_ceil(self.view.load().nodes.len());
        let limit = share.min(MAX_REPORTS_PER_RENEWAL);
        // Taken before the counter advances, so a disk with that counter is as they describe it.
        let (clean, keys, stored_view) = {
            let outbox = self.outbox.lock();
            let ready = until_bytes(outbox.ready(fenced).take(limit), REPORT_BYTES_PER_RENEWAL);
            (ready.cloned().collect(), outbox.keys.clone(), outbox.stored_view)
        };
        // A node misses writes once its lease has ended, so this standing must not arrive after that.
        let left = self.leases.borrow().store.time_left(lease::now());
        let stale_at = left.map(|left| Instant::now() + left);
        let mut standing = self.standing();
        let mut advance = pin!(self.advance_counter());
        let counter = match (timeout(period, &mut advance).await, &*last_synced) {
            (Ok(counter), _) => counter?,
            (Err(_), Some(last)) if self.is_gateway() => {
                let counter = tokio::select! {
                    biased;
                    counter = advance => counter?,
                    never = self.keep_renewing_gateway(last, period) => never,
                };
                self.discount_comparisons(&mut standing, period);
                counter
            }
            (Err(_), _) => advance.await?,
        };
        let renewal = last_synced.insert(Renewal {
            start: self.start,
            counter,
            clean,
            keys,
            standing: Some(standing),
            fenced,
            least_time: self.least_time_by_boot(),
            stored_view,
        });
        if stale_at.is_some_and(|at| at <= Instant::now()) {
            self.renew_now.notify_one();
            return Ok(());
        }
        let length = self.view.load().settings.lease;
        let ask = self.ask_for_lease(number, renewal.clone(), fenced);
        let reply = timeout_at(stale_at.unwrap_or(Instant::now() + length), ask).await;
        if reply.is_err() && stale_at.is_some() {
            self.renew_now.notify_one();
            return Ok(());
        }
        if let Some((revision, until)) = reply?? {
            self.note_attendance();
            self.leases.send_modify(|leases| leases.store.grant(revision, until, lease::now()));
            self.note_attendance();
            let mut outbox = self.outbox.lock();
            outbox.forget(renewal);
            if outbox.ready(fenced).next().is_some() {
                self.renew_now.notify_one();
            }
        }
        Ok(())
    }

    /// While the gateway renews alone, control does not see the store's lease lapse. So the node's word
    /// on compared copies stands only if that lease will last until the next renewal.
    fn discount_comparisons(&self, standing: &mut Standing, period: Duration) {
        let may_lapse = self.leases.borrow().store.time_left(lease::now()) <= Some(period);
        let uncompared = self.standing().groups_uncompared.max(may_lapse.into());
        standing.groups_uncompared = standing.groups_uncompared.max(uncompared);
    }

    fn is_gateway(&self) -> bool {
        self.is_storage(&self.view.load()) && !self.me.is_further_disk()
    }

    /// Its eviction, and each job that could do without its disk, then wait for it to be down.
    fn is_being_evicted(&self) -> bool {
        let view = self.view.load();
        let stays = view.nodes.get(&self.me).is_some_and(|it| it.membership == Membership::Member);
        view.is_denied_keys(self.me) || !stays && !view.condition(self.me).draining
    }

    fn number_renewal(&self) -> u64 {
        self.renewals.send_modify(|it| it.begun += 1);
        self.renewals.borrow().begun
    }

    fn least_time_by_boot(&self) -> Option<Timestamp> {
        self.boot_time.lock().and_then(BootTime::least_time)
    }

    /// For as long as the counter's sync takes. These renewals claim no more of the disk than
    /// `last` did, and the store's lease lapses meanwhile.
    async fn keep_renewing_gateway<Never>(&self, last: &Renewal, period: Duration) -> Never {
        loop {
            let has_new_fence = self.fenced_in_memory.notified();
            let mut due = Instant::now() + period;
            let is_wanted = !self.is_being_evicted() && !self.superseded.is_cancelled();
            if is_wanted && let Err(error) = self.renew_gateway(last, period).await {
                tracing::warn!(%error, "cannot renew the gateway's lease");
                due = Instant::now() + period / 4;
            }
            _ = timeout_at(due, has_new_fence).await;
        }
    }

    async fn renew_gateway(&self, last: &Renewal, period: Duration) -> io::Result<()> {
        let number = self.number_renewal();
        if !self.leases.borrow().store.is_held(lease::now()) {
            self.report_trouble(Work::Lease, Some(STALLED_DISK.into()));
        }
        let mut standing = last.standing.clone().unwrap_or_default();
        standing.troubles = self.standing().troubles;
        self.discount_comparisons(&mut standing, period);
        let renewal = Renewal {
            clean: Vec::new(),
            standing: Some(standing),
            least_time: self.least_time_by_boot(),
            ..last.clone()
        };
        let in_force = self.leases.borrow().fences_in_force(lease::now());
        let length = self.view.load().settings.lease;
        timeout(length, self.ask_for_lease(number, renewal, in_force)).await?.map(drop)
    }

    /// Takes all that comes with a grant, and gives that to the gateway. Returns its revision and
    /// its end, or `None` if this start is superseded.
    async fn ask_for_lease(
        &self,
        number: u64,
        renewal: Renewal,
        fences_in_force: Revision,
    ) -> io::Result<Option<(Revision, Instant)>> {
        let (load, reads) = (self.current_load(), FormatVersion::NEWEST);
        let request = Renew { renewal, fences_in_force, load, reads };
        let (seen, length) = (self.view.load().revision, self.view.load().settings.lease);
        let until = lease::now() + length;
        let ask_leader = async {
            match &self.disks {
                Some(disks) => disks.renew(self.finder(), &request, length / 2).await,
                None => self.finder().call(request.clone(), length / 2).await,
            }
        };
        let reply = tokio::select! {
            biased;
            reply = ask_leader => reply.map_err(io::Error::other)?,
            grant = self.renew_through_others(&request, length) => grant,
        };
        let Grant::Lease {
            revision,
            time,
            steady,
            common_time,
            least_time,
            sweep_bytes_per_s: _,
            most_at_work,
            needs_no_curbs: _,
        } = reply
        else {
            self.leases.send_modify(Leases::give_up);
            self.superseded.cancel();
            return Ok(None);
        };
        *self.most_at_work.lock() = most_at_work;
        self.check_clock(common_time);
        if let Some(time) = common_time {
            self.take_common_time(time);
        }
        let before = std::mem::replace(&mut *self.steady_clock.lock(), steady.into());
        let ran = steady.zip(before.last_reading()).map(|(now, then)| now.since(then));
        let downtime = least_time.zip(steady).map(|(least, steady)| least.since(steady));
        *self.known_downtime.lock() = downtime.unwrap_or_default();
        let (kept, ran) = (*self.boot_time.lock(), ran.unwrap_or_default());
        *self.boot_time.lock() = least_time.and_then(|it| BootTime::renewed(kept, it, ran));
        self.want(revision);
        self.renewals.send_modify(|it| (it.granted, it.revision) = (number, revision));
        self.finder().net().confirm_pins(time);
        *self.control_clock.lock() = Some((time, Instant::now()));
        self.look_at_wall_clocks();
        if self.is_gateway() {
            self.leases.send_modify(|it| it.grant_to_gateway(seen, revision, until, lease::now()));
        }
        Ok(Some((revision, until)))
    }

    /// So that one broken link, to the leader, does not take this node out of service. A leader that
    /// is merely slow is not suspect, and gets no further load.
    async fn renew_through_others(&self, request: &Renew, lease: Duration) -> Grant {
        let (net, period) = (self.finder().net(), lease / RENEWALS_PER_LEASE);
        loop {
            sleep(period / 2).await;
            let (silent, others): (Vec<_>, Vec<_>) =
                self.finder().voters().into_iter().partition(|voter| net.is_silent(*voter));
            for voter in others.into_iter().filter(|_| !silent.is_empty()) {
                if let Ok(Ok(grant)) = net.call(voter, RelayRenewal(request.clone()), period).await
                {
                    return grant;
                }
            }
        }
    }

    pub async fn advance_counter(&self) -> io::Result<DiskCounter> {
        let volumes = self.volumes.as_ref().expect("only a fake member has no disk");
        let steady = self.steady_clock.lock().last_reading();
        let boot = *self.boot_time.lock();
        let least_time = boot.and_then(BootTime::least_time);
        let clocks = steady.map(|steady| Clocks { steady, boot, least_time });
        let advance = volumes.run(move |volumes| volumes.advance(clocks));
        let counter = self.time_sync(VolumeKind::Data, advance).await;
        let cause = counter.as_ref().err().map(|e| format!("cannot sync its counter: {e}"));
        if counter.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {
            tracing::error!(cause, "the data directory has gone back");
            self.superseded.cancel();
        }
        self.report_trouble(Work::Lease, cause);
        counter
    }

    fn current_load(&self) -> NodeLoad {
        let activity = std::mem::take(&mut self.load.lock().activity);
        let mut load = NodeLoad { activity, ..self.load.lock().clone() };
        load.time = Timestamp::now();
        load.wrong_clock = self.trouble(Work::Clock);
        let window = Duration::from_secs(3);
        let timed = self.foreground.recent(window);
        load.foreground_p90_us = timed.percentile_us(90);
        load.foreground_p99_us = timed.percentile_us(99);
        load.trusted_cas = self.finder().net().identity().map(|identity| {
            let trust = identity.trust();
            keyfall_proto::control::TrustedCas {
                bundle: trust.fingerprint(),
                count: trust.ca_count(),
            }
        });
        (load.waits, load.stalls) = self.foreground.take_unreported();
        load.queueing_ms = self.queueing_ms();
        load.observations = self.observations(load.sweep_bytes_per_s);
        load.sweeps.truncate(MAX_SWEEPS_PER_RENEWAL);
        load
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn renewals_fall_into_a_few_turns_and_are_never_late() {
        let period = Duration::from_secs(1);
        let mut turns = BTreeSet::new();
        for (id, now) in (1..=150).flat_map(|id| (0..2000).map(move |ms| (id, Timestamp(ms)))) {
            let wait = until_turn(now, period, NodeId(id), 150);
            assert!(period / 10 < wait && wait <= period * 11 / 10, "{wait:?}");
            let next = now.plus(wait);
            assert_eq!(until_turn(next, period, NodeId(id), 150), period);
            turns.insert(next.0 % 1000);
        }
        assert_eq!(turns, [0, 200, 400, 600, 800].into());
    }
}
