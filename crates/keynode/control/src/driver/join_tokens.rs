//! Reading from a node's proofs which join token and which host it has, and refusing a new node
//! whose token has expired, or is for another kind of node.

use std::sync::Arc;

use keyfall_net::Peer;
use keyfall_net::pki::{Signature, Terms};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{PinHost, REGISTERS, Register, host_challenge};
use keyfall_proto::view::NodeKind;
use keyfall_types::{Start, Timestamp};

use super::service::Service;
use crate::state::{Command, refuse_token};

impl Service {
    /// Returns the request without its proofs, which the log does not need.
    pub(super) async fn check_join_token(
        &self,
        peer: Peer,
        mut request: Register,
    ) -> ControlResult<Register> {
        let (proof, host_proof) =
            (request.identity.take(), std::mem::take(&mut request.host_proof));
        if self.net.identity().is_none() {
            return Ok(request);
        }
        let (state, peer) =
            (self.read().await?, Peer { node: peer.node.node().first_disk(), ..peer });
        let has_started =
            state.view.nodes.get(&peer.node).is_some_and(|node| node.start > Start(0));
        // A restored control has forgotten who had started.
        let may_have = request.disk.is_some() || state.view.nodes.contains_key(&peer.node);
        let is_new = !(has_started || state.recovery.was_restored() && may_have);
        let terms = self.terms_shown_by(peer, proof)?;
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
        request.token.host_key = host_proof.signer_of(&host_challenge(request.nonce));
        match request.token.join_by.filter(|deadline| is_new && *deadline < Timestamp::now()) {
            Some(deadline) => {
                Err(refuse_token(format!("expired at {deadline}, before its first start")))
            }
            None => Ok(request),
        }
    }

    pub(super) async fn pin_host(
        self: Arc<Self>,
        peer: Peer,
        request: PinHost,
    ) -> ControlResult<()> {
        let PinHost { start, identity, mut token, host_proof } = request;
        token.join_by = self.terms_shown_by(peer, identity)?.join_by;
        token.host_key = host_proof.signer_of(&host_challenge(start.0));
        self.commit(Command::PinHost((peer.node, start, token))).await
    }

    fn terms_shown_by(&self, peer: Peer, proof: Option<Signature>) -> ControlResult<Terms> {
        let is_its = |proof: &Signature| {
            self.net.identity().and_then(|own| own.trust().verify(REGISTERS, proof).ok())
                == Some(peer)
        };
        let terms = proof.filter(is_its).map(|proof| proof.terms());
        terms.ok_or_else(|| ControlError::Invalid("the node did not show its identity".into()))
    }
}
