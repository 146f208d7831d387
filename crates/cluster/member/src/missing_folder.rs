//! A folder that is empty at a start may be a mount that is not there yet. To give the disk up for it
//! cannot be undone, so nodes do that one at a time (rule 11).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Disk, Queue};
use keyfall_proto::lease::WhichProcess;
use keyfall_proto::view::NodeKind;
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(30);

impl Member {
    /// Returns once the cluster can spare this node's disk. If the folder comes back meanwhile, this
    /// fails with [`io::ErrorKind::Interrupted`], and the next start finds the disk whole.
    pub async fn wait_to_give_up(
        &self,
        folder: &Arc<dyn Disk>,
        is_missing: fn(&dyn Disk) -> io::Result<bool>,
    ) -> io::Result<()> {
        let path = folder.path().display();
        let (mut clear_since, mut next_warning) = (Instant::now(), Instant::now());
        // A node that has stopped counts as up until its lease has surely ended.
        while clear_since.elapsed() < self.view().settings.lease * 2 {
            if let Some(other) = self.other_node_in_doubt().await {
                clear_since = Instant::now();
                if clear_since >= next_warning {
                    next_warning = clear_since + WARN_EVERY;
                    let other = &self.view().nodes[&other].name;
                    tracing::error!(
                        "{path} has lost all its files, and {other} is starting or refilling too, so \
                         this node waits. Mount the folder. If it is gone for good, start the node \
                         on an empty data directory, and keep this one"
                    );
                }
            }
            sleep(LOOK_EVERY).await;
            let looked_at = folder.clone();
            if !folder.run(Queue::Reads, move || is_missing(&*looked_at)).await? {
                return Err(io::Error::new(io::ErrorKind::Interrupted, format!("{path} is back")));
            }
        }
        Ok(())
    }

    /// One that is being refilled, or that runs with no lease and so may be waiting here too.
    async fn other_node_in_doubt(&self) -> Option<NodeId> {
        let view = self.view();
        let is_other = |id: &NodeId| *id != self.me() && !view.is_evicted(*id);
        let members = view.groups.values().flat_map(|group| &group.members);
        if let Some(unfilled) = members.filter(|it| !it.filled).map(|it| it.node).find(is_other) {
            return Some(unfilled);
        }
        let down = view.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage && !node.up);
        let probe = async |id| {
            let answer = self.shared.finder.as_ref()?.net().call(id, WhichProcess, PROBE_TIMEOUT);
            answer.await.is_ok().then_some(id)
        };
        let probes: Vec<_> = down.map(|(id, _)| *id).filter(is_other).map(probe).collect();
        join_all(probes).await.into_iter().flatten().next()
    }
}
