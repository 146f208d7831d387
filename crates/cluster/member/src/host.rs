//! Showing control which host this node runs on, and telling the network where the others run.

use std::time::Duration;

use keyfall_net::Net;
use keyfall_net::pki::{HostProof, Identity, Signature};
use keyfall_proto::control::ControlError;
use keyfall_proto::lease::{PinHost, REGISTERS, TokenUse, host_challenge};
use keyfall_proto::view::ClusterView;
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
    net.set_pins(view.revision, view.pins.iter().map(|(id, pin)| (*id, pin.clone())));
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
