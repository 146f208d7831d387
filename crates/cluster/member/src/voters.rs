//! Finding voters that joined after a node's config was written.
//!
//! The view names them, but a node gets a view only after it has reached the leader. So a node
//! remembers the voters of its last view, and while it waits it asks those it knows for the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Disk, Format, Queue};
use keyfall_proto::lease::ListVoters;
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::leader::LeaderFinder;

const FILE_NAME: &str = "voters";
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Each voter's address.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KnownVoters(pub BTreeMap<NodeId, String>);

impl Format for KnownVoters {
    const MAGIC: [u8; 4] = *b"KFVT";
    const VERSION: u16 = 1;
}

impl KnownVoters {
    /// The file is only a hint: one that cannot be read is passed over, and the config's word wins.
    pub fn recall(disk: &dyn Disk, configured: &[(NodeId, String)]) -> Self {
        let remembered = disk.load::<Self>(FILE_NAME).ok().flatten();
        let remembered = remembered.into_iter().flat_map(|voters| voters.0);
        Self(remembered.chain(configured.iter().cloned()).collect())
    }

    /// Saves the voters whenever a view names one that the next start would not know.
    pub async fn remember(
        mut self,
        disk: Arc<dyn Disk>,
        mut views: watch::Receiver<Arc<ClusterView>>,
    ) {
        loop {
            let view = views.borrow_and_update().clone();
            let voters = Self(view.voter_addresses().collect());
            if voters.0.keys().any(|id| !self.0.contains_key(id)) {
                let (folder, saved) = (disk.clone(), voters.clone());
                match disk.run(Queue::Writes, move || folder.save(FILE_NAME, &saved)).await {
                    Err(error) => tracing::warn!(%error, "cannot save the list of voters"),
                    Ok(()) => self = voters,
                }
            }
            if views.wait_for(|next| !next.nodes.ptr_eq(&view.nodes)).await.is_err() {
                return;
            }
        }
    }
}

/// A start that finds the leader at once never gets as far as asking.
pub(crate) async fn keep_asking_for_voters<Never>(finder: &LeaderFinder) -> Never {
    loop {
        sleep(ASK_EVERY).await;
        let mut voters = finder.voters();
        let asks = voters.iter().map(|id| finder.net().call(*id, ListVoters, ASK_EVERY));
        for (id, address) in join_all(asks).await.into_iter().flatten().flatten() {
            if !voters.contains(&id) {
                finder.net().set_address(id, address);
                voters.push(id);
            }
        }
        finder.set_voters(voters);
    }
}
