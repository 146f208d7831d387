//! A survey reads only committed rows, so a write that was open meanwhile gives its own proof (rule 4).

use std::time::Duration;

use keyfall_proto::catalog::Span;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{Code, Survey};
use keyfall_types::{Backoff, Revision};
use tokio::time::{Instant, sleep};

use super::{CatalogError, Client, DEADLINE};
use crate::leader::find_lacking;

impl Client {
    /// Finds or mends each chunk on `safe` seats of its group, in a view that is at least `surveyed`, and
    /// returns that view.
    pub(super) async fn recheck(
        &self,
        chunks: &[ChunkRef],
        surveyed: Revision,
    ) -> Result<Revision, CatalogError> {
        // A job's survey begins only once no member has a copy under its keys. Before that, a copy
        // under a revoked key is as good as any other, and a later survey will see it.
        let (span, copies_needed) = (Span::everything(), Code::Copies.safe() as u8);
        let survey = Survey::new(span, copies_needed, true);
        let mut backoff = Backoff::between(Duration::from_millis(10), Duration::from_secs(1));
        let give_up_at = Instant::now() + DEADLINE;
        while Instant::now() < give_up_at {
            let revision = self.member.catch_up(surveyed).await.revision;
            let mut written_off = Default::default();
            if revision >= surveyed
                && find_lacking(&self.net, &self.member, &survey, chunks, &mut written_off)
                    .await
                    .is_empty()
                && written_off.is_empty()
            {
                return Ok(revision);
            }
            sleep(backoff.next_pause()).await;
        }
        Err(CatalogError::CopiesLost)
    }
}
