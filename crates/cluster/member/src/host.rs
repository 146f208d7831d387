//! Showing control which host this node runs on, and telling the network where the others run.

use std::time::Duration;

use keyfall_net::Net;
use keyfall_net::pki::{HostProof, Identity, Pin, Signature};
use keyfall_proto::control::ControlError;
use keyfall_proto::lease::{PinHost, REGISTERS, TokenUse, host_challenge};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Revision, Timestamp};
use tokio::time::sleep;

use crate::member::{CALL_PATIENCE, Shared};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_mins(1);

/// The proofs of this node's identity and host, for a call that has `number`.
pub(crate) fn show(net: &Net, number: u64) -> (Option<Signature>, TokenUse, HostProof) {
    let Some(identity) = net.identity() else { return Default::default() };
    let token = TokenUse { host: identity.host(), ..TokenUse::default() };
    (Some(identity.sign(REGISTERS)), token, identity.prove_host(&host_challenge(number)))
}

/// From then on `net` refuses the tokens that `view` knows to be spent.
pub fn take_pins(net: &Net, view: &ClusterView) {
    let pins = view.pins.iter().map(|(id, pin)| {
        // A restored control does not know yet which tokens are spent. So a node that has started
        // under it is believed only on that host.
        let is_fixed = view.restoration.restorer.is_some() && !pin.may_be_outdated;
        let pinned_at = if is_fixed { Timestamp(u64::MAX) } else { pin.pinned_at };
        (*id, Pin { pinned_at, ..pin.clone() })
    });
    net.set_pins(view.revision, pins);
}

/// Until a storage node has a view, `net` refuses the tokens that its disk knows to be spent.
pub(crate) fn take_stored_pins(net: &Net, stored: Vec<(NodeId, Pin)>) {
    let pins = stored.into_iter().map(|(id, pin)| {
        // A clock that was ahead must not make a new token seem expired.
        let pinned_at = pin.pinned_at.min(Timestamp::now());
        (id, Pin { pinned_at, may_be_outdated: true, ..pin })
    });
    net.set_pins(Revision(0), pins);
}

/// Whether [`take_pins`] may give another result for one view than for the other.
pub fn have_other_pins(one: &ClusterView, other: &ClusterView) -> bool {
    !one.pins.ptr_eq(&other.pins) || one.restoration.restorer != other.restoration.restorer
}

impl Shared {
    /// A registration pins the host. But the format may rise after it, and a running node may be
    /// brought a renewed identity, whose token would stay good for another host until it expires.
    pub async fn keep_pinned(&self) {
        let net = self.finder().net();
        while let Some(identity) = net.identity().filter(|_| !self.me.is_further_disk()) {
            if self.lacks_pin(&identity) {
                let (identity, token, host_proof) = show(net, self.start.0);
                let request = PinHost { start: self.start, identity, token, host_proof };
                if let Err(ControlError::Invalid(why)) =
                    self.finder().call(request, CALL_PATIENCE).await
                {
                    tracing::warn!(why, "control does not pin this host");
                    sleep(PAUSE_AFTER_REFUSAL).await;
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn lacks_pin(&self, identity: &Identity) -> bool {
        let (view, shown) = (self.view.load(), identity.shown());
        let is_pinned = view.pins.get(&self.me).is_some_and(|pin| {
            pin.host_key == shown.host_key
                && shown.join_by.is_none_or(|deadline| pin.used_tokens.contains(&deadline))
        });
        shown.host_key.is_some() && !is_pinned
    }
}
