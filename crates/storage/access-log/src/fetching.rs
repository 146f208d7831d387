//! A holder is not settled until the other nodes have given it the files that it should have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_member::Member;
use keyfall_net::{Net, Peer};
use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::{FormatVersion, NodeId, Revision};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::placement::holders;
use crate::upkeep::MOST_FAILED_ROUNDS;
use crate::wire::HasOffered;

const ASK_EVERY: Duration = Duration::from_millis(200);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer that does not answer can send no file either, and each file has another holder.
const MOST_SILENCES: u32 = 3;

/// The holders that wait for a round of this node's upkeep.
#[derive(Default)]
pub struct Askers {
    askers: Mutex<BTreeMap<NodeId, Asker>>,
    pub has_new: Notify,
}

struct Asker {
    since: Revision,
    /// None are left after one that has succeeded.
    rounds_left: u32,
}

impl Askers {
    pub fn serve(self: &Arc<Self>, net: &Net, member: Member) {
        let askers = self.clone();
        net.handle(move |peer: Peer, HasOffered(since)| {
            let (askers, member) = (askers.clone(), member.clone());
            async move {
                member.catch_up(since).await.revision >= since && askers.ask(peer.node, since)
            }
        });
    }

    fn ask(&self, node: NodeId, since: Revision) -> bool {
        let mut askers = self.askers.lock();
        if let Some(asker) = askers.get(&node).filter(|asker| asker.since == since) {
            return asker.rounds_left == 0;
        }
        askers.insert(node, Asker { since, rounds_left: MOST_FAILED_ROUNDS });
        self.has_new.notify_one();
        false
    }

    pub fn waiting(&self) -> Vec<NodeId> {
        self.askers.lock().iter().filter(|(_, it)| it.rounds_left > 0).map(|(id, _)| *id).collect()
    }

    /// `served` were waiting as the round began.
    pub fn end_round(
        &self,
        view: &ClusterView,
        served: &[NodeId],
        has_failed: impl Fn(NodeId) -> bool,
    ) {
        let mut askers = self.askers.lock();
        for (node, asker) in
            askers.iter_mut().filter(|(id, it)| served.contains(id) && it.since <= view.revision)
        {
            let has_failed = has_failed(*node) || !view.is_fit(*node);
            asker.rounds_left = if has_failed { asker.rounds_left.saturating_sub(1) } else { 0 };
        }
    }
}

/// What the placement of files goes by.
fn members(view: &ClusterView) -> impl Iterator<Item = (NodeId, &str)> {
    let members = view.gateways().filter(|(_, node)| node.membership == Membership::Member);
    members.map(|(id, node)| (*id, node.zone.as_str()))
}

/// Waits for the others at each start, and whenever this node becomes a holder for a further gateway.
pub async fn keep_whole(net: Net, member: Member) {
    let (me, mut views, mut held) = (member.me(), member.watch(), BTreeSet::new());
    loop {
        // Earlier releases lack the call, and nothing is offered to a node that is unfit.
        let is_ready = |it: &Arc<ClusterView>| it.format >= FormatVersion::V6 && it.is_fit(me);
        let Ok(view) = views.wait_for(is_ready).await.map(|it| it.clone()) else { return };
        let gateways = view.gateways().map(|(id, _)| *id);
        let due =
            BTreeSet::from_iter(gateways.filter(|id| holders(&view, *id, |_| true).contains(&me)));
        if !due.is_subset(&held) {
            member.report_lacks_log(true);
            let peers = view.gateways().map(|(id, _)| *id).filter(|id| *id != me);
            join_all(Vec::from_iter(peers.map(|id| await_offer(&net, &member, id, view.revision))))
                .await;
        }
        member.report_lacks_log(false);
        held = due;
        let has_moved = |new: &Arc<ClusterView>| !members(new).eq(members(&view));
        if views.wait_for(has_moved).await.is_err() {
            return;
        }
    }
}

async fn await_offer(net: &Net, member: &Member, peer: NodeId, since: Revision) {
    let mut silences = 0;
    // A node that is not trusted, or whose disk hangs, must not keep others from settling.
    while silences < MOST_SILENCES
        && member.view().is_fit(peer)
        && !member.view().is_denied_keys(peer)
    {
        match net.call(peer, HasOffered(since), ASK_TIMEOUT).await {
            Ok(true) => return,
            Ok(false) => silences = 0,
            Err(_) => silences += 1,
        }
        sleep(ASK_EVERY).await;
    }
}
