//! Tells a process from a later one on a copy of its disk (rule 11).
//!
//! Both have the same replicas, so each could complete a quorum. But those who answer the later one's
//! recovery overlap every quorum. They take no more calls from the earlier one, and it takes none of
//! theirs. Anybody else must be cleared again before they help it, and is then told of the later start.
//!
//! Control numbers a storage node's starts. A key node runs before control does, so it numbers its own,
//! above all that its recovery has heard of. Both ends of a recovery sync the numbers that they know to
//! their logs, and each recovery learns them again. So a number never falls, whatever the date.
//! The later process may be gone by now, so one that hears of it recovers anew.
//!
//! A key node that has a restart proof *resumes* its number, as if it had only been paused, so that it
//! hears of any later start. It then counts one up, which never passes the number of a copy.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use keyfall_types::{NodeId, Start, Timestamp};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

const UNKNOWN: Start = Start(0);
/// The low bits of a number that a host gives itself, so that two processes do not take the same.
const RANDOM_BITS: u32 = 20;
const RANDOM_MASK: u64 = (1 << RANDOM_BITS) - 1;

/// The starts of a call's two ends, as its sender knows them. Zero if one is not known.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    from: Start,
    to: Start,
}

/// Is given this host's own number and all that it knows, before it acts on a change of either.
pub type Keep = Box<dyn Fn(Start, &BTreeMap<NodeId, Start>) + Send + Sync>;

/// Keeps the later start of each node.
pub fn raise(latest: &mut BTreeMap<NodeId, Start>, known: &BTreeMap<NodeId, Start>) {
    for (node, start) in known {
        latest.entry(*node).and_modify(|it| *it = (*it).max(*start)).or_insert(*start);
    }
}

/// The latest start of each node that this host has heard of.
pub struct Starts {
    keep: Keep,
    /// It still has the number of the process before it.
    has_resumed: AtomicBool,
    me: NodeId,
    own: AtomicU64,
    /// Only if the host numbers its own start.
    opened_at: Option<Timestamp>,
    latest: RwLock<BTreeMap<NodeId, Start>>,
    changes: AtomicU64,
}

impl Starts {
    /// For a storage node. `latest` has its own start too.
    pub fn numbered_by_control(me: NodeId, latest: BTreeMap<NodeId, Start>, keep: Keep) -> Self {
        Self {
            keep,
            has_resumed: AtomicBool::new(false),
            me,
            own: latest.get(&me).unwrap_or(&UNKNOWN).0.into(),
            opened_at: None,
            latest: RwLock::new(latest),
            changes: AtomicU64::new(0),
        }
    }

    /// For a key node. `stored` has the starts in its log.
    pub fn self_numbered(
        me: NodeId,
        stored: BTreeMap<NodeId, Start>,
        opened_at: Timestamp,
        keep: Keep,
    ) -> Self {
        let (latest, opened_at) = (RwLock::new(stored), Some(opened_at));
        Self { latest, opened_at, ..Self::numbered_by_control(me, BTreeMap::new(), keep) }
    }

    /// Goes on from an earlier process, with its number and what it knew. False if a later start is known.
    pub fn resume(&self, own: Start, known: &BTreeMap<NodeId, Start>) -> bool {
        let mut latest = self.latest.write();
        let is_later = |starts: &BTreeMap<_, _>| starts.get(&self.me).is_some_and(|it| *it > own);
        let can_count_up = own != UNKNOWN && own.0 & RANDOM_MASK != RANDOM_MASK;
        if self.are_numbered() || !can_count_up || is_later(&latest) || is_later(known) {
            return false;
        }
        raise(&mut latest, known);
        self.has_resumed.store(true, Ordering::SeqCst);
        self.set_own(own, &mut latest);
        true
    }

