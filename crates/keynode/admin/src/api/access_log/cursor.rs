//! How far a reading of the access log has come, and what it has found to be missing.
//!
//! Gaps follow from the segments that were really read. So a holder that fails in the middle of a
//! reading can add a gap, but never hide one.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keyfall_proto::access_log::{Extent, GatewayLife, LogSegmentId, Window};
use keyfall_types::{NodeId, Start, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Cursor {
    pub after: Option<(Timestamp, LogSegmentId)>,
    streams: BTreeMap<NodeId, Progress>,
}

/// Through one gateway's streams.
#[derive(Serialize, Deserialize)]
struct Progress {
    start: Start,
    covered_to: Timestamp,
    /// It served nothing from then until its next start.
    has_stopped: bool,
    /// Where the reading must come to, as of when it began.
    goal: (Start, Timestamp),
    /// The gateway has named that time itself, so it is by the same clock as its segments.
    has_flushed: bool,
}

/// The log may lack requests that this gateway answered between these times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap(pub NodeId, pub Timestamp, pub Timestamp);

impl Cursor {
    pub fn add(&mut self, life: GatewayLife, flushed: Option<Extent>, now: Timestamp) {
        let (first, joined_at) = life.joined.unwrap_or_default();
        let unheard = (life.latest_start, life.down_since.unwrap_or(now));
        let progress = Progress {
            start: Start(first.0.saturating_sub(1)),
            covered_to: joined_at,
            has_stopped: life.joined.is_some(),
            goal: flushed.map_or(unheard, |extent| (extent.id.start, extent.to)),
            has_flushed: flushed.is_some(),
        };
        self.streams.insert(life.id, progress);
    }

    /// Ends `asked` where the reading began, or a busy cluster's would never end.
    pub fn bound(&self, asked: Window) -> Window {
        let began = self.streams.values().map(|it| it.goal.1).max().unwrap_or_default();
        Window { until: asked.until.min(began), ..asked }
    }

    /// Takes the next segment that was read. Returns the gap before it.
    pub fn cover(&mut self, Extent { id, from, to, is_last, .. }: Extent) -> Option<Gap> {
        let stream = self.streams.get_mut(&id.gateway)?;
        let follows = match id.start == stream.start {
            true => from <= stream.covered_to,
            false => stream.has_stopped && id.start == stream.start.next() && id.number == 0,
        };
        let gap = Gap(id.gateway, stream.covered_to.min(from), stream.covered_to.max(from));
        let covered_to = if id.start == stream.start { stream.covered_to.max(to) } else { to };
        (stream.start, stream.covered_to, stream.has_stopped) = (id.start, covered_to, is_last);
        (!follows).then_some(gap)
    }

    /// The gaps after each gateway's last segment.
    pub fn finish(&self) -> impl Iterator<Item = Gap> {
        self.streams.iter().filter_map(|(id, it)| {
            let is_whole = it.has_stopped && it.start >= it.goal.0
                || it.has_flushed && (it.start, it.covered_to) >= it.goal;
            (!is_whole).then_some(Gap(*id, it.covered_to, it.covered_to.max(it.goal.1)))
        })
    }

    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("it has only numbers"))
    }

    pub fn decode(text: &str) -> Option<Self> {
        postcard::from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: NodeId = NodeId(1);
    /// A start, a number, two times, and whether the gateway then stopped cleanly.
    type Segment = (u64, u32, u64, u64, bool);
    const WHOLE: [Segment; 5] = [
        (1, 0, 10, 20, false),
        (1, 1, 20, 30, true),
        (2, 0, 40, 50, true),
        (3, 0, 60, 70, false),
        (3, 1, 70, 80, false),
    ];

    fn extent((start, number, from, to, is_last): Segment) -> Extent {
        let id = LogSegmentId { gateway: ID, start: Start(start), number };
        Extent { id, batches: 1, from: Timestamp(from), to: Timestamp(to), is_last }
    }

    fn gaps(segments: &[Segment], down_since: Option<u64>) -> Vec<(u64, u64)> {
        let (mut cursor, down_since) = (Cursor::default(), down_since.map(Timestamp));
        let life = GatewayLife {
            id: ID,
            joined: Some((Start(1), Timestamp(5))),
            latest_start: Start(3),
            down_since,
        };
        cursor.add(life, down_since.is_none().then(|| extent(WHOLE[4])), Timestamp(1000));
        let mut gaps = Vec::new();
        for segment in segments {
            gaps.extend(cursor.cover(extent(*segment)));
            cursor = Cursor::decode(&cursor.encode()).unwrap();
        }
        gaps.into_iter().chain(cursor.finish()).map(|Gap(_, from, to)| (from.0, to.0)).collect()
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
    fn the_gap_of_a_gateway_that_died_ends_with_its_lease() {
        assert_eq!(gaps(&WHOLE, Some(85)), [(80, 85)]);
        assert_eq!(gaps(&[&WHOLE[..4], &[(3, 1, 70, 80, true)]].concat(), Some(85)), []);
    }
}
