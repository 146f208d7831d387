//! The actions that wait to be written to the audit. They outlast a change of leader here.

use std::mem::take;

use imbl::Vector;
use keyfall_proto::audit::OperatorAction;
use keyfall_proto::operator::ArchiveAudit;
use keyfall_types::{KeyVersion, TenantId};

use super::context::Context;
use super::stored::Stored;

/// Past this many unrecorded actions, operators must wait for the audit.
const MAX_UNRECORDED_ACTIONS: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AuditQueue {
    /// Actions that the audit may not have yet, oldest first.
    unrecorded: Vector<OperatorAction>,
    /// How many actions came before those.
    recorded: u64,
}

impl AuditQueue {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self { unrecorded: take(&mut stored.unrecorded), recorded: take(&mut stored.recorded) }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { unrecorded, recorded } = self;
        stored.unrecorded = unrecorded;
        stored.recorded = recorded;
    }

    pub fn unrecorded(&self) -> &Vector<OperatorAction> {
        &self.unrecorded
    }

    pub fn recorded(&self) -> u64 {
        self.recorded
    }
}

#[derive(Clone, Copy)]
pub(super) enum About {
    Cluster,
    Tenant(TenantId),
    Key(TenantId, KeyVersion),
}

impl AuditQueue {
    pub fn forget_recorded(&mut self, count: u64) {
        while self.recorded < count && self.unrecorded.pop_front().is_some() {
            self.recorded += 1;
        }
    }

    pub(super) fn push(&mut self, action: OperatorAction) {
        self.unrecorded.push_back(action);
    }

    /// Whether operators must wait for the audit before they give another order.
    pub(super) fn is_full(&self) -> bool {
        self.unrecorded.len() > MAX_UNRECORDED_ACTIONS
    }

    /// Counts all actions so far, recorded or not.
    pub fn action_count(&self) -> u64 {
        self.recorded + self.unrecorded.len() as u64
    }
}

pub(super) fn archive_audit(cx: &mut Context, ArchiveAudit { order, place, heads }: ArchiveAudit) {
    for head in heads {
        if !cx.view.has_archived(&head.chain, head.entries) {
            let (chain, entries, hash) = (&head.chain, head.entries, &head.hash);
            let detail = format!("{entries} entries of {chain}, ending in {hash}, to {place}");
            cx.audit(&order.actor, "audit-archive", About::Cluster, detail);
            cx.view.archived_chains.insert(chain.clone(), head);
        }
    }
}
