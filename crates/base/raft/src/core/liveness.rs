//! When to check on a leader, campaign or step down.
//!
//! Leaders send no periodic heartbeats. A follower probes its leader after a silence: a short one
//! while the group is in use, a longer one if another follower keeps watch, and a long one while
//! the group is idle. Time is counted in ticks that the host
//! really ran, so a process that was paused does not wake up believing that everyone else is dead.

/// How long a leader has to answer a probe.
pub const PROBE_TIMEOUT_TICKS: u32 = 10;
/// How long a leader may want a quorum without getting one.
pub const QUORUM_TIMEOUT_TICKS: u32 = 20;
/// The silence after which a follower probes its leader, while the group is in use.
pub const QUICK_PROBE_TICKS: u32 = 3;
/// The same for a follower that is off watch, unless it has a request.
const OFF_WATCH_PROBE_TICKS: u32 = 13;
/// The time between the probes of an idle group.
pub const IDLE_PROBE_TICKS: u32 = 30;
/// How long a group counts as in use after its last append or request.
const IN_USE_TICKS: u32 = 60;
/// How long a leader's own log may stand still behind those of a quorum of other voters.
const STALLED_LOG_TICKS: u32 = 30;
/// How long a leader may get nowhere with entries that it has synced, before it asks why.
const STALLED_COMMIT_TICKS: u32 = 30;
/// How much later than the others a replica campaigns if it would make a poor leader.
pub const RELUCTANCE_TICKS: u32 = 20;
/// How long a leader may be unfit. After an outage, nodes become fit one after another.
const UNFIT_LEADER_TICKS: u32 = 20;
/// How many turns an election has before the first rank begins another.
const ELECTION_TURNS: u32 = 5;
const APPLY_BATCH_ENTRIES: u64 = 32;
const APPLY_BATCH_TICKS: u32 = 10;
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
    /// How long it waits beyond its turn.
    pub reluctance_ticks: u32,
    pub random: u32,
    /// This replica is fit to lead, and its leader is not.
    pub is_fitter_than_leader: bool,
}

/// The timers of a replica that does not lead.
#[derive(Debug)]
pub struct Follower {
    silent_ticks: u32,
    unused_ticks: u32,
    is_off_watch: bool,
    /// Since it last applied what an append announced.
    unapplied_ticks: u32,
    unfit_leader_ticks: u32,
    leader: Leader,
}

#[derive(Debug)]
enum Leader {
    Trusted,
    Missing { ticks: u32, campaign_at: u32, turn_ticks: u32, terms_tried: u32 },
}

