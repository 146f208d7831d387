//! Faults. Any number of passing ones may overlap, but no chunk ever loses its last good copy.

mod losses;
mod outage;
mod passing;
mod power_cut;
mod restore;
mod splits;

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::losses::{Loss, Losses};
pub use self::outage::{outlast_a_defect, outlast_an_outage};
use self::passing::Passing;
pub use self::passing::heal;
pub use self::restore::outlast_a_restore;
use crate::cluster::{Cluster, Node};
use crate::{one_of, pick, random_ms};

const LONGEST_AMBUSH: Duration = Duration::from_secs(2);
const LONGEST_WHILE_MS: u64 = 14_000;

/// Some faults are over at once, and some outlast a lease or the wait for an eviction.
async fn a_while() {
    sleep(random_ms(0..=one_of([100, 1500, 5000, LONGEST_WHILE_MS]))).await;
}

fn some_kinds<T: ValueEnum>(share: f64) -> Vec<T> {
    T::value_variants().iter().filter(|_| rand::random_bool(share)).cloned().collect()
}

/// Each run has its own few kinds, since a rare race needs many faults of the kinds that cause it.
pub async fn inject_faults(cluster: Arc<Cluster>) {
    let passing = some_kinds::<Passing>(one_of([0.1, 0.2, 0.4]));
    let mut losses = some_kinds::<Loss>(one_of([0.0, 0.3, 0.6]));
    // That setting promises nothing once a disk loses what it has synced.
    if cluster.shape().settings.trust_syncs {
        losses = vec![Loss::PowerCut];
    }
    let longest_gap_ms = one_of([500, 2000, 5000]);
    let key_share = one_of([0.0, 0.0, 0.3, 0.7, 1.0]);
    if passing.contains(&Passing::WrongDisk) {
        passing::run_another_cluster(&cluster).await;
    }
    if rand::random_bool(0.4) {
        // For the whole run, so that some kind of work is always behind.
        let lag =
            passing::draw_lag(rand::random_bool(0.7).then(|| any_node(&cluster, key_share).id));
        cluster.trace.note("lasting-lag", lag);
        cluster.moments.lags.lock().push(lag);
    }
    let running = Mutex::new(JoinSet::new());
    let strike = |node: &Arc<Node>, count: usize| {
        for fault in (0..count).filter_map(|_| pick(&passing)) {
            running.lock().spawn(passing::inject(cluster.clone(), node.clone(), *fault));
        }
    };
    let inject_passing = async {
        while !passing.is_empty() {
            sleep(random_ms(0..=longest_gap_ms)).await;
            // Several at once, since a node that is in trouble takes its rarest paths.
            strike(&choose_moment(&cluster, key_share).await, one_of([1, 1, 2, 3]));
        }
    };
    let troubles = |node: &Arc<Node>| strike(node, one_of([0, 0, 1, 2]));
    tokio::join!(
        inject_passing,
        splits::keep_splitting(&cluster),
        Losses::new(&cluster, key_share, &troubles).keep_injecting(&losses, longest_gap_ms)
    );
}

fn any_node(cluster: &Cluster, key_share: f64) -> Arc<Node> {
    let view = cluster.control.view();
    let nodes =
        if rand::random_bool(key_share) { cluster.key_nodes() } else { cluster.storage_nodes() };
    pick(nodes.into_iter().filter(|node| !view.is_former_key_node(node.id)))
        .expect("there are nodes")
}

/// Waits for a rare step, or for a change of the view or of a range. Returns a victim.
async fn choose_moment(cluster: &Cluster, key_share: f64) -> Arc<Node> {
    let victim = any_node(cluster, key_share);
    let involved = match rand::random_range(0..6) {
        0 => return victim,
        1 => {
            _ = timeout(LONGEST_AMBUSH, cluster.control.views.subscribe().changed()).await;
            None
        }
        2 => timeout(LONGEST_AMBUSH, range_changes(cluster)).await.ok().filter(|_| rand::random()),
        _ => timeout(LONGEST_AMBUSH, rare_step(cluster, victim.is_key_node())).await.ok(),
    };
    sleep(random_ms(0..=one_of([0, 10, 40]))).await;
    involved.unwrap_or(victim)
}

/// Returns a node of that kind which takes part in it.
async fn rare_step(cluster: &Cluster, on_key_node: bool) -> Arc<Node> {
    loop {
        let moment = cluster.moments.next().await;
        let nodes = moment.nodes.iter().map(|id| cluster.node(*id));
        if let Some(node) = pick(nodes.filter(|node| node.is_key_node() == on_key_node)) {
            cluster.trace.note("rare-step", (moment.kind, moment.nodes));
            return node;
        }
    }
}

/// Returns the first node on which a range has split, or changed its voters.
async fn range_changes(cluster: &Cluster) -> Arc<Node> {
    let shapes = |node: &Arc<Node>| {
        let hosted = node.started()?.node.storage()?.ranges.hosted();
        Some(
            hosted
                .into_iter()
                .map(|(range, status)| (range.id, range.generation, status.voters))
                .collect::<Vec<_>>(),
        )
    };
    let before: Vec<_> = cluster
        .storage_nodes()
        .into_iter()
        .filter_map(|node| Some((shapes(&node)?, node)))
        .collect();
    loop {
        sleep(2 * crate::world::TICK).await;
        if let Some((_, node)) =
            before.iter().find(|(was, node)| shapes(node).is_some_and(|is| is != *was))
        {
            cluster.trace.note("range-change", node.id);
            return node.clone();
        }
    }
}
