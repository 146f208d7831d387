//! Gathering what the node's parts cannot do, and what they may lack, for its renewals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::control::{NodeLoad, SweepProgress};
use keyfall_proto::standing::{AWAITS_SOURCE, Standing, Work};
use keyfall_proto::view::{ClusterView, by_node};
use keyfall_types::{FormatVersion, GroupId, NodeId, Revision, TenantId, Timestamp, WholeNode};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::lease;
use crate::member::{Member, Shared};
use crate::volumes::VolumeKind;

/// Every renewal repeats each cause, and control commits them all.
const MAX_CAUSE_CHARS: usize = 300;
const MAX_PEERS_NAMED: usize = 5;
/// A storage node without groups goes by the members of so many.
const GROUPS_SAMPLED: usize = 3;
/// Past this, S3 refuses a signature.
const MAX_CLOCK_ERROR: Duration = Duration::from_mins(15);
/// A new leader has not heard from most nodes at first.
const CLOCK_CHECK_LAPSES: Duration = Duration::from_secs(30);
/// Work that gets nowhere for this long is named to the operator.
const STALL: Duration = Duration::from_secs(30);
/// While other sweeps go on, one may wait this much longer for its turns at the disk.
const STALL_BESIDE_OTHERS: Duration = Duration::from_mins(1);
/// Under an operator's limit, a sweep waits for less than this at a time.
const MOST_AWAITED_BYTES: u64 = 256 << 20;
/// Control gives up the move, and should try other targets before this one again.
const FAILURE_REMEMBERED: Duration = Duration::from_mins(1);
const NEARLY_FULL: &str = "more groups: its disk is nearly full, and the rest is for clients";
/// A comparison counts for so many times `compare_every` after its end. The next one may hang.
const PERIODS_COMPARED: u32 = 3;
/// However short that setting is, the next comparison needs time too.
const LEAST_TIME_COMPARED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Reports {
    troubles: BTreeMap<Work, String>,
    /// Each counts as trouble with [`Work::Store`], whatever the store itself reports.
    hung_volumes: BTreeMap<VolumeKind, String>,
    comparisons: BTreeMap<GroupId, Comparison>,
    fill_failures: Failures<GroupId>,
    /// Under `None`, what belongs to no one group.
    hand_over_failures: Failures<Option<GroupId>>,
    is_nearly_full: bool,
    catalog_only: bool,
    log_handed_over_at: Option<Revision>,
    lacks_log: bool,
    mount_warning: Option<String>,
    volume_bytes: Option<u64>,
    /// Of each sweep that should be moving, and under `None` of all together.
    sweeps_stand: BTreeMap<Option<TenantId>, Stand>,
    replicas_waiting: bool,
    awaited: BTreeSet<NodeId>,
    empty_at: Option<Revision>,
    no_destroyed_keys_at: Option<Revision>,
    cut_off_since: Option<Instant>,
    clock_checked: Option<Instant>,
}

/// Some sweeps' bytes done and left, the patience with them, and since when all that holds.
type Stand = ((u64, u64), Duration, Instant);

struct Failure {
    first: Instant,
    last: Instant,
    cause: String,
}

/// Work that fails at every try.
struct Failures<K>(BTreeMap<K, Failure>);

impl<K> Default for Failures<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Failures<K> {
    fn note(&mut self, work: K, cause: Option<String>) {
        let last = Instant::now();
        let first = self.0.remove(&work).map_or(last, |earlier| earlier.first);
        self.0.extend(cause.map(|it| (work, Failure { first, last, cause: shortened(&it) })));
    }

    fn lasting(&mut self) -> impl Iterator<Item = (&K, &str)> {
        self.0.retain(|_, failure| failure.last.elapsed() < FAILURE_REMEMBERED);
        let lasting = self.0.iter().filter(|(_, it)| it.last - it.first >= STALL);
        lasting.map(|(work, failure)| (work, &*failure.cause))
    }
}

struct Comparison {
    began: Instant,
    /// `None` once a later one has failed.
    ended: Option<Instant>,
    copies_missing: u64,
}

fn shortened(cause: &str) -> String {
    cause.chars().take(MAX_CAUSE_CHARS).collect()
}

