//! Random requests to random nodes.

use std::sync::Arc;

use keyfall_proto::catalog::ObjectName;
use keyfall_proto::view::ClusterView;
use keyfall_replicas::{Demand, ReplicaError};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Clients, Failure};
use crate::cluster::{LOCKED_BUCKET, PLAIN_BUCKET, Storage};
use crate::oracle::{self, Copies};
use crate::{one_of, pick, random_ms};

const BUSY_KEYS: u32 = 5;

impl Clients {
    /// Sends requests without waiting for answers. With `faultless`, none may fail.
    pub(crate) async fn keep_asking(self, faultless: bool) {
        let mut running = JoinSet::new();
        loop {
            sleep(random_ms(0..=150)).await;
            let nodes = self.cluster.gateways();
            if let Some(node) = pick(nodes.iter().filter_map(|node| node.taking_clients())) {
                if rand::random_bool(0.3) {
                    running.spawn(self.clone().read_a_live_chunk(node.clone()));
                }
                running.spawn(self.clone().ask_and_note(node, faultless));
            }
        }
    }

    /// P1: no read calls a live chunk lost. This asks beneath the gateway, whose 503 does not say why.
    async fn read_a_live_chunk(self, node: Storage) {
        let cluster = &self.cluster;
        let Some((tenant, piece)) = pick(oracle::live_pieces(cluster)) else { return };
        // A write that is tried again stores its bytes as another chunk, and only one must last.
        let chunks = Copies::of(cluster).chunks_of(piece);
        let began = crate::world::elapsed();
        for chunk in chunks.clone() {
            let replicas = node.replicas.clone();
            let read = async move { replicas.read(tenant, &chunk, Demand::Once).await };
            if node.process.run(read).await != Some(Err(ReplicaError::Missing)) {
                return;
            }
        }
        let is_lost = oracle::live_pieces(cluster).contains(&(tenant, piece))
            && !chunks.iter().any(|chunk| oracle::may_call_missing(cluster, chunk, began));
        assert!(!is_lost, "P1: node {} calls {piece:?} lost: {chunks:?}", node.member.me());
    }

    async fn ask_and_note(self, node: Storage, faultless: bool) {
        let began = node.member.view().revision;
        let ((event, outcome), me) = (self.ask(&node).await, node.member.me());
        let Err(failure) = outcome else { return self.cluster.trace.note(event, me) };
        // A node that has been drained restarts, and refuses its clients.
        let has_left =
            !node.process.is_alive() || self.cluster.control.was_evicted_since(me, began);
        assert!(
            !faultless || has_left,
            "P3: a {event} on node {me} failed with no fault: {failure:?}"
        );
        self.cluster.trace.note("request-failed", (me, event, failure));
    }

    async fn ask(&self, node: &Storage) -> (&'static str, Result<(), Failure>) {
        let tenant = self.cluster.tenants()[usize::from(rand::random_bool(0.2))].id;
        let is_locked = rand::random_bool(0.3);
        let bucket = if is_locked { LOCKED_BUCKET } else { PLAIN_BUCKET }.into();
        let busy = ObjectName { tenant, bucket, key: rand::random_range(0..BUSY_KEYS).to_string() };
        // No other request writes this one, so it must stay, and the ranges grow.
        let fresh = ObjectName { key: format!("{:08x}", rand::random::<u32>()), ..busy.clone() };
        let (version, known) = {
            let history = self.cluster.history.lock();
            (pick(history.versions()), pick(history.objects.keys()).cloned())
        };
        let (chunks, held) = (one_of([1, 1, 2, 3]), is_locked && rand::random());
        match (rand::random_range(0..24), version) {
            (0..=3, _) => ("put", self.put(node, &busy, chunks, held).await.map(drop)),
            (4..=8, _) => ("put", self.put(node, &fresh, chunks, held).await.map(drop)),
            (9..=10, _) => {
                // A whole job may overtake it.
                let put = self.begin_put(node, &fresh, chunks, held);
                let mut views = self.cluster.control.views.subscribe();
                let active = views.borrow().tenants[&tenant].active;
                let is_gone = |view: &Arc<ClusterView>| {
                    !view.tenants[&tenant].live_keys.contains_key(&active)
                };
                _ = timeout(random_ms(0..=one_of([300, 3000, 30_000])), views.wait_for(is_gone))
                    .await;
                sleep(random_ms(0..=300)).await;
                match rand::random_bool(0.7) {
                    true => ("slow-put", put.finish().await.map(drop)),
                    false => ("unfinished-put", Ok(())),
                }
            }
            (11, _) => ("delete", self.delete(node, &busy).await),
            (12..=13, Some(id)) => ("delete", self.delete_version(node, &id).await.map(drop)),
            (14, Some(id)) => ("lift-hold", self.set_hold(node, &id, false).await),
            (15..=17, Some(id)) => ("get", self.get_version(node, &id).await),
            (18..=20, _) => ("get", self.get(node, &known.unwrap_or(busy)).await.map(drop)),
            _ => ("get", self.get(node, &busy).await.map(drop)),
        }
    }
}
