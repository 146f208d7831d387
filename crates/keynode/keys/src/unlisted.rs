//! Keeps clients' reads under a revoked key going while the audit cannot be written.
//!
//! Control then records that such reads happen, in one entry for many. Sweeps and repairs wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use keyfall_audit::Audit;
use keyfall_member::Member;
use keyfall_proto::control::ControlResult;
use keyfall_proto::keys::{AllowUnlistedReads, KeyError};
use keyfall_types::{KeyVersion, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

type Key = (TenantId, KeyVersion);
/// When this node asked for it. Reads wait at the lock for one question to control.
type Leave = Arc<tokio::sync::Mutex<Option<Instant>>>;

pub struct ReadAudit {
    audit: Audit,
    member: Member,
    leaves: Mutex<BTreeMap<Key, Leave>>,
}

impl ReadAudit {
    pub fn new(audit: Audit, member: Member) -> Self {
        Self { audit, member, leaves: Mutex::default() }
    }

    /// Succeeds once `listing` does, or else control has recorded that reads under `keys` go unlisted.
    /// The entries stay queued, so the audit may list them after all.
    pub async fn record(
        &self,
        keys: BTreeSet<Key>,
        listing: impl Future<Output = Result<(), KeyError>>,
    ) -> Result<(), KeyError> {
        let allowed = || try_join_all(keys.iter().map(|key| self.ask_leave(*key)));
        let instead = async {
            self.audit.until_unwritable().await;
            allowed().await
        };
        let failure = tokio::select! {
            biased;
            listed = listing => match listed {
                Ok(()) => return Ok(()),
                Err(failure) => failure,
            },
            Ok(_) = instead => return Ok(()),
        };
        allowed().await.map(drop).map_err(|_| failure)
    }

    async fn ask_leave(&self, key: Key) -> ControlResult<()> {
        let leave = self.leaves.lock().entry(key).or_default().clone();
        let mut asked_at = leave.lock().await;
        if asked_at.is_none_or(|at| at.elapsed() >= AllowUnlistedReads::LASTS) {
            let now = Instant::now();
            self.member.call_control(AllowUnlistedReads(key.0, key.1)).await?;
            *asked_at = Some(now);
        }
        Ok(())
    }
}
