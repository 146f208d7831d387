//! Chooses which segments to rewrite together. No I/O and no clock.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use keyfall_disk::BLOCK_BYTES;
use keyfall_store::{MAX_SEGMENT_COPIES, Phase, SegmentInfo, SegmentKey};
use keyfall_types::KeyVersion;
use tokio::time::Instant;

/// A run shares its key calls, so it takes steps until it has this many copies.
const RUN_COPIES: u64 = 768;
const MAX_RUN_STEPS: usize = 8;
/// Bounds the files that one step opens and unlinks.
const MAX_STEP_SOURCES: usize = 128;
/// Small segments are merged once this many are of about one size.
const MERGE_FAN_IN: usize = 8;
/// What a hard disk reads in about the time of a seek.
const LEAST_BYTES_IN_ORDER: u64 = 1 << 20;
/// For less than this, no open segment is sealed early.
const LEAST_FREED_BYTES: u64 = 32 << 10;

/// Segments whose live copies fit one new segment.
pub type Step = Vec<SegmentInfo>;

/// The versions whose last run got no keys, and when. One key that is lost fails a whole run, so
/// each of these has runs of its own, after the others.
#[derive(Clone, Default)]
pub struct LackedKeys(pub BTreeMap<KeyVersion, Instant>);

impl LackedKeys {
    fn rank(&self, segment: &SegmentInfo) -> Option<(Instant, KeyVersion)> {
        let version = segment.name.key.version;
        Some((*self.0.get(&version)?, version))
    }
}

/// Cuts `segments` into steps, in order.
fn steps(
    segments: impl IntoIterator<Item = SegmentInfo>,
    segment_bytes: u64,
) -> impl Iterator<Item = Step> {
    let mut segments = segments.into_iter().peekable();
    std::iter::from_fn(move || {
        let first = segments.next()?;
        let (mut bytes, mut copies, mut step) = (first.live_bytes, first.live_copies, vec![first]);
        while let Some(next) = segments.next_if(|next| {
            step.len() < MAX_STEP_SOURCES
                && bytes + next.live_bytes <= segment_bytes
                && copies + next.live_copies <= MAX_SEGMENT_COPIES as u64
        }) {
            (bytes, copies) = (bytes + next.live_bytes, copies + next.live_copies);
            step.push(next);
        }
        Some(step)
    })
}

/// Empty segments go first, as they free space at no cost. Then the most read for their size, as
/// each read of a copy under a revoked key costs an audited call.
pub fn sweep_order(mut segments: Vec<SegmentInfo>, lacked: &LackedKeys) -> VecDeque<SegmentInfo> {
    let heat = |s: &SegmentInfo| (s.reads << 20).checked_div(s.live_bytes.div_ceil(1024));
    segments.sort_by_cached_key(|s| (lacked.rank(s), heat(s).map(Reverse), s.name.id));
    segments.into()
}

