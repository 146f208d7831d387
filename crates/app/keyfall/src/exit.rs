//! Exit codes: 0 done, 1 failed, 2 wrong usage, 3 refused because it is not safe yet.

use std::process::ExitCode;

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
    let Err(error) = result else { return ExitCode::SUCCESS };
    let (label, code) = match error.downcast_ref() {
        Some(Refusal::Usage(_)) => ("error", 2),
        Some(Refusal::NotSafeYet(_)) => ("refused", 3),
        None => ("error", 1),
    };
    eprintln!("{label}: {error:#}");
    ExitCode::from(code)
}
