//! Exit codes: 0 done, 1 failed, 2 wrong usage, 3 refused because it is not safe yet. The
//! server has 4 for a key node that has left for good, so that its supervisor does not start it again.

use std::process::ExitCode;

use keyfall_admin::bodies::ApiError;

use crate::operate::blockers;

#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("{0}")]
    Usage(String),
    #[error("{0}")]
    NotSafeYet(String),
}

pub fn usage(message: impl Into<String>) -> anyhow::Error {
    Refusal::Usage(message.into()).into()
}

pub fn not_safe_yet(message: impl Into<String>) -> anyhow::Error {
    Refusal::NotSafeYet(message.into()).into()
}

/// Prints the error, if any, and returns the code for it.
pub fn report(result: anyhow::Result<()>) -> ExitCode {
    // Any order may be refused so, as while a restored control waits for a disk.
    let refusal = blockers::not_safe_yet(&result).map(|ApiError { message, blockers, .. }| {
        not_safe_yet(format!("{message}:\n  {}", blockers::describe(blockers).join("\n  ")))
    });
    let Some(error) = refusal.or(result.err()) else { return ExitCode::SUCCESS };
    let (label, code) = match error.downcast_ref() {
        Some(Refusal::Usage(_)) => ("error", 2),
        Some(Refusal::NotSafeYet(_)) => ("refused", 3),
        None if error.is::<keyfall_node::HasLeft>() => ("error", 4),
        None => ("error", 1),
    };
    eprintln!("{label}: {error:#}");
    ExitCode::from(code)
}