/// The other nodes that a disk works with, each with those of its disks that it works with.
type Partners = BTreeMap<WholeNode, Vec<NodeId>>;

/// The silent partners that count against this node. One that limps explains its own silence.
fn unexplained(
    view: &ClusterView,
    partners: &Partners,
    is_silent: impl Fn(NodeId) -> bool,
) -> Vec<WholeNode> {
    let counts = |disk: &NodeId| is_silent(*disk) && view.condition(*disk).limp.is_none();
    partners.iter().filter(|(_, disks)| disks.iter().all(counts)).map(|(node, _)| *node).collect()
}

/// How long the sweeps' figures may stand still. `None` if no sweep should be moving.
fn patience_with_sweeps(
    view: &ClusterView,
    sweeps: &[(TenantId, SweepProgress)],
) -> Option<Duration> {
    let able = sweeps.iter().filter(|(_, sweep)| !sweep.waits_for_others());
    let steerings = able.filter_map(|(id, _)| Some(view.tenants.get(id)?.pace()));
    let mut running = steerings.filter(|steering| !steering.paused).peekable();
    running.peek()?;
    if running.any(|steering| steering.limit_bytes_per_s.is_none()) {
        return Some(STALL);
    }
    // It may be waiting for its turn behind the slowest.
    let limits = view.tenants.values().filter_map(|tenant| tenant.steering.limit_bytes_per_s);
    Some(STALL + Duration::from_secs(MOST_AWAITED_BYTES.checked_div(limits.min()?)?))
}

impl Member {
    /// Says that `work` fails, with the file or peer and the system's error, or with `None` that it
    /// succeeds again. Other nodes then relieve this one of that work, so the caller must go on trying.
    pub fn report_trouble(&self, work: Work, cause: Option<String>) {
        self.shared.report_trouble(work, cause);
    }

    pub fn troubles(&self) -> BTreeMap<Work, String> {
        self.shared.reports.lock().troubles.clone()
    }

    pub fn is_storage(&self) -> bool {
        self.shared.is_storage(&self.view())
    }

    /// Since when the node has been able to take every write. `None` while it is not.
    pub fn watch_attendance(&self) -> watch::Receiver<Option<Instant>> {
        self.shared.attends_since.subscribe()
    }

    /// Of all that was acknowledged in `group` before `began`, the node lacks this many sound copies.
    pub fn report_comparison(&self, group: GroupId, began: Instant, copies_missing: u64) {
        let comparison = Comparison { began, ended: Some(Instant::now()), copies_missing };
        self.shared.reports.lock().comparisons.insert(group, comparison);
    }

    /// Too few members answered to tell what the node lacks of `group`.
    pub fn report_failed_comparison(&self, group: GroupId) {
        self.shared.reports.lock().comparisons.entry(group).and_modify(|last| last.ended = None);
    }

    /// With `None` once the fill has succeeded, or got further.
    pub fn report_fill_failure(&self, group: GroupId, cause: Option<String>) {
        self.shared.reports.lock().fill_failures.note(group, cause);
    }

    /// With `None` once the node has let go of those copies, or is to keep them.
    pub fn report_hand_over_failure(&self, group: Option<GroupId>, cause: Option<String>) {
        self.shared.reports.lock().hand_over_failures.note(group, cause);
    }

    /// Control moves no groups to the node while it is.
    pub fn report_nearly_full(&self, is_nearly_full: bool) {
        self.shared.reports.lock().is_nearly_full = is_nearly_full;
    }

    /// The size of the volume whose free bytes the node's load gives.
    pub fn report_volume_bytes(&self, bytes: u64) {
        self.shared.reports.lock().volume_bytes = Some(bytes);
    }

    pub fn volume_bytes(&self) -> Option<u64> {
        self.shared.reports.lock().volume_bytes
    }

    /// Control then moves this disk's groups to other disks.
    pub fn report_catalog_only(&self, catalog_only: bool) {
        self.shared.reports.lock().catalog_only = catalog_only;
    }

    pub fn report_mounts(&self, warning: String) {
        tracing::warn!("{warning}");
        self.shared.reports.lock().mount_warning = Some(warning);
    }

