//! Telling the operator what stands in the way.

use anyhow::Result;
use keyfall_admin::bodies::{ApiError, ErrorCode};
use keyfall_proto::operator::Blocker;

use super::Session;
use crate::client::Refused;
use crate::{exit, output};

impl Session {
    /// Turns the API's "not safe yet" into exit code 3, naming each blocker.
    pub(super) fn naming_blockers<T>(&self, what: &str, result: Result<T>) -> Result<T> {
        let Some(ApiError { message, blockers, .. }) = not_safe_yet(&result) else { return result };
        if self.out.json {
            output::print(serde_json::json!({ "blockers": blockers }))?;
        }
        let lines = describe(blockers).join("\n  ");
        Err(exit::not_safe_yet(format!("{what}: {message}:\n  {lines}")))
    }
}

pub fn not_safe_yet<T>(result: &Result<T>) -> Option<&ApiError> {
    let Refused(error) = result.as_ref().err()?.downcast_ref()?;
    (error.code == ErrorCode::NotSafeYet).then_some(error)
}

/// One line for each kind of trouble and its advice, naming every node or object that it concerns.
pub fn describe<'a>(blockers: impl IntoIterator<Item = &'a Blocker>) -> Vec<String> {
    let blockers: Vec<_> = blockers.into_iter().collect();
    let line = |alike: &[&Blocker]| {
        let subjects =
            output::list(alike.iter().flat_map(|one| one.node.iter().chain(&one.object)));
        let label = format!("{} {subjects}", alike[0].kind);
        output::plain(&format!("[{}] {}", label.trim_end(), alike[0].advice))
    };
    blockers.chunk_by(|a, b| (&a.kind, &a.advice) == (&b.kind, &b.advice)).map(line).collect()
}
