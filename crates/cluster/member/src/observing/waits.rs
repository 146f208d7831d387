//! Turns the round trips of probes into each peer's waits. It reads no clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keyfall_proto::limping::PeerWaits;
use keyfall_types::{NodeId, Start};

pub const ROUNDS_PER_SECOND: usize = 5;
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A wait counts if half of these had it, so one stall of up to three seconds does not.
const SECONDS_KEPT: usize = 8;
/// On a quiet link, TCP sends a lost packet again after 200 ms, or once the next probe has arrived.
const LONG_STALL: Duration = Duration::from_millis(100);
/// Half the wait at which a node limps. A peer that has had one gets every probe.
const SUSPECT_WAIT: Duration = Duration::from_millis(20);

/// One process of a node. What an earlier one did says nothing of it.
pub type Watched = (NodeId, Start);
/// The round trips of probes that left together. `None` stands for no answer.
pub type Round = BTreeMap<Watched, Option<Duration>>;

#[derive(Default)]
pub struct Waits {
    peers: BTreeMap<Watched, Record>,
    /// Of the probes that were answered in each of the last second's rounds, with this node's own stalls.
    answered: VecDeque<Vec<Duration>>,
}

#[derive(Default)]
struct Record {
    /// That much is distance, and no fault.
    quickest: Option<Duration>,
    /// The latest first.
    waits: VecDeque<Option<Duration>>,
    /// The count that its answers would have reached by this node's probes alone.
    answers_without_calls: u64,
    carries_calls: bool,
}

impl Waits {
    /// Takes each peer's count of answers, once a second.
    pub fn note_answers(&mut self, peer: Watched, answers: u64) {
        let record = self.peers.entry(peer).or_default();
        // The answer to a probe may fall in the next second.
        record.carries_calls = answers > record.answers_without_calls + 1;
        record.answers_without_calls = answers;
    }

    /// Splits a round's peers into those to probe and those to spare. A peer that answers other calls
    /// is spared where `may_spare` allows, until one of the probes that it still gets is late.
    pub fn plan_round(
        &mut self,
        peers: &[Watched],
        may_spare: impl Fn(NodeId) -> bool,
    ) -> (Vec<Watched>, Vec<Watched>) {
        let is_prompt = |wait: &Option<Duration>| wait.is_some_and(|wait| wait < SUSPECT_WAIT);
        let is_sound = |record: &Record| record.carries_calls && record.waits.iter().all(is_prompt);
        let (mut spared, mut probed): (Vec<Watched>, Vec<_>) = peers
            .iter()
            .partition(|it| self.peers.get(it).is_some_and(is_sound) && may_spare(it.0));
        if !probed.is_empty() {
            // A sound peer shows which waits are this node's own.
            probed.extend(spared.pop());
        }
        probed.iter().for_each(|it| self.peers.entry(*it).or_default().answers_without_calls += 1);
        (probed, spared)
    }

    pub fn note(&mut self, mut round: Round, spared: &[Watched]) {
        self.peers.retain(|peer, _| round.contains_key(peer) || spared.contains(peer));
        for (peer, trip) in &mut round {
            let record = self.peers.entry(*peer).or_default();
            if let Some(trip) = trip {
                *trip -= *record.quickest.insert(record.quickest.unwrap_or(*trip).min(*trip));
            }
        }
        self.answered.push_front(round.values().flatten().copied().collect());
        self.answered.truncate(ROUNDS_PER_SECOND);
        // What all peers share is this node's own stall.
        let own = round.values().map(|wait| wait.unwrap_or(PROBE_TIMEOUT)).min();
        for (peer, record) in &mut self.peers {
            let less_own = |wait: &Option<Duration>| wait.zip(own).map(|(wait, own)| wait - own);
            record.waits.push_front(round.get(peer).map_or(Some(Duration::ZERO), less_own));
            record.waits.truncate(SECONDS_KEPT * ROUNDS_PER_SECOND);
        }
    }

    /// The median wait of the last second. A peer that is dead or cut off says nothing about queues.
    pub fn queueing(&self) -> Option<Duration> {
        let mut waits = Vec::from_iter(self.answered.iter().flatten().copied());
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied()
    }

    pub fn report(&self) -> BTreeMap<NodeId, PeerWaits> {
        self.peers.iter().map(|((id, _), record)| (*id, record.report())).collect()
    }
}

