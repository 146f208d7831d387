//! Access keys that another is replacing.
//!
//! The end of an overlap is kept apart from the key's own terms. A key whose terms change counts as
//! another, which would cut its requests short and withdraw it in a restore.

use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::ClusterView;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// An import's key gets none, since it can backdate versions and its secret is only for that import.
    pub successor: Option<String>,
    pub began_at: Timestamp,
    /// The end of the overlap.
    pub ends_at: Timestamp,
    /// The same on the steady clock, since the wall clocks may have been ahead. Either ends it.
    pub steady_end: Timestamp,
    /// An admin lets the tenant's own responders fetch the successor's secret.
    pub is_for_tenant: bool,
}

impl ClusterView {
    pub fn succession_of(&self, access_key: &str) -> Option<&Succession> {
        self.tenants.get(&self.access_keys.get(access_key)?.tenant)?.successions.get(access_key)
    }

    /// Its expiry, or the end of its overlap if that is earlier.
    pub fn end_of_access_key(&self, id: &str) -> Option<Timestamp> {
        let expiry = self.access_keys.get(id)?.rights.expires_at();
        expiry.into_iter().chain(self.succession_of(id).map(|it| it.ends_at)).min()
    }

    /// `clocks` gives the date and the steady clock, and is called only for a key that has an end.
    pub fn has_access_key_ended(
        &self,
        id: &str,
        clocks: impl FnOnce() -> (Timestamp, Option<Timestamp>),
    ) -> bool {
        self.end_of_access_key(id).is_some_and(|end| {
            let (now, steady) = clocks();
            end <= now || self.succession_of(id).is_some_and(|it| Some(it.steady_end) <= steady)
        })
    }
}
