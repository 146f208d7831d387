//! The access log, on a storage node. See `journal/access-log.md` for the design.
//!
//! - `recorder` gathers this gateway's records, and sends them to three holders every two seconds;
//! - `allowance` bounds those of its refusals;
//! - `holder` keeps this node's copies of any gateway's segments, in the files that `file` describes;
//! - `upkeep` closes, expires and mends those copies, as `placement` says;
//! - `shares` decides whose records go when the log is too large;
//! - `fetching` keeps the node from settling until it has its copies;
//! - `usage` serves the figures to bill by, which the same files carry.
//!
//! Key nodes read the log, through the calls in `keyfall_proto::access_log`.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod allowance;
mod fetching;
mod file;
mod holder;
mod placement;
mod recorder;
mod shares;
#[cfg(test)]
mod tests;
mod upkeep;
mod usage;
mod wire;

use std::sync::Arc;

use keyfall_disk::{Disk, Queue};
use keyfall_member::Member;
use keyfall_net::Net;
use tokio_util::task::AbortOnDropHandle;

pub use allowance::Refusal;
pub use recorder::{Download, Recorder};

/// Below the data directory.
const FOLDER: &str = "access-log";
/// The holders of each file, whatever code the chunks have.
const COPIES: usize = 3;
const MAJORITY: usize = COPIES / 2 + 1;

/// Its work ends when it is dropped.
pub struct AccessLog {
    pub recorder: Arc<Recorder>,
    tasks: [AbortOnDropHandle<()>; 3],
}

impl AccessLog {
    pub async fn start(net: Net, member: Member, data_dir: Arc<dyn Disk>) -> Self {
        let volume = data_dir.clone();
        let space = data_dir.run(Queue::Writes, move || volume.space()).await;
        let most_bytes = space.map_or(u64::MAX, |it| it.total_bytes / holder::VOLUME_SHARE);
        let holder = holder::Holder::open(data_dir, member.clone()).await;
        holder.serve(&net);
        usage::serve(&holder, &net, member.clone());
        let extents = holder.entries().into_iter().map(|it| it.extent);
        let last = extents.rev().find(|it| it.id.gateway == member.me());
        let stop = last.filter(|it| it.is_last && it.id.start.next() == member.start());
        let recorder = Recorder::new(net.clone(), member.clone(), most_bytes, stop.map(|it| it.to));
        let askers = Arc::new(fetching::Askers::default());
        askers.serve(&net, member.clone());
        member.report_lacks_log(true);
        let tasks = [
            tokio::spawn(fetching::keep_whole(net.clone(), member.clone())),
            tokio::spawn(recorder.clone().keep_flushing()),
            tokio::spawn(upkeep::Upkeep::new(holder, net, member, askers).run()),
        ];
        Self { recorder, tasks: tasks.map(AbortOnDropHandle::new) }
    }

    /// Call this once the gateway takes no more requests. The stream then ends with no gap.
    pub async fn stop(&self) {
        self.recorder.flush(true).await;
        self.tasks.iter().for_each(AbortOnDropHandle::abort);
    }
}
