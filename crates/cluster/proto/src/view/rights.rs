//! What an access key may do.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

/// Every node stores them with its view.
const MAX_SCOPES: usize = 16;
const MAX_SCOPE_BYTES: usize = 512;
const MAX_LABEL_BYTES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// Without it, the key may only read and list.
    pub write: bool,
    /// May lift legal holds and bypass GOVERNANCE retention.
    pub release_locks: bool,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub terms: Option<Arc<KeyTerms>>,
}

/// What narrows a key, and says what it is for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyTerms {
    pub label: Option<String>,
    /// Each is `BUCKET` or `BUCKET/PREFIX`. `None` is all of the tenant.
    pub scopes: Option<Vec<String>>,
    /// `None` is every action.
    pub allow: Option<BTreeSet<Action>>,
    pub expires_at: Option<Timestamp>,
    /// The one term that widens a key: it may [set versions' ids and dates](crate::import).
    pub imports: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Read,
    List,
    Write,
    Delete,
    DeleteVersion,
    Lock,
    Configure,
}

#[derive(Clone, Copy, Debug)]
pub enum Resource<'a> {
    /// Nothing that a scope could leave out.
    Tenant,
    /// A bucket, of which any part is enough.
    PartOf(&'a str),
    /// The objects of a bucket whose keys begin so. An object's own key stands for it.
    Keys(&'a str, &'a str),
}

impl Action {
    pub const ALL: [Self; 7] = [
        Self::Read,
        Self::List,
        Self::Write,
        Self::Delete,
        Self::DeleteVersion,
        Self::Lock,
        Self::Configure,
    ];
    const NAMES: [&str; 7] =
        ["read", "list", "write", "delete", "delete-version", "lock", "configure"];
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(Self::NAMES[*self as usize])
    }
}

impl FromStr for Action {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|action| Self::NAMES[*action as usize] == text);
        found.ok_or_else(|| format!("give one of {}", Self::NAMES.join(", ")))
    }
}

fn bucket_and_prefix(scope: &str) -> (&str, &str) {
    scope.split_once('/').unwrap_or((scope, ""))
}

impl Rights {
    /// The one decision on what a key may do, and where.
    pub fn authorize(&self, action: Action, resource: Resource<'_>) -> bool {
        let covers = |scope: &String| match (bucket_and_prefix(scope), resource) {
            (_, Resource::Tenant) => true,
            ((own, _), Resource::PartOf(bucket)) => own == bucket,
            ((own, prefix), Resource::Keys(bucket, key)) => {
                own == bucket && key.starts_with(prefix)
            }
        };
        (self.write || matches!(action, Action::Read | Action::List))
            && self.terms.as_ref().is_none_or(|terms| {
                terms.allow.as_ref().is_none_or(|allowed| allowed.contains(&action))
                    && terms.scopes.as_ref().is_none_or(|scopes| scopes.iter().any(covers))
            })
    }

    /// The buckets that it has any part of, or `None` for all.
    pub fn buckets(&self) -> Option<BTreeSet<&str>> {
        let scopes = self.terms.as_ref()?.scopes.as_ref()?;
        Some(scopes.iter().map(|scope| bucket_and_prefix(scope).0).collect())
    }

    pub fn imports(&self) -> bool {
        self.terms.as_ref().is_some_and(|terms| terms.imports)
    }

    /// Whether it lacks any action or bucket, or will end.
    pub fn is_limited(&self) -> bool {
        Action::ALL.into_iter().any(|action| !self.authorize(action, Resource::Tenant))
            || self.buckets().is_some()
            || self.expires_at().is_some()
    }

    pub fn expires_at(&self) -> Option<Timestamp> {
        self.terms.as_ref()?.expires_at
    }
}

impl KeyTerms {
    /// Refuses terms that are surely not what was meant.
    pub fn check(&self, write: bool) -> Result<(), String> {
        let is_text = |text: &str, most| text.len() <= most && !text.chars().any(char::is_control);
        if self.label.as_ref().is_some_and(|label| !is_text(label, MAX_LABEL_BYTES)) {
            return Err(format!("a label has at most {MAX_LABEL_BYTES} bytes, on one line"));
        }
        if self.scopes.as_ref().is_some_and(|all| !(1..=MAX_SCOPES).contains(&all.len())) {
            return Err(format!("give 1 to {MAX_SCOPES} scopes, or leave them out"));
        }
        for scope in self.scopes.iter().flatten() {
            let (bucket, prefix) = bucket_and_prefix(scope);
            let fits = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || ".-".contains(c);
            let is_bucket = (3..=63).contains(&bucket.len()) && bucket.chars().all(fits);
            if !is_bucket || prefix.ends_with('*') || !is_text(scope, MAX_SCOPE_BYTES) {
                return Err(format!(
                    "{scope:?} is no scope; give BUCKET or BUCKET/PREFIX, with no `*` at its end \
                     and in at most {MAX_SCOPE_BYTES} bytes"
                ));
            }
        }
        match &self.allow {
            Some(allowed) if allowed.is_empty() => Err("allow at least one action".into()),
            Some(allowed) if !write && allowed.last() > Some(&Action::List) => {
                Err("a key that may only read can be allowed only `read` and `list`".into())
            }
            _ => Ok(()),
        }
    }
}

/// Each term follows a space.
impl fmt::Display for KeyTerms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.label.iter().try_for_each(|label| write!(f, " label={label:?}"))?;
        self.scopes.iter().flatten().try_for_each(|scope| write!(f, " scope={scope:?}"))?;
        if let Some(allowed) = &self.allow {
            write!(
                f,
                " allow={}",
                Vec::from_iter(allowed.iter().map(Action::to_string)).join(",")
            )?;
        }
        if self.imports {
            f.write_str(" imports")?;
        }
        self.expires_at.iter().try_for_each(|end| write!(f, " expires={end}"))
    }
}
