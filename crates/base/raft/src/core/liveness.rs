//! When to check on a leader, campaign or step down.
//!
//! Leaders send no periodic heartbeats. A follower probes its leader after a silence: a short one
//! while the group is in use, a longer one if it gets the log in lazy batches, and a long one while
//! the group is idle. Time is counted in ticks that the host
//! really ran, so a process that was paused does not wake up believing that everyone else is dead.

/// Between the appends to a follower that no quorum needs.
pub const LAZY_APPEND_TICKS: u32 = 10;
/// How long a leader has to answer a probe.
pub const PROBE_TIMEOUT_TICKS: u32 = 10;
/// How long a leader may want a quorum without getting one.
pub const QUORUM_TIMEOUT_TICKS: u32 = 20;
/// The silence after which a follower probes its leader, while the group is in use.
pub const QUICK_PROBE_TICKS: u32 = 3;
/// The same for a follower whose appends are lazy, unless it has a request.
const LAZY_PROBE_TICKS: u32 = LAZY_APPEND_TICKS + 3;
/// The time between the probes of an idle group.
pub const IDLE_PROBE_TICKS: u32 = 30;
/// How long a group counts as in use after its last append or request.
const IN_USE_TICKS: u32 = 60;
/// How long a leader's own log may stand still behind those of a quorum of other voters.
const STALLED_LOG_TICKS: u32 = 30;
const APPLY_BATCH_ENTRIES: u64 = 32;
/// The time between searches for a leader among all voters.
const SEARCH_TICKS: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FollowerActions {
    pub probe_leader: bool,
    pub search: bool,
    pub campaign: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerTick {
    /// True once in `IDLE_PROBE_TICKS`, and at the same time for all groups that one node leads.
    pub idle_probe_due: bool,
    /// This replica's turn among those that may campaign, so that they do not split the vote.
    pub rank: u32,
    pub random: u32,
}

/// The timers of a replica that does not lead.
#[derive(Debug)]
pub struct Follower {
    silent_ticks: u32,
    unused_ticks: u32,
    is_lazy: bool,
    /// Since it last applied what an append announced.
    unapplied_ticks: u32,
    leader: Leader,
}

#[derive(Debug)]
enum Leader {
    Trusted,
    Missing { ticks: u32, campaign_at: u32, terms_tried: u32 },
}

impl Follower {
    /// A replica that knows of no leader, and waits `patience_ticks` for one.
    pub fn new(patience_ticks: u32) -> Self {
        let leader = Leader::Missing { ticks: 0, campaign_at: patience_ticks, terms_tried: 0 };
        Self {
            silent_ticks: QUICK_PROBE_TICKS,
            unused_ticks: 0,
            is_lazy: false,
            unapplied_ticks: 0,
            leader,
        }
    }

    pub fn trusts_leader(&self) -> bool {
        matches!(self.leader, Leader::Trusted)
    }

    pub fn heard_leader_lately(&self) -> bool {
        self.trusts_leader() && self.silent_ticks < QUICK_PROBE_TICKS
    }

    /// An election that has only just begun is not given up for another.
    pub fn is_in_young_election(&self) -> bool {
        matches!(self.leader, Leader::Missing { ticks: ..3, terms_tried: 1.., .. })
    }

    pub fn handle_use(&mut self) {
        self.unused_ticks = 0;
    }

    pub fn handle_append(&mut self, is_lazy: bool) {
        self.is_lazy = is_lazy;
    }

    /// Whether to apply the commits that an append announces. Applying in batches is cheaper, and
    /// a reader at this replica brings the commit that it needs.
    pub fn is_due_to_apply(&mut self, entries: u64) -> bool {
        let is_due = self.is_lazy
            || entries >= APPLY_BATCH_ENTRIES
            || self.unapplied_ticks >= LAZY_APPEND_TICKS;
        self.unapplied_ticks *= u32::from(!is_due);
        is_due
    }

    pub fn handle_leader_heard(&mut self) {
        self.silent_ticks = 0;
        self.leader = Leader::Trusted;
    }

    pub fn handle_probe_failed(&mut self) {
        // An append that came while the probe was out counts for more.
        if self.trusts_leader() && self.silent_ticks > 0 {
            self.leader = Leader::Missing { ticks: 0, campaign_at: 0, terms_tried: 0 };
        }
    }

    /// An election began. Each that fails doubles the next one's time, in case disks are slow.
    pub fn handle_new_term(&mut self, random: u32) {
        let terms_tried = match self.leader {
            Leader::Trusted => 0,
            Leader::Missing { terms_tried, .. } => terms_tried,
        };
        let campaign_at = (4 + random % 4) << terms_tried.min(4);
        self.leader = Leader::Missing { ticks: 0, campaign_at, terms_tried: terms_tried + 1 };
    }

    pub fn handle_tick(&mut self, tick: FollowerTick) -> FollowerActions {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.unapplied_ticks = self.unapplied_ticks.saturating_add(1);
        self.unused_ticks = self.unused_ticks.saturating_add(1);
        let Leader::Missing { ticks, campaign_at, .. } = &mut self.leader else {
            let due = self.unused_ticks < IN_USE_TICKS || tick.idle_probe_due;
            let silence = if self.is_lazy { LAZY_PROBE_TICKS } else { QUICK_PROBE_TICKS };
            let probe_leader = due && self.silent_ticks >= silence;
            return FollowerActions { probe_leader, ..FollowerActions::default() };
        };
        let search = *ticks % SEARCH_TICKS == 0;
        *ticks += 1;
        let campaign = *ticks >= *campaign_at + tick.rank;
        if campaign {
            // A replica that has been cut off for long need not hurry.
            let pause_ticks = if *ticks < 100 { 3 } else { 10 };
            *campaign_at = *ticks + pause_ticks + tick.random % pause_ticks;
        }
        FollowerActions { probe_leader: false, search, campaign }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderAction {
    Heartbeat,
    StepDown,
}

/// The timers of a leader.
#[derive(Debug, Default)]
pub struct Leading {
    /// Since a quorum last acknowledged, confirmed or probed.
    silent_ticks: u32,
    /// Since this leader began to need a quorum.
    waiting_ticks: Option<u32>,
    own_log: OwnLog,
}

/// What a leader has synced itself. Answered heartbeats say nothing of that.
#[derive(Debug, Default)]
struct OwnLog {
    synced_entries: u64,
    stalled_ticks: u32,
}

impl Leading {
    pub fn handle_quorum_acknowledged(&mut self) {
        (self.silent_ticks, self.waiting_ticks) = (0, None);
    }

    /// Probes show that followers reach the leader, but not that it reaches them.
    pub fn handle_quorum_probed(&mut self) {
        self.silent_ticks = 0;
    }

    pub fn handle_quorum_needed(&mut self) {
        self.waiting_ticks.get_or_insert(0);
    }

    /// `is_overtaken` says that a quorum without this leader has synced more than its `synced_entries`.
    /// Only then would another do better, so neither slow disks everywhere nor a lost majority counts.
    pub fn handle_tick(&mut self, synced_entries: u64, is_overtaken: bool) -> Option<LeaderAction> {
        let is_stalled = is_overtaken && synced_entries == self.own_log.synced_entries;
        let stalled_ticks = if is_stalled { self.own_log.stalled_ticks + 1 } else { 0 };
        self.own_log = OwnLog { synced_entries, stalled_ticks };
        if stalled_ticks > STALLED_LOG_TICKS {
            return Some(LeaderAction::StepDown);
        }
        self.silent_ticks += 1;
        if self.silent_ticks > 2 * IDLE_PROBE_TICKS {
            self.handle_quorum_needed();
        }
        let waiting_ticks = self.waiting_ticks.as_mut()?;
        *waiting_ticks += 1;
        if *waiting_ticks > QUORUM_TIMEOUT_TICKS {
            Some(LeaderAction::StepDown)
        } else {
            (*waiting_ticks % 2 == 0).then_some(LeaderAction::Heartbeat)
        }
    }
}
