//! What a run did, and what it found.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

use crate::check::{Quality, Service};

const MAX_FINDINGS_PER_PROBLEM: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Problem {
    /// P1, P2: wrong bytes, a changed id, ETag or date, or a refusal with no cause.
    WrongAnswer,
    /// P1, P2, P5, P6: a lost, stale, reordered or wrongly deleted version.
    NotLinearizable,
    /// P1: still an error with every node healthy.
    Unreadable,
    /// P1: repair has left chunks without their third copy.
    TooFewCopies,
    /// P3.
    WrittenAfterRevoke,
    /// P4.
    RevokedDataOnDisk,
    /// P4.
    DestroyedTooEarly,
    /// P4: a key node or a fresh backup still has the file of a destroyed key.
    KeyKept,
    /// P3, P4.
    KeyWentBack,
    /// P5.
    RetentionEndedEarly,
    /// A lifecycle rule removed a version early, or one that was held or current.
    WronglyExpired,
    /// P1, P5: a bucket was deleted with an object in it, or has one that it should not.
    BucketRace,
    /// An access key worked after its revocation, or beyond its rights or its tenant.
    AccessAllowed,
    PlaintextOnDisk,
    /// A storage node's files show an object's name or metadata.
    NamesOnDisk,
    /// Overwritten data still fills the disks.
    GarbageKept,
    /// A certificate, its list of exposed objects or the audit is missing or wrong.
    BadEvidence,
    /// The access log lacks a request and names no gap for it, or has one that nobody sent.
    BadAccessLog,
    /// A backup lacks a live key, or the cluster could not be restored from it.
    BadBackup,
    /// A node that an operator evicted came back in without `node resume`.
    EvictionUndone,
    /// The format rose too soon, or an upgrade cost a node its disk.
    BadUpgrade,
    /// A node ran on a disk that it must refuse.
    WrongStart,
    /// A node erased or changed a file that it does not understand.
    ErasedUnknown,
    /// A command exited 0 with its work not done.
    FalseSuccess,
    /// A job waited a minute for a sick node without naming it.
    Unnamed,
    /// A job or a node's return did not finish.
    Stuck,
    Panic,
    /// An error that a single fault does not excuse.
    Disruption,
    /// A long wait that a single fault does not excuse.
    Slow,
    /// The run itself could not go on, or could not decide. Not a pass.
    Undecided,
}

impl Problem {
    /// Whether a machine that is too busy could cause it, with nothing wrong in the store.
    fn is_missed_limit(self) -> bool {
        matches!(
            self,
            Self::Stuck | Self::Slow | Self::Unnamed | Self::GarbageKept | Self::Undecided
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub problem: Problem,
    pub detail: String,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Requests that got an answer, each of which was checked.
    pub operations: u64,
    pub failed_operations: u64,
    pub keys: u64,
    pub faults: BTreeMap<String, u64>,
    pub jobs: u64,
    /// How much the other checks had to check, such as samples of ciphertext.
    pub covered: BTreeMap<String, u64>,
    pub longest_revoke_ms: u64,
    pub longest_job_ms: u64,
    /// Processes that ended by themselves, and were started again.
    pub restarts: u64,
    pub service: Service,
    pub problems: BTreeMap<Problem, u64>,
    /// The first few of each problem.
    pub findings: Vec<Finding>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.problems.is_empty()
    }

    pub fn add(&mut self, finding: Finding) {
        let count = self.problems.entry(finding.problem).or_default();
        *count += 1;
        if *count <= MAX_FINDINGS_PER_PROBLEM {
            self.findings.push(finding);
        }
    }

    /// With one node at a time killed or frozen, clients of the others must get no error and no long wait.
    pub fn demand_flawless_service(&mut self) {
        self.demand_no_errors(|_| true);
        self.demand(Problem::Slow, |_, quality| quality.waits_over_2_s > 0);
    }

    /// Of healthy nodes, while just the faults that `matter` are in force.
    pub fn demand_no_errors(&mut self, matter: impl Fn(&str) -> bool) {
        self.demand(Problem::Disruption, |faults, quality| {
            matter(faults) && !quality.errors.is_empty()
        });
    }

    fn demand(&mut self, problem: Problem, is_flawed: impl Fn(&str, &Quality) -> bool) {
        let flawed = self.service.0.iter().filter(|(faults, quality)| is_flawed(faults, quality));
        let details: Vec<_> = flawed
            .map(|(faults, quality)| format!("{faults}: {quality}; first {}", quality.examples[0]))
            .collect();
        details.into_iter().for_each(|detail| self.add(Finding { problem, detail }));
    }

    pub fn merge(&mut self, other: Self) {
        self.operations += other.operations;
        self.failed_operations += other.failed_operations;
        self.keys += other.keys;
        self.jobs += other.jobs;
        self.restarts += other.restarts;
        self.longest_revoke_ms = self.longest_revoke_ms.max(other.longest_revoke_ms);
        self.longest_job_ms = self.longest_job_ms.max(other.longest_job_ms);
        self.service.merge(other.service);
        add_up(&mut self.faults, other.faults);
        add_up(&mut self.covered, other.covered);
        add_up(&mut self.problems, other.problems);
        self.findings.extend(other.findings);
    }

    pub fn headline(&self) -> String {
        let (limits, promises): (BTreeMap<&Problem, &u64>, BTreeMap<_, _>) =
            self.problems.iter().partition(|(problem, _)| problem.is_missed_limit());
        let verdict = match self.passed() {
            true => "passed".into(),
            false => format!("FAILED; broken promises {promises:?}; missed limits {limits:?}"),
        };
        let faults: u64 = self.faults.values().sum();
        format!(
            "{faults} faults, {} jobs, {} checked operations: {verdict}",
            self.jobs, self.operations
        )
    }
}

fn add_up<K: Ord>(totals: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    more.into_iter().for_each(|(what, count)| *totals.entry(what).or_default() += count);
}

fn list(counts: &BTreeMap<String, u64>) -> String {
    let items: Vec<_> = counts.iter().map(|(what, count)| format!("{what} {count}")).collect();
    items.join(", ")
}

impl Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "faults: {}", list(&self.faults))?;
        writeln!(
            out,
            "{} keys; {} requests failed; {} nodes ended by themselves",
            self.keys, self.failed_operations, self.restarts
        )?;
        if self.jobs > 0 {
            writeln!(
                out,
                "longest revoke {} ms, longest job {} ms",
                self.longest_revoke_ms, self.longest_job_ms
            )?;
            writeln!(out, "covered: {}", list(&self.covered))?;
        }
        writeln!(out, "clients of healthy nodes:")?;
        let mut overlapping = Quality::default();
        for (faults, quality) in &self.service.0 {
            if faults.contains(" + ") && quality.is_flawless() {
                overlapping.merge(quality.clone());
            } else {
                writeln!(out, "  {faults:23} {quality}")?;
                quality
                    .examples
                    .iter()
                    .try_for_each(|example| writeln!(out, "    {example:.200}"))?;
            }
        }
        if overlapping.requests > 0 {
            writeln!(out, "  {:24}{overlapping}", "other overlaps")?;
        }
        for Finding { problem, detail } in &self.findings {
            writeln!(out, "{problem:?}: {detail}")?;
        }
        writeln!(out, "{}", self.headline())
    }
}

impl Display for Quality {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { requests, errors, waits_over_2_s, longest_wait_ms, .. } = self;
        write!(
            out,
            "{requests} requests, longest wait {longest_wait_ms} ms, {waits_over_2_s} over 2 s, errors {errors:?}"
        )
    }
}