    fn set_own(&self, own: Start, latest: &mut BTreeMap<NodeId, Start>) {
        latest.entry(self.me).and_modify(|it| *it = own.max(*it)).or_insert(own);
        (self.keep)(own, latest);
        self.own.store(own.0, Ordering::SeqCst);
        self.changes.fetch_add(1, Ordering::SeqCst);
    }

    pub fn own(&self) -> Start {
        Start(self.own.load(Ordering::SeqCst))
    }

    pub fn are_numbered(&self) -> bool {
        self.own() != UNKNOWN
    }

    pub fn are_self_numbered(&self) -> bool {
        self.opened_at.is_some()
    }

    pub fn of(&self, node: NodeId) -> Start {
        self.latest.read().get(&node).copied().unwrap_or_default()
    }

    pub fn ends_of_call_to(&self, node: NodeId) -> Ends {
        Ends { from: self.own(), to: self.of(node) }
    }

    /// Whether neither end of a call from `node` is known to have been replaced.
    pub fn admit(&self, node: NodeId, Ends { from, to }: Ends, is_recovery: bool) -> bool {
        self.learn(node, from);
        // The answer tells it of the later start. Nobody else may, and it would wait for ever.
        let may_be_outdated = is_recovery && self.are_self_numbered();
        (!self.are_numbered() || to <= self.own())
            && (from == UNKNOWN || from == self.of(node) || may_be_outdated)
    }

    pub fn learn(&self, node: NodeId, start: Start) {
        if start > self.of(node) {
            let mut latest = self.latest.write();
            let known = latest.entry(node).or_default();
            *known = start.max(*known);
            (self.keep)(self.own(), &latest);
            self.changes.fetch_add(1, Ordering::SeqCst);
        }
    }

    /// Takes a caller's word for this node's latest start.
    pub fn learn_own(&self, ends: Ends) {
        if self.are_self_numbered() {
            self.learn(self.me, ends.to);
        }
    }

    /// What a peer that recovers may have forgotten, and control will not tell it.
    pub fn for_recovery(&self) -> Vec<(NodeId, Start)> {
        if self.are_self_numbered() {
            Vec::from_iter(self.latest.read().clone())
        } else {
            Vec::new()
        }
    }

    /// Numbers this start, unless it has a number. The date only saves it a second recovery, if an
    /// earlier process gave its number to none of those that have answered.
    pub fn take_number(&self, random: u64) {
        let Some(opened_at) = self.opened_at else { return };
        let mut latest = self.latest.write();
        let highest = latest.get(&self.me).copied().unwrap_or_default();
        if !self.are_numbered() {
            let above_all = (highest.0 | RANDOM_MASK).saturating_add(1);
            // The upper half is left for counting up.
            let number = above_all.max(opened_at.0 << RANDOM_BITS) | (random & (RANDOM_MASK / 2));
            self.set_own(Start(number), &mut latest);
        } else if highest == self.own() && self.has_resumed.swap(false, Ordering::SeqCst) {
            self.set_own(highest.next(), &mut latest);
        }
    }

    /// Whether this host must give its number up, and recover anew.
    pub fn is_outranked(&self) -> bool {
        self.are_self_numbered() && self.are_numbered() && self.of(self.me) > self.own()
    }

    /// Only while no replica runs.
    pub fn give_up_number(&self) {
        self.has_resumed.store(false, Ordering::SeqCst);
        self.set_own(UNKNOWN, &mut self.latest.write());
    }

    /// Answers from before a change may be those of a process that has been replaced.
    pub fn changes(&self) -> u64 {
        self.changes.load(Ordering::SeqCst)
    }

    /// Whether a round of recovery that began at `changes` has left this start's number with all who
    /// answered. One that has started again since may have forgotten it.
    pub fn is_announced_since(&self, changes: u64) -> bool {
        !self.are_self_numbered()
            || self.are_numbered()
                && !self.has_resumed.load(Ordering::SeqCst)
                && !self.is_outranked()
                && self.changes() == changes
    }
}
