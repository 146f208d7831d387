//! Trial: one member of a group rewrites a chunk, and ships the new record to the other two.
//!
//! A node rewrites its share, waits for its peers' shares, and then sweeps what did not arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::chunk::Record;
use keyfall_proto::store::{ShipCopies, StoreError};
use keyfall_proto::view::ClusterView;
use keyfall_store::Store;
use keyfall_types::{ChunkId, GroupId, KeyVersion, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::rewriter::Amount;

pub static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var("KEYFALL_TRIAL_SHIP").is_ok_and(|value| value == "1"));

const SHIPMENT_BYTES: usize = 1 << 20;
const SHIPMENTS_AT_ONCE: usize = 4;
const SHIPMENT_TIMEOUT: Duration = Duration::from_secs(20);
/// Peers that send nothing for this long are not waited for.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Shipping {
    net: OnceLock<Net>,
    inboxes: Mutex<BTreeMap<TenantId, Inbox>>,
}

#[derive(Default)]
struct Inbox {
    uncounted: Amount,
    heard_at: Option<Instant>,
    /// The highest revoked version for which each peer has shipped its share.
    finished: BTreeMap<NodeId, KeyVersion>,
}

/// Whether `me` rewrites the chunk for its group.
pub fn is_share_of(me: NodeId, view: &ClusterView, group: GroupId, chunk: ChunkId) -> bool {
    let draw = usize::from(u16::from_le_bytes([chunk.0[0], chunk.0[1]]));
    let group = view.groups.get(&group).filter(|group| group.has_member(me));
    group.is_none_or(|group| group.members[draw % group.members.len()].node == me)
}

fn peers_of(member: &Member) -> BTreeSet<NodeId> {
    let (view, me) = (member.view(), member.me());
    let groups = view.groups.values().filter(|group| group.has_member(me));
    groups.flat_map(|group| group.nodes()).filter(|node| *node != me).collect()
}

impl Shipping {
    pub fn serve(self: &Arc<Self>, net: &Net, store: &Store, member: &Member) {
        self.net.set(net.clone()).ok();
        let (shipping, store, member) = (self.clone(), store.clone(), member.clone());
        net.handle(move |peer, call: ShipCopies| {
            let (shipping, store, member) = (shipping.clone(), store.clone(), member.clone());
            async move {
                member.catch_up(call.revision).await;
                shipping.receive(&store, peer.node, call).await
            }
        });
    }

    async fn receive(
        &self,
        store: &Store,
        from: NodeId,
        ShipCopies { tenant, mut records, finished, .. }: ShipCopies,
    ) -> Result<(), StoreError> {
        // Only in place of an old copy: a chunk that was dropped here must not come back.
        let chunks: Vec<_> = records.iter().map(|record| record.header.chunk).collect();
        let (held, fresh) = (store.confirm(&chunks, true), store.confirm(&chunks, false));
        let mut wanted = held.into_iter().zip(fresh).map(|(held, fresh)| held && !fresh);
        records.retain(|_| wanted.next() == Some(true));
        let bytes = records.iter().map(|record| record.ciphertext.len() as u64).sum();
        let amount = Amount { bytes, copies: records.len() as u64 };
        store.admit_shipment(records).await?;
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(tenant).or_default();
        inbox.uncounted += amount;
        inbox.heard_at = Some(Instant::now());
        inbox.finished.extend(finished.map(|version| (from, version)));
        Ok(())
    }

    /// What has arrived since the last call.
    pub fn take_arrivals(&self, tenant: TenantId) -> Amount {
        let mut inboxes = self.inboxes.lock();
        inboxes
            .get_mut(&tenant)
            .map(|inbox| std::mem::take(&mut inbox.uncounted))
            .unwrap_or_default()
    }

    pub fn expects_more(
        &self,
        member: &Member,
        tenant: TenantId,
        version: KeyVersion,
        waiting_since: Instant,
    ) -> bool {
        let (peers, mut inboxes) = (peers_of(member), self.inboxes.lock());
        let inbox = inboxes.entry(tenant).or_default();
        let quiet_since = inbox.heard_at.map_or(waiting_since, |at| at.max(waiting_since));
        quiet_since.elapsed() < GIVE_UP_AFTER
            && peers.iter().any(|peer| inbox.finished.get(peer) < Some(&version))
    }

    /// Sends each record to the other members of its group, once. They rewrite what they miss.
    pub async fn send(&self, member: &Member, tenant: TenantId, records: Vec<Record>) {
        let (view, mut shipments) = (member.view(), Vec::new());
        let mut filling = BTreeMap::<NodeId, (usize, Vec<Record>)>::new();
        for record in records {
            let group = view.groups.get(&record.header.chunk.group).into_iter();
            for peer in group.flat_map(|group| group.nodes()).filter(|node| *node != member.me()) {
                let (bytes, batch) = filling.entry(peer).or_default();
                *bytes += record.ciphertext.len();
                batch.push(record.clone());
                if *bytes >= SHIPMENT_BYTES {
                    shipments.extend(filling.remove(&peer).map(|(_, batch)| (peer, batch)));
                }
            }
        }
        shipments.extend(filling.into_iter().map(|(peer, (_, batch))| (peer, batch)));
        let revision = view.revision;
        let send = |(peer, records)| {
            self.call(peer, ShipCopies { tenant, records, finished: None, revision })
        };
        stream::iter(shipments).for_each_concurrent(SHIPMENTS_AT_ONCE, send).await;
    }

    pub async fn finish(&self, member: &Member, tenant: TenantId, version: KeyVersion) {
        let (finished, revision) = (Some(version), member.view().revision);
        let call = ShipCopies { tenant, records: Vec::new(), finished, revision };
        join_all(peers_of(member).into_iter().map(|peer| self.call(peer, call.clone()))).await;
    }

    async fn call(&self, peer: NodeId, call: ShipCopies) {
        let Some(net) = self.net.get() else { return };
        let outcome = net.call(peer, call, SHIPMENT_TIMEOUT).await;
        if !matches!(outcome, Ok(Ok(()))) {
            tracing::warn!(%peer, ?outcome, "a shipment did not arrive");
        }
    }
}