impl Follower {
    /// A replica that knows of no leader, and waits `patience_ticks` for one.
    pub fn new(patience_ticks: u32) -> Self {
        let leader = Leader::Missing {
            ticks: 0,
            campaign_at: patience_ticks,
            turn_ticks: 1,
            terms_tried: 0,
        };
        Self {
            silent_ticks: QUICK_PROBE_TICKS,
            unused_ticks: 0,
            is_off_watch: false,
            unapplied_ticks: 0,
            unfit_leader_ticks: 0,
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

    pub fn handle_append(&mut self, is_off_watch: bool) {
        self.is_off_watch = is_off_watch;
    }

    /// Whether to apply the commits that an append announces. Applying in batches is cheaper, and
    /// a reader at this replica brings the commit that it needs.
    pub fn is_due_to_apply(&mut self, entries: u64) -> bool {
        let is_due = entries >= APPLY_BATCH_ENTRIES || self.unapplied_ticks >= APPLY_BATCH_TICKS;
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
            // The next tick is number 1. From 0, the first two ranks would campaign together.
            self.leader =
                Leader::Missing { ticks: 0, campaign_at: 1, turn_ticks: 1, terms_tried: 0 };
        }
    }

    /// An election began. Each that fails doubles the next one's time, in case disks are slow.
    ///
    /// Chance moves a campaign only within its rank's turn, so rivals that have split a vote do not
    /// meet again. It parts those that disagree about the voters, and so have one rank.
    pub fn handle_new_term(&mut self, random: u32) {
        let terms_tried = match self.leader {
            Leader::Trusted => 0,
            Leader::Missing { terms_tried, .. } => terms_tried,
        };
        let turn_ticks = 1 << terms_tried.min(4);
        let campaign_at = ELECTION_TURNS * turn_ticks + random % turn_ticks;
        self.leader =
            Leader::Missing { ticks: 0, campaign_at, turn_ticks, terms_tried: terms_tried + 1 };
    }

    pub fn handle_tick(&mut self, tick: FollowerTick) -> FollowerActions {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.unapplied_ticks = self.unapplied_ticks.saturating_add(1);
        self.unused_ticks = self.unused_ticks.saturating_add(1);
        let Leader::Missing { ticks, campaign_at, turn_ticks, .. } = &mut self.leader else {
            let due = self.unused_ticks < IN_USE_TICKS || tick.idle_probe_due;
            let silence = if self.is_off_watch { OFF_WATCH_PROBE_TICKS } else { QUICK_PROBE_TICKS };
            let probe_leader = due && self.silent_ticks >= silence;
            // It goes on following, so an unfit leader stays unless a quorum will have another.
            let campaign = tick.is_fitter_than_leader
                && self.unfit_leader_ticks
                    >= UNFIT_LEADER_TICKS + tick.rank * ELECTION_TURNS + tick.reluctance_ticks;
            self.unfit_leader_ticks =
                (self.unfit_leader_ticks + 1) * u32::from(tick.is_fitter_than_leader && !campaign);
            return FollowerActions { probe_leader, search: false, campaign };
        };
        let search = *ticks % SEARCH_TICKS == 0;
        *ticks += 1;
        let campaign = *ticks >= *campaign_at + tick.rank * *turn_ticks + tick.reluctance_ticks;
        if campaign {
            // A replica that has been cut off for long need not hurry.
            let pause_ticks = if *ticks < 100 { 3 } else { 10 };
            *campaign_at = *ticks + pause_ticks + tick.random % pause_ticks;
            *turn_ticks = 1;
        }
        FollowerActions { probe_leader: false, search, campaign }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderAction {
    Heartbeat,
    StepDown,
    /// Step down if a quorum of the others would take its entries, and yet has not got them.
    CheckDelivery,
}

/// How far a leader's entries have come. Answered heartbeats say nothing of that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub committed_entries: u64,
    /// By the leader itself.
    pub synced_entries: u64,
    /// The sum over the followers that have nothing beyond the commit.
    pub entries_of_laggards: u64,
    /// A quorum without the leader has synced more than it. Only then would another do better, so
    /// neither slow disks everywhere nor a lost majority counts.
    pub is_overtaken: bool,
}

/// The timers of a leader.
#[derive(Debug, Default)]
pub struct Leading {
    /// Since a quorum last acknowledged, confirmed or probed.
    silent_ticks: u32,
    /// Since this leader began to need a quorum.
    waiting_ticks: Option<u32>,
    progress: Progress,
    stalled_log_ticks: u32,
    stalled_commit_ticks: u32,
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

    pub fn handle_tick(&mut self, now: Progress) -> Option<LeaderAction> {
        let before = std::mem::replace(&mut self.progress, now);
        let log_stands = now.is_overtaken && now.synced_entries == before.synced_entries;
        let commit_stands = now.synced_entries > now.committed_entries
            && now.committed_entries == before.committed_entries
            && now.entries_of_laggards == before.entries_of_laggards;
        self.stalled_log_ticks = (self.stalled_log_ticks + 1) * u32::from(log_stands);
        self.stalled_commit_ticks = (self.stalled_commit_ticks + 1) * u32::from(commit_stands);
        if self.stalled_log_ticks > STALLED_LOG_TICKS {
            return Some(LeaderAction::StepDown);
        }
        if self.stalled_commit_ticks > STALLED_COMMIT_TICKS {
            self.stalled_commit_ticks = 0;
            return Some(LeaderAction::CheckDelivery);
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

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(rank: u32) -> FollowerTick {
        FollowerTick {
            idle_probe_due: false,
            rank,
            reluctance_ticks: 0,
            random: 0,
            is_fitter_than_leader: false,
        }
    }

    fn ticks_to_campaign(mut follower: Follower, rank: u32) -> u32 {
        (1..1000).find(|_| follower.handle_tick(tick(rank)).campaign).unwrap()
    }

    #[test]
    fn followers_that_miss_their_leader_together_campaign_a_tick_apart() {
        let wait = |rank| {
            let mut follower = Follower::new(0);
            follower.handle_leader_heard();
            follower.handle_tick(tick(rank));
            follower.handle_probe_failed();
            ticks_to_campaign(follower, rank)
        };
        assert_eq!([0, 1, 2, 3].map(wait), [1, 2, 3, 4]);
    }

    #[test]
    fn rivals_that_split_a_vote_campaign_in_the_order_of_their_ranks() {
        let wait = |terms, rank, random| {
            let mut follower = Follower::new(0);
            (0..terms).for_each(|_| follower.handle_new_term(random));
            ticks_to_campaign(follower, rank)
        };
        for terms in 1..8 {
            let waits = |rank| (0..32).map(move |random| wait(terms, rank, random));
            assert!((0..4).all(|rank| waits(rank).max() < waits(rank + 1).min()), "{terms}");
        }
    }
}
