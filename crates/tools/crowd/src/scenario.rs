//! The options of one run, and the named sets of them.

use clap::{ArgAction, Parser, ValueEnum, value_parser};

const RECOVERY_S: u64 = 15;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Preset {
    /// The reference load on 150 machines of four cores, which stall as rented ones did
    Reference,
    /// The reference load meets 32 ranges on small machines; only the busiest range is simulated
    YoungBucket,
    /// One idle key suddenly gets 15,000 reads and 600 overwrites a second, on small machines
    HotKey,
    /// 8,000 writes a second to names that ascend, and reads of them. Their leader needs a whole core
    Ascending,
    /// A slice of an aged bucket on 500 small machines, which all get slow for ten seconds
    SlowSpell,
}

impl Preset {
    fn options(self) -> &'static str {
        match self {
            Self::Reference => {
                "--nodes 150 --ranges 150 --aged --cores 2 --call-us 150 --stalls 1 --seconds 5 --warm-up 1"
            }
            Self::YoungBucket => "--slice 32",
            Self::HotKey => "--reads 15000 --writes 600 --hot 1 --seconds 10",
            Self::Ascending => "--reads 500 --fresh 1 --ascending --cores 1 --seconds 10",
            Self::SlowSpell => {
                "--nodes 500 --ranges 143 --aged --reads 16600 --writes 4400 --uniform --slice 32 \
                 --cores 0.25 --probes true --judgements true --slow 1 --for 10 --warm-up 10 \
                 --faults-at 15 --seconds 45 --step 5"
            }
        }
    }
}

/// Runs the catalog under many gateways in simulated time, and checks every read.
///
/// With no arguments it runs `young-bucket`, `hot-key` and `ascending` on 1,000 and on 3,000
/// nodes. A preset replaces some of the defaults below.
#[derive(Clone, Debug, Parser)]
#[command(name = "crowd", no_binary_name = true, args_override_self = true)]
pub struct Scenario {
    pub preset: Preset,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// The first seconds, which the summary's latencies and calls leave out
    #[arg(long, default_value_t = 0)]
    pub warm_up: u64,
    /// Also print a line for each so many seconds
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    pub step: Option<u64>,

    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(5..=10_000))]
    pub nodes: u32,
    /// The ranges at the start
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u64).range(1..=10_000))]
    pub ranges: u64,
    /// Those ranges share the load evenly, as after all splits, and not the names
    #[arg(long)]
    pub aged: bool,
    /// The cores that each machine has left for the catalog's messages
    #[arg(long, default_value_t = 0.6, value_parser = between(0.01, 1e3))]
    pub cores: f64,
    /// The CPU time of a call at each of its ends
    #[arg(long, default_value_t = 300)]
    pub call_us: u32,
    /// How often machines stall: 1 is as measured on 150 restless machines
    #[arg(long, default_value_t = 0.0, value_parser = between(0.0, 100.0))]
    pub stalls: f64,
    /// The `delete_grace` in seconds, so that garbage is collected during the run
    #[arg(long)]
    pub grace: Option<u64>,
    /// Nodes probe each other, and control marks those that limp and limits the gateways
    #[arg(long, default_value_t = false, action = ArgAction::Set)]
    pub probes: bool,
    /// A range must judge the chunk of each write that fails
    #[arg(long, default_value_t = false, action = ArgAction::Set)]
    pub judgements: bool,

    /// Reads a second, over all gateways
    #[arg(long, default_value_t = 30_000)]
    pub reads: u32,
    #[arg(long, default_value_t = 8000)]
    pub writes: u32,
    /// Choose all objects equally often, and not by Zipf's law
    #[arg(long)]
    pub uniform: bool,
    /// The share of reads and writes that go to the most popular key, beyond its usual one
    #[arg(long, default_value_t = 0.0, value_parser = between(0.0, 1.0))]
    pub hot: f64,
    /// The share of reads that go to the key that was written last
    #[arg(long, default_value_t = 0.02, value_parser = between(0.0, 1.0))]
    pub fresh: f64,
    /// Write new names that rise with time
    #[arg(long)]
    pub ascending: bool,
    /// Cut the names into so many slices, and send only the requests for the busiest
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    pub slice: u64,

    /// Kill so many nodes: the leader of the most popular key, and others at random
    #[arg(long, default_value_t = 0)]
    pub kill: usize,
    /// Freeze so many nodes, which are chosen next in the same order
    #[arg(long, default_value_t = 0)]
    pub freeze: usize,
    /// Slow down this share of the machines
    #[arg(long, default_value_t = 0.0, value_parser = between(0.0, 1.0))]
    pub slow: f64,
    /// The share of their speed that those keep
    #[arg(long, default_value_t = 0.25, value_parser = between(0.001, 1.0))]
    pub slowed_to: f64,
    /// The second at which they are killed, frozen or slowed
    #[arg(long, default_value_t = 4)]
    pub faults_at: u64,
    /// End the faults after so many seconds. The run then passes if, from 15 s later, no request fails
    /// and each makes at most 1.3 times the calls that it made before them
    #[arg(long = "for", value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=3600))]
    pub faults_last: Option<u64>,
}

impl Scenario {
    pub fn from_words(words: &[&str]) -> Result<Self, clap::Error> {
        let preset = Self::try_parse_from(words)?.preset;
        let all = Self::try_parse_from(preset.options().split(' ').chain(words.iter().copied()))?;
        if all
            .recovered_from()
            .is_some_and(|at| at >= all.seconds || all.warm_up >= all.faults_at.saturating_sub(1))
        {
            let advice = "with --for, make --faults-at at least 2 s later than --warm-up, and let \
                          --seconds run for over 15 s after the faults end\n";
            return Err(clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, advice));
        }
        Ok(all)
    }

    pub(crate) fn faults_end(&self) -> Option<u64> {
        Some(self.faults_at.saturating_add(self.faults_last?))
    }

    /// The second from which faults that have ended must leave no trace.
    pub(crate) fn recovered_from(&self) -> Option<u64> {
        Some(self.faults_end()?.saturating_add(RECOVERY_S))
    }
}

fn between(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or(format!("give a number from {least} to {most}"))
    }
}
