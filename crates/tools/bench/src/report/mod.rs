//! Turning results into figures, as text, JSON or a plot.

mod figures;
mod plot;
mod text;

use std::io::Write;

use anyhow::{Context, Result, bail, ensure};

use crate::args::OutputArgs;
use crate::results::Results;
use figures::Report;

/// Prints the report, then fails if an answer was wrong or a job did not finish.
pub fn publish(results: &Results, output: &OutputArgs, with_histograms: bool) -> Result<()> {
    let histograms = with_histograms.then_some(&results.seconds[..]);
    let report = Report { histograms, ..Report::new(results) };
    let text =
        if output.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(text.as_bytes())?;
    if let Some(path) = &output.svg {
        let svg = plot::Plot::new(results).to_string();
        std::fs::write(path, svg).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let (wrong, unread) = (results.checks.wrong_answers, results.checks.read_back_failed);
    ensure!(
        wrong + unread == 0,
        "{wrong} answers were wrong, and {unread} objects did not read back"
    );
    if let Some(failure) = results.jobs.iter().find_map(|job| job.failure.as_ref()) {
        bail!("a job did not finish: {failure}");
    }
    Ok(())
}
