//! A disk that a job did without shows, once it is back, that it has nothing under a destroyed key.
//!
//! Its start has removed the segments. The walk is for the certificates that list it as outstanding.

use std::time::Duration;

use keyfall_proto::view::KeyState;
use tokio::time::sleep;

use crate::Repair;

const WALK_AGAIN_AFTER: Duration = Duration::from_mins(1);

impl Repair {
    /// Once is enough, since a disk that misses a further destruction must start again.
    pub(crate) async fn walk_for_missed_destructions(&self) {
        while let view = self.member.view()
            && view.condition(self.net.me()).missed_destruction
        {
            let found = self.store.walk().await.map(|found| {
                let mut found = found.into_iter();
                found.find(|(key, _)| {
                    view.key_state(key.tenant, key.version) == Some(KeyState::Destroyed)
                })
            });
            match found {
                Ok(None) => return self.member.report_no_destroyed_keys(view.revision),
                Ok(Some((_, file))) => {
                    tracing::warn!(file, "this file is under a destroyed key; remove it")
                }
                Err(error) => tracing::warn!(%error, "cannot walk the files"),
            }
            sleep(WALK_AGAIN_AFTER).await;
        }
    }
}
