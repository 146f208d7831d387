//! A holder is not settled until the other nodes have given it the files that it should have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_member::Member;
use keyfall_net::{Net, Peer};
use keyfall_proto::usage::SHEETS;
use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::{NodeId, Revision};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::placement::holders;
use crate::upkeep::MOST_FAILED_ROUNDS;
use crate::wire::HasOffered;

const ASK_EVERY: Duration = Duration::from_millis(200);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// Which of the files that it lacked a holder has taken, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Offered {
    Failed,
    AllThatRead,
    All,
}

/// The holders that wait for a round of this node's upkeep.
#[derive(Default)]
pub struct Askers {
    askers: Mutex<BTreeMap<NodeId, Asker>>,
    pub has_new: Notify,
}

struct Asker {
    since: Revision,
    /// The tries that are left for files which this node cannot read. A success leaves none.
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
        offered: impl Fn(NodeId) -> Offered,
    ) {
        let mut askers = self.askers.lock();
        for (node, asker) in
            askers.iter_mut().filter(|(id, it)| served.contains(id) && it.since <= view.revision)
        {
            asker.rounds_left = match offered(*node) {
                Offered::All if view.is_fit(*node) => 0,
                Offered::AllThatRead if view.is_fit(*node) => asker.rounds_left.saturating_sub(1),
                _ => asker.rounds_left,
            };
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
    let (mut awaited, mut since) = (Vec::new(), Revision(0));
    loop {
        // Nothing is offered to a node that is unfit.
        let is_ready = |it: &Arc<ClusterView>| it.is_fit(me);
        let Ok(view) = views.wait_for(is_ready).await.map(|it| it.clone()) else { return };
        let gateways = || view.gateways().map(|(id, _)| *id);
        let due = BTreeSet::from_iter(
            gateways().chain([SHEETS]).filter(|id| holders(&view, *id, |_| true).contains(&me)),
        );
        if !due.is_subset(&held) {
            (awaited, since) = (gateways().filter(|id| *id != me).collect(), view.revision);
        }
        held = due;
        let has_moved = |new: &ClusterView| !members(new).eq(members(&view));
        while !has_moved(&member.view()) {
            let view = member.view();
            let asked = Vec::from_iter(awaited.iter().copied().filter(|id| can_offer(&view, *id)));
            member.report_lacks_log(!asked.is_empty());
            if asked.is_empty() {
                let has_news = |new: &Arc<ClusterView>| {
                    has_moved(new) || awaited.iter().any(|id| can_offer(new, *id))
                };
                if views.wait_for(has_news).await.is_err() {
                    return;
                }
                continue;
            }
            let calls = asked.iter().map(|id| net.call(*id, HasOffered(since), ASK_TIMEOUT));
            let answers =
                BTreeMap::from_iter(asked.iter().zip(join_all(Vec::from_iter(calls)).await));
            awaited.retain(|id| !matches!(answers.get(id), Some(Ok(true))));
            if awaited.iter().any(|id| asked.contains(id)) {
                sleep(ASK_EVERY).await;
            }
        }
    }
}

/// A node that is not trusted, is down or has a hanging disk must not keep others from settling. They
/// ask it once it is back.
fn can_offer(view: &ClusterView, peer: NodeId) -> bool {
    view.is_fit(peer) && !view.is_denied_keys(peer)
}