impl Record {
    fn report(&self) -> PeerWaits {
        let longest_ms = |second: &[Option<Duration>]| {
            let waits = second.iter().map(|wait| wait.unwrap_or(PROBE_TIMEOUT).as_millis() as u32);
            let is_answered = second.iter().any(Option::is_some);
            waits.max().filter(|_| is_answered).unwrap_or(PeerWaits::UNANSWERED)
        };
        let waits = Vec::from(self.waits.clone());
        let mut seconds: Vec<_> = waits.chunks_exact(ROUNDS_PER_SECOND).map(longest_ms).collect();
        seconds.resize(SECONDS_KEPT, 0);
        seconds.sort_unstable();
        let is_long = |wait: &Option<Duration>| wait.is_none_or(|wait| wait >= LONG_STALL);
        let spells = waits.chunk_by(|a, b| is_long(a) == is_long(b));
        PeerWaits {
            wait_ms: seconds[SECONDS_KEPT / 2],
            unused: 0,
            long_stalls: spells.filter(|spell| is_long(&spell[0])).count() as u8,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of two peers after 100 rounds, given each round's trips in milliseconds.
    fn report_after(trips: impl Fn(usize) -> [Option<u64>; 2]) -> impl Iterator<Item = PeerWaits> {
        let mut waits = Waits::default();
        for round in 0..100 {
            let trips = trips(round).map(|ms| ms.map(Duration::from_millis));
            waits.note((0..).map(|id| (NodeId(id), Start(1))).zip(trips).collect(), &[]);
        }
        waits.report().into_values()
    }

    fn waits_after(trips: impl Fn(usize) -> [Option<u64>; 2]) -> Vec<u32> {
        report_after(trips).map(|peer| peer.wait_ms).collect()
    }

    #[test]
    fn each_lost_packet_is_a_long_stall_and_a_pause_is_only_one() {
        let pausing = |n| (!(85..97).contains(&n)).then_some(1);
        let trips = |n| [Some(if n % 14 == 0 { 201 } else { 1 }), pausing(n)];
        let report = report_after(trips).map(|peer| (peer.wait_ms, peer.long_stalls));
        assert_eq!(Vec::from_iter(report), [(0, 3), (0, 1)]);
    }

    /// A third peer answers, or the watcher would take the first one's waits for its own.
    #[test]
    fn a_pause_that_still_lasts_is_one_long_stall_and_hides_no_other_peers() {
        let mut waits = Waits::default();
        for n in 0..100 {
            let trips = [Some(if n % 14 == 0 { 201 } else { 1 }), (n < 85).then_some(1), Some(1)];
            let trips = trips.map(|ms| ms.map(Duration::from_millis));
            waits.note((0..).map(|id| (NodeId(id), Start(1))).zip(trips).collect(), &[]);
        }
        let report = waits.report().into_values().map(|peer| (peer.wait_ms, peer.long_stalls));
        assert_eq!(Vec::from_iter(report), [(0, 3), (0, 1), (0, 0)]);
    }

    #[test]
    fn stalls_and_losses_count_if_they_recur() {
        assert_eq!(waits_after(|n| [Some(1), Some(if n % 5 == 0 { 151 } else { 1 })]), [0, 150]);
        assert_eq!(waits_after(|n| [Some(1), (n % 5 > 0).then_some(1)]), [0, 1000]);
        assert_eq!(waits_after(|n| [Some(1), (n < 80).then_some(1)]), [0, PeerWaits::UNANSWERED]);
    }

    /// Runs a second in which each of three peers answers so many calls, and returns its probes.
    fn probes_in_second(waits: &mut Waits, calls: [u64; 3], trips_ms: [u64; 3]) -> [usize; 3] {
        let (peers, mut probes) = ([0, 1, 2].map(|id| (NodeId(id), Start(1))), [0; 3]);
        for (peer, calls) in peers.into_iter().zip(calls) {
            let so_far = waits.peers.get(&peer).map_or(0, |it| it.answers_without_calls);
            waits.note_answers(peer, so_far + calls);
        }
        for nth in 0..ROUNDS_PER_SECOND {
            let (probed, spared) = waits.plan_round(&peers, |_| nth > 0);
            probed.iter().for_each(|(id, _)| probes[id.0 as usize] += 1);
            let trip = |id: NodeId| Some(Duration::from_millis(trips_ms[id.0 as usize]));
            waits.note(probed.into_iter().map(|it| (it, trip(it.0))).collect(), &spared);
        }
        probes
    }

    #[test]
    fn a_peer_that_answers_calls_gets_one_probe_a_second_until_one_is_late() {
        let waits = &mut Waits::default();
        assert_eq!(probes_in_second(waits, [0, 0, 0], [1, 1, 1]), [5, 5, 5]);
        assert_eq!(probes_in_second(waits, [0, 9, 9], [1, 1, 1]), [5, 1, 5]);
        assert_eq!(probes_in_second(waits, [9, 9, 9], [1, 1, 1]), [1, 1, 1]);
        for _ in 0..SECONDS_KEPT / 2 {
            assert_eq!(probes_in_second(waits, [9, 9, 9], [151, 1, 1]), [5, 1, 5]);
        }
        assert_eq!(Vec::from_iter(waits.report().values().map(|it| it.wait_ms)), [150, 0, 0]);
    }

    #[test]
    fn queueing_is_what_most_probes_wait_beyond_their_distance() {
        let mut waits = Waits::default();
        let mut after_a_second_of = |trips: [Option<u64>; 3]| {
            let peers = (0..).map(|id| (NodeId(id), Start(1)));
            let round: Round = peers.zip(trips.map(|ms| ms.map(Duration::from_millis))).collect();
            (0..ROUNDS_PER_SECOND).for_each(|_| waits.note(round.clone(), &[]));
            waits.queueing().map(|wait| wait.as_millis())
        };
        assert_eq!(after_a_second_of([Some(1), Some(80), Some(80)]), Some(0));
        assert_eq!(after_a_second_of([Some(900), Some(80), Some(80)]), Some(0));
        assert_eq!(after_a_second_of([Some(61), Some(140), Some(140)]), Some(60));
        assert_eq!(after_a_second_of([Some(1), None, None]), Some(0));
    }

    #[test]
    fn distance_one_long_stall_and_the_watchers_own_stalls_do_not_count() {
        assert_eq!(waits_after(|_| [Some(1), Some(120)]), [0, 0]);
        assert_eq!(waits_after(|n| [Some(1), (n < 85).then_some(1)]), [0, 0]);
        assert_eq!(waits_after(|n| [Some(1 + n as u64 % 2 * 150); 2]), [0, 0]);
    }
}
