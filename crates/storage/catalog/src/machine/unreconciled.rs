//! The tenants whose buckets a rebuilt range may know in an older state than other ranges do.

use std::collections::BTreeSet;

use keyfall_objects::{Command, HomeChange};
use keyfall_proto::catalog::{Position, Span};
use keyfall_types::TenantId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unreconciled {
    pub tenants: BTreeSet<TenantId>,
    /// Grows with each rebuild and merge, which outdate any reconciliation that is under way.
    pub round: u64,
}

impl Unreconciled {
    /// A tenant that lies wholly within `span` has gone back as a whole, and agrees with itself.
    pub fn note_rebuild(&mut self, span: &Span) {
        let cut = |at: &Position| at.tenant().filter(|it| Span::of_tenant(*it).start < *at);
        self.tenants.extend(span.end.iter().chain([&span.start]).filter_map(cut));
        self.round += 1;
    }

    pub(super) fn absorb(&mut self, other: Self) {
        self.tenants.extend(other.tenants);
        self.round += u64::from(!self.tenants.is_empty());
    }

    pub(super) fn note_reconciled(&mut self, tenant: TenantId, round: u64) {
        if round == self.round {
            self.tenants.remove(&tenant);
        }
    }

    /// Only a leader asks this, since the log may end with acknowledged commands from before the rebuild.
    pub fn holds_back(&self, command: &Command) -> bool {
        match command {
            Command::Home(_, HomeChange::Adopt(_))
            | Command::Install { .. }
            | Command::Discard(..) => false,
            Command::Home(bucket, _) => self.tenants.contains(&bucket.tenant),
            Command::Object(name, _) => self.tenants.contains(&name.tenant),
        }
    }
}
