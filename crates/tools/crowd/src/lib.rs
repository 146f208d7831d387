//! The catalog under many gateways, in simulated time.
//!
//! The catalog's client and server, `net`, Raft, the probes and control's marks and limit are real.
//! The rest of control and a gateway's admission are stand-ins,
//! and there are no chunks, keys or leases. `bench/crowd` says how to run it.
//!
//! | Module | Job |
//! |---|---|
//! | `scenario` | The options, and the named sets of them |
//! | `machines` | Each machine's CPU, disk and stalls, and the wires between them |
//! | `cluster` | The nodes, and their faults |
//! | `control` | Control's stand-in |
//! | `load` | The gateways' requests, and what their answers must be |
//! | `report` | Latencies, failures and calls |

mod cluster;
mod control;
mod disk;
mod load;
mod machines;
mod report;
mod scenario;

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use self::cluster::Cluster;
use self::load::Load;
pub use self::report::{Kind, Report, Tally};
pub use self::scenario::Scenario;

const LEASE_S: u64 = 5;

/// The same build always does the same with a scenario, if that is the first that its process runs.
pub fn run(scenario: &Scenario) -> Report {
    let simulation = || {
        keyfall_replay::seed_this_thread(scenario.seed);
        keyfall_replay::ELAPSED.set(Some(Duration::ZERO));
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build();
        runtime.expect("a runtime with no I/O always starts").block_on(simulate(scenario))
    };
    // A thread of its own has drawn no random number yet.
    std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().stack_size(16 << 20).spawn_scoped(scope, simulation);
        thread.expect("a thread starts").join().expect("the simulation does not panic")
    })
}

async fn simulate(scenario: &Scenario) -> Report {
    let mut cluster = Cluster::start(scenario).await;
    let load = Load::preload(scenario, &cluster).await;
    cluster.machines.begin_to_model();
    cluster.observe();
    cluster.nodes.iter().for_each(|node| node.begin(scenario));
    let mut offers = Vec::from_iter(cluster.nodes.iter().map(|it| load.offer(it, Duration::ZERO)));
    let (began, mut observations) = (Instant::now(), Vec::new());
    for second in 0..scenario.seconds {
        if second == scenario.faults_at {
            cluster.inject_faults(scenario).iter().for_each(|node| offers[*node].abort());
        }
        if Some(second) == scenario.faults_end() {
            for node in cluster.end_faults(scenario).await {
                offers[node] = load.offer(&cluster.nodes[node], began.elapsed());
            }
        }
        if second == scenario.faults_at.saturating_add(LEASE_S) {
            cluster.expire_leases();
        }
        cluster.renew(scenario);
        sleep_until(began + Duration::from_secs(second + 1)).await;
        observations.push(cluster.observe());
    }
    Report::new(scenario, load.finish().await, observations)
}
