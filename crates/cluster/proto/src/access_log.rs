//! The record of every S3 request, and the calls that read it.
//!
//! Each start of a gateway writes one stream, cut into segments that follow each other with no time in
//! between. So whatever is lost leaves a stretch of time that no segment covers. A clock that goes back
//! begins a new segment, so only their numbers give the segments' order.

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

/// How the id of each of the tenant's access keys begins.
pub fn access_key_prefix(tenant: TenantId) -> String {
    format!("KF{:08X}", tenant.0 >> 32)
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

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        // Few records have a field that version 1 lacks, and only those take a buffer of their own.
        if postcard::to_io(self, &mut *bytes).is_err() {
            bytes.truncate(start);
            bytes.extend(to_marked(self));
        }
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
}

impl Extent {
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
}

impl Window {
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
                && self.window.searched().overlaps(from, record.time);
        }
        let fits = |(bucket, key): (Option<&String>, Option<&String>)| {
            self.bucket.as_ref().is_none_or(|wanted| bucket == Some(wanted))
                && self.prefix.as_ref().is_none_or(|it| key.is_some_and(|key| key.starts_with(it)))
        };
        let others = record.objects.iter().map(|it| (Some(&it.bucket), Some(&it.key)));
        let is_former = |id: &String| self.former_keys.iter().any(|start| id.starts_with(start));
        (owner == self.tenant || record.access_key.iter().any(is_former))
            // Of a download's records, only the first in the window is listed.
            && record.continues.is_none_or(|earlier| earlier < self.window.since)
            && self.window.overlaps(record.continues.unwrap_or(record.time), record.time)
            && (self.access_key.is_none() || self.access_key == record.access_key)
            && others.chain([(record.bucket.as_ref(), record.key.as_ref())]).any(fits)
    }
}

/// Has a gateway store what it has answered so far. Replies with how far its stream then goes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlushAccessLog;

/// The first of a node's copies after a rank. Beside those in the window, it lists each that begins or
/// ends a stream, since those show that a gateway was not serving, and each at which a clock went back.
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
