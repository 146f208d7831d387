//! What the admin API asks of control, through `Member::call_control`. Replies are also its JSON.
//!
//! Every call that changes something carries an [`Order`], is audited, and is safe to retry.

mod abandon;
mod addenda;
mod administration;
mod evidence;
mod incidents;
mod key_nodes;
mod keys;
mod nodes;
mod rebuild;
mod status;
mod tenants;
mod timeline;
mod webhook;

pub use abandon::*;
pub use addenda::*;
pub use administration::*;
pub use evidence::*;
pub use incidents::*;
pub use key_nodes::*;
use keyfall_types::Revision;
pub use keys::*;
pub use nodes::*;
pub use rebuild::*;
use serde::{Deserialize, Serialize};
pub use status::*;
pub use tenants::*;
pub use timeline::*;
pub use webhook::*;

use crate::grant::Grant;

/// The most tenants that one call may name.
pub const MAX_TENANTS_PER_CALL: usize = 10_000;

/// Who asked. The id tells a retry from a second order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub actor: String,
    pub id: u64,
    /// Stands for the client's idempotency key, which must not serve for two different orders.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub key: Option<u64>,
    /// The hash of the admin's token with its [`Grant`], since the name may have another token by the
    /// time the order arrives.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub token_hash: Option<String>,
    /// The revision of the key node's view as it took the order, which bounds how late it may apply.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub taken_at: Option<Revision>,
    /// Numbers the commands of an order that is too large for one.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub part: u32,
    /// What an order to revoke says of its cause.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub incident: Option<std::sync::Arc<Incident>>,
    /// Control's leader sets this on an order that revokes every tenant's key, since a key node may
    /// then have been read.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub suspects_key_node: bool,
    /// The jobs that it begins are urgent, and should end within this time.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub time_allowed: Option<std::time::Duration>,
}

impl Order {
    pub fn by(actor: impl Into<String>) -> Self {
        Self { actor: actor.into(), id: rand::random(), ..Self::default() }
    }

    /// What the caller's token allows. The cluster's own orders have no token, and no limit.
    pub fn grant(&self) -> Grant {
        let entry = self.token_hash.as_deref().and_then(Grant::of_entry);
        entry.map(|(_, grant)| grant).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenants {
    All,
    /// If any is unknown, nothing is done.
    Named(Vec<String>),
}

impl Tenants {
    pub fn one(name: impl Into<String>) -> Self {
        Self::Named(vec![name.into()])
    }
}

/// Something that stands in the way of a destruction or an eviction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocker {
    /// Such as `node-down` or `paused`. `docs/runbook.md` lists them.
    pub kind: String,
    pub node: Option<String>,
    /// `bucket/key`.
    pub object: Option<String>,
    /// What to do, with the command that does it.
    pub advice: String,
}

impl Blocker {
    /// A sweep waits for the operator to update a backup.
    pub const BACKUP_NEEDED: &str = "backup-needed";

    pub fn new(kind: &str, advice: impl Into<String>) -> Self {
        Self { kind: kind.into(), node: None, object: None, advice: advice.into() }
    }

    /// Whether it only says that a job is not finished.
    pub fn is_routine(&self) -> bool {
        matches!(&*self.kind, "sweeping" | "surveying")
    }

    #[must_use]
    pub fn on(self, node: &str) -> Self {
        Self { node: Some(node.into()), ..self }
    }
}

/// `word` as a shell must be given it, so that a suggested command can be pasted whatever the name.
pub fn quoted(word: &str) -> String {
    if !word.is_empty() && word.chars().all(|c| c.is_ascii_alphanumeric() || "-_./@".contains(c)) {
        word.into()
    } else {
        format!("'{}'", word.replace('\'', r"'\''"))
    }
}
