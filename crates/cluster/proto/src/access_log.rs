//! The record of every S3 request, and the calls that read it.
//!
//! Each start of a gateway writes one stream, cut into segments that follow each other with no time in
//! between. So whatever is lost leaves a stretch of time that no segment covers. A clock that goes back
//! begins a new segment, so only their numbers give the segments' order.
//!
//! Dates are for people. Whether a read may have followed a leak also goes by their
//! [stamps](crate::view::ClusterView::stamp), which no wall clock moves.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_types::{NodeId, Start, TenantId, Timestamp, take_marked, to_marked};
use serde::{Deserialize, Serialize};

use crate::control::ControlResult;

/// Has the requests that name no access key of any tenant. No tenant has this id.
pub const NO_TENANT: TenantId = TenantId(0);

/// The outcome is not known, as when the client hung up first. Web servers use this number for that.
pub const NO_ANSWER: u16 = 499;

/// The status of a note that stands for refusals which have no records, from its `continues` to its
/// `time`. It has an empty access key if they named any. Readers show it as a gap.
pub const OMITTED: u16 = u16::MAX;

/// The status of a note that a copy is reading its source. Its one record follows at its end.
pub const COPYING: u16 = u16::MAX - 1;

/// The status of a note that stands for a tenant's records from its `continues` to its `time`, which
/// a holder has dropped for lack of space. Readers show it as a gap.
pub const DISPLACED: u16 = u16::MAX - 2;

/// If its leader's clock is further ahead of the storage nodes', control counts reads from their time
/// of a revocation. Gateways follow a leader that is up to twice as far ahead, so no read falls between.
pub const TOLERATED_LEAD: Duration = Duration::from_secs(2);

/// An idle gateway says so this often, so that the gap after its crash is no longer.
/// A running download gets a further record as often.
pub const HEARTBEAT: Duration = Duration::from_mins(1);

/// A gateway stops answering once it has had no lease for this long, unless all its holders still
/// store its records. So the gap of one that is cut off has an end.
pub const CUT_OFF_LIMIT: Duration = Duration::from_secs(75);

/// An order may take this long from its operator's clock to a key node's, and those clocks may drift.
const LEAK_MARGIN: Duration = Duration::from_secs(30);

/// How the id of each of the tenant's access keys begins.
pub fn access_key_prefix(tenant: TenantId) -> String {
    format!("KF{:08X}", tenant.0 >> 32)
}

/// A point in time by both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    pub date: Timestamp,
    /// `None` before format 8.
    pub stamp: Option<Timestamp>,
}

impl Moment {
    /// How far the wall clocks have surely gone back since `earlier`, if by more than they may differ.
    pub fn setback_since(self, earlier: Self) -> Option<Duration> {
        let (stamp, then) = self.stamp.zip(earlier.stamp)?;
        let due = earlier.date.plus(stamp.since(then)).minus(then.since(stamp));
        Some(due.since(self.date)).filter(|it| *it > TOLERATED_LEAD)
    }
}

/// From when on a list of exposed objects counts reads, by their stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeakStamps {
    /// Zero if the revocation came before format 8, and so before every stamp.
    pub revoked: Timestamp,
    /// Of the time that an operator gave for the leak.
    pub leaked: Option<Timestamp>,
}

impl LeakStamps {
    /// Whether `moment` may have followed the leak, which has the date `since`.
    ///
    /// A leak's own stamp is rough, so it counts only against a date that it shows to be early.
    pub fn may_precede(self, since: Timestamp, moment: Moment) -> bool {
        let is_misdated =
            moment.setback_since(Moment { date: since, stamp: self.leaked }).is_some();
        moment.date >= since
            || moment.stamp >= Some(if is_misdated { self.earliest() } else { self.revoked })
    }