/// Takes the sweep's next steps off the front.
pub fn next_run(
    segments: &mut VecDeque<SegmentInfo>,
    segment_bytes: u64,
    lacked: &LackedKeys,
) -> Vec<Step> {
    let (mut copies, rank) = (0, segments.front().and_then(|first| lacked.rank(first)));
    let alike = segments.iter().copied().take_while(|segment| lacked.rank(segment) == rank);
    let wanted = steps(alike, segment_bytes).take(MAX_RUN_STEPS).take_while(|step| {
        let is_short = copies < RUN_COPIES;
        copies += step.iter().map(|segment| segment.live_copies).sum::<u64>();
        is_short
    });
    let run: Vec<_> = wanted.collect();
    segments.drain(..run.iter().map(Vec::len).sum::<usize>());
    run
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Compaction {
    /// Open segments with much dead space, and might otherwise stay open for long.
    pub seal: Vec<SegmentKey>,
    /// Each under one key.
    pub steps: Vec<Step>,
}

/// How full the disk is.
#[derive(Clone, Copy)]
pub struct Fullness {
    pub stored_bytes: u64,
    /// Above the headroom.
    pub spare_bytes: u64,
    /// The largest output that fits.
    pub part_bytes: u64,
}

impl Fullness {
    /// The share of a segment that may be dead: a third, or the disk's spare share if that is less.
    fn dead_share(self, segment: &SegmentInfo) -> f64 {
        // Up to an eighth of a fresh segment is padding, which is not worth rewriting a whole disk for.
        let least = if segment.dead_copies > 0 { 1.0 / 64.0 } else { 1.0 / 8.0 };
        let spare = self.spare_bytes as f64 / (self.spare_bytes + self.stored_bytes).max(1) as f64;
        spare.clamp(least, 1.0 / 3.0)
    }
}

/// On a disk that is nearly full, those of `segments` that have dead space worth punching out.
pub fn to_punch(segments: &[SegmentInfo], segment_bytes: u64, fullness: Fullness) -> Step {
    let is_tight = fullness.spare_bytes < 4 * segment_bytes;
    let is_worth_it = |s: &SegmentInfo| s.dead_bytes() > s.hole_bytes + s.file_bytes / 16;
    segments.iter().copied().filter(|s| is_tight && is_worth_it(s)).collect()
}

/// Padding alone must not seal the segment of a key that gets few writes. Deleted copies may, since
/// `delete_grace` has to pass before the key's next segment has any.
fn is_worth_sealing(open: &SegmentInfo, segment_bytes: u64) -> bool {
    let most_padding_bytes = open.live_copies * BLOCK_BYTES as u64;
    open.dead_bytes() > segment_bytes / 64
        || open.dead_copies > 0 && open.dead_bytes() > most_padding_bytes + LEAST_FREED_BYTES
}

/// Keeps sealed segments at least two thirds live, more on a full disk, and the small ones of a key few.
pub fn compaction(
    segments: Vec<SegmentInfo>,
    segment_bytes: u64,
    fullness: Fullness,
) -> Compaction {
    let mut plan = Compaction::default();
    let mut wasteful = BTreeMap::<SegmentKey, Step>::new();
    let mut small = BTreeMap::<(SegmentKey, u32), Step>::new();
    for segment in segments {
        let (key, dead) = (segment.name.key, segment.dead_bytes());
        let dead_allowed = fullness.dead_share(&segment) * segment.file_bytes as f64;
        let is_small = segment.live_bytes < segment_bytes / 4
            && segment.live_copies < MAX_SEGMENT_COPIES as u64 / 4;
        match segment.phase {
            Phase::Open
                if dead as f64 > 1.5 * dead_allowed
                    && is_worth_sealing(&segment, segment_bytes) =>
            {
                plan.seal.push(key);
            }
            Phase::Sealed if segment.live_copies == 0 || dead as f64 > dead_allowed => {
                wasteful.entry(key).or_default().push(segment);
            }
            Phase::Sealed if is_small => {
                let tier = segment.live_bytes.ilog(MERGE_FAN_IN as u64);
                small.entry((key, tier)).or_default().push(segment);
            }
            _ => {}
        }
    }
    // The emptiest first: they free the most for the least, which matters on a full disk.
    wasteful.values_mut().for_each(|segments| segments.sort_by_key(|s| s.live_bytes));
    plan.steps.extend(wasteful.into_values().flat_map(|all| steps(all, segment_bytes)));
    let crowded = small.into_values().filter(|tier| tier.len() >= MERGE_FAN_IN);
    // A merge that went in parts would make as many small segments again.
    let merged_bytes = segment_bytes.min(fullness.part_bytes);
    plan.steps.extend(crowded.flat_map(|tier| steps(tier, merged_bytes)).filter(|s| s.len() > 1));
    plan
}

/// Rewrites the segments whose names and digests are in the clear, a key's small ones together.
pub fn hiding(segments: &[SegmentInfo], segment_bytes: u64) -> Compaction {
    let (mut plan, mut by_key) = (Compaction::default(), BTreeMap::<SegmentKey, Step>::new());
    for segment in segments.iter().filter(|segment| segment.name.hidden_by.is_none()) {
        match segment.phase {
            Phase::Open => plan.seal.push(segment.name.key),
            Phase::Sealed => by_key.entry(segment.name.key).or_default().push(*segment),
            Phase::Claimed | Phase::Unread => {}
        }
    }
    plan.steps.extend(by_key.into_values().flat_map(|all| steps(all, segment_bytes)));
    plan
}

/// The segments in which a hard disk would seek more than it reads, to copy a group. Smaller ones
/// are sorted when they are merged.
pub fn to_sort(segments: &[SegmentInfo], segment_bytes: u64) -> Vec<Step> {
    let is_mixed = |s: &&SegmentInfo| {
        s.phase == Phase::Sealed
            && s.live_bytes >= segment_bytes / 4
            && s.descents * LEAST_BYTES_IN_ORDER > s.file_bytes
    };
    segments.iter().filter(is_mixed).map(|segment| vec![*segment]).collect()
}

#[cfg(test)]
mod tests {
    use keyfall_store::{SegmentId, SegmentName};
    use keyfall_types::TenantId;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn segment(id: u64, live_mib: u64, file_mib: u64, reads: u64) -> SegmentInfo {
        let key = SegmentKey { tenant: TenantId(1), version: KeyVersion(1) };
        SegmentInfo {
            name: SegmentName { id: SegmentId(id), key, fingerprint: None, hidden_by: None },
            phase: Phase::Sealed,
            file_bytes: file_mib * MIB,
            live_bytes: live_mib * MIB,
            live_copies: live_mib * 8,
            reads,
            dead_copies: (file_mib - live_mib) * 8,
            hole_bytes: 0,
            descents: 0,
        }
    }

    fn ids(steps: &[Step]) -> Vec<Vec<u64>> {
        steps.iter().map(|step| step.iter().map(|segment| segment.name.id.0).collect()).collect()
    }

    #[test]
    fn a_sweep_takes_empty_segments_first_and_then_the_most_read() {
        let segments = [(1, 64, 0), (2, 64, 90), (3, 8, 20), (4, 0, 0), (5, 64, 5)];
        let segments = segments.map(|(id, live, reads)| segment(id, live, 64, reads));
        let lacked = LackedKeys::default();
        assert_eq!(
            ids(&next_run(&mut sweep_order(segments.into(), &lacked), 64 * MIB, &lacked)),
            [vec![4, 3], vec![2], vec![5]]
        );
    }

    #[test]
    fn a_version_that_lacked_keys_is_swept_apart_and_after_the_others() {
        let segments = [1, 2, 3, 4, 1].into_iter().zip(0..).map(|(version, id)| {
            let mut segment = segment(id, 1, 1, 0);
            segment.name.key.version = KeyVersion(version);
            segment
        });
        let earlier = Instant::now();
        let later = earlier + std::time::Duration::from_secs(1);
        let lacked = LackedKeys([(KeyVersion(1), later), (KeyVersion(2), earlier)].into());
        let mut left = sweep_order(segments.collect(), &lacked);
        let runs = [(); 3].map(|()| ids(&next_run(&mut left, 64 * MIB, &lacked)).concat());
        assert_eq!(runs, [vec![2, 3], vec![1], vec![0, 4]]);
    }

    #[test]
    fn a_small_open_segment_is_sealed_for_deleted_copies_and_not_for_padding() {
        let ample = Fullness { stored_bytes: MIB, spare_bytes: 200 * MIB, part_bytes: u64::MAX };
        let is_sealed = |live_copies, dead_copies| {
            let (phase, file_bytes, live_bytes) = (Phase::Open, 400_000, live_copies * 100);
            let open = SegmentInfo {
                phase,
                file_bytes,
                live_bytes,
                live_copies,
                dead_copies,
                ..segment(1, 0, 0, 0)
            };
            !compaction(vec![open], 64 * MIB, ample).seal.is_empty()
        };
        assert!(is_sealed(0, 4) && is_sealed(3, 1));
        assert!(!is_sealed(98, 0) && !is_sealed(97, 1));
    }

    #[test]
    fn compaction_takes_the_wasteful_and_crowds_of_small_segments() {
        let mut segments = vec![segment(1, 60, 64, 0), segment(2, 30, 64, 0), segment(3, 9, 64, 0)];
        segments.extend((10..17).map(|id| segment(id, 1, 1, 0)));
        let ample =
            Fullness { stored_bytes: 200 * MIB, spare_bytes: 200 * MIB, part_bytes: u64::MAX };
        assert_eq!(ids(&compaction(segments.clone(), 64 * MIB, ample).steps), [[3, 2]]);
        segments.push(segment(17, 1, 1, 0));
        assert_eq!(
            ids(&compaction(segments, 64 * MIB, ample).steps),
            [vec![3, 2], (10..18).collect()]
        );
    }
}
