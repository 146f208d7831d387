//! A join token admits one host, and only until its deadline.

use std::collections::BTreeMap;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::TokenUse;
use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

/// By deadline, the host that first started with each of a node's tokens: the one in use, and all
/// that have not expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedTokens(BTreeMap<Timestamp, Option<u64>>);

pub fn refuse_token(why: String) -> ControlError {
    ControlError::Invalid(format!(
        "its join token {why}; give it a new one with `keyfall node token` and `keyfall join`"
    ))
}

impl UsedTokens {
    pub fn check(
        &self,
        TokenUse { join_by, host, .. }: TokenUse,
        now: Timestamp,
    ) -> ControlResult<()> {
        let Some(deadline) = join_by else { return Ok(()) };
        // A running node takes a renewed identity from a token, and shows it only at its next start.
        let may_be_renewal =
            self.0.is_empty() || self.0.values().any(|known| known.is_none() || *known == host);
        match self.0.get(&deadline) {
            Some(first) if first.is_some() && *first != host => {
                Err(refuse_token("was already used on another host".into()))
            }
            None if deadline < now && !may_be_renewal => {
                Err(refuse_token(format!("expired at {deadline}, before its use on this host")))
            }
            _ => Ok(()),
        }
    }

    /// For a token of which a restore knows only that some host has used it.
    pub fn note_spent(&mut self, deadline: Timestamp) {
        const NO_HOST: u64 = 0;
        self.0.entry(deadline).or_insert(Some(NO_HOST));
    }

    pub fn knows_host(&self, host: Option<u64>) -> bool {
        host.is_some() && self.0.values().any(|known| *known == host)
    }

    pub fn deadlines(&self) -> impl Iterator<Item = Timestamp> {
        self.0.keys().copied()
    }

    /// A start with no token is on a host that has no number yet, as after a folder was copied.
    pub fn note_unnumbered_host(&mut self, now: Timestamp) {
        if !self.0.is_empty() {
            self.note(TokenUse { join_by: Some(Timestamp(0)), ..TokenUse::default() }, now);
        }
    }

    pub fn note(&mut self, TokenUse { join_by, host, .. }: TokenUse, now: Timestamp) {
        if let Some(deadline) = join_by {
            self.0.retain(|other, _| *other >= now);
            self.0.insert(deadline, host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_admits_one_host_and_a_renewal_outlasts_its_deadline() {
        let mut used = UsedTokens::default();
        let mut starts = |deadline, host, now| {
            let token = TokenUse { join_by: Some(Timestamp(deadline)), host, host_key: None };
            used.check(token, Timestamp(now)).map(|()| used.note(token, Timestamp(now))).is_ok()
        };
        assert!(
            starts(10, None, 5) && starts(20, Some(1), 30),
            "an earlier release's host is renewed"
        );
        assert!(!starts(20, Some(2), 31) && !starts(20, None, 31) && !starts(10, Some(2), 31));
        assert!(starts(40, Some(1), 50), "a renewal");
        assert!(starts(70, Some(2), 60) && !starts(70, Some(3), 60), "a new host");
        assert!(!starts(40, Some(1), 61), "the host that it has left");
    }
}
