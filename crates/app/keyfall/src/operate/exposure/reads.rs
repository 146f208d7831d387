//! Which object versions clients have read since a leak.

use std::collections::HashSet;

use anyhow::Result;
use keyfall_admin::bodies::ReadIds;
use keyfall_proto::access_log::version_digest;
use keyfall_proto::audit::AuditLine;
use keyfall_types::Timestamp;

use super::lines::Row;
use crate::client::{Api, escaped, tenant_path};
use crate::operate::audit;
use crate::operate::evidence::exists;

#[derive(Default)]
pub struct Reads {
    versions: Ids,
    /// The audit has the reads that used a revoked key, even where the access log has a gap.
    chunks: Ids,
}

#[derive(Default)]
struct Ids {
    all: HashSet<[u8; 16]>,
    /// These were read, but the clocks differ on whether that was after the leak.
    doubtful: HashSet<[u8; 16]>,
    has_gaps: bool,
}

impl Reads {
    /// `since` is `None` until the upgrade to format 5, when there is only the audit's listing.
    pub async fn find(api: &Api, tenant: &str, since: Option<Timestamp>) -> Result<Self> {
        let Self { mut versions, mut chunks } = Self::default();
        let has_log = if let Some(since) = since {
            let since = escaped(&since.to_string());
            let path = |kind| tenant_path(tenant, &format!("/reads/{kind}?since={since}"));
            let second = api.for_stream(1);
            let logged = async { exists(versions.fetch(&second, path("logged")).await) };
            tokio::try_join!(logged, chunks.fetch(api, path("audited")))?.0
        } else {
            let note = |entry: AuditLine| {
                chunks.all.extend(chunk_ids(&entry.chunks));
                Ok(())
            };
            audit::each_entry(api, Some(tenant), note).await?;
            false
        };
        // A deleted tenant has none either.
        versions.has_gaps |= !has_log;
        Ok(Self { versions, chunks })
    }

    /// For each row. `None` if no read is known, but one may be in a gap or have a wrong date.
    pub fn include(&self, rows: &[Row]) -> Vec<Option<bool>> {
        let mut reads = vec![(!self.versions.has_gaps).then_some(false); rows.len()];
        let digest = |row: &Row| version_digest(row.bucket, row.key, row.version_id, row.modified);
        self.versions.mark(&mut reads, rows.iter().map(digest).enumerate());
        let chunks = rows.iter().enumerate().flat_map(|(nth, row)| {
            chunk_ids(row.chunks.as_deref().unwrap_or_default()).map(move |id| (nth, id))
        });
        self.chunks.mark(&mut reads, chunks);
        reads
    }
}

impl Ids {
    fn mark(&self, reads: &mut [Option<bool>], ids: impl Iterator<Item = (usize, [u8; 16])>) {
        if self.all.is_empty() && self.doubtful.is_empty() {
            return;
        }
        // With nothing between them, the lookups wait for memory side by side.
        for (nth, id) in Vec::from_iter(ids) {
            if self.all.contains(&id) {
                reads[nth] = Some(true);
            } else if self.doubtful.contains(&id) {
                reads[nth] = None;
            }
        }
    }

    async fn fetch(&mut self, api: &Api, path: String) -> Result<()> {
        let mut next = Some(String::new());
        while let Some(cursor) = next {
            let page: ReadIds = api.get(&format!("{path}&cursor={cursor}")).await?;
            self.all.extend(page.ids.0.as_chunks::<16>().0);
            match page.only_doubtful {
                Some(ids) => self.doubtful.extend(ids.0.as_chunks::<16>().0),
                None => self.has_gaps |= page.has_gaps,
            }
            next = page.next;
        }
        Ok(())
    }
}

fn chunk_ids(names: &[impl AsRef<str>]) -> impl Iterator<Item = [u8; 16]> {
    names.iter().filter_map(|name| {
        let mut id = [0; 16];
        let digits: &[u8; 32] = name.as_ref().as_bytes().try_into().ok()?;
        hex_simd::decode(digits, hex_simd::Out::from_slice(&mut id)).ok()?;
        Some(id)
    })
}
