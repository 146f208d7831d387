//! A node that can call out but takes no calls, as behind a wrong firewall rule, keeps its followers
//! content while no other gateway can use its ranges. Only its peers can tell, so it asks them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_types::NodeId;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::balance::{led, successors};
use crate::jittered;
use crate::server::{Hosted, Server};
use crate::wire::AskIfSuspect;

const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
/// One complaint may be about the complainer's own link.
const PEERS_ASKED: usize = 2;
/// A peer's opinion may be old. The question makes it probe, and this lets the probe end.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub async fn hand_over_while_deaf(server: &Server) {
    loop {
        sleep(jittered(ASK_EVERY)).await;
        let mut ranges = led(server);
        // An unused range sends nothing, so its followers probe this node and replace it.
        ranges.retain(|hosted| hosted.meter.requests_per_s() != Some(0));
        if is_deaf(server, &ranges).await {
            tracing::warn!("other nodes cannot reach this one; handing over its ranges");
            join_all(ranges.iter().map(|hosted| hand_over(server, hosted))).await;
        }
    }
}

async fn is_deaf(server: &Server, ranges: &[Arc<Hosted>]) -> bool {
    let peers: BTreeSet<_> = ranges.iter().flat_map(|hosted| successors(server, hosted)).collect();
    let peers = peers.into_iter().choose_multiple(&mut rand::rng(), PEERS_ASKED);
    if peers.len() < PEERS_ASKED || !all_complain(server, &peers).await {
        return false;
    }
    sleep(ASK_AGAIN_AFTER).await;
    all_complain(server, &peers).await
}

async fn all_complain(server: &Server, peers: &[NodeId]) -> bool {
    for peer in peers {
        if server.net.call(*peer, AskIfSuspect(server.net.me()), ASK_TIMEOUT).await != Ok(true) {
            return false;
        }
    }
    true
}

async fn hand_over(server: &Server, hosted: &Hosted) {
    let heir = successors(server, hosted).into_iter().choose(&mut rand::rng());
    if let Some(heir) = heir {
        // If this fails, the next round tries again.
        _ = hosted.group.transfer_leadership(heir).await;
    }
}