    /// A node that began to leave by this revision has waited for that.
    pub fn report_log_handed_over(&self, revision: Revision) {
        self.shared.reports.lock().log_handed_over_at = Some(revision);
    }

    /// The node is not settled while it may lack its part of the access log.
    pub fn report_lacks_log(&self, lacks: bool) {
        self.shared.reports.lock().lacks_log = lacks;
    }

    /// Whether any of the node's Raft replicas cannot vote yet (rule 11).
    pub fn report_replicas_waiting(&self, waiting: bool) {
        self.shared.reports.lock().replicas_waiting = waiting;
    }

    /// The nodes whose silence keeps one of this node's Raft replicas from voting.
    pub fn report_awaited(&self, awaited: BTreeSet<NodeId>) {
        self.shared.reports.lock().awaited = awaited;
    }

    /// A walk has found no file under any key that was destroyed at `revision`.
    pub fn report_no_destroyed_keys(&self, revision: Revision) {
        self.shared.reports.lock().no_destroyed_keys_at = Some(revision);
    }

    /// The node was leaving at `revision`, and has since found no segment file on its disk.
    pub fn report_empty(&self, revision: Revision) {
        if self.shared.reports.lock().empty_at.replace(revision).is_none() {
            self.shared.renew_now.notify_one();
        }
    }
}

impl Shared {
    pub fn report_trouble(&self, work: Work, cause: Option<String>) {
        let mut reports = self.reports.lock();
        let hung = reports.hung_volumes.values().next().filter(|_| work == Work::Store);
        let cause = cause.or_else(|| hung.cloned());
        let changed = match &cause {
            Some(cause) => reports.troubles.insert(work, shortened(cause)).is_none(),
            None => reports.troubles.remove(&work).is_some(),
        };
        drop(reports);
        match cause.filter(|_| changed) {
            Some(cause) => tracing::error!(work = work.name(), cause, "this node is in trouble"),
            None if changed => tracing::info!(work = work.name(), "the trouble has passed"),
            None => {}
        }
        self.note_attendance();
    }

    pub fn report_hung_volume(&self, kind: VolumeKind, cause: String) {
        self.reports.lock().hung_volumes.insert(kind, cause.clone());
        self.report_trouble(Work::Store, Some(cause));
    }

    /// The trouble ends with the store's next report, as the store may have a cause of its own.
    pub fn report_answering_volume(&self, kind: VolumeKind) {
        self.reports.lock().hung_volumes.remove(&kind);
    }

    pub fn trouble(&self, work: Work) -> Option<String> {
        self.reports.lock().troubles.get(&work).cloned()
    }

    /// Covers the volumes that are not stamped each second, and reads.
    fn check_disk_calls(&self, view: &ClusterView) {
        match keyfall_disk::oldest_call(STALL) {
            Some(call) => {
                let cause =
                    format!("{} has taken over {STALL:?}, so its volume may hang", call.what);
                self.report_hung_volume(VolumeKind::Data, cause);
            }
            None => self.report_answering_volume(VolumeKind::Data),
        }
        // A key node has no store to end the trouble.
        if !self.is_storage(view) {
            self.report_trouble(Work::Store, None);
        }
    }

    pub fn is_storage(&self, view: &ClusterView) -> bool {
        view.is_storage(self.me)
    }

    /// Compares the wall clock with those of most storage nodes.
    pub fn check_clock(&self, common_time: Option<Timestamp>) {
        let Some(common) = common_time else {
            let checked = self.reports.lock().clock_checked;
            if checked.is_some_and(|at| at.elapsed() > CLOCK_CHECK_LAPSES) {
                self.report_trouble(Work::Clock, None);
            }
            return;
        };
        self.reports.lock().clock_checked = Some(Instant::now());
        let now = Timestamp::now();
        let (error, way) = (now.since(common), "ahead of").max((common.since(now), "behind"));
        let minutes = error.as_secs() / 60;
        let cause = || format!("its clock is {minutes} minutes {way} those of most storage nodes");
        self.report_trouble(Work::Clock, (error > MAX_CLOCK_ERROR).then(cause));
    }

