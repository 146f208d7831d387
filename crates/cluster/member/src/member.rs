//! The handle that every part of a node holds.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::time::Duration;

use arc_swap::ArcSwap;
use keyfall_crypto::SealingKey;
use keyfall_net::{Net, Request};
use keyfall_proto::control::{ControlError, ControlResult, KeyReport, NodeLoad, SweepTotals};
use keyfall_proto::lease::{CleanReport, HasLease, StopCleanly};
use keyfall_proto::view::{ClusterView, Credential};
use keyfall_sched::Scheduler;
use keyfall_types::{
    DiskCounter, Incarnation, KeyVersion, NodeId, Revision, Start, TenantId, Timestamp,
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::SteadyClock;
use crate::boot::{BootTime, SkippedDates};
use crate::confirm::Renewals;
use crate::leader::LeaderFinder;
use crate::lease::{self, Leases};
use crate::memory::ViewKeeper;
use crate::observing::Observer;
use crate::renew::Outbox;
use crate::standing::Reports;
use crate::volumes::{StampedVolume, Volumes};
use crate::{Applicant, Disks, FenceKeeper, ForegroundLatency, JoinError, MemberConfig};

const CATCH_UP_LIMIT: Duration = Duration::from_secs(1);
pub(crate) const CALL_PATIENCE: Duration = Duration::from_secs(10);
const MAX_GAPS_BYTES: usize = 3 << 20;
const STOP_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct Shared {
    pub me: NodeId,
    pub incarnation: Incarnation,
    pub start: Start,
    pub stopped_cleanly: bool,
    pub has_unspent_stop: bool,
    pub audit_ends: std::collections::BTreeMap<String, u64>,
    /// As the last start left them.
    pub stored_clocks: Option<crate::boot::Clocks>,
    pub finder: Option<Arc<LeaderFinder>>,
    pub era: Start,
    pub disks: Option<Arc<Disks>>,
    pub volumes: Option<Volumes>,
    pub stamped: Mutex<Vec<Arc<StampedVolume>>>,
    /// The same as `views` holds, for readers on the data path.
    pub view: ArcSwap<ClusterView>,
    pub views: watch::Sender<Arc<ClusterView>>,
    /// The newest revision that is known to exist.
    pub wanted: watch::Sender<Revision>,
    pub leases: watch::Sender<Leases>,
    pub renewals: watch::Sender<Renewals>,
    pub sealing_key: SetOnce<Arc<SealingKey>>,
    pub keepers: Mutex<Vec<Arc<dyn FenceKeeper>>>,
    /// Of a storage node, until the task that stores the fences takes it.
    pub view_keeper: Mutex<Option<ViewKeeper>>,
    pub outbox: Mutex<Outbox>,
    pub reports: Mutex<Reports>,
    pub observer: Mutex<Observer>,
    pub starved_percent: AtomicU8,
    pub most_at_work: Mutex<Option<u32>>,
    pub attends_since: watch::Sender<Option<Instant>>,
    pub renew_now: Notify,
    pub acknowledge_now: Notify,
    pub fenced_in_memory: Notify,
    pub load: Mutex<NodeLoad>,
    pub control_clock: Mutex<Option<(Timestamp, Instant)>>,
    /// The time on which most storage nodes last agreed, and when that arrived.
    pub common_time: Mutex<Option<(Timestamp, Instant)>>,
    /// When it last showed that this node's clock was not behind.
    pub clock_kept_up_at: Mutex<Option<Instant>>,
    pub steady_clock: Mutex<SteadyClock>,
    pub known_downtime: Mutex<Duration>,
    pub boot_time: Mutex<Option<BootTime>>,
    pub skipped_dates: Mutex<Option<SkippedDates>>,
    pub foreground: ForegroundLatency,
    pub scheduler: Scheduler,
    pub metrics: Mutex<Registry>,
    pub superseded: CancellationToken,
    pub stopped: CancellationToken,
}

impl Shared {
    pub fn new(me: NodeId, incarnation: Incarnation, start: Start) -> Self {
        let view = Arc::new(ClusterView::default());
        Self {
            me,
            incarnation,
            start,
            stopped_cleanly: false,
            has_unspent_stop: false,
            audit_ends: Default::default(),
            stored_clocks: None,
            finder: None,
            era: Start(0),
            disks: None,
            volumes: None,
            stamped: Mutex::default(),
            view: ArcSwap::new(view.clone()),
            views: watch::Sender::new(view),
            wanted: watch::Sender::default(),
            leases: watch::Sender::default(),
            renewals: watch::Sender::default(),
            sealing_key: SetOnce::new(),
            keepers: Mutex::default(),
            view_keeper: Mutex::default(),
            outbox: Mutex::default(),
            reports: Mutex::default(),
            observer: Mutex::default(),
            starved_percent: AtomicU8::new(0),
            most_at_work: Mutex::default(),
            attends_since: watch::Sender::default(),
            renew_now: Notify::new(),
            acknowledge_now: Notify::new(),
            fenced_in_memory: Notify::new(),
            load: Mutex::default(),
            control_clock: Mutex::default(),
            common_time: Mutex::default(),
            clock_kept_up_at: Mutex::default(),
            steady_clock: Mutex::default(),
            known_downtime: Mutex::default(),
            boot_time: Mutex::default(),
            skipped_dates: Mutex::default(),
            foreground: ForegroundLatency::default(),
            scheduler: Scheduler::default(),
            metrics: Mutex::new(Registry::with_prefix("keyfall")),
            superseded: CancellationToken::new(),
            stopped: CancellationToken::new(),
        }
    }

    pub fn finder(&self) -> &LeaderFinder {
        self.finder.as_ref().expect("a fake member runs no tasks")
    }

    /// The later of this node's wall clock and control's. It notes any jump.
    pub fn look_at_wall_clocks(&self) -> Timestamp {
        let control = self.control_clock.lock().map(|(time, at)| time.plus(at.elapsed()));
        let wall = Timestamp::now().max(control.unwrap_or_default());
        self.skipped_dates.lock().iter_mut().for_each(|skipped| skipped.look(wall));
        wall
    }
}

/// Clones share everything. The background tasks end with the last one.
#[derive(Clone)]
pub struct Member {
    pub(crate) shared: Arc<Shared>,
    pub(crate) _stop_on_drop: Arc<DropGuard>,
}

impl Member {
    /// For a node that has no store. See [`Applicant::join`].
    pub async fn join(net: Net, config: MemberConfig) -> Result<Self, JoinError> {
        let applicant = Applicant::new(net, config).await?;
        applicant.offer_memory(Arc::new(|| Ok(Default::default())));
        applicant.join().await
    }

    pub(crate) fn spawn<F>(&self, task: impl FnOnce(Arc<Shared>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let stopped = self.shared.stopped.clone();
        tokio::spawn(stopped.run_until_cancelled_owned(task(self.shared.clone())));
    }

    fn is_fake(&self) -> bool {
        self.shared.volumes.is_none()
    }

    /// `None` only for a fake member.
    pub fn volumes(&self) -> Option<&Volumes> {
        self.shared.volumes.as_ref()
    }

    pub fn me(&self) -> NodeId {
        self.shared.me
    }

    pub fn incarnation(&self) -> Incarnation {
        self.shared.incarnation
    }

    /// 0, or above every number that control gave out before it was last restored.
    pub fn era(&self) -> Start {
        self.shared.era
    }

    pub fn start(&self) -> Start {
        self.shared.start
    }

    /// Whether control recorded a clean stop of this very disk (rule 11).
    pub fn stopped_cleanly(&self) -> bool {
        self.shared.stopped_cleanly
    }

    /// How many entries of these audit chains an earlier start on this disk has told control that it had.
    pub fn reported_audit_ends(&self) -> &std::collections::BTreeMap<String, u64> {
        &self.shared.audit_ends
    }

    /// Since the last start's clean stop or last renewal. `None` after a reboot.
    pub fn time_since_last_start(&self) -> Option<Duration> {
        let stored = self.shared.stored_clocks?;
        Some(stored.boot?.least_time()?.since(stored.least_time?))
    }

    /// Whether the catalog's log is as a clean stop left it. Call it just before opening that log.
    pub async fn spend_clean_stop(&self) -> ControlResult<bool> {
        if self.shared.has_unspent_stop {
            self.call_control(keyfall_proto::control::SpendCleanStop { start: self.start() })
                .await?;
        }
        Ok(self.shared.has_unspent_stop || self.stopped_cleanly())
    }

    pub fn view(&self) -> Arc<ClusterView> {
        self.shared.view.load_full()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.shared.views.subscribe()
    }

    /// Waits up to a second for `revision`, so the view that it returns may still be older.
    pub async fn catch_up(&self, revision: Revision) -> Arc<ClusterView> {
        if self.shared.view.load().revision < revision {
            self.shared.want(revision);
            let mut views = self.watch();
            _ = timeout(CATCH_UP_LIMIT, views.wait_for(|view| view.revision >= revision)).await;
        }
        self.view()
    }

    pub fn has_lease(&self) -> bool {
        self.shared.leases.borrow().store.is_held(lease::now())
    }

    /// Whether the view has every withdrawal that an operator was told holds. It outlasts
    /// [`Self::has_lease`] while the node's disk stands still, so it must guard nothing on that disk.
    pub fn may_serve_clients(&self) -> bool {
        self.shared.leases.borrow().may_serve_clients(lease::now())
    }

    /// The latest view whose fences every keeper has stored.
    pub fn fenced(&self) -> Revision {
        self.shared.leases.borrow().store.fenced()
    }

    /// Other nodes then refuse it nearly every call, so it must not take clients.
    pub fn is_evicted(&self) -> bool {
        self.shared.view.load().is_evicted(self.shared.me)
    }

    pub fn is_key_voter(&self) -> bool {
        self.shared.view.load().key_voters().any(|id| id == self.shared.me)
    }

    pub fn is_denied_keys(&self) -> bool {
        self.shared.view.load().is_denied_keys(self.shared.me)
    }

    pub async fn wait_for_lease(&self) {
        _ = self.shared.leases.subscribe().wait_for(|it| it.store.is_held(lease::now())).await;
    }

    pub async fn wait_to_serve_clients(&self) {
        _ = self.shared.leases.subscribe().wait_for(|it| it.may_serve_clients(lease::now())).await;
    }

    /// Call this before [`Self::start_renewing`].
    pub fn add_fence_keeper(&self, keeper: Arc<dyn FenceKeeper>) {
        self.shared.keepers.lock().push(keeper);
    }

    pub fn start_renewing(&self) {
        if !self.is_fake() {
            let leases = self.shared.leases.subscribe();
            self.shared.finder().net().handle(move |_, HasLease| {
                std::future::ready(leases.borrow().store.is_held(lease::now()))
            });
            self.spawn(|shared| async move { shared.keep_fences().await });
            self.spawn(|shared| async move { shared.send_acknowledgements().await });
            self.spawn(|shared| async move { shared.keep_renewing().await });
            self.spawn(|shared| async move { shared.keep_pinned().await });
            self.spawn(|shared| async move { shared.keep_probing().await });
        }
    }

    /// The disk proof (rule 4): after the store had the fence, a walk of its synced directories
    /// found nothing under `versions`. It counts only if they are all that the job has revoked.
    pub fn report_clean(
        &self,
        tenant: TenantId,
        versions: BTreeSet<KeyVersion>,
        totals: SweepTotals,
    ) {
        let report = CleanReport { tenant, versions, fenced: self.view().revision, totals };
        self.shared.outbox.lock().clean.insert(tenant, report);
        self.shared.renew_now.notify_one();
    }

    /// For key nodes: once at first, then after each view in which a tenant's keys changed.
    pub fn report_keys(&self, mut report: KeyReport) {
        // Without its gaps a report only claims less. One that control cannot commit would end the lease.
        report.gaps.take_if(|gaps| keyfall_types::encoded_bytes(gaps) > MAX_GAPS_BYTES);
        self.shared.outbox.lock().keys = Some(report);
        self.shared.renew_now.notify_one();
    }

    /// Changes what the next renewals report. The time and the p99 are filled in for the caller.
    pub fn update_load(&self, update: impl FnOnce(&mut NodeLoad)) {
        let mut load = self.shared.load.lock();
        let (sweeps_before, was_fetching) = (load.sweeps.len(), !load.shares.unfetched.is_empty());
        let shares_as_of = load.shares.as_of;
        update(&mut load);
        // The operator who has just revoked is waiting to see how much there is to do.
        // A job may wait for nothing but a deputy's word.
        let has_shares =
            load.shares.unfetched.is_empty() && (was_fetching || load.shares.as_of != shares_as_of);
        if load.sweeps.len() > sweeps_before || has_shares {
            self.shared.renew_now.notify_one();
        }
    }

    /// Finds the leader, and retries through a failover, so `request` may arrive more than once.
    pub async fn call_control<R, T>(&self, request: R) -> ControlResult<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
    {
        self.call_control_for(request, CALL_PATIENCE).await
    }

    /// The same for a request that may take the leader as long as `work`.
    pub async fn call_control_for<R, T>(&self, request: R, work: Duration) -> ControlResult<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
    {
        match &self.shared.finder {
            Some(finder) => finder.call_for(request, CALL_PATIENCE, work).await,
            None => Err(ControlError::Unavailable("this member has no network".into())),
        }
    }

    /// The voter that is said to lead does not answer this node, though it may answer others.
    pub fn is_leader_silent(&self) -> bool {
        self.shared.finder.as_ref().is_some_and(|finder| finder.is_leader_silent())
    }

    /// The lower of this node's wall clock and control's, so that one jump ends no retention.
    pub fn retention_clock(&self) -> Timestamp {
        Timestamp::now().min(self.control_clock().unwrap_or(Timestamp(u64::MAX)))
    }

    /// The higher of this node's wall clock and the least time that it can be, so that no jump revives
    /// a credential.
    pub fn expiry_clock(&self, credential: &Credential) -> Timestamp {
        Timestamp::now().max(self.least_time_for(credential).unwrap_or_default())
    }

    pub fn has_access_key_ended(&self, view: &ClusterView, id: &str) -> bool {
        let clocks = || (self.expiry_clock(&Credential::access_key(id)), self.steady_clock());
        view.has_access_key_ended(id, clocks)
    }

    /// The least time, less what may be an error of the clocks at the founding.
    pub fn least_time_for(&self, credential: &Credential) -> Option<Timestamp> {
        let lead = self.view().credential_leads.get(credential).copied().unwrap_or_default();
        self.least_time().map(|time| time.minus(lead))
    }

    /// The same for a presigned URL. Its life may be far shorter than an outage that the least time
    /// has missed, so the other nodes' clocks count too.
    pub fn url_clock(&self, signed_at: Timestamp) -> Timestamp {
        let lead = self.view().clocks.lead_at(signed_at);
        let least = self.least_time().zip(lead).map(|(time, lead)| time.minus(lead));
        Timestamp::now().max(least.max(self.common_time()).unwrap_or_default())
    }

    /// Whether any clock has reached `date`, other than by a jump that this node saw.
    /// It must end nothing. It only tells whether a refusal is sure.
    pub fn may_have_come(&self, date: Timestamp) -> bool {
        let wall = self.shared.look_at_wall_clocks();
        let is_skipped = self.shared.skipped_dates.lock().iter().any(|it| it.contains(date));
        date <= wall && !is_skipped || date <= self.least_time().unwrap_or(wall)
    }

    /// A time that has come whatever the wall clocks say. `None` without a lease.
    pub fn least_time(&self) -> Option<Timestamp> {
        self.steady_clock().map(|steady| steady.plus(self.known_downtime()))
    }

    /// Control's count of the time that it has run, which no jump of any wall clock moves.
    /// `None` without a lease.
    pub fn steady_clock(&self) -> Option<Timestamp> {
        self.shared.steady_clock.lock().now().filter(|_| self.may_serve_clients())
    }

    /// The steady clock is surely this far behind the true time.
    pub fn known_downtime(&self) -> Duration {
        *self.shared.known_downtime.lock()
    }

    /// The wall clock of control's leader, as of the last renewal plus the time since.
    pub fn control_clock(&self) -> Option<Timestamp> {
        self.shared.control_clock.lock().map(|(time, at)| time.plus(at.elapsed()))
    }

    pub fn foreground(&self) -> &ForegroundLatency {
        &self.shared.foreground
    }

    /// For all of the node's background work.
    pub fn scheduler(&self) -> &Scheduler {
        &self.shared.scheduler
    }

    /// Control's limit on the gateway's requests, while the cluster is congested.
    pub fn most_at_work(&self) -> Option<u32> {
        *self.shared.most_at_work.lock()
    }

    /// The node's one registry. Names get the prefix `keyfall_`.
    pub fn metrics(&self) -> &Mutex<Registry> {
        &self.shared.metrics
    }

    /// Makes the next start a new incarnation. Blocks for two small syncs, so call it from a job.
    pub fn distrust_disk(&self) {
        self.spoil_mark(Volumes::distrust);
    }

    /// The same, where some of its files may be on a device that is not here. Control then keeps
    /// the disk on record as one that has not come back.
    pub fn disown_disk(&self) {
        self.spoil_mark(Volumes::disown);
    }

    fn spoil_mark(&self, spoil: fn(&Volumes) -> io::Result<()>) {
        if let Some(Err(error)) = self.volumes().map(spoil) {
            tracing::error!(%error, "cannot mark the disk as damaged; empty it before a restart");
        }
    }

    /// Resolves when the process must restart: it was evicted, control knows a newer start, or its
    /// files have gone, or gone back.
    pub async fn superseded(&self) {
        self.shared.superseded.cancelled().await;
    }

    /// For a part whose memory no longer matches the disk.
    pub fn ask_for_restart(&self) {
        self.shared.superseded.cancel();
    }

    /// Gives up the lease and ends the background tasks, as a crash would.
    pub fn halt(&self) {
        self.shared.stopped.cancel();
        self.shared.leases.send_modify(Leases::give_up);
        // Keepers usually hold a `Member`.
        let keepers = std::mem::take(&mut *self.shared.keepers.lock());
        drop(keepers);
    }

    /// Succeeds if control would record a clean stop now. It is told of a start that no node has.
    pub async fn rehearse_stop(&self) -> io::Result<()> {
        self.tell_of_stop(StopCleanly { start: Start(0), counter: DiskCounter(0) }).await
    }

    async fn tell_of_stop(&self, stop: StopCleanly) -> io::Result<()> {
        timeout(STOP_LIMIT, self.call_control(stop)).await?.map_err(io::Error::other)
    }

    /// Call this once everything is synced. If control cannot be told, the stop counts as a crash.
    pub async fn stop_cleanly(&self) {
        self.stop_cleanly_if(async { Ok(()) }).await;
    }

    /// As [`Self::stop_cleanly`], but tells control only if `prepare` succeeds.
    pub async fn stop_cleanly_if(&self, prepare: impl Future<Output = io::Result<()>>) {
        self.halt();
        if self.is_fake() {
            return;
        }
        let record = async {
            self.shared.stamp_all().await;
            let counter = self.shared.advance_counter().await?;
            prepare.await?;
            self.tell_of_stop(StopCleanly { start: self.start(), counter }).await
        };
        if let Err(error) = record.await {
            tracing::info!(%error, "control did not record the clean stop");
        }
    }
}
