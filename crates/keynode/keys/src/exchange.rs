//! How keys travel between key nodes: over mutual TLS, and never through Raft.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_crypto::{fingerprint, random_material};
use keyfall_net::requests;
use keyfall_proto::keys::{KeyError, KeyHolder, KeyMaterial, PrepareKeys};
use keyfall_proto::operator::AbandonedWithoutLeader;
use keyfall_types::{Fingerprint, NodeId, Revision};
use serde::{Deserialize, Serialize};

use crate::ring::KeyRing;
use crate::roster::{KeyName, Roster};

/// Every later order that makes a key waits for this call, so a lost one must not take long.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
const STORE_TIMEOUT_PER_KEY: Duration = Duration::from_millis(20);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_KEYS_PER_FETCH: usize = 20_000;

/// Answered once the files are synced.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoreKeys(pub Vec<(KeyName, KeyMaterial)>);

#[derive(Clone, Serialize, Deserialize)]
struct FetchKeys {
    names: Vec<KeyName>,
    revision: Revision,
}

#[derive(Serialize, Deserialize)]
struct Fetched {
    keys: Vec<(KeyName, KeyMaterial)>,
    /// If the asker is behind, and some of what it wants is destroyed.
    newer_roster: Option<Roster>,
}

requests! {
    StoreKeys => Result<(), KeyError>, "keys.store", Background, [Key];
    FetchKeys => Option<Fetched>, "keys.fetch", Background, [Key];
}

impl KeyRing {
    pub(crate) fn serve_peers(&self) {
        self.decline_offers();
        let ring = self.clone();
        self.net().handle(move |_, asked| ring.clone().prepare(asked));
        let ring = self.clone();
        self.net().handle(move |caller, asked| std::future::ready(ring.share(caller.node, asked)));
        let ring = self.clone();
        self.net().handle(move |_, AbandonedWithoutLeader(voters)| {
            ring.note_abandoned(voters);
            std::future::ready(())
        });
    }

    /// Only once the node has registered. Until then its disk may be a stand-in, or another
    /// cluster's, and must not count toward a key's majority.
    pub(crate) fn take_new_keys(&self) {
        self.take_offers();
        let ring = self.clone();
        self.net().handle(move |_, StoreKeys(keys)| {
            let ring = ring.clone();
            async move { ring.store(keys).await.map_err(KeyError::unavailable) }
        });
    }

    async fn prepare(self, asked: PrepareKeys) -> Result<Vec<Fingerprint>, KeyError> {
        let draw = |(tenant, version)| {
            let material = random_material();
            (KeyName { tenant, version, fingerprint: fingerprint(&material) }, material)
        };
        let keys: Vec<_> = asked.versions.into_iter().map(draw).collect();
        let fingerprints = keys.iter().map(|(name, _)| name.fingerprint).collect();
        self.spread(StoreKeys(keys), &asked.holders).await?;
        Ok(fingerprints)
    }

    /// Sends keys to every holder, and returns once a majority of the voters has them (rule 5).
    async fn spread(&self, keys: StoreKeys, holders: &[KeyHolder]) -> Result<(), KeyError> {
        let limit = STORE_TIMEOUT + STORE_TIMEOUT_PER_KEY * keys.0.len().min(3000) as u32;
        let mut by_voters = FuturesUnordered::new();
        for &KeyHolder { node, votes, .. } in holders {
            let (net, keys) = (self.net().clone(), keys.clone());
            // Spawned, so that slower nodes get the keys too.
            let stored = tokio::spawn(async move {
                let stored = net.call(node, keys, limit).await.map_err(KeyError::unavailable);
                stored.flatten().map_err(|error| format!("key node {node}: {error}"))
            });
            if votes {
                by_voters.push(stored);
            }
        }
        let (mut lacking, mut causes) = (by_voters.len() / 2 + 1, Vec::new());
        while lacking > 0 && by_voters.len() >= lacking {
            match by_voters.next().await {
                Some(Ok(Ok(()))) => lacking -= 1,
                Some(Ok(Err(cause))) => causes.push(cause),
                _ => {}
            }
        }
        let cause = || format!("a majority of voters must store a new key: {}", causes.join("; "));
        if lacking == 0 { Ok(()) } else { Err(KeyError::Unavailable(cause())) }
    }

    fn share(&self, caller: NodeId, asked: FetchKeys) -> Option<Fetched> {
        let roster = self.roster();
        // The asker would take a key that is only unread here for one that this node lacks.
        if roster.evicted.contains(&caller) || !self.0.state.read().unread.is_empty() {
            return None;
        }
        let (dead, wanted): (Vec<_>, Vec<_>) =
            asked.names.into_iter().partition(|name| roster.is_dead(name));
        // Any other may have left since the backup (rule 14). It is answered all the same, since a
        // restored voter that lacks a key must be able to vote before it has started.
        let is_admitted =
            self.0.state.read().admitted.as_ref().is_none_or(|it| it.contains(&caller));
        let held = |name| Some((name, self.get(&name).filter(|_| is_admitted)?.material.clone()));
        Some(Fetched {
            keys: wanted.into_iter().filter_map(held).collect(),
            newer_roster: (!dead.is_empty() && roster.revision > asked.revision)
                .then(|| (*roster).clone()),
        })
    }

    pub(crate) async fn fetch_missing(&self) -> io::Result<()> {
        for names in self.missing().chunks(MAX_KEYS_PER_FETCH) {
            self.fetch(names.to_vec()).await?;
        }
        Ok(())
    }

    /// Asks every other key node at once, and stops listening when nothing is missing any more.
    async fn fetch(&self, names: Vec<KeyName>) -> io::Result<()> {
        let roster = self.roster();
        let asked = FetchKeys { names, revision: roster.revision };
        let mut unheard: BTreeSet<_> = roster.voters.iter().copied().collect();
        unheard.remove(&self.net().me());
        let mut answers = FuturesUnordered::new();
        for &node in roster.key_nodes.iter().filter(|node| **node != self.net().me()) {
            let answer = self.net().call(node, asked.clone(), FETCH_TIMEOUT);
            answers.push(async move { (node, answer.await) });
        }
        let mut lacking: BTreeSet<_> = asked.names.iter().copied().collect();
        while !lacking.is_empty()
            && let Some((node, answer)) = answers.next().await
        {
            let Ok(Some(Fetched { mut keys, newer_roster })) = answer else { continue };
            keys.retain(|(name, material)| fingerprint(material) == name.fingerprint);
            newer_roster.into_iter().for_each(|roster| self.adopt(roster));
            self.store(keys).await?;
            unheard.remove(&node);
            let roster = self.roster();
            lacking.retain(|name| self.get(name).is_none() && !roster.is_dead(name));
        }
        // An old view may show voters as unstarted that have long had keys, so most must answer.
        let are_excused = unheard.len() * 2 < roster.voters.len()
            && unheard.iter().all(|id| self.0.state.read().is_excused(id));
        if unheard.is_empty() || are_excused {
            self.give_up_on(lacking, &unheard);
        }
        Ok(())
    }
}
