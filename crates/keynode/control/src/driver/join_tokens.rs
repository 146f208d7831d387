//! Refusing a new node whose join token has expired, or is for another kind of node.

use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{REGISTERS, Register};
use keyfall_proto::view::NodeKind;
use keyfall_types::{Start, Timestamp};

use super::service::Service;
use crate::state::refuse_token;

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
        let is_new = !(has_started || state.was_restored() && may_have);
        let proof = proof.filter(|proof| own.trust().verify(REGISTERS, proof).ok() == Some(peer));
        let Some(proof) = proof else {
            return Err(ControlError::Invalid("the node did not show its identity".into()));
        };
        let terms = proof.terms();
        // A node that has joined cannot change its kind.
        if !state.view.nodes.contains_key(&peer.node)
            && terms.quorum.is_some_and(|it| it.votes != (request.kind == NodeKind::KeyVoter))
        {
            return Err(ControlError::Invalid(
                "`kind` in its config is not what its identity was issued for; correct that, or add \
                 another node with `keyfall node add --role key` or `--role key-learner`"
                    .into(),
            ));
        }
        request.token.join_by = terms.join_by;
        match request.token.join_by.filter(|deadline| is_new && *deadline < Timestamp::now()) {
            Some(deadline) => {
                Err(refuse_token(format!("expired at {deadline}, before its first start")))
            }
            None => Ok(request),
        }
    }
}
