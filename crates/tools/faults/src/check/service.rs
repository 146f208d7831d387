//! The errors and waits that clients of healthy nodes met.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::fault_log::Fault;
use crate::history::{Answer, Event};

const MAX_WAIT_US: u32 = 2_000_000;
const MAX_EXAMPLES: usize = 3;

/// By the faults that were in force elsewhere, such as `kill key + freeze storage`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Service(pub BTreeMap<String, Quality>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Quality {
    pub requests: u64,
    pub errors: BTreeMap<String, u64>,
    pub waits_over_2_s: u64,
    pub longest_wait_ms: u32,
    pub examples: Vec<String>,
}

impl Service {
    pub fn count(&mut self, event: &Event, endpoint: &str, faults: &[Fault]) {
        let in_force =
            || faults.iter().filter(|fault| fault.overlaps(event.sent_us, event.answered_us()));
        if in_force().any(|fault| fault.endpoints.iter().any(|faulty| faulty == endpoint)) {
            return;
        }
        let mut kinds: Vec<&str> = in_force().map(|fault| fault.kind.as_str()).collect();
        kinds.sort_unstable();
        let quality = self
            .0
            .entry(if kinds.is_empty() { "no fault".into() } else { kinds.join(" + ") })
            .or_default();
        quality.requests += 1;
        quality.longest_wait_ms = quality.longest_wait_ms.max(event.waited_us / 1000);
        let is_slow = event.waited_us > MAX_WAIT_US;
        quality.waits_over_2_s += u64::from(is_slow);
        if let Answer::Failed { code, .. } = &event.answer {
            *quality.errors.entry(code.clone()).or_default() += 1;
        } else if !is_slow {
            return;
        }
        if quality.examples.len() < MAX_EXAMPLES {
            quality.examples.push(format!("{} {}", event.key, super::describe(event, endpoint)));
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (faults, other) in other.0 {
            self.0.entry(faults).or_default().merge(other);
        }
    }
}

impl Quality {
    pub fn is_flawless(&self) -> bool {
        self.errors.is_empty() && self.waits_over_2_s == 0
    }

    pub fn merge(&mut self, other: Self) {
        self.requests += other.requests;
        self.waits_over_2_s += other.waits_over_2_s;
        self.longest_wait_ms = self.longest_wait_ms.max(other.longest_wait_ms);
        for (code, count) in other.errors {
            *self.errors.entry(code).or_default() += count;
        }
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
    }
}
