//! Where each chain ends, for a certificate.
//!
//! A head that only a minority holds may be lost with their disks, and would then look like
//! tampering. Yet the heads must cover every committed entry, even if one of its holders has just
//! gone down. So the others first fetch whatever any of them has.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keyfall_net::Net;
use keyfall_proto::audit::ChainHead;
use keyfall_proto::keys::KeyError;
use keyfall_proto::view::ClusterView;
use tokio::time::{Instant, sleep};

use crate::author::Holders;
use crate::peers::{Append, ask, gather_tips};
use crate::recovery::have_all_committed;
use keyfall_evidence::chain::Tip;

const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A chain that cannot be copied must not hold up every certificate. Its head is then an earlier one.
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) async fn gather(net: &Net, view: &ClusterView) -> Result<Vec<ChainHead>, KeyError> {
    let (holders, given_up_at) = (Holders::of(view), Instant::now() + PATIENCE);
    let mut wanted = None;
    loop {
        let nodes = holders.nodes.iter().copied().filter(|node| !net.is_silent(*node));
        let answers = gather_tips(net, nodes, CALL_TIMEOUT).await;
        if answers.len() < holders.needed {
            return Err(KeyError::unavailable("too few voting key nodes answer"));
        }
        let conditions = answers.iter().map(|(node, held)| (*node, held.condition)).collect();
        if !have_all_committed(view, &conditions) {
            if Instant::now() >= given_up_at {
                return Err(KeyError::unavailable(
                    "too few voters are sure to have all entries; see `keyfall audit list`",
                ));
            }
            sleep(LOOK_EVERY).await;
            continue;
        }
        let mut by_chain: BTreeMap<&String, Vec<Tip>> = BTreeMap::new();
        for (chain, tip) in answers.values().flat_map(|held| &held.tips) {
            by_chain.entry(chain).or_default().push(*tip);
        }
        let wanted: &BTreeMap<String, u64> = wanted.get_or_insert_with(|| {
            let longest = |tips: &[Tip]| tips.iter().map(|tip| tip.bytes).max().unwrap_or(0);
            by_chain.iter().map(|(chain, tips)| ((*chain).clone(), longest(tips))).collect()
        });
        let heads: BTreeMap<_, _> = (by_chain.into_iter())
            .filter_map(|(chain, tips)| Some((chain, holders.reached(tips, |tip| tip.bytes)?)))
            .collect();
        let is_short = |(chain, bytes): &(&String, &u64)| {
            heads.get(chain).is_none_or(|head| head.bytes < **bytes)
        };
        let short = wanted.iter().find(is_short).filter(|_| Instant::now() < given_up_at);
        let Some((chain, &offset)) = short else {
            return Ok(heads.into_iter().map(|(chain, tip)| tip.head_of(chain)).collect());
        };
        // A holder that is sent a piece beyond its copy's end fetches what it lacks.
        let nudge = |node| {
            let append = Append { chain: chain.clone(), offset, piece: Bytes::new() };
            ask(net, node, append, CALL_TIMEOUT)
        };
        join_all(answers.keys().copied().map(nudge).collect::<Vec<_>>()).await;
        sleep(LOOK_EVERY).await;
    }
}
