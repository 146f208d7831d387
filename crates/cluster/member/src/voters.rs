//! Finding the voters, though some joined or moved after a node's config was written.
//!
//! The view names them, but a node gets a view only after it has reached the leader. So a node
//! remembers the voters of its last view, and while it waits it asks those it knows for the rest.
//! Where the config and the view disagree on an address, either may be the outdated one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Disk, Format, Queue};
use keyfall_net::RpcError;
use keyfall_proto::lease::ListVoters;
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::leader::LeaderFinder;

const FILE_NAME: &str = "voters";
const ASK_EVERY: Duration = Duration::from_millis(500);
/// Long enough for a new connection, so that the right address is not given up.
const ADDRESS_TRIAL: Duration = Duration::from_secs(2);

/// Each voter's address.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KnownVoters(pub BTreeMap<NodeId, String>);

impl Format for KnownVoters {
    const MAGIC: [u8; 4] = *b"KFVT";
    const VERSION: u16 = 1;
}

impl KnownVoters {
    /// The file is only a hint: one that cannot be read is passed over.
    pub fn recall(disk: &dyn Disk) -> Self {
        disk.load(FILE_NAME).ok().flatten().unwrap_or_default()
    }

    /// Saves the voters whenever a view says something of them that the next start would not know.
    pub async fn remember(
        mut self,
        disk: Arc<dyn Disk>,
        mut views: watch::Receiver<Arc<ClusterView>>,
    ) {
        loop {
            let view = views.borrow_and_update().clone();
            let voters = Self(view.voter_addresses().collect());
            if voters.0.iter().any(|(id, address)| self.0.get(id) != Some(address)) {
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

/// Every address that the config, the disk or a view has given for each voter. The first is in use.
pub(crate) struct Addresses {
    finder: Arc<LeaderFinder>,
    candidates: Mutex<BTreeMap<NodeId, Vec<String>>>,
}

impl Addresses {
    pub fn new(finder: Arc<LeaderFinder>) -> Self {
        Self { finder, candidates: Mutex::default() }
    }

    /// An address that is new is tried first.
    pub fn learn(&self, voter: NodeId, address: &str) {
        let mut candidates = self.candidates.lock();
        let known = candidates.entry(voter).or_default();
        if known.iter().all(|known| known != address) {
            known.insert(0, address.into());
            self.finder.net().set_address(voter, address);
        }
    }

    /// Moves on to a voter's next address while it does not answer.
    pub async fn keep_trying(&self) {
        let net = self.finder.net();
        loop {
            sleep(ASK_EVERY).await;
            let mut ambiguous = self.candidates.lock().clone();
            ambiguous.retain(|id, known| known.len() > 1 && *id != net.me() && net.is_silent(*id));
            let trials = ambiguous.into_iter().map(|(id, tried)| async move {
                if net.call(id, ListVoters, ADDRESS_TRIAL).await.is_err_and(is_absent)
                    && let Some(known) = self.candidates.lock().get_mut(&id)
                    && *known == tried
                {
                    known.rotate_left(1);
                    net.set_address(id, &known[0]);
                }
            });
            join_all(trials).await;
        }
    }

    /// A start that finds the leader at once never gets as far as asking.
    pub async fn keep_asking_for_voters<Never>(&self) -> Never {
        loop {
            sleep(ASK_EVERY).await;
            let mut voters = self.finder.voters();
            let asks = voters.iter().map(|id| self.finder.net().call(*id, ListVoters, ASK_EVERY));
            for (id, address) in join_all(asks).await.into_iter().flatten().flatten() {
                self.learn(id, &address);
                if !voters.contains(&id) {
                    voters.push(id);
                }
            }
            self.finder.set_voters(voters);
        }
    }
}

/// A voter that is still starting serves no call, but is at that address.
fn is_absent(error: RpcError) -> bool {
    error != RpcError::NotServed
}
