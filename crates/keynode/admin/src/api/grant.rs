//! What a token may do, for whom and until when.
//!
//! A grant is written behind the token's hash, in the one string that files, views and backups keep
//! for each name. So nothing can bring the hash back without its limits. A release that knows no
//! grants compares the whole string with a hash, and accepts no such token.

use std::fmt::{self, Write};
use std::str::FromStr;

use keyfall_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

/// Each may do all that the one before it may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Viewer,
    Responder,
    #[default]
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Viewer => "viewer",
            Self::Responder => "responder",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::Viewer, Self::Responder, Self::Admin].into_iter();
        roles.find(|role| role.to_string() == text).ok_or("give viewer, responder or admin")
    }
}

/// The default allows everything, for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    pub role: Role,
    /// By id, so that it does not pass to a later tenant of the same name.
    pub tenant: Option<TenantId>,
    pub expires_at: Option<Timestamp>,
}

impl Grant {
    /// What is kept of a token that has this hash and this grant.
    pub fn entry(self, hash: &str) -> String {
        let mut entry = hash.to_owned();
        if self != Self::default() {
            _ = write!(entry, " role={}", self.role);
            self.tenant.inspect(|tenant| _ = write!(entry, " tenant={}", tenant.0));
            self.expires_at.inspect(|time| _ = write!(entry, " expires={}", time.0));
        }
        entry
    }

    /// The hash and the grant. `None` if the entry has a limit that this release does not know.
    pub fn of_entry(entry: &str) -> Option<(&str, Self)> {
        let mut words = entry.split(' ');
        let (hash, mut grant) = (words.next()?, Self::default());
        for word in words {
            match word.split_once('=')? {
                ("role", role) => grant.role = role.parse().ok()?,
                ("tenant", id) => grant.tenant = Some(TenantId(id.parse().ok()?)),
                ("expires", time) => grant.expires_at = Some(Timestamp(time.parse().ok()?)),
                _ => return None,
            }
        }
        grant.check().ok().map(|()| (hash, grant))
    }

    pub fn check(self) -> Result<(), &'static str> {
        if self.role == Role::Admin && self.tenant.is_some() {
            return Err("only a viewer or a responder can be limited to a tenant; give a role");
        }
        Ok(())
    }
}
