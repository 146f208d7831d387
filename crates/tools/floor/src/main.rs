//! The floor: the least time that a request of a given design can take on given machines.
//!
//! It runs on each storage machine while Keyfall serves its load there, so both meet the same stalls.
//! It does a design's messages, bytes, ciphers and syncs, and has no keys, caches or scores for peers.

mod design;
mod disk;
mod hedge;
mod load;
mod node;
mod payload;
mod report;
mod results;
mod wire;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Serves the other machines, sends this machine's requests, and saves their times
    Run(load::Args),
    /// Merges the machines' files, and prints each design's latency beside Keyfall's
    Report(report::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Run(args) => load::run(&args),
        Command::Report(args) => report::run(&args),
    }
}
