//! A voter passes a node's call on to the leader, so that one broken link holds up no job.

use std::sync::Arc;
use std::time::Duration;

use keyfall_net::{Peer, Request, requests};
use keyfall_proto::control::{
    CatalogsErased, ControlError, ControlResult, DiskErased, FindHolders, GroupFilled,
    IsAllRewritten, IsAllSafe, PlaceRange, ReportRanges, ReportSurveys, SpendCleanStop,
};
use keyfall_proto::keys::{AllowUnlistedReads, FindFingerprints, OtherKeysFolder};
use keyfall_proto::lease::{PinHost, Register, Registered, StopCleanly};
use keyfall_proto::operator::{RecordLifecycleChange, RecordLockChange, RecordLockRelease};
use keyfall_types::{Fingerprint, NodeId};
use serde::{Deserialize, Serialize};

use super::service::Service;

/// Short, as the caller asks this voter nothing else meanwhile, though it may have become the leader.
pub(super) const RELAY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) struct Relayed<R>(Peer, R);

requests! {
    Relayed<Register> => ControlResult<Registered>, "control.relayed-register", Consensus, [Key];
    Relayed<PinHost> => ControlResult<()>, "control.relayed-pin-host", Consensus, [Key];
    Relayed<StopCleanly> => ControlResult<()>, "control.relayed-stop", Consensus, [Key];
    Relayed<SpendCleanStop> => ControlResult<()>, "control.relayed-spend-clean-stop", Consensus, [Key];
    Relayed<GroupFilled> => ControlResult<()>, "control.relayed-group-filled", Foreground, [Key];
    Relayed<CatalogsErased> => ControlResult<()>, "control.relayed-catalogs-erased", Foreground, [Key];
    Relayed<DiskErased> => ControlResult<()>, "control.relayed-disk-erased", Foreground, [Key];
    Relayed<OtherKeysFolder> => ControlResult<()>, "control.relayed-other-keys-folder", Foreground, [Key];
    Relayed<AllowUnlistedReads> => ControlResult<()>, "control.relayed-allow-unlisted-reads", Foreground, [Key];
    Relayed<ReportRanges> => ControlResult<()>, "control.relayed-ranges", Foreground, [Key];
    Relayed<ReportSurveys> => ControlResult<()>, "control.relayed-surveys", Foreground, [Key];
    Relayed<FindFingerprints> => ControlResult<Vec<Option<Fingerprint>>>, "control.relayed-fingerprints", Foreground, [Key];
    Relayed<IsAllRewritten> => ControlResult<bool>, "control.relayed-is-all-rewritten", Foreground, [Key];
    Relayed<IsAllSafe> => ControlResult<bool>, "control.relayed-is-all-safe", Foreground, [Key];
    Relayed<RecordLockRelease> => ControlResult<()>, "control.relayed-lock-release", Foreground, [Key];
    Relayed<RecordLifecycleChange> => ControlResult<()>, "control.relayed-lifecycle", Foreground, [Key];
    Relayed<RecordLockChange> => ControlResult<()>, "control.relayed-lock-change", Foreground, [Key];
    Relayed<PlaceRange> => ControlResult<Vec<NodeId>>, "control.relayed-place-range", Foreground, [Key];
    Relayed<FindHolders> => ControlResult<Vec<NodeId>>, "control.relayed-find-holders", Foreground, [Key];
}

impl Service {
    /// As [`Self::handle`], but what only the leader can answer is passed on to it, once.
    pub fn handle_relayed<R, T, Fut>(self: &Arc<Self>, handler: fn(Arc<Self>, Peer, R) -> Fut)
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
        Relayed<R>: Request<Reply = ControlResult<T>>,
        T: Send + 'static,
        Fut: Future<Output = ControlResult<T>> + Send + 'static,
    {
        self.handle(move |service, voter, Relayed(peer, request)| async move {
            service.check_voter(voter)?;
            handler(service, peer, request).await
        });
        self.handle(move |service, peer, request: R| async move {
            let leader = match handler(service.clone(), peer, request.clone()).await {
                Err(ControlError::NotLeader(Some(leader))) => leader,
                answer => return answer,
            };
            let relayed = service.net.call(leader, Relayed(peer, request), RELAY_TIMEOUT).await;
            relayed.unwrap_or(Err(ControlError::NotLeader(Some(leader))))
        });
    }

    pub fn check_voter(&self, peer: Peer) -> ControlResult<()> {
        if self.replica.with(|state| state.view.key_voters().any(|voter| voter == peer.node)) {
            return Ok(());
        }
        Err(ControlError::NotLeader(None))
    }
}