    /// Call this just before and after each grant, so that no gap between leases goes unseen.
    pub fn note_attendance(&self) {
        let misses_writes = |work: &Work| matches!(work, Work::Store | Work::Space | Work::Peers);
        let attends = !self.reports.lock().troubles.keys().any(misses_writes)
            && self.leases.borrow().store.is_held(lease::now());
        self.attends_since.send_if_modified(|since| {
            let changes = since.is_some() != attends;
            if changes {
                *since = attends.then(Instant::now);
            }
            changes
        });
    }

    pub fn standing(&self) -> Standing {
        let view = self.view.load_full();
        let load = self.load.lock().clone();
        self.report_trouble(Work::Sweep, self.sweep_trouble(&view, &load));
        self.report_trouble(Work::Peers, self.cut_off(&view));
        self.check_disk_calls(&view);
        let attends_since = *self.attends_since.borrow();
        let mut reports = self.reports.lock();
        let is_nearly_full = reports.is_nearly_full && !reports.troubles.contains_key(&Work::Space);
        let hand_over_failure = reports.hand_over_failures.lasting().next().map(|it| it.1.into());
        let failures = reports.fill_failures.lasting();
        let failures = failures.map(|(id, cause)| format!("group {id}: {cause}"));
        // Control hears one cause, and a wait for a source must not hide this node's own.
        let fill_failure = failures
            .chain(is_nearly_full.then(|| NEARLY_FULL.into()))
            .min_by_key(|cause| cause.contains(AWAITS_SOURCE));
        let mut standing = Standing {
            troubles: reports.troubles.clone(),
            replicas_waiting: reports.replicas_waiting,
            awaited: reports.awaited.clone(),
            empty_at: reports.empty_at,
            no_destroyed_keys_at: reports.no_destroyed_keys_at,
            catalog_only: reports.catalog_only,
            log_handed_over_at: reports.log_handed_over_at,
            lacks_log: reports.lacks_log,
            segments_depth: self.volumes.as_ref().and_then(crate::Volumes::segments_depth),
            place: self.volumes.as_ref().and_then(crate::Volumes::place),
            mount_warning: reports
                .mount_warning
                .clone()
                .filter(|_| view.format >= FormatVersion::V8),
            capacity_bytes: load.stored_bytes + load.free_bytes,
            fill_failure,
            hand_over_failure,
            ..Standing::default()
        };
        // It harms no data, so it must not get the node evicted.
        standing.troubles.remove(&Work::Clock);
        let lapse =
            view.settings.compare_every.saturating_mul(PERIODS_COMPARED).max(LEAST_TIME_COMPARED);
        for (id, _) in view.groups.iter().filter(|(_, group)| group.has_member(self.me)) {
            let last = reports.comparisons.get(id);
            let is_fresh = last.zip(attends_since).is_some_and(|(last, since)| {
                last.began >= since && last.ended.is_some_and(|ended| ended.elapsed() < lapse)
            });
            standing.groups_uncompared += u32::from(!is_fresh);
            let missing = last.map(|last| last.copies_missing).filter(|missing| *missing > 0);
            standing.copies_missing.extend(missing.map(|missing| (*id, missing)));
        }
        standing
    }

