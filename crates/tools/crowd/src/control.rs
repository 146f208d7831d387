//! A stand-in for control, around its real directory, marks and limit.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::congestion::Congestion;
use keyfall_control::planner::{LimpJudge, Loads};
use keyfall_control::state::{Directory, Step};
use keyfall_net::Net;
use keyfall_proto::control::{FindRanges, NodeLoad, PlaceRange, ReportRanges};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, RangeId, Timestamp};
use parking_lot::Mutex;
use tokio::sync::watch;

pub const VOTERS: usize = 5;

pub struct Control {
    pub view: ClusterView,
    pub directory: Arc<Mutex<Directory>>,
    /// How many requests each gateway may hold.
    pub most_at_work: watch::Sender<Option<u32>>,
    congestion: Congestion,
    judge: LimpJudge,
    loads: Loads,
    looks: u64,
}

impl Control {
    pub fn start(net: &Net, view: ClusterView) -> Self {
        let (most_at_work, congestion, judge, loads) = Default::default();
        let directory = serve_directory(net, &view);
        Self { view, directory, most_at_work, congestion, judge, loads, looks: 0 }
    }

    /// Takes one second's reports, which no message carries and none delays.
    pub fn look(&mut self, reports: impl Iterator<Item = (NodeId, NodeLoad)>) {
        self.looks += 1;
        for (id, load) in reports {
            load.queueing_ms.inspect(|wait_ms| self.congestion.note(id, *wait_ms));
            self.loads.insert(id, Arc::new(NodeLoad { time: Timestamp(self.looks), ..load }));
        }
        self.congestion.advance();
        self.most_at_work.send_replace(self.congestion.most_at_work());
        for step in self.judge.steps(&self.view, &self.loads, Duration::from_secs(1)) {
            let Step::SetLimping(limps) = step else { continue };
            self.view.conditions.clear();
            for (id, limp) in limps {
                self.view.conditions.entry(id).or_default().limp = Some(limp);
            }
            self.view.revision = self.view.revision.next();
        }
    }
}

/// A range that scatters gets the nodes with the fewest voters.
fn serve_directory(net: &Net, view: &ClusterView) -> Arc<Mutex<Directory>> {
    let directory = Arc::new(Mutex::new(Directory::default()));
    view.first_ranges.iter().for_each(|range| directory.lock().insert(range.clone()));
    let known = directory.clone();
    net.handle(move |_, ReportRanges { ranges }| {
        ranges.into_iter().for_each(|range| known.lock().insert(range));
        ready(Ok(()))
    });
    let known = directory.clone();
    net.handle(move |_, FindRanges { from, limit }| {
        ready(Ok(known.lock().onward_from(&from).take(limit as usize).cloned().collect()))
    });
    let loads = Vec::from_iter(view.nodes.keys().map(|id| (directory.lock().ranges_on(*id), *id)));
    let placement = Mutex::new((loads, BTreeMap::<RangeId, Vec<NodeId>>::new()));
    net.handle(move |_, PlaceRange { range }| {
        let (loads, placed) = &mut *placement.lock();
        if range.voters.is_empty() && !placed.contains_key(&range.id) {
            loads.sort_by_cached_key(|(load, _)| (*load, rand::random::<u32>()));
            loads[..VOTERS].iter_mut().for_each(|(load, _)| *load += 1);
            placed.insert(range.id, loads[..VOTERS].iter().map(|(_, node)| *node).collect());
        }
        ready(Ok(placed.get(&range.id).cloned().unwrap_or(range.voters)))
    });
    directory
}
