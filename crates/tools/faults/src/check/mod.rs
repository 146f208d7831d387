//! Judging histories: each key's identities and order, then the service that clients got.

mod identity;
mod model;
mod search;
mod service;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

pub use service::{Quality, Service};

use crate::fault_log::{Fault, time_of_day};
use crate::history::{Answer, Event, Key, Reader};
use crate::report::{Finding, Problem, Report};
use search::Verdict;

/// Keys are checked in as many passes as it takes to hold no more of the files than this at once.
const BYTES_PER_PASS: u64 = 128 << 20;
const MAX_EVIDENCE_FILES: usize = 20;

pub struct Check<'a> {
    pub histories: &'a [PathBuf],
    pub faults: &'a [Fault],
    /// How far apart the recorders' clocks may be.
    pub clock_error: Duration,
    /// Where the whole history of each key that fails is written.
    pub evidence_dir: &'a Path,
}

impl Check<'_> {
    pub fn run(&self, report: &mut Report) -> Result<()> {
        let bytes: u64 =
            self.histories.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum();
        let passes = bytes.div_ceil(BYTES_PER_PASS).max(1) as u32;
        let mut failed_keys = 0;
        for pass in 0..passes {
            let (mut keys, mut endpoints) = (BTreeMap::new(), Vec::new());
            for path in self.histories {
                self.load(path, |key| key.slot % passes == pass, &mut keys, &mut endpoints, report)
                    .with_context(|| format!("cannot use {}", path.display()))?;
            }
            report.keys += keys.len() as u64;
            for (key, mut events) in keys {
                events.sort_by_key(|event| event.sent_us);
                let Some((problem, culprit, reason)) =
                    judge(&events, self.clock_error.as_micros() as u64)
                else {
                    continue;
                };
                let mut detail = format!("{key} at {}: {reason}", time_of_day(culprit.sent_us));
                failed_keys += 1;
                if failed_keys <= MAX_EVIDENCE_FILES {
                    write!(
                        detail,
                        "; see {}",
                        self.save_evidence(&events, culprit, &endpoints, &detail)?.display()
                    )?;
                }
                report.add(Finding { problem, detail });
            }
        }
        Ok(())
    }

    fn load(
        &self,
        path: &Path,
        is_wanted: impl Fn(Key) -> bool,
        keys: &mut BTreeMap<Key, Vec<Event>>,
        endpoints: &mut Vec<String>,
        report: &mut Report,
    ) -> Result<()> {
        let mut reader = Reader::open(path)?;
        let first_endpoint = u16::try_from(endpoints.len() + reader.endpoints.len())?
            - reader.endpoints.len() as u16;
        endpoints.extend(reader.endpoints.clone());
        while let Some(mut event) = reader.next_event()? {
            if !is_wanted(event.key) {
                continue;
            }
            event.endpoint += first_endpoint;
            if !event.continued {
                report.service.count(&event, &endpoints[usize::from(event.endpoint)], self.faults);
                match event.answer {
                    Answer::Failed { .. } => report.failed_operations += 1,
                    _ => report.operations += 1,
                }
            }
            keys.entry(event.key).or_default().push(event);
        }
        Ok(())
    }

    fn save_evidence(
        &self,
        events: &[Event],
        culprit: &Event,
        endpoints: &[String],
        detail: &str,
    ) -> Result<PathBuf> {
        let mut text =
            format!("{detail}\nETags and version ids are shown as the start of their MD5.\n\n");
        for event in events {
            let pointer = if std::ptr::eq(event, culprit) { ">>" } else { "  " };
            writeln!(
                text,
                "{pointer} {}",
                describe(event, &endpoints[usize::from(event.endpoint)])
            )?;
        }
        std::fs::create_dir_all(self.evidence_dir)?;
        let path = self.evidence_dir.join(format!("{}.txt", culprit.key).replace('/', "-"));
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }
}

/// What is wrong with one key's events, if anything. They must be in the order of sending.
fn judge(events: &[Event], clock_error_us: u64) -> Option<(Problem, &Event, String)> {
    if let Some((event, reason)) = identity::contradiction(events) {
        return Some((Problem::WrongAnswer, event, reason));
    }
    match search::linearize(events, clock_error_us) {
        Verdict::Linearizable => None,
        Verdict::Undecided => {
            Some((Problem::Undecided, &events[0], "too many possible orders to try".into()))
        }
        Verdict::Broken { event, state } => {
            let reason = format!(
                "no order explains {:?} -> {:.300} in {:.300}",
                event.call,
                format!("{:?}", event.answer),
                format!("{state:?}")
            );
            Some((Problem::NotLinearizable, event, reason))
        }
    }
}

fn describe(event: &Event, endpoint: &str) -> String {
    let (from, to) = (time_of_day(event.sent_us), time_of_day(event.answered_us()));
    format!("{from} to {to} {endpoint} {:?} -> {:?}", event.call, event.answer)
}
