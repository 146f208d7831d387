//! How far a reading of the access log has come, and what it has found to be missing.
//!
//! Gaps follow from the segments that were really read. So a holder that fails in the middle of a
//! reading can add a gap, but never hide one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keyfall_proto::access_log::{Extent, GatewayLife, HEARTBEAT, LogSegmentId, Moment};
use keyfall_proto::view::LEAST_CORRECTION;
use keyfall_types::{NodeId, Start, Timestamp};
use serde::{Deserialize, Serialize};

/// A gateway's lost records are no further from its last stored batch, since an idle one stores
/// a batch each minute. It bounds a gap whose other end is by a clock that went back.
const UNSTORED_AT_MOST: Duration = Duration::from_secs(70);
/// No base64 begins with it, so releases whose cursors differ refuse each other's.
const PREFIX: &str = "6.";

#[derive(Serialize, Deserialize)]
pub struct Cursor {
    pub after: Option<(Timestamp, LogSegmentId)>,
    /// False only in a cursor that was begun before format 6, when holders listed by date.
    pub in_sequence: bool,
    streams: BTreeMap<NodeId, Progress>,
    /// The holders that have let a read time out. [`Self::encode`] puts them last, where 0.3.0 ignores them.
    #[serde(skip)]
    pub timed_out: BTreeSet<NodeId>,
}

/// Through one gateway's streams.
#[derive(Serialize, Deserialize)]
struct Progress {
    /// The start and the number of the last segment that was read.
    place: (Start, u32),
    covered_to: Timestamp,
    /// How far `covered_to` may be ahead of the dates of later requests, since an outage of control can
    /// hide a step back from the stamps.
    lead: Duration,
    /// It served nothing from then until its next start.
    has_stopped: bool,
    /// Where the reading must come to, as of when it began.
    goal: (Start, u32),
    goal_time: Timestamp,
    /// Beyond the goal, it may have refused requests up to this start and time.
    refusing: Option<(Start, Timestamp)>,
    /// Those of `covered_to` and `goal_time`. [`Cursor::encode`] puts them last, where 0.4.0 ignores them.
    #[serde(skip)]
    stamps: [Option<Timestamp>; 2],
}

impl Progress {
    fn covered(&self) -> Moment {
        Moment { date: self.covered_to, stamp: self.stamps[0] }
    }

    fn goal(&self) -> Moment {
        Moment { date: self.goal_time, stamp: self.stamps[1] }
    }
}

/// The log may lack requests that this gateway answered between these times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub gateway: NodeId,
    pub from: Timestamp,
    pub to: Timestamp,
    /// None of them came later. Its date is before `to` if the clocks went back meanwhile.
    pub end: Moment,
}

impl Gap {
    pub fn new(gateway: NodeId, from: Timestamp, end: Moment) -> Self {
        Self { gateway, from, to: end.date, end }
    }

    /// Joins those of a gateway that are close together, since a flood makes one for each batch.
    pub fn joined(mut gaps: Vec<Self>) -> Vec<Self> {
        gaps.sort_by_key(|gap| (gap.gateway, gap.from));
        gaps.dedup_by(|next, last| {
            let joins = next.gateway == last.gateway && next.from.since(last.to) < HEARTBEAT;
            if joins {
                last.to = last.to.max(next.to);
                last.end = Moment { date: last.to, stamp: last.end.stamp.max(next.end.stamp) };
            }
            joins
        });
        gaps
    }

    /// It has the dates of the clocks as they stood at either end.
    fn between(gateway: NodeId, stored: Moment, lead: Duration, end: Moment) -> Self {
        let (mut from, mut to) = match stored.date <= end.date {
            true => (stored.date.minus(lead), end.date),
            false => (end.date.minus(UNSTORED_AT_MOST), stored.date.plus(UNSTORED_AT_MOST)),
        };
        if let Some(setback) = end.setback_since(stored) {
            from = from.min(stored.date.minus(setback + LEAST_CORRECTION));
            to = to.max(end.date.plus(setback));
        }
        Self { gateway, from, to, end }
    }
}

impl Cursor {
    pub fn new() -> Self {
        Self {
            after: None,
            in_sequence: true,
            streams: BTreeMap::new(),
            timed_out: BTreeSet::new(),
        }
    }

    pub fn add(&mut self, life: GatewayLife, flushed: Option<Extent>, now: Moment) {
        let (first, joined_at) = life.joined.unwrap_or_default();
        let down = life.down_since.map(|date| Moment { date, stamp: life.down_stamp });
        let unheard = ((life.latest_start, u32::MAX), down.unwrap_or(now));
        let (goal, end) = flushed.map_or(unheard, |extent @ Extent { id, batches, .. }| {
            // No node has a segment without batches.
            ((id.start, id.number.saturating_sub((batches == 0).into())), extent.end())
        });
        let refuses_until = |until: Option<Timestamp>| until.unwrap_or(now.date).min(now.date);
        let progress = Progress {
            place: (Start(first.0.saturating_sub(1)), 0),
            covered_to: joined_at,
            lead: Duration::ZERO,
            has_stopped: life.joined.is_some(),
            goal,
            goal_time: end.date,
            refusing: life.refusing.map(|it| (it.latest_start, refuses_until(it.until))),
            stamps: [None, end.stamp],
        };
        self.streams.insert(life.id, progress);
    }

