//! Who may use the cluster: the tenants' access keys, and the admins' tokens with their rights.
//!
//! This machine writes the view's `access_keys` and `admins`.

mod keys;
mod leaks;
mod recall;
mod rights;
mod successors;
mod tokens;

use std::mem::take;

use imbl::OrdMap;
use keyfall_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

pub(super) use self::keys::NewAccessKey;
pub(super) use self::leaks::{leak_credential_key, note_credential_leak};
pub(super) use self::recall::withdraw_admin;
pub(super) use self::rights::{check_rights, defers_to_admins, judges_rights};
pub use self::successors::{NewSuccessor, Rotation};
pub(super) use self::tokens::{adopt_token, change_token, check_token};
use super::stored::Stored;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Access {
    /// A tenant that has never had an access key has no entry.
    by_tenant: OrdMap<TenantId, TenantAccess>,
    /// About when each access key was last used.
    key_uses: OrdMap<String, Timestamp>,
}

impl Access {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self { by_tenant: take(&mut stored.tenants.access), key_uses: take(&mut stored.key_uses) }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { by_tenant, key_uses } = self;
        stored.tenants.access = by_tenant;
        stored.key_uses = key_uses;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TenantAccess {
    /// Each id with the time at which it was made, oldest first.
    live: Vec<(String, Timestamp)>,
    /// The latest few ids, so that revoking one again is no error.
    revoked: Vec<String>,
}
