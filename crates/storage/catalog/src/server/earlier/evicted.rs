//! An evicted node's catalogs. It may not look at the ranges, so a member does that for it.
//!
//! The eviction itself proves nothing: the ranges may have lost disks since, and a restored control
//! may take a node for evicted that has the last rows of a range.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::control::CatalogsErased;
use keyfall_raft::Group;
use keyfall_types::{NodeId, Start};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::{ASK_TIMEOUT, RETRY, Server, confirmed_range};
use crate::wire::{AreRangesWhole, HasMemberOn, Wholeness};

/// A member answers after this long, though there are more ranges to confirm.
const WORK_PER_CALL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// How far the ranges are confirmed for each evicted node's start. A position is a name, so it stays here.
type Walks = BTreeMap<NodeId, (Start, Position)>;

pub fn serve(server: &Arc<Server>) {
    let (weak, walks) = (Arc::downgrade(server), Arc::new(Mutex::new(Walks::new())));
    server.net.handle(move |peer, AreRangesWhole| {
        // One walk at a time, since the caller may be in the wrong hands.
        let walk = weak.upgrade().zip(walks.clone().try_lock_owned().ok());
        async move {
            let Some((server, mut walks)) = walk else { return Wholeness::Unconfirmed };
            let confirming = confirm_for(&server, peer.node, &mut walks);
            server.stopping.run_until_cancelled(confirming).await.unwrap_or_default()
        }
    });
}

async fn confirm_for(server: &Server, node: NodeId, walks: &mut Walks) -> Wholeness {
    let (view, began) = (server.member.view(), Instant::now());
    if !view.is_evicted(node) || view.restoration.awaits_disks {
        return Wholeness::Unconfirmed;
    }
    let start = view.nodes[&node].start;
    let resumed = walks.remove(&node).filter(|(of, _)| *of == start);
    let mut from = resumed.map(|(_, position)| position).unwrap_or_default();
    let answer = loop {
        match range_without(server, node, &from).await.map(|range| range.span.end) {
            None => break Wholeness::Unconfirmed,
            Some(None) => return Wholeness::Whole,
            Some(Some(end)) => from = end,
        }
        if began.elapsed() >= WORK_PER_CALL {
            break Wholeness::Confirming;
        }
    };
    walks.insert(node, (start, from));
    answer
}

/// The range that holds `position`, if it has a majority and no member on `node`.
///
/// An erased replica is never made again. So if its node were resumed, a range that still listed it
/// would wait for it for ever, even as a learner.
async fn range_without(
    server: &Server,
    node: NodeId,
    position: &Position,
) -> Option<RangeDescriptor> {
    let range = confirmed_range(server, position).await.filter(|it| !it.voters.contains(&node))?;
    for voter in range.voters.clone() {
        let question = HasMemberOn { range: range.id, node };
        if let Ok(Some(has_member)) = server.net.call(voter, question, ASK_TIMEOUT).await {
            return (!has_member).then_some(range);
        }
    }
    None
}

/// Never returns while this node is not evicted.
pub(super) async fn until_a_member_confirms(server: &Server) {
    let (mut views, mut backoff, mut turn) =
        (server.member.watch(), RETRY, server.net.me().0 as usize);
    loop {
        _ = views.wait_for(|view| view.is_evicted(server.net.me())).await;
        let view = server.member.view();
        let members = view.gateways().filter(|(id, node)| node.up && !view.is_denied_keys(**id));
        let members: Vec<_> = members.map(|(id, _)| *id).collect();
        let answer = match turn.checked_rem(members.len()) {
            Some(index) => server.net.call(members[index], AreRangesWhole, CALL_TIMEOUT).await.ok(),
            None => None,
        };
        match answer.unwrap_or_default() {
            Wholeness::Whole => return,
            Wholeness::Confirming => {}
            Wholeness::Unconfirmed => {
                turn += 1;
                sleep(backoff.next_pause()).await;
            }
        }
    }
}

/// A node that had no copies left at its eviction keeps its incarnation, and with it any replica
/// that never heard of its removal. The ranges have disowned only the replicas that it had before it
/// asked: it may have been resumed since, and have new ones before it hears of that.
pub(super) async fn erase_the_rest(server: &Server, disowned: Vec<Group>) -> io::Result<()> {
    for group in disowned {
        if server.host.group(group.key()).is_some_and(|present| present.id() == group.id()) {
            server.host.destroy(group.key()).await.map_err(io::Error::other)?;
        }
    }
    let (mut backoff, erased) = (RETRY, CatalogsErased { start: server.member.start() });
    while server.member.is_evicted() && server.member.call_control(erased.clone()).await.is_err() {
        sleep(backoff.next_pause()).await;
    }
    Ok(())
}