    /// Whether the segment began after the reading did. A busy cluster's would otherwise never end.
    pub fn is_past_goal(&self, id: LogSegmentId) -> bool {
        self.streams.get(&id.gateway).is_some_and(|it| (id.start, id.number) > it.goal)
    }

    /// Takes the next segment that was read. Returns the gap before it.
    pub fn cover(&mut self, extent: Extent) -> Option<Gap> {
        let Extent { id, from, to, is_last, .. } = extent;
        let stream = self.streams.get_mut(&id.gateway)?;
        let Progress { place: (start, number), covered_to, has_stopped, .. } = *stream;
        let follows = match id.start == start {
            true => id.number.checked_sub(1) == Some(number) && from <= covered_to,
            false => has_stopped && id.start == start.next() && id.number == 0,
        };
        stream.place = (id.start, id.number);
        let covered = stream.covered();
        (stream.covered_to, stream.has_stopped) = (to, is_last);
        stream.stamps[0] = extent.end().stamp;
        // No gap reaches back to before the gateway's first segment.
        let lead = stream.lead;
        let counted_to = if follows && lead.is_zero() { from } else { covered_to };
        stream.lead = lead.saturating_add(to.since(counted_to)).min(LEAST_CORRECTION);
        (!follows).then(|| Gap::between(id.gateway, covered, lead, extent.beginning()))
    }

    /// The gaps after each gateway's last segment.
    pub fn finish(&self) -> impl Iterator<Item = Gap> {
        self.streams.iter().filter_map(|(id, it)| {
            let is_whole = it.has_stopped && it.place.0 >= it.goal.0
                || it.place == it.goal && it.covered_to >= it.goal_time;
            (!is_whole).then(|| Gap::between(*id, it.covered(), it.lead, it.goal()))
        })
    }

    /// The gaps after those, in which a gateway served nothing.
    pub fn refusals(&self) -> impl Iterator<Item = Gap> {
        self.streams.iter().filter_map(|(id, it)| {
            let (start, until) = it.refusing?;
            let has_ended = it.has_stopped && it.place.0 >= start;
            let end = Moment { date: until, stamp: None };
            (!has_ended && it.goal_time < until).then(|| Gap::new(*id, it.goal_time, end))
        })
    }

