//! Each design's latency over all machines in a span of seconds, beside Keyfall's in the same ones.

use std::collections::BTreeSet;
use std::fmt::Write as _;
use std::io::Write as _;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::Deserialize;

use crate::design::Design;
use crate::results::{Results, Tally, Ticks};

const QUANTILES: [f64; 2] = [0.5, 0.99];

#[derive(clap::Args)]
pub struct Args {
    /// One result file for each machine
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// A file with the output of `keyfall bench report --json`
    #[arg(long)]
    keyfall: Option<PathBuf>,
    /// Spans such as 0:60,60:70, from the start of Keyfall's report, or else of the floor's run
    /// [default: all seconds that both have, and those of Keyfall's jobs]
    #[arg(long, value_delimiter = ',', value_parser = parse_span)]
    spans: Vec<Range<u64>>,
}

fn parse_span(text: &str) -> Result<Range<u64>> {
    let (from, to) = text.split_once(':').context("give FROM:TO, in seconds")?;
    let span = from.parse::<u32>()?.into()..to.parse::<u32>()?.into();
    ensure!(!Range::is_empty(&span), "a span must end after its start");
    Ok(span)
}

/// The part of the load tool's JSON that the report needs.
#[derive(Deserialize)]
struct Keyfall {
    start_s: u64,
    before: Option<Period>,
    during: Option<Period>,
    histograms: Vec<KeyfallSecond>,
}

#[derive(Deserialize)]
struct Period {
    seconds: u64,
}

#[derive(Deserialize)]
struct KeyfallSecond {
    reads: Tally,
    writes: Tally,
}

impl Keyfall {
    fn load(path: &Path) -> Result<Self> {
        let name = path.display();
        let json = std::fs::read(path).with_context(|| format!("cannot read {name}"))?;
        serde_json::from_slice(&json)
            .with_context(|| format!("{name} is not this version's `keyfall bench report --json`"))
    }

    fn job_span(&self) -> Option<Range<u64>> {
        let from = self.before.as_ref().map_or(0, |before| before.seconds);
        Some(from..from + self.during.as_ref()?.seconds)
    }
}

