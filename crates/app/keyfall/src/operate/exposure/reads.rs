//! Which object versions clients have read since a leak.

use std::collections::HashSet;

use anyhow::Result;
use keyfall_proto::access_log::{AccessRecord, LoggedObject};
use keyfall_proto::audit::AuditLine;
use keyfall_proto::exposure::ExposedVersion;
use keyfall_types::{ChunkId, Timestamp};

use crate::client::Api;
use crate::operate::access_log::{self, Line};
use crate::operate::audit;
use crate::operate::evidence::exists;

#[derive(Default)]
pub struct Reads {
    /// Each with the time at which it was written.
    versions: HashSet<(LoggedObject, Timestamp)>,
    /// The audit has the reads that used a revoked key, even where the access log has a gap.
    chunks: HashSet<ChunkId>,
    pub has_gaps: bool,
}

impl Reads {
    /// `since` is `None` while the cluster keeps no access log.
    pub async fn find(api: &Api, tenant: &str, since: Option<Timestamp>) -> Result<Self> {
        let mut reads = Self { has_gaps: since.is_none(), ..Self::default() };
        let note_entry = |entry: AuditLine| {
            let chunks = entry.chunks.iter().filter(|_| Some(entry.time) >= since);
            reads.chunks.extend(chunks.filter_map(|id| id.parse::<ChunkId>().ok()));
            Ok(())
        };
        audit::each_entry(api, Some(tenant), note_entry).await?;
        let note_line = |line: Line<'_>| {
            match line {
                Line::Record(record) => reads.versions.extend(read_by(record).zip(record.modified)),
                Line::Gap { .. } => reads.has_gaps = true,
            }
            Ok(())
        };
        if since.is_some() {
            let search =
                access_log::Args { tenant: Some(tenant.into()), since, ..Default::default() };
            // A deleted tenant has no log.
            let has_log = exists(access_log::each_line(api, &search, note_line).await)?;
            reads.has_gaps |= !has_log;
        }
        Ok(reads)
    }

    /// `None` if no read is known, but one may be in a gap.
    pub fn include(&self, version: &ExposedVersion) -> Option<bool> {
        let (bucket, key) = (version.bucket.clone(), version.key.clone());
        let object = LoggedObject { bucket, key, version_id: Some(version.version_id.clone()) };
        let mut chunks = version.chunks.iter().flatten().filter_map(|id| id.parse().ok());
        let is_read = self.versions.contains(&(object, version.modified))
            || chunks.any(|id| self.chunks.contains(&id));
        (is_read || !self.has_gaps).then_some(is_read)
    }
}

fn read_by(record: &AccessRecord) -> Option<LoggedObject> {
    match record.operation.as_deref()? {
        "GetObject" if record.status < 300 => Some(LoggedObject {
            bucket: record.bucket.clone()?,
            key: record.key.clone()?,
            version_id: record.version_id.clone(),
        }),
        // One that failed, or whose client hung up, may have been made all the same.
        "CopyObject" | "UploadPartCopy" if !(300..499).contains(&record.status) => {
            record.objects.last().cloned()
        }
        _ => None,
    }
}
