//! The access log, on a storage node. See `journal/access-log.md` for the design.
//!
//! - `recorder` gathers this gateway's records, and sends them to three holders every two seconds;
//! - `holder` keeps this node's copies of any gateway's segments, in the files that `file` describes;
//! - `upkeep` closes, expires and mends those copies, as `placement` says.
//!
//! Key nodes read the log, through the calls in `keyfall_proto::access_log`.

mod file;
mod holder;
mod placement;
mod recorder;
#[cfg(test)]
mod tests;
mod upkeep;
mod wire;

use std::sync::Arc;

use keyfall_disk::Disk;
use keyfall_member::Member;
use keyfall_net::Net;
use tokio_util::task::AbortOnDropHandle;

pub use recorder::{Download, Recorder};

/// Below the data directory.
const FOLDER: &str = "access-log";

/// Its work ends when it is dropped.
pub struct AccessLog {
    pub recorder: Arc<Recorder>,
    tasks: [AbortOnDropHandle<()>; 2],
}

impl AccessLog {
    pub async fn start(net: Net, member: Member, data_dir: Arc<dyn Disk>) -> Self {
        let holder = holder::Holder::open(data_dir, member.clone()).await;
        holder.serve(&net);
        let recorder = Recorder::new(net.clone(), member.clone());
        let tasks = [
            tokio::spawn(recorder.clone().keep_flushing()),
            tokio::spawn(upkeep::Upkeep::new(holder, net, member).run()),
        ];
        Self { recorder, tasks: tasks.map(AbortOnDropHandle::new) }
    }

    /// Call this once the gateway takes no more requests. The stream then ends with no gap.
    pub async fn stop(&self) {
        self.recorder.flush(true).await;
        self.tasks.iter().for_each(AbortOnDropHandle::abort);
    }
}
