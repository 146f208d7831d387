//! What a token may do, for whom and until when.
//!
//! A grant is written behind the token's hash, in the one string that files, views and backups keep
//! for each name. So nothing can bring the hash back without its limits. A release that knows no
//! grants compares the whole string with a hash, and accepts no such token.

use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::str::FromStr;
use std::time::Duration;

use keyfall_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

/// Each rewrites all of a tenant's data, on disks that other tenants share.
const OWN_REVOCATIONS_PER_HOUR: usize = 5;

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

    /// Whether the entry is that of an admin whose token never expires.
    pub fn is_unlimited(entry: &str) -> bool {
        Self::of_entry(entry).is_some_and(|(_, grant)| grant == Self::default())
    }

    /// `earlier` has the time at which the token's holder revoked each of the tenant's versions.
    pub fn check_revocation(
        self,
        earlier: impl Iterator<Item = Timestamp>,
        now: Timestamp,
    ) -> Result<(), String> {
        let recent = earlier.filter(|time| now.since(*time) < Duration::from_hours(1));
        if self.tenant.is_some() && BTreeSet::from_iter(recent).len() >= OWN_REVOCATIONS_PER_HOUR {
            return Err(format!(
                "a token that is limited to a tenant may revoke its keys {OWN_REVOCATIONS_PER_HOUR} \
                 times in an hour; wait, or ask an operator of the cluster"
            ));
        }
        Ok(())
    }

    pub fn check(self) -> Result<(), &'static str> {
        if self.role == Role::Admin && self.tenant.is_some() {
            return Err("only a viewer or a responder can be limited to a tenant; give a role");
        }
        Ok(())
    }
}

/// Whether `name` may get the entry `new`, or with `None` lose its own. `tokens` has every name that
/// has an entry.
pub fn check_token_change<'a>(
    tokens: impl Iterator<Item = (&'a str, &'a str)>,
    name: &str,
    new: Option<&str>,
) -> Result<(), String> {
    let (own, others): (Vec<_>, Vec<_>) = tokens.partition(|(holder, _)| *holder == name);
    // Somebody must always be able to add tokens.
    let is_needed =
        |old| Grant::is_unlimited(old) && !others.iter().any(|(_, it)| Grant::is_unlimited(it));
    match (own.first(), new) {
        (Some(&(_, old)), Some(new)) if old != new => {
            Err(format!("{name} has a token; choose another name, or remove it"))
        }
        (Some(&(_, old)), None) if is_needed(old) => Err(format!(
            "{name} has the only token of an admin that never expires; add another first"
        )),
        _ => Ok(()),
    }
}
