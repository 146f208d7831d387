//! The tenants and nodes that a listing had no name for.
//!
//! Entries and views reach a voter by different ways, so an entry may come first.

use std::collections::BTreeSet;

use keyfall_proto::operator::Names;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, TenantId};

use crate::entry::{Entry, Event};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Id {
    Tenant(TenantId),
    Node(NodeId),
}

impl Id {
    pub fn is_in(self, view: &ClusterView) -> bool {
        match self {
            Self::Tenant(id) => view.tenants.contains_key(&id),
            Self::Node(id) => view.nodes.contains_key(&id),
        }
    }
}

/// The names for one page, and the ids on it that had none.
pub(crate) struct Naming<'a> {
    pub names: &'a Names,
    pub unnamed: BTreeSet<Id>,
}

impl<'a> Naming<'a> {
    pub fn new(names: &'a Names) -> Self {
        Self { names, unnamed: BTreeSet::new() }
    }

    pub fn note(&mut self, tenant: Option<TenantId>, entry: &Entry) {
        let actor = match &entry.event {
            Event::Read { custodian, .. } | Event::Batch { custodian, .. } => Some(*custodian),
            Event::Refusal { caller, .. } => Some(caller.node),
            Event::RoutineUnwraps { key_node } => Some(*key_node),
            Event::Shares(_) | Event::Action { .. } => None,
        };
        let nodes = entry.shares().iter().map(|share| share.custodian).chain(actor);
        self.unnamed.extend(nodes.filter(|id| !self.names.nodes.contains_key(id)).map(Id::Node));
        self.unnamed
            .extend(tenant.filter(|id| !self.names.tenants.contains_key(id)).map(Id::Tenant));
    }
}
