//! Renewing the lease, and the reports that ride on renewals.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use keyfall_proto::control::{KeyReport, NodeLoad};
use keyfall_proto::lease::{CleanReport, Grant, RENEWALS_PER_LEASE, RelayRenewal, Renew, Renewal};
use keyfall_proto::standing::Work;
use keyfall_types::{
    DiskCounter, FormatVersion, NodeId, Revision, TenantId, Timestamp, until_bytes,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::boot::{BootTime, Clocks};
use crate::lease;
use crate::member::Shared;
use crate::volumes::VolumeKind;

const NODES_PER_COHORT: usize = 32;
/// Shared out among the nodes, so that control's queue is short even when all have thousands.
const MAX_REPORTS_IN_FLIGHT: usize = 40_000;
const MAX_REPORTS_PER_RENEWAL: usize = 1000;
/// Each report lists its revoked versions, of which a tenant may have thousands.
const REPORT_BYTES_PER_RENEWAL: usize = 64 << 10;
const MAX_SWEEPS_PER_RENEWAL: usize = 64;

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
    let turn_ms = u64::from(me.node().0) % cohorts * period_ms / cohorts;
    // Or a renewal that is a little early for its turn would be followed at once by another.
    let latest_ms = period_ms + period_ms / 10;
    Duration::from_millis(latest_ms - (now.0 % period_ms + latest_ms - turn_ms) % period_ms)
}

impl Shared {
    pub async fn keep_renewing(&self) {
        while !self.superseded.is_cancelled() {
            let period = self.view.load().settings.lease / RENEWALS_PER_LEASE;
            let nodes =
                self.view.load().nodes.keys().take_while(|id| !id.is_further_disk()).count();
            let clock = *self.control_clock.lock();
            let now = clock.map(|(time, at)| time.plus(at.elapsed())).unwrap_or_default();
            let due = Instant::now() + until_turn(now, period, self.me, nodes);
            match self.renew().await {
                Ok(()) => _ = timeout_at(due, self.renew_now.notified()).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot renew the lease");
                    sleep(period / 4).await;
                }
            }
        }
    }

    async fn renew(&self) -> io::Result<()> {
        self.renewals.send_modify(|it| it.begun += 1);
        let fenced = self.lease.borrow().fenced();
        let share = MAX_REPORTS_IN_FLIGHT.div_ceil(self.view.load().nodes.len());
        let limit = share.min(MAX_REPORTS_PER_RENEWAL);
        // Taken before the counter advances, so a disk with that counter is as they describe it.
        let (clean, keys, stored_view) = {
            let outbox = self.outbox.lock();
            let ready = until_bytes(outbox.ready(fenced).take(limit), REPORT_BYTES_PER_RENEWAL);
            (ready.cloned().collect(), outbox.keys.clone(), outbox.stored_view)
        };
        // A node misses writes once its lease has ended, so this standing must not arrive after that.
        let left = self.lease.borrow().time_left(lease::now());
        let stale_at = left.map(|left| Instant::now() + left);
        let standing = Some(self.standing());
        let counter = self.advance_counter().await?;
        if stale_at.is_some_and(|at| at <= Instant::now()) {
            self.renew_now.notify_one();
            return Ok(());
        }
        let least_time = self.boot_time.lock().and_then(BootTime::least_time);
        let renewal = Renewal {
            start: self.start,
            counter,
            clean,
            keys,
            standing,
            fenced,
            least_time,
            stored_view,
        };
        let (load, reads) = (self.current_load(), FormatVersion::NEWEST);
        let request = Renew { renewal: renewal.clone(), fenced, load, reads };
        let (asked, length) = (Instant::now(), self.view.load().settings.lease);
        let until = lease::now() + length;
        let ask_leader = async {
            match &self.disks {
                Some(disks) => disks.renew(self.finder(), &request, length / 2).await,
                None => self.finder().call(request.clone(), length / 2).await,
            }
        };
        let call = async {
            tokio::select! {
                biased;
                reply = ask_leader => reply,
                grant = self.renew_through_others(&request, length) => Ok(grant),
            }
        };
        let reply = timeout_at(stale_at.unwrap_or(asked + length), call).await;
        if reply.is_err() && stale_at.is_some() {
            self.renew_now.notify_one();
            return Ok(());
        }
        match reply?.map_err(io::Error::other)? {
            Grant::Lease {
                revision,
                time,
                steady,
                common_time,
                least_time,
                sweep_bytes_per_s: _,
                most_at_work,
                needs_no_curbs,
            } => {
                *self.most_at_work.lock() = most_at_work;
                *self.needs_no_curbs.lock() = needs_no_curbs;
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
                self.renewals.send_modify(|it| (it.granted, it.revision) = (it.begun, revision));
                self.finder().net().confirm_pins(time);
                *self.control_clock.lock() = Some((time, Instant::now()));
                self.look_at_wall_clocks();
                self.note_attendance();
                self.lease.send_modify(|lease| lease.grant(revision, until, lease::now()));
                self.note_attendance();
                let mut outbox = self.outbox.lock();
                outbox.forget(&renewal);
                if outbox.ready(fenced).next().is_some() {
                    self.renew_now.notify_one();
                }
            }
            Grant::Superseded => {
                self.lease.send_modify(|lease| lease.give_up());
                self.superseded.cancel();
            }
        }
        Ok(())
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
        let was_crowded = std::mem::take(&mut self.load.lock().was_crowded);
        let mut load = NodeLoad { activity, was_crowded, ..self.load.lock().clone() };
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