pub fn run(args: &Args) -> Result<()> {
    let machines = args.files.iter().map(|path| Results::load(path)).collect::<Result<Vec<_>>>()?;
    let keyfall = args.keyfall.as_deref().map(Keyfall::load).transpose()?;
    let text = report(&machines, keyfall.as_ref(), &args.spans)?;
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

fn report(machines: &[Results], keyfall: Option<&Keyfall>, spans: &[Range<u64>]) -> Result<String> {
    let (first, mut seen) = (&machines[0], BTreeSet::new());
    for Results { machine, start_s, seconds, .. } in machines {
        ensure!(
            (*start_s, seconds.len()) == (first.start_s, first.seconds.len()),
            "the file of machine {machine} is from another run"
        );
        ensure!(seen.insert(machine), "two files are from machine {machine}");
    }
    let origin_s = keyfall.map_or(first.start_s, |keyfall| keyfall.start_s);
    let end = (first.start_s + first.seconds.len() as u64).saturating_sub(origin_s);
    let end = keyfall.map_or(end, |keyfall| end.min(keyfall.histograms.len() as u64));
    let common = first.start_s.saturating_sub(origin_s)..end;
    ensure!(!common.is_empty(), "the floor and Keyfall's load ran in different seconds");

    let job = keyfall.and_then(Keyfall::job_span);
    let job = job.map(|job| job.start.max(common.start)..job.end.min(common.end));
    let defaults = Vec::from_iter(std::iter::once(common.clone()).chain(job));
    let mut text = String::new();
    for span in if spans.is_empty() { &defaults } else { spans } {
        if span.is_empty() {
            continue;
        }
        let Range { start, end } = common;
        ensure!(
            start <= span.start && span.end <= end,
            "only seconds {start}:{end} were measured, so {}:{} cannot be reported",
            span.start,
            span.end
        );
        let counted_from = |start_s| {
            (origin_s + span.start - start_s) as usize..(origin_s + span.end - start_s) as usize
        };
        let (given, all) = (machines.len(), first.machines);
        writeln!(text, "Seconds {}:{}, from {given} of {all} machines", span.start, span.end)?;
        let served = keyfall.map(|keyfall| &keyfall.histograms[counted_from(origin_s)]);
        write_cores(&mut text, machines, counted_from(first.start_s))?;
        write_table(&mut text, machines, counted_from(first.start_s), served)?;
    }
    Ok(text)
}

fn write_cores(text: &mut String, machines: &[Results], span: Range<usize>) -> Result<()> {
    let cores = |kind: fn(&Ticks) -> u64| {
        let total = |machine: &Results| machine.ticks[span.clone()].iter().map(kind).sum();
        let mut totals: Vec<u64> = machines.iter().map(total).collect();
        totals.sort();
        let [median, most] = [totals.len() / 2, totals.len() - 1]
            .map(|rank| totals[rank] as f64 / 100.0 / span.len() as f64);
        format!("median {median:.2}, most {most:.2}")
    };
    let (busy, stolen) = (cores(|ticks| ticks.busy), cores(|ticks| ticks.stolen));
    Ok(writeln!(text, "Cores busy: {busy}. Taken by the host: {stolen}")?)
}

fn write_table(
    text: &mut String,
    machines: &[Results],
    span: Range<usize>,
    served: Option<&[KeyfallSecond]>,
) -> Result<()> {
    let reads = served.map(|seconds| Tally::sum(seconds.iter().map(|second| &second.reads)));
    let writes = served.map(|seconds| Tally::sum(seconds.iter().map(|second| &second.writes)));
    let [reads, writes] = [reads, writes].map(|tally| tally.filter(|tally| tally.count() > 0));
    let ratios = if served.is_some() { "  Keyfall over it: p50, p99" } else { "" };
    writeln!(text, "{:14}  requests unanswered   p50 ms   p99 ms{ratios}", "")?;
    for (name, tally) in [("Keyfall reads", &reads), ("Keyfall writes", &writes)] {
        if let Some(tally) = tally {
            writeln!(text, "{}", row(name, tally, None))?;
        }
    }
    for design in Design::value_variants() {
        let seconds = machines.iter().flat_map(|machine| &machine.seconds[span.clone()]);
        let tally = Tally::sum(seconds.filter_map(|second| second.get(design)));
        let keyfall = match design {
            Design::Echo => &None,
            _ if design.is_write() => &writes,
            _ => &reads,
        };
        if tally.count() > 0 {
            writeln!(text, "{}", row(&design.name(), &tally, keyfall.as_ref()))?;
        }
    }
    Ok(writeln!(text)?)
}

fn row(name: &str, tally: &Tally, keyfall: Option<&Tally>) -> String {
    let figure = |value: f64, decimals: usize| match value.is_finite() {
        true => format!(" {value:8.decimals$}"),
        false => "  endless".to_owned(),
    };
    let mut row = format!("{name:14} {:9} {:10}", tally.count(), tally.errors);
    let waits = QUANTILES.map(|quantile| tally.quantile_ms(quantile));
    row.extend(waits.map(|wait| figure(wait, 1)));
    if let Some(keyfall) = keyfall {
        row += "         ";
        row.extend(QUANTILES.iter().zip(waits).map(|(&quantile, wait)| match wait.is_finite() {
            true => figure(keyfall.quantile_ms(quantile) / wait, 2),
            // A ratio of 0 would flatter Keyfall.
            false => "     none".to_owned(),
        }));
    }
    row
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;

    fn tally(wait_ms: u64, errors: u64) -> Tally {
        let mut tally = Tally { errors, ..Tally::default() };
        (0..50).for_each(|_| tally.latency.record(Duration::from_millis(wait_ms)));
        tally
    }

    /// Runs in seconds 100 to 104, and takes twice as long in each. Only the last has unanswered writes.
    fn machine(machine: usize) -> Results {
        let second = |second: u64| {
            [(Design::Get, tally(8 << second, 0)), (Design::Put, tally(8, second / 3))].into()
        };
        let (seconds, ticks) = ((0..4).map(second).collect(), Ticks { busy: 150, stolen: 0 });
        Results { machine, machines: 7, start_s: 100, seconds, ticks: vec![ticks; 4] }
    }

    /// Its job takes its second and third seconds.
    fn keyfall(start_s: u64) -> Keyfall {
        let second = |wait_ms| json!({"reads": tally(wait_ms, 0), "writes": tally(16, 0)});
        let (before, during) = (json!({"seconds": 1}), json!({"seconds": 2}));
        let histograms = [1, 128, 128, 1].map(second);
        let json = json!({"start_s": start_s, "before": before, "during": during, "histograms": histograms});
        serde_json::from_value(json).unwrap()
    }

    fn last_row(text: &str, name: &str) -> String {
        let row = text.lines().rfind(|line| line.starts_with(name)).unwrap();
        Vec::from_iter(row.split_whitespace()).join(" ")
    }

    #[test]
    fn machines_merge_and_meet_keyfall_in_the_same_seconds_of_the_clock() {
        let text = report(&[machine(0), machine(1)], Some(&keyfall(101)), &[]).unwrap();
        assert!(text.starts_with("Seconds 0:3, from 2 of 7 machines\nCores busy: median 1.50"));
        assert_eq!(last_row(&text, "Seconds"), "Seconds 1:3, from 2 of 7 machines");
        assert_eq!(last_row(&text, "Keyfall reads"), "Keyfall reads 100 0 129.0 129.0");
        assert_eq!(last_row(&text, "get"), "get 200 0 32.3 64.5 4.00 2.00");
        assert_eq!(last_row(&text, "put"), "put 202 2 8.1 8.1 2.00 2.00");
    }

    #[test]
    fn an_endless_percentile_has_no_ratio() {
        let spans = [parse_span("3:4").unwrap()];
        let text = report(&[machine(0)], Some(&keyfall(100)), &spans).unwrap();
        assert_eq!(last_row(&text, "put"), "put 51 1 8.1 endless 2.00 none");
    }

    #[test]
    fn what_cannot_be_compared_is_refused() {
        let refusal = |machines: &[Results], start_s, span| {
            let spans = [parse_span(span).unwrap()];
            report(machines, Some(&keyfall(start_s)), &spans).unwrap_err().to_string()
        };
        assert!(refusal(&[machine(0), machine(0)], 100, "0:1").contains("two files"));
        let later = Results { start_s: 200, ..machine(1) };
        assert!(refusal(&[machine(0), later], 100, "0:1").contains("another run"));
        assert!(refusal(&[machine(0)], 104, "0:1").contains("different seconds"));
        assert!(refusal(&[machine(0)], 99, "0:2").contains("only seconds 1:4"));
        assert!(refusal(&[machine(0)], 101, "0:4").contains("only seconds 0:3"));
    }
}