    /// A sweep that hangs reports no error, so its figures are watched too. One that gets no keys
    /// says nothing of this node.
    fn sweep_trouble(&self, view: &ClusterView, load: &NodeLoad) -> Option<String> {
        let sweeps = || load.sweeps.iter().map(|(_, sweep)| sweep);
        let may_sweep =
            self.leases.borrow().store.is_held(lease::now()) && !view.is_denied_keys(self.me);
        let each = load.sweeps.chunks(1).filter(|one| !one[0].1.is_queued);
        let each = each.map(|one| (Some(one[0].0), one, STALL_BESIDE_OTHERS));
        let watched = each.chain([(None, &load.sweeps[..], Duration::ZERO)]).filter(|_| may_sweep);
        let stands = &mut self.reports.lock().sweeps_stand;
        let earlier = std::mem::take(stands);
        for (id, sweeps, extra) in watched {
            let Some(patience) = patience_with_sweeps(view, sweeps).map(|it| it + extra) else {
                continue;
            };
            let figures = sweeps.iter().map(|(_, it)| (it.bytes_done, it.bytes_left));
            // The load lists only the largest sweeps, and all of those may be waiting for their turn.
            let done_by_all = if id.is_none() { load.meter.bytes_done } else { 0 };
            let figures = figures.fold((done_by_all, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            let unchanged = earlier.get(&id).filter(|it| (it.0, it.1) == (figures, patience));
            stands.insert(id, unchanged.copied().unwrap_or((figures, patience, Instant::now())));
        }
        let stalled = (stands.values())
            .find(|(_, patience, since)| since.elapsed() >= *patience)
            .map(|_| "its sweep has got nowhere for half a minute; its disk may hang".into());
        sweeps().filter(|s| !s.lacks_keys).find_map(|sweep| sweep.trouble.clone()).or(stalled)
    }

    /// The nodes that are up and share its groups. One without groups needs others just as much, to
    /// serve clients, but may never have called them.
    fn partners(&self, view: &ClusterView) -> Partners {
        let mut groups: Vec<_> =
            view.groups.values().filter(|group| group.has_member(self.me)).collect();
        let samples = groups.is_empty() && self.is_storage(view) && !view.is_evicted(self.me);
        if samples {
            let stride = view.groups.len().div_ceil(GROUPS_SAMPLED).max(1);
            let first = self.me.0 as usize % stride;
            groups.extend(view.groups.values().skip(first).step_by(stride));
        }
        let mut disks = BTreeSet::from_iter(groups.into_iter().flat_map(|group| group.nodes()));
        disks.retain(|disk| disk.is_apart_from(&[self.me]) && view.is_up(*disk));
        let partners = by_node(disks);
        for disks in partners.values() {
            let net = self.finder().net();
            // A cut link shows only for the disks that are called.
            if samples || disks.len() > 1 && disks.iter().any(|disk| net.is_silent(*disk)) {
                disks.iter().for_each(|disk| net.check_on(*disk));
            }
        }
        partners
    }

    /// Whether most of the node's partners have been silent for longer than dead ones could stay up.
    fn cut_off(&self, view: &ClusterView) -> Option<String> {
        let partners = self.partners(view);
        let silent = unexplained(view, &partners, |node| self.finder().net().is_silent(node));
        let since = &mut self.reports.lock().cut_off_since;
        let is_cut_off = silent.len() * 2 > partners.len() && !view.may_have_unmarked_silence();
        *since = is_cut_off.then(|| since.unwrap_or_else(Instant::now));
        let lasted = since.map_or(Duration::ZERO, |since| since.elapsed());
        (lasted > view.settings.lease * 5 / 4).then(|| {
            let name = |node: &WholeNode| {
                format!("{} at {}", view.node_name(*node), view.nodes[&node.first_disk()].address)
            };
            let names: Vec<_> = silent.iter().take(MAX_PEERS_NAMED).map(name).collect();
            let (silent, all, names) = (silent.len(), partners.len(), names.join(", "));
            format!("{silent} of its {all} partners are up, but do not answer it: {names}")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keyfall_proto::limping::{Limp, Symptom};
    use keyfall_proto::view::{Condition, Group, GroupMember, Steering, Tenant};
    use keyfall_types::KeyVersion;
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn the_silence_of_limping_partners_does_not_count_against_a_node() {
        let mut view = ClusterView::default();
        let limp = Some(Limp { symptom: Symptom::LateAnswers, is_sickness: false });
        view.conditions.insert(NodeId(2), Condition { limp, ..Condition::default() });
        let partners = by_node([2, 3, 4].map(NodeId));
        let silent = unexplained(&view, &partners, |node| node != NodeId(4));
        assert_eq!(silent, [NodeId(3).node()]);
    }

    #[test]
    fn a_partner_is_silent_once_and_only_if_all_its_disks_are() {
        let disks = [2, 3]
            .into_iter()
            .flat_map(|id| (0..4).map(move |n| NodeId(id).node().disk(n).member()));
        let is_silent = |disk| disk != NodeId(3).node().disk(2).member();
        let silent = unexplained(&ClusterView::default(), &by_node(disks), is_silent);
        assert_eq!(silent, [NodeId(2).node()]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_comparison_lapses_when_no_later_one_ends() {
        let members = [1, 2, 3].map(|id| GroupMember { node: NodeId(id), filled: true });
        let mut view = ClusterView::default();
        view.groups.insert(GroupId(1), Group::new(members));
        let period = view.settings.compare_every;
        let (member, _control) = Member::fake(NodeId(1), view);
        member.shared.note_attendance();
        let began = Instant::now();
        sleep(period * 5).await;
        member.report_comparison(GroupId(1), began, 0);
        sleep(period * 2).await;
        assert_eq!(member.shared.standing().groups_uncompared, 0);
        sleep(period * 2).await;
        assert_eq!(member.shared.standing().groups_uncompared, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sweep_hangs_once_its_limit_no_longer_explains_that_it_stands_still() {
        for (limit, paused, is_sick) in
            [(50 << 20, false, true), (1000, false, false), (50 << 20, true, false)]
        {
            let (mut view, limit_bytes_per_s) = (ClusterView::default(), Some(limit));
            let steering = Steering { paused, limit_bytes_per_s };
            view.tenants.insert(TenantId(1), Arc::new(Tenant { steering, ..Tenant::default() }));
            let (member, _control) = Member::fake(NodeId(1), view);
            member.update_load(|load| load.sweeps = vec![(TenantId(1), SweepProgress::default())]);
            member.shared.standing();
            sleep(STALL * 2).await;
            assert_eq!(member.shared.standing().troubles.contains_key(&Work::Sweep), is_sick);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_tenants_lack_of_keys_hides_no_other_sweep_that_hangs() {
        let mut view = ClusterView::default();
        let tenant = Arc::new(Tenant {
            name: String::new(),
            active: KeyVersion::FIRST,
            live_keys: BTreeMap::new(),
            ..Tenant::default()
        });
        view.tenants.extend([1, 2].map(|id| (TenantId(id), tenant.clone())));
        let (member, _control) = Member::fake(NodeId(1), view);
        let lacking = SweepProgress { lacks_keys: true, ..SweepProgress::default() };
        for (other, is_sick) in [(lacking.clone(), false), (SweepProgress::default(), true)] {
            let sweeps = vec![(TenantId(1), lacking.clone()), (TenantId(2), other)];
            member.update_load(|load| load.sweeps = sweeps);
            member.shared.standing();
            sleep(STALL).await;
            assert_eq!(member.shared.standing().troubles.contains_key(&Work::Sweep), is_sick);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_sweep_that_hangs_is_named_while_another_goes_on() {
        assert!(is_named_beside_a_running_sweep(SweepProgress::default()).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sweep_that_waits_behind_another_does_not_hang() {
        let queued = SweepProgress { is_queued: true, ..SweepProgress::default() };
        assert!(!is_named_beside_a_running_sweep(queued).await);
    }

    #[tokio::test(start_paused = true)]
    async fn sweeps_that_wait_hang_only_if_those_that_the_load_leaves_out_stand_still_too() {
        for (bytes_per_look, is_sick) in [(1, false), (0, true)] {
            let mut view = ClusterView::default();
            view.tenants.insert(TenantId(1), Arc::new(Tenant::default()));
            let (member, _control) = Member::fake(NodeId(1), view);
            let queued = SweepProgress { is_queued: true, ..SweepProgress::default() };
            member.update_load(|load| load.sweeps = vec![(TenantId(1), queued)]);
            for _ in 0..8 {
                member.update_load(|load| load.meter.bytes_done += bytes_per_look);
                member.shared.standing();
                sleep(STALL / 2).await;
            }
            assert_eq!(member.shared.standing().troubles.contains_key(&Work::Sweep), is_sick);
        }
    }

    async fn is_named_beside_a_running_sweep(still: SweepProgress) -> bool {
        let (mut view, [hung, running]) = (ClusterView::default(), [1, 2].map(TenantId));
        view.tenants.extend([hung, running].map(|id| (id, Arc::new(Tenant::default()))));
        let (member, _control) = Member::fake(NodeId(1), view);
        for bytes_done in 0..8 {
            let progress = SweepProgress { bytes_done, ..SweepProgress::default() };
            member
                .update_load(|load| load.sweeps = vec![(hung, still.clone()), (running, progress)]);
            member.shared.standing();
            sleep(STALL / 2).await;
        }
        member.shared.standing().troubles.contains_key(&Work::Sweep)
    }
}