    /// No lower stamp can be of a read that counts.
    pub fn earliest(self) -> Timestamp {
        self.leaked.map_or(self.revoked, |leak| leak.minus(LEAK_MARGIN).min(self.revoked))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRecord {
    /// When the answer began, by the clock that most storage nodes share.
    pub time: Timestamp,
    pub request_id: String,
    /// As the request names it, whether or not its signature holds.
    pub access_key: Option<String>,
    pub address: Option<IpAddr>,
    /// `None` if the request was refused before that was known, and its method does not say.
    pub operation: Option<String>,
    pub bucket: Option<String>,
    pub key: Option<String>,
    pub version_id: Option<String>,
    pub status: u16,
    /// Of the request's body, or for a GET of the answer's.
    pub bytes: u64,
    /// Of the version that was read or copied. It tells versions apart whose id is `null`.
    pub modified: Option<Timestamp>,
    /// A copy's source, or what a bulk delete names.
    pub objects: Vec<LoggedObject>,
    /// Marks a further record of a download that still ran at `time`, with the time of the one before.
    #[serde(default, with = "keyfall_types::since_v6")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v6")]
    pub continues: Option<Timestamp>,
    /// Of the same moment as `time`.
    #[serde(default, with = "keyfall_types::since_v8")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v8")]
    pub stamp: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedObject {
    pub bucket: String,
    pub key: String,
    pub version_id: Option<String>,
    /// In a bulk delete, the status that a delete of this key alone would have got.
    #[serde(default, with = "keyfall_types::since_v6")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v6")]
    pub status: Option<u16>,
}

/// Stands for an object version where millions are sent or kept.
pub fn version_digest(bucket: &str, key: &str, version_id: &str, modified: Timestamp) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    for text in [bucket, key, version_id] {
        hasher.update(&(text.len() as u32).to_le_bytes()).update(text.as_bytes());
    }
    let hash = hasher.update(&modified.as_shown().0.to_le_bytes()).finalize();
    std::array::from_fn(|nth| hash.as_bytes()[nth])
}

impl AccessRecord {
    /// The [`version_digest`] of what this request read or copied.
    pub fn version_read(&self) -> Option<[u8; 16]> {
        let (bucket, key, version_id) = match self.operation.as_deref()? {
            "GetObject" if self.status < 300 => {
                (self.bucket.as_ref()?, self.key.as_ref()?, &self.version_id)
            }
            // One that failed, or whose client hung up, may have been made all the same.
            "CopyObject" | "UploadPartCopy" if !(300..499).contains(&self.status) => {
                self.objects.last().map(|it| (&it.bucket, &it.key, &it.version_id))?
            }
            _ => return None,
        };
        Some(version_digest(bucket, key, version_id.as_ref()?, self.modified?))
    }

    pub fn moment(&self) -> Moment {
        Moment { date: self.time, stamp: self.stamp }
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(to_marked(self));
    }

    /// Each record with its bytes. It ends after the first that does not decode.
    pub fn all_in(mut bytes: &[u8]) -> impl Iterator<Item = postcard::Result<(Self, &[u8])>> {
        std::iter::from_fn(move || {
            let all = Some(std::mem::take(&mut bytes)).filter(|all| !all.is_empty())?;
            Some(take_marked(all).map(|(record, rest)| {
                bytes = rest;
                (record, &all[..all.len() - rest.len()])
            }))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogSegmentId {
    pub gateway: NodeId,
    pub start: Start,
    /// Counts from zero in each start.
    pub number: u32,
}

/// How much of a segment a copy has. Every copy has the segment's first batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub id: LogSegmentId,
    pub batches: u32,
    /// It has every request that its gateway answered between these two times.
    pub from: Timestamp,
    pub to: Timestamp,
    /// The gateway stopped cleanly after it.
    pub is_last: bool,
    /// Only release 0.3.0 sets this. No reader uses it, but it is part of a closed file's name.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub lead: Duration,
    /// That of `from`, and the highest in it.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub stamps: Option<(Timestamp, Timestamp)>,
}

impl Extent {
    pub fn beginning(&self) -> Moment {
        Moment { date: self.from, stamp: self.stamps.map(|it| it.0) }
    }

    pub fn end(&self) -> Moment {
        Moment { date: self.to, stamp: self.stamps.map(|it| it.1) }
    }

    /// Its place in a listing, which has each gateway's segments `in_sequence`, or else all by date.
    pub fn rank(&self, in_sequence: bool) -> (Timestamp, LogSegmentId) {
        (if in_sequence { Timestamp(0) } else { self.from }, self.id)
    }
}

/// Includes both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub since: Timestamp,
    pub until: Timestamp,
    /// It also has everything from this stamp on, whatever its date.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub or_stamped_since: Option<Timestamp>,
}

impl Window {
    pub const fn between(since: Timestamp, until: Timestamp) -> Self {
        Self { since, until, or_stamped_since: None }
    }

    /// Whether it has any of the time from the date `from` to `end`.
    pub fn meets(self, from: Timestamp, end: Moment) -> bool {
        self.overlaps(from, end.date) || self.has_stamp(end.stamp)
    }

    fn has_stamp(self, stamp: Option<Timestamp>) -> bool {
        self.or_stamped_since.is_some() && stamp >= self.or_stamped_since
    }

    pub fn overlaps(self, from: Timestamp, to: Timestamp) -> bool {
        self.since <= to && from <= self.until
    }

    /// Where this window's records can lie. A download that runs as it begins may get its next
    /// record only after a heartbeat, and a slow batch.
    pub fn searched(self) -> Self {
        Self { until: self.until.max(self.since.plus(HEARTBEAT + HEARTBEAT / 4)), ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccessFilter {
    pub tenant: TenantId,
    /// How the ids of the tenant's revoked access keys begin. Their requests are kept under [`NO_TENANT`].
    pub former_keys: Vec<String>,
    pub window: Window,
    pub access_key: Option<String>,
    pub bucket: Option<String>,
    pub prefix: Option<String>,
    /// A holder that finds more answers [`TOO_MUCH`].
    #[serde(default, with = "keyfall_types::since_v6")]
    pub most_bytes: Option<u64>,
}

pub const TOO_MUCH: &str = "the segment has more than was asked for";

impl AccessFilter {
    /// `owner` is the tenant that the record is kept under.
    pub fn admits(&self, owner: TenantId, record: &AccessRecord) -> bool {
        if matches!(record.status, OMITTED | DISPLACED) {
            let from = record.continues.unwrap_or(record.time);
            return (owner == self.tenant || record.access_key.is_some())
                && self.window.searched().meets(from, record.moment());
        }
        let fits = |(bucket, key): (Option<&String>, Option<&String>)| {
            self.bucket.as_ref().is_none_or(|wanted| bucket == Some(wanted))
                && self.prefix.as_ref().is_none_or(|it| key.is_some_and(|key| key.starts_with(it)))
        };
        let others = record.objects.iter().map(|it| (Some(&it.bucket), Some(&it.key)));
        let is_former = |id: &String| self.former_keys.iter().any(|start| id.starts_with(start));
        // Of a download's records, only the first in the window is listed.
        let has_date = record.continues.is_none_or(|earlier| earlier < self.window.since)
            && self.window.overlaps(record.continues.unwrap_or(record.time), record.time);
        (owner == self.tenant || record.access_key.iter().any(is_former))
            && (has_date || self.window.has_stamp(record.stamp))
            && (self.access_key.is_none() || self.access_key == record.access_key)
            && others.chain([(record.bucket.as_ref(), record.key.as_ref())]).any(fits)
    }
}

/// Has a gateway store what it has answered so far. Replies with how far its stream then goes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlushAccessLog;

/// The first of a node's copies after a rank. Beside those in the window, it lists each that begins or
/// ends a stream, since those show that a gateway was not serving, and those around a step back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLogSegments {
    pub after: Option<(Timestamp, LogSegmentId)>,
    pub window: Window,
    pub limit: u32,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub in_sequence: bool,
}

/// Replies with what the copy covers, and its records that pass the filter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLogSegment(pub LogSegmentId, pub AccessFilter);

/// What only control knows of a tenant's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogBounds(pub TenantId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogBounds {
    /// Every storage node that has ever started, evicted ones too.
    pub gateways: Vec<GatewayLife>,
    pub former_keys: Vec<String>,
    /// From when on each of its lists of exposed objects counts reads.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub leaks: Vec<(Timestamp, LeakStamps)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GatewayLife {
    pub id: NodeId,
    /// Its first start and the time of that, if control knows them.
    pub joined: Option<(Start, Timestamp)>,
    /// The last in which it may have served.
    pub latest_start: Start,
    /// If it is down or evicted, it has served nothing since.
    pub down_since: Option<Timestamp>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub refusing: Option<Refusing>,
    /// That of `down_since`.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub down_stamp: Option<Timestamp>,
}

/// A gateway that is cut off or evicted still refuses requests, and cannot store their records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusing {
    pub latest_start: Start,
    /// `None` if that may still go on.
    pub until: Option<Timestamp>,
}

requests! {
    FlushAccessLog => Option<Extent>, "access-log.flush", Background, [Key];
    ListLogSegments => Vec<Extent>, "access-log.list", Background, [Key];
    ReadLogSegment => Result<(Extent, Bytes), String>, "access-log.read", Background, [Key];
    GetLogBounds => ControlResult<LogBounds>, "operator.log-bounds", Background, [Key];
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds from the leak's date and stamp. The revocation came 100 s after the leak.
    fn counts(date: i64, stamp: i64) -> bool {
        let at = |base: u64, offset| Timestamp(base.strict_add_signed(offset));
        let leak = LeakStamps { revoked: at(500_000, 100_000), leaked: Some(at(500_000, 0)) };
        let read = Moment { date: at(900_000, date), stamp: Some(at(500_000, stamp)) };
        leak.may_precede(at(900_000, 0), read)
    }

    #[test]
    fn a_read_before_the_leaks_date_counts_only_if_its_stamp_says_otherwise() {
        assert!(counts(0, -400_000));
        assert!(!counts(-1, -1) && !counts(-1, 1000), "the clocks agree");
        assert!(counts(-20_000, 0) && counts(-20_000, -5000), "the leak's stamp may be late");
        assert!(!counts(-400_000, -60_000));
        assert!(counts(-1, 100_000));
    }
}
