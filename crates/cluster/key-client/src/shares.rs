//! Gets revoked keys for clients' reads from the shares of the first majority of voters to answer.

use std::time::Duration;

use futures::FutureExt;
use keyfall_crypto::combine_shares;
use keyfall_net::{Ask, Lane, Miss};
use keyfall_proto::keys::{
    CountCombinedKeys, DataKey, Envelope, KeyError, Purpose, ShareKeys, Unwrap, UnwrapPath,
};
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::router::{Route, Router};

/// Far above any stall. After it, one key node is asked to reach the voters.
const LIMIT: Duration = Duration::from_secs(1);
const FOR_SHARES: Ask = Ask {
    name: "key shares",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(5),
    transfer: Duration::ZERO,
    resend_after: LIMIT,
    retries: false,
    limit: LIMIT,
};
/// Beyond a majority, so that no read waits for one voter that stalls.
const EXTRA_VOTERS: usize = 1;
/// So that a read does not cost a further call.
const COUNT_EVERY: Duration = Duration::from_millis(250);

impl Router {
    pub async fn unwrap_for_reads(
        &self,
        envelopes: &[Envelope],
    ) -> Result<Vec<Result<DataKey, KeyError>>, KeyError> {
        let combined = self.gather_shares(envelopes).await;
        let combined = combined.unwrap_or_else(|| vec![None; envelopes.len()]);
        // One key node can say why a key is refused, and may reach voters that this node cannot.
        let rest = envelopes.iter().zip(&combined).filter(|(_, key)| key.is_none());
        let rest = Vec::from_iter(rest.map(|(envelope, _)| *envelope));
        let path = UnwrapPath::Custodian(Purpose::Read);
        let mut rest = self.unwrap(&rest, path, Route::FOREGROUND).await?.into_iter();
        Ok(combined.into_iter().map_while(|key| key.map(Ok).or_else(|| rest.next())).collect())
    }

    /// `None` without a majority's answers, and for each key whose shares do not combine.
    async fn gather_shares(&self, envelopes: &[Envelope]) -> Option<Vec<Option<DataKey>>> {
        let (voters, majority) = self.sharers()?;
        let unwrap =
            Unwrap { envelopes: envelopes.to_vec(), revision: self.member.view().revision };
        let asked = ShareKeys { unwrap, nonce: rand::random(), is_first: false };
        let attempt = |voter, _| {
            let call = self.call(voter, asked.clone());
            call.map(move |it| it.map(|reply| (voter, reply)).map_err(Miss::Refused))
        };
        let at_once = voters.len().min(majority + EXTRA_VOTERS);
        let missing =
            |replies: &[_]| if replies.is_empty() { at_once } else { majority - replies.len() };
        let replies = self.net.ask_until(&FOR_SHARES, missing, || voters.clone(), attempt);
        let replies = replies.await.ok()?;
        let combine = |nth| {
            let shares = replies.iter().filter_map(|(_, reply)| reply.keys.get(nth));
            combine_shares(&Vec::from_iter(shares.flat_map(Result::as_ref)))
        };
        let keys: Vec<_> = (0..envelopes.len()).map(combine).collect();
        self.count_at(replies[0].0, keys.iter().flatten().count() as u64);
        Some(keys)
    }

    fn count_at(&self, voter: NodeId, keys: u64) {
        let mut uncounted = self.uncounted.lock();
        if *uncounted == 0 && keys > 0 {
            let router = self.clone();
            tokio::spawn(async move {
                sleep(COUNT_EVERY).await;
                let count = std::mem::take(&mut *router.uncounted.lock());
                // A repeat could count them twice.
                router.net.call(voter, CountCombinedKeys(count), LIMIT).await.ok();
            });
        }
        *uncounted += keys;
    }
}
