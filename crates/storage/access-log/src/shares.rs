//! A holder whose log is too large drops the oldest records of the tenants that take the most of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_disk::BLOCK_BYTES;
use keyfall_proto::access_log::{LogSegmentId, NO_TENANT};
use keyfall_proto::usage::USAGE_SECTION;
use keyfall_types::TenantId;
use tokio::time::sleep;

use crate::file::Entry;
use crate::holder::Holder;
use crate::upkeep::PAUSE;

/// A tenant is heavy in a file, or in the log, if it takes over one part in this many. So a holder
/// remembers few sizes for each file, and rewrites a file only if that frees much of it.
const PARTS: u64 = 16;
/// These two keep a round of upkeep short.
const WEIGHED_PER_ROUND: usize = 1024;
const THINNED_PER_ROUND: usize = 200;

/// The heavy tenants of each closed file, by its id and size, with the bytes of their records.
#[derive(Default)]
pub struct Shares(BTreeMap<(LogSegmentId, u64), Vec<(TenantId, u32)>>);

impl Shares {
    /// Returns whether the log may yet come within `most_bytes` with no loss of whole files.
    pub async fn thin(&mut self, holder: &Arc<Holder>, most_bytes: u64) -> bool {
        let files = holder.closed_by_age();
        let excess = files.iter().map(Entry::bytes_taken).sum::<u64>().saturating_sub(most_bytes);
        if excess == 0 {
            return false;
        } else if !self.weigh(holder, &files).await {
            return true;
        }
        let doomed = self.doomed(&files, excess, most_bytes);
        for &(id, tenant) in &doomed {
            let dropped = holder.in_turn(move |holder| holder.drop_records(id, tenant)).await;
            match dropped {
                Ok(()) => sleep(PAUSE).await,
                // The next round passes over a damaged file.
                Err(_) if holder.is_damaged(id) => self.0.retain(|(file, _), _| *file != id),
                Err(error) => {
                    tracing::debug!(%error, "cannot rewrite a file of the access log");
                    return false;
                }
            }
        }
        !doomed.is_empty()
    }

    /// Returns whether it knows all of `files`.
    async fn weigh(&mut self, holder: &Arc<Holder>, files: &[Entry]) -> bool {
        let (mut earlier, mut unknown) = (std::mem::take(&mut self.0), Vec::new());
        for key in files.iter().map(|it| (it.extent.id, it.bytes)) {
            match earlier.remove(&key) {
                Some(heavy) => _ = self.0.insert(key, heavy),
                None => unknown.push(key),
            }
        }
        for &(id, bytes) in unknown.iter().take(WEIGHED_PER_ROUND) {
            let sizes = holder.in_turn(move |holder| holder.section_sizes(id)).await;
            let least = (bytes / PARTS).max(BLOCK_BYTES as u64);
            // Every tenant may need the strangers' records, and their allowances bound them.
            // The counts of usage are every tenant's too.
            let is_heavy = |it: &(TenantId, u32)| {
                ![NO_TENANT, USAGE_SECTION].contains(&it.0) && u64::from(it.1) >= least
            };
            self.0.insert((id, bytes), sizes.into_iter().flatten().filter(is_heavy).collect());
        }
        unknown.len() <= WEIGHED_PER_ROUND
    }

    /// Each is the oldest that remains of the tenant that then takes the most.
    fn doomed(
        &self,
        files: &[Entry],
        excess: u64,
        most_bytes: u64,
    ) -> Vec<(LogSegmentId, TenantId)> {
        let mut tenants = BTreeMap::<_, (u64, Vec<_>)>::new();
        for file in files.iter().rev() {
            for &(tenant, bytes) in &self.0[&(file.extent.id, file.bytes)] {
                let (total, sections) = tenants.entry(tenant).or_default();
                *total += u64::from(bytes);
                sections.push((file.extent.id, u64::from(bytes)));
            }
        }
        let (mut doomed, mut freed) = (Vec::new(), 0);
        while freed < excess
            && doomed.len() < THINNED_PER_ROUND
            && let Some((tenant, (total, sections))) = tenants.iter_mut().max_by_key(|it| it.1.0)
            && *total > most_bytes / PARTS
            && let Some((id, bytes)) = sections.pop()
        {
            (*total, freed) = (*total - bytes, freed + bytes);
            doomed.push((id, *tenant));
        }
        doomed
    }
}