    pub fn encode(&self) -> String {
        let stamps = Vec::from_iter(self.streams.values().map(|it| it.stamps));
        let bytes =
            postcard::to_stdvec(&(self, &self.timed_out, stamps)).expect("it has only numbers");
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    pub fn decode(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?;
        let (mut cursor, rest) = postcard::take_from_bytes::<Self>(&bytes).ok()?;
        let (timed_out, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let stamps: Vec<_> = postcard::from_bytes(rest).unwrap_or_default();
        cursor.streams.values_mut().zip(stamps).for_each(|(it, stamps)| it.stamps = stamps);
        Some(Self { timed_out, ..cursor })
    }
}

#[cfg(test)]
mod tests {
    use keyfall_proto::access_log::Refusing;

    use super::*;

    const ID: NodeId = NodeId(1);
    /// A start, a number, two times in minutes, and whether the gateway then stopped cleanly.
    type Segment = (u64, u32, u64, u64, bool);
    const WHOLE: [Segment; 5] = [
        (1, 0, 10, 20, false),
        (1, 1, 20, 30, true),
        (2, 0, 40, 50, true),
        (3, 0, 60, 70, false),
        (3, 1, 70, 80, false),
    ];

    fn at(minute: u64) -> Timestamp {
        Timestamp(minute * 60_000)
    }

    fn dated(minute: u64) -> Moment {
        Moment { date: at(minute), stamp: None }
    }

    fn extent((start, number, from, to, is_last): Segment) -> Extent {
        let id = LogSegmentId { gateway: ID, start: Start(start), number };
        Extent {
            id,
            batches: 1,
            from: at(from),
            to: at(to),
            is_last,
            lead: Duration::ZERO,
            stamps: None,
        }
    }

    fn gaps(segments: &[Segment], down_since: Option<u64>) -> Vec<(u64, u64)> {
        let (mut cursor, down_since) = (Cursor::new(), down_since.map(at));
        let life = GatewayLife {
            id: ID,
            joined: Some((Start(1), at(5))),
            latest_start: Start(3),
            down_since,
            refusing: None,
            down_stamp: None,
        };
        cursor.add(life, down_since.is_none().then(|| extent(WHOLE[4])), dated(1000));
        let mut gaps = Vec::new();
        for segment in segments {
            gaps.extend(cursor.cover(extent(*segment)));
            cursor = Cursor::decode(&cursor.encode()).unwrap();
        }
        gaps.into_iter()
            .chain(cursor.finish())
            .map(|Gap { from, to, .. }| (from.0.div_ceil(60_000), to.0 / 60_000))
            .collect()
    }

    #[test]
    fn every_set_of_missing_segments_lies_in_gaps_and_nothing_that_was_read_does() {
        for missing in 0..1 << WHOLE.len() {
            let is_missing = |place: usize| missing >> place & 1 == 1;
            let read =
                Vec::from_iter((0..WHOLE.len()).filter(|it| !is_missing(*it)).map(|it| WHOLE[it]));
            let gaps = gaps(&read, None);
            assert_eq!(gaps.is_empty(), missing == 0);
            for (place, (_, _, from, to, _)) in WHOLE.into_iter().enumerate() {
                let is_named = gaps.iter().any(|gap| gap.0 <= from && to <= gap.1);
                assert_eq!(is_named, is_missing(place), "{read:?}: {gaps:?}");
            }
        }
    }

    #[test]
    fn a_clock_that_went_back_hides_no_gap_and_makes_none() {
        let ahead = [(1, 0, 10, 900, false), (1, 1, 24, 25, false), (1, 2, 25, 30, true)];
        assert_eq!(gaps(&[&ahead, &WHOLE[2..]].concat(), None), []);
        let lacking_one = gaps(&[&[ahead[0], ahead[2]], &WHOLE[2..]].concat(), None);
        assert!(matches!(lacking_one[..], [(..=24, 25..)]), "{lacking_one:?}");
        let crashed_at_45 = gaps(&[&[(1, 0, 10, 45, false)], &WHOLE[2..]].concat(), None);
        assert!(matches!(crashed_at_45[..], [(..=45, 46..)]), "{crashed_at_45:?}");
        let died_before_75 = gaps(&WHOLE, Some(75));
        assert!(matches!(died_before_75[..], [(..=74, 80..)]), "{died_before_75:?}");
    }

    #[test]
    fn a_crashs_gap_begins_as_early_as_clocks_can_have_gone_back_unnoted() {
        let life = GatewayLife {
            id: ID,
            joined: Some((Start(1), at(5))),
            latest_start: Start(2),
            down_since: Some(at(900)),
            refusing: None,
            down_stamp: None,
        };
        let mut cursor = Cursor::new();
        cursor.add(life, None, dated(1000));
        assert_eq!(cursor.cover(extent((1, 0, 10, 100, false))), None);
        cursor = Cursor::decode(&cursor.encode()).unwrap();
        let gap = |from, to| Some(Gap::new(ID, at(from).minus(Duration::from_secs(30)), dated(to)));
        assert_eq!(cursor.cover(extent((2, 0, 200, 300, false))), gap(100, 200));
        assert_eq!(cursor.finish().next(), gap(300, 900));
    }

    #[test]
    fn a_crashs_gap_has_the_dates_from_before_and_after_a_step_back_that_nobody_saw() {
        let life = GatewayLife {
            id: ID,
            joined: Some((Start(1), at(5))),
            latest_start: Start(1),
            down_since: Some(at(101)),
            refusing: None,
            down_stamp: Some(at(1121)),
        };
        let mut cursor = Cursor::new();
        cursor.add(life, None, dated(1000));
        cursor
            .cover(Extent { stamps: Some((at(1010), at(1100))), ..extent((1, 0, 10, 100, false)) });
        let gap = Cursor::decode(&cursor.encode()).unwrap().finish().next().unwrap();
        assert_eq!((gap.from, gap.to), (at(80).minus(LEAST_CORRECTION), at(121)));
    }

    #[test]
    fn a_gateway_may_refuse_requests_unless_its_last_start_has_stopped_cleanly() {
        for (is_last, start, until, expected) in [
            (false, 1, None, Some(1000)),
            (false, 1, Some(90), Some(90)),
            (true, 1, None, None),
            (true, 2, None, Some(1000)),
        ] {
            let life = GatewayLife {
                id: ID,
                joined: Some((Start(1), at(5))),
                latest_start: Start(1),
                down_since: Some(at(85)),
                refusing: Some(Refusing { latest_start: Start(start), until: until.map(at) }),
                down_stamp: None,
            };
            let mut cursor = Cursor::new();
            cursor.add(life, None, dated(1000));
            cursor.cover(extent((1, 0, 10, 80, is_last)));
            assert_eq!(cursor.finish().count(), usize::from(!is_last));
            let expected = expected.map(|to| Gap::new(ID, at(85), dated(to)));
            assert_eq!(cursor.refusals().next(), expected);
        }
    }

    #[test]
    fn the_gap_of_a_gateway_that_died_ends_with_its_lease() {
        assert_eq!(gaps(&WHOLE, Some(85)), [(80, 85)]);
        assert_eq!(gaps(&[&WHOLE[..4], &[(3, 1, 70, 80, true)]].concat(), Some(85)), []);
    }
}
