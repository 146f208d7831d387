//! What clients have waited during a job, in words.

use std::time::Duration;

use keyfall_proto::operator::{JobLatency, WorstWindow};
use keyfall_proto::waits::P99_TARGET;

use crate::output::duration;

const ESTIMATE: &str = "That is an estimate: it counts a failed request as 1 s, and assumes that a \
    stalled node's usual clients waited for that one stall.";

pub fn milliseconds(microseconds: u32) -> String {
    format!("{:.1} ms", f64::from(microseconds) / 1000.0)
}

/// A failed request counts as at least a second, so no client may have waited for that long.
pub fn timed_p99(microseconds: u32) -> String {
    let doubt = if microseconds >= 1_000_000 { " (a failed request counts as 1 s)" } else { "" };
    milliseconds(microseconds) + doubt
}

pub fn lines(latency: &JobLatency) -> Vec<String> {
    let JobLatency { worst_read, worst_write, measured_s, over_target_s, unmeasured_s } = *latency;
    if measured_s == 0 {
        return vec!["The cluster has no figure for clients' p99 during this job.".into()];
    }
    let time = |seconds| duration(Duration::from_secs(seconds));
    let worst = |kind, window: Option<WorstWindow>| match window {
        Some(it) => format!("{kind} {} (until {})", milliseconds(it.p99_us), it.until),
        None => format!("no {kind}"),
    };
    let (reads, writes) = (worst("reads", worst_read), worst("writes", worst_write));
    let mut lines = vec![format!("Clients' p99 in the worst ten seconds: {reads}, {writes}.")];
    lines.push(ESTIMATE.into());
    if over_target_s > 0 {
        let (over, all) = (time(over_target_s), time(measured_s));
        lines.push(format!("It was over the target of {P99_TARGET:?} for {over} of {all}."));
    }
    if unmeasured_s > 0 {
        lines.push(format!("The cluster has no figure for {} of the job.", time(unmeasured_s)));
    }
    lines
}

#[cfg(test)]
mod tests {
    use keyfall_types::Timestamp;

    use super::*;

    #[test]
    fn a_job_during_which_clients_only_read_has_no_figure_for_writes() {
        let until = Timestamp(0);
        let worst_read = Some(WorstWindow { p99_us: 1500, until });
        let latency = JobLatency { worst_read, measured_s: 10, ..JobLatency::default() };
        let said = format!(
            "Clients' p99 in the worst ten seconds: reads 1.5 ms (until {until}), no writes."
        );
        assert_eq!(lines(&latency), [&*said, ESTIMATE]);
    }
}
