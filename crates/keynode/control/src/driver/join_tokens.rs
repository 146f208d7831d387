//! Refusing a new node whose join token has expired.

use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{REGISTERS, Register};
use keyfall_types::{FormatVersion, Start, Timestamp};

use super::service::Service;

impl Service {
    /// Returns the request without its proof, which the log does not need.
    pub(super) async fn check_join_token(
        &self,
        peer: Peer,
        mut request: Register,
    ) -> ControlResult<Register> {
        let (proof, Some(own)) = (request.identity.take(), self.net.identity()) else {
            return Ok(request);
        };
        let state = self.read().await?;
        let has_started =
            state.view.nodes.get(&peer.node).is_some_and(|node| node.start > Start(0));
        // A restored control has forgotten who had started.
        let may_have = request.disk.is_some() || state.view.nodes.contains_key(&peer.node);
        if has_started || state.was_restored() && may_have {
            return Ok(request);
        }
        let proof = proof.filter(|proof| own.trust().verify(REGISTERS, proof).ok() == Some(peer));
        match proof.map(|proof| proof.terms().join_by) {
            Some(Some(deadline)) if deadline < Timestamp::now() => {
                Err(ControlError::Invalid(format!(
                    "its join token expired at {deadline}, before its first start; give it a new one \
                 with `keyfall node token` and `keyfall join`"
                )))
            }
            None if state.format() >= FormatVersion::V2 => {
                Err(ControlError::Invalid("the node did not show its identity".into()))
            }
            _ => Ok(request),
        }
    }
}
