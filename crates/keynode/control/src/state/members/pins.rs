//! Pinning each node to its host's key, so that other nodes refuse its spent join tokens.

use keyfall_net::pki::{Pin, Shown};
use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::TokenUse;
use keyfall_proto::view::{ClusterView, Node, NodeKind};
use keyfall_types::{FormatVersion, NodeId, Start, Timestamp};

use super::Members;
use super::join_tokens::refuse_token;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Clock, Recovery, invalid};

impl Members {
    /// Refuses a host that has only a used or expired token. `may_have_moved` is true if control was
    /// restored, and has forgotten the tokens that were used since the backup.
    pub(in crate::state) fn check_host(
        &self,
        view: &ClusterView,
        clock: &Clock,
        id: NodeId,
        token: TokenUse,
        may_have_moved: bool,
    ) -> ControlResult<()> {
        let (Some(record), pin) = (self.records.get(&id), view.pins.get(&id)) else {
            return Ok(());
        };
        let TokenUse { join_by, host_key, .. } = token;
        if host_key.is_some() && pin.is_some_and(|pin| pin.host_key == host_key) {
            return Ok(());
        }
        if !may_have_moved {
            record.tokens.check(token, clock.now())?;
        }
        // A host that has lost only its key still has the number in its identity's file.
        if pin.is_none_or(|pin| pin.admits(Shown { join_by, host_key }, clock.now()))
            || record.tokens.knows_host(token.host)
        {
            return Ok(());
        }
        Err(refuse_token("was already used on another host, or has expired".into()))
    }

    /// Pins the node to the key of its present host. Call this once the host has been checked, and
    /// its token noted.
    pub(super) fn pin(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
        token: TokenUse,
    ) {
        if cx.view.format < FormatVersion::V5 {
            return;
        }
        let earlier = cx.view.pins.get(&id).cloned();
        let has_left_a_host = |pin: &Pin| pin.host_key.is_some() && pin.host_key != token.host_key;
        if earlier.as_ref().is_some_and(has_left_a_host) {
            let name = cx.view.nodes[&id].name.clone();
            cx.audit(CLUSTER_ACTOR, "node-new-host", About::Cluster, name);
        }
        if token.host_key.is_none() {
            if earlier.is_some() {
                cx.view.pins.remove(&id);
            }
            return;
        }
        if cx.view.pins.is_empty() && !recovery.was_restored() {
            // Founders are members before they start, so their tokens would never expire.
            let nodes = cx.view.nodes.iter().filter(|(id, _)| !id.is_further_disk());
            let unstarted = nodes.filter(|(_, node)| node.start == Start(0));
            cx.view.pins = unstarted.map(|(id, _)| (*id, Pin::default())).collect();
        }
        let pin = Pin {
            host_key: token.host_key,
            pinned_at: cx.clock.now(),
            used_tokens: self.records[&id].tokens.deadlines().collect(),
            may_be_outdated: false,
        };
        if earlier.is_none_or(|earlier| Pin { pinned_at: cx.clock.now(), ..earlier } != pin) {
            cx.view.pins.insert(id, pin);
        }
    }

    /// Pins a running node to its host's key. This never moves a node to another host: only a start
    /// does.
    pub(in crate::state) fn pin_running(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
        start: Start,
        token: TokenUse,
    ) -> ControlResult<()> {
        let is_other_host = cx.view.pins.get(&id).is_some_and(|it| it.host_key != token.host_key)
            && !self.records[&id].tokens.knows_host(token.host);
        if !cx.view.is_present_start(id, start) || token.host_key.is_none() || is_other_host {
            return invalid("the node last started on another host; restart it");
        }
        self.check_host(cx.view, cx.clock, id, token, false)?;
        self.records[&id].tokens.note(token, cx.clock.now());
        self.pin(cx, recovery, id, token);
        Ok(())
    }

    /// Takes the node's pin from a later view, so that a host which the node has left stays out. A
    /// pin only narrows which holder of the node's certificate is believed, so it grants nothing.
    pub(in crate::state) fn take_pin(
        &mut self,
        view: &mut ClusterView,
        id: NodeId,
        later: Option<&Pin>,
    ) {
        // A voter that has started is on the host that it was restored on.
        let Node { kind, start, .. } = view.nodes[&id];
        let is_unstarted = start == Start(0) && view.format >= FormatVersion::V8;
        let Some(later) = later.filter(|_| kind != NodeKind::KeyVoter || is_unstarted) else {
            return;
        };
        let earlier = view.pins.insert(id, Pin { may_be_outdated: true, ..later.clone() });
        let tokens = &mut self.records[&id].tokens;
        if earlier.is_none_or(|earlier| earlier.host_key != later.host_key) {
            *tokens = Default::default();
        }
        later.used_tokens.iter().for_each(|deadline| tokens.note_spent(*deadline));
    }

    /// The pins of a control that is restored from this state at `now`. A voter may be on any host
    /// by then, but not with a token that this state knows to be spent.
    pub fn pins_if_restored(
        &self,
        view: &ClusterView,
        now: Timestamp,
    ) -> impl Iterator<Item = (NodeId, Pin)> {
        view.pins.iter().map(move |(id, pin)| {
            // A clock that was ahead must not make a voter's new token seem expired.
            let is_voter = view.nodes[id].kind == NodeKind::KeyVoter;
            let pinned_at = if is_voter { pin.pinned_at.min(now) } else { pin.pinned_at };
            (*id, Pin { pinned_at, may_be_outdated: true, ..pin.clone() })
        })
    }

    /// Marks every pin as possibly outdated after a restore, since nodes may have moved since the
    /// backup.
    pub(super) fn outdate_pins(&mut self, cx: &mut Context) {
        if cx.view.format >= FormatVersion::V6 {
            cx.view.pins = self.pins_if_restored(cx.view, cx.clock.now()).collect();
            return;
        }
        for (id, pin) in cx.view.pins.clone() {
            let node = &cx.view.nodes[&id];
            if node.kind == NodeKind::KeyVoter && node.start == Start(0) {
                cx.view.pins.remove(&id);
            } else {
                cx.view.pins.insert(id, Pin { may_be_outdated: true, ..pin });
            }
        }
    }
}
