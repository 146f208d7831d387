//! The report for a terminal.

use std::fmt::{Display, Formatter, Result};

use super::figures::{JobFigures, Report, Traffic, WINDOW_S};

impl Display for Report<'_> {
    fn fmt(&self, out: &mut Formatter) -> Result {
        writeln!(out, "{}", self.workload)?;
        writeln!(
            out,
            "{} s, results from {} of {} machines\n",
            self.overall.seconds, self.machines, self.machines_expected
        )?;
        let periods = [
            ("before", self.before.as_ref()),
            ("during", self.during.as_ref()),
            ("after", self.after.as_ref()),
        ];
        if self.overall.seconds > 0 {
            writeln!(
                out,
                "{:14}{:>10}{:>9}{:>8}{:>9}{:>9}{:>9}{:>9}  worst p99 in {WINDOW_S} s",
                "", "good/s", "MB/s", "errors", "p50 ms", "p99", "p99.9", "max"
            )?;
        }
        for (name, period) in periods.into_iter().chain([("overall", Some(&self.overall))]) {
            let kinds = period
                .into_iter()
                .flat_map(|period| [("read", &period.reads), ("write", &period.writes)]);
            for (kind, traffic) in kinds.filter(|(_, traffic)| traffic.requests > 0) {
                writeln!(out, "{name:8}{kind:6}{traffic}")?;
            }
        }
        for (job, number) in self.jobs.iter().zip(1..) {
            write!(out, "\njob {number} {job}")?;
        }
        writeln!(out)?;
        for (label, count) in self.errors {
            writeln!(out, "error {}: {count}", label.escape_debug())?;
        }
        let checks = self.checks;
        let (wrong, read_back, failed) =
            (checks.wrong_answers, checks.read_back, checks.read_back_failed);
        writeln!(
            out,
            "{wrong} wrong answers; {read_back} objects read back, of which {failed} failed"
        )?;
        checks
            .examples
            .iter()
            .try_for_each(|example| writeln!(out, "  {}", example.escape_debug()))?;
        match self.overall.reads.requests + self.overall.writes.requests {
            0 => Ok(()),
            requests => writeln!(
                out,
                "the load took {:.0} us of CPU a request",
                self.cpu_s * 1e6 / requests as f64
            ),
        }
    }
}

impl Display for Traffic {
    fn fmt(&self, out: &mut Formatter) -> Result {
        write!(out, "{:10.0}{:9.1}{:8}", self.good_per_s, self.bytes_per_s / 1e6, self.errors)?;
        for latency_ms in
            [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms, self.worst_window_p99_ms]
        {
            if latency_ms.is_finite() {
                write!(out, "{latency_ms:9.1}")
            } else {
                write!(out, "{:>9}", "errors")
            }?;
        }
        write!(out, " from {} s", self.worst_window_start_s)
    }
}

impl Display for JobFigures<'_> {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let phases: Vec<_> = self
            .phases
            .iter()
            .map(|phase| format!("{} {:.2}", phase.name, phase.seconds))
            .collect();
        write!(out, "at {:.0} s: revoked in {:.0} ms, ", self.start_s, self.revoke_ms)?;
        match self.failure {
            None => writeln!(out, "destroyed in {:.2} s ({})", self.total_s, phases.join(", "))?,
            Some(failure) => writeln!(out, "FAILED after {:.2} s: {failure}", self.total_s)?,
        }
        write!(out, "  {:.3} GB in {} copies", self.bytes as f64 / 1e9, self.copies)?;
        write!(out, ": {:.0} MB/s, {:.0} copies/s", self.bytes_per_s / 1e6, self.copies_per_s)?;
        if let Some(calls) = self.key_calls_per_copy {
            write!(out, ", {calls:.4} key calls a copy")?;
        }
        if let Some((slowest, median)) =
            self.slowest_node_bytes_per_s.zip(self.median_node_bytes_per_s)
        {
            write!(out, "; slowest node {:.0} MB/s, median {:.0}", slowest / 1e6, median / 1e6)?;
        }
        writeln!(out, "{}", if self.outlasted_load { " (not all of it under load)" } else { "" })
    }
}
