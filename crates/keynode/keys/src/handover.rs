//! A key node that has left offers its keys to the voters before it erases any.
//!
//! Voters that went on without it may have lost their latest keys, and control may not even know of them.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use futures::future::join_all;
use keyfall_net::{Net, RpcError, requests};
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::ring::KeyRing;
use crate::roster::{KeyName, SpareKeys};

const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(10);
const KEYS_PER_CALL: usize = 20_000;

#[derive(Clone, Serialize, Deserialize)]
struct OfferKeys(Vec<KeyName>);

/// The offered keys that a voter has no file of, and does not know to be destroyed.
#[derive(Serialize, Deserialize)]
struct Lacking {
    /// Control has their fingerprints, so even a node that is no longer trusted may supply them.
    wanted: Vec<KeyName>,
    unknown: Vec<KeyName>,
}

#[derive(Serialize, Deserialize)]
struct HandOverKeys(Vec<(KeyName, KeyMaterial)>);

/// From a node that lacks its folder of keys, and so has no names to offer.
#[derive(Serialize, Deserialize)]
struct ListSpareKeys;

requests! {
    ListSpareKeys => Option<SpareKeys>, "keys.spare", Background, [Key], OPEN_TO_EVICTED;
    OfferKeys => Option<Lacking>, "keys.offer", Background, [Key], OPEN_TO_EVICTED;
    HandOverKeys => (), "keys.hand-over", Background, [Key], OPEN_TO_EVICTED;
}

impl KeyRing {
    /// A node that has not registered may be leaving too, so its files vouch for nothing.
    pub(crate) fn decline_offers(&self) {
        self.net().handle(|_, _: OfferKeys| ready(None));
        self.net().handle(|_, ListSpareKeys| ready(None));
    }

    pub(crate) fn take_offers(&self) {
        let ring = self.clone();
        self.net().handle(move |_, ListSpareKeys| {
            let ring = ring.clone();
            async move {
                let filed = Vec::from_iter(ring.0.state.read().filed.keys().copied());
                Some(ring.roster().spare_keys(filed))
            }
        });
        let ring = self.clone();
        self.net().handle(move |_, OfferKeys(names)| ready(Some(ring.lacking_of(names))));
        let ring = self.clone();
        self.net().handle(move |_, HandOverKeys(mut keys)| {
            let (ring, roster) = (ring.clone(), ring.roster());
            keys.retain(|(name, _)| roster.is_live(name));
            async move {
                if let Err(error) = ring.store(keys).await {
                    tracing::warn!(%error, "cannot store the keys of a node that has left");
                }
                ring.0.changed.notify_one();
            }
        });
    }

    fn lacking_of(&self, names: Vec<KeyName>) -> Lacking {
        let state = self.0.state.read();
        let is_lacking = |it: &KeyName| !state.filed.contains_key(it) && !state.roster.is_dead(it);
        let (wanted, unknown) =
            names.into_iter().filter(is_lacking).partition(|name| state.roster.is_live(name));
        Lacking { wanted, unknown }
    }
}

/// Hands over what the voters want, if `ring` has it. Returns those of `names` that no voter had
/// before this call, or knew to be destroyed.
pub(crate) async fn offer_keys(
    net: &Net,
    voters: &BTreeSet<NodeId>,
    names: &[KeyName],
    ring: Option<&KeyRing>,
) -> BTreeSet<KeyName> {
    let mut only_here = BTreeSet::new();
    for names in names.chunks(KEYS_PER_CALL) {
        let offer = async |voter: &NodeId| {
            let answer = net.call(*voter, OfferKeys(names.to_vec()), OFFER_TIMEOUT).await;
            if let (Ok(Some(lacking)), Some(ring)) = (&answer, ring) {
                hand_over(ring, *voter, &lacking.wanted).await;
            }
            answer
        };
        let answers = join_all(voters.iter().filter(|id| **id != net.me()).map(offer)).await;
        // The release before takes no offer, and only control's word counts then.
        let is_unserved = |answer| matches!(answer, &Err(RpcError::NotServed));
        if answers.iter().any(is_unserved) && answers.iter().all(Result::is_err) {
            continue;
        }
        let mut left = BTreeSet::from_iter(names.iter().copied());
        for Lacking { wanted, unknown } in answers.into_iter().flatten().flatten() {
            left = wanted.into_iter().chain(unknown).filter(|name| left.contains(name)).collect();
        }
        only_here.append(&mut left);
    }
    only_here
}

pub(crate) async fn list_spare_keys(net: &Net, voters: &BTreeSet<NodeId>) -> Vec<SpareKeys> {
    let others = voters.iter().filter(|id| **id != net.me());
    let calls = Vec::from_iter(others.map(|id| net.call(*id, ListSpareKeys, OFFER_TIMEOUT)));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}

async fn hand_over(ring: &KeyRing, voter: NodeId, wanted: &[KeyName]) {
    let mut keys = Vec::new();
    for name in wanted {
        keys.extend(ring.load(*name).await.map(|held| (*name, held.material.clone())));
    }
    if !keys.is_empty() {
        tracing::warn!(%voter, keys = keys.len(), "handing over keys that a voter lacks");
        _ = ring.net().call(voter, HandOverKeys(keys), HAND_OVER_TIMEOUT).await;
    }
}
