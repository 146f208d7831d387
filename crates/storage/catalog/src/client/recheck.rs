//! A survey reads only committed rows, so a write that was open meanwhile gives its own proof (rule 4).

use std::time::Duration;

use keyfall_proto::chunk::ChunkRef;
use keyfall_types::{Backoff, Revision};
use tokio::time::{Instant, sleep};

use super::{CatalogError, Client, DEADLINE};
use crate::leader::unsafe_to_commit;

impl Client {
    /// Finds or mends each chunk on enough seats of its group, in a view that is at least `surveyed`, and
    /// returns that view.
    pub(super) async fn recheck(
        &self,
        chunks: &[ChunkRef],
        surveyed: Revision,
    ) -> Result<Revision, CatalogError> {
        let mut backoff = Backoff::between(Duration::from_millis(10), Duration::from_secs(1));
        let give_up_at = Instant::now() + DEADLINE;
        let mut lacking = Vec::new();
        while Instant::now() < give_up_at {
            let revision = self.member.catch_up(surveyed).await.revision;
            if revision >= surveyed {
                lacking = unsafe_to_commit(&self.net, &self.member, chunks).await;
                if lacking.is_empty() {
                    return Ok(revision);
                }
            }
            sleep(backoff.next_pause()).await;
        }
        Err(CatalogError::CopiesLost(lacking))
    }
}
