//! Makes sure that a version which is removed after a revocation stays on that job's list.
//!
//! A gateway names the tenant's newest job in each commit, but the commit may then be held up for any
//! time. So the leader looks again, under a lease, and a node's fence waits for what it proposed before.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use keyfall_member::FenceKeeper;
use keyfall_objects::Command;
use keyfall_proto::exposure::Exposure;
use keyfall_proto::view::{ClusterView, changes};
use keyfall_raft::RaftError;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{Hosted, Server};
use crate::wire::{Submission, decode, encode};

/// A lease that is only being renewed late is not worth a change of leader.
const LEASE_WAIT: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(2);

/// The commits that are being proposed, since the last change of any tenant's exposure.
#[derive(Default)]
pub struct Proposing(Mutex<TaskTracker>);

/// Keep the token until the commits are proposed.
pub async fn note_newest(
    server: &Server,
    hosted: &Hosted,
    submissions: &mut [Submission],
) -> Result<TaskTrackerToken, RaftError> {
    if hosted.group.is_leader() && !server.member.has_lease() {
        _ = timeout(LEASE_WAIT, server.member.wait_for_lease()).await;
    }
    let token = server.proposing.0.lock().token();
    // Without a lease, a revocation may have returned that this node has not heard of.
    if hosted.group.is_leader() && !server.member.has_lease() {
        drop(token);
        crate::leader::hand_over(server, hosted).await;
        return Err(RaftError::Busy);
    }
    let view = server.member.view();
    for commit in submissions.iter_mut().flat_map(|submission| &mut submission.commits) {
        if let Ok(Command::Object(name, mut change)) = decode(&commit.command)
            && change.note_exposure(view.exposure_to_note(name.tenant))
        {
            commit.command = encode(&Command::Object(name, change));
        }
    }
    Ok(token)
}

pub fn keep_fences(server: &Arc<Server>) {
    let seen = Mutex::new(server.member.view());
    server.member.add_fence_keeper(Arc::new(Keeper { server: Arc::downgrade(server), seen }));
}

struct Keeper {
    server: Weak<Server>,
    seen: Mutex<Arc<ClusterView>>,
}

#[async_trait]
impl FenceKeeper for Keeper {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        let old = std::mem::replace(&mut *self.seen.lock(), Arc::new(view.clone()));
        let recency = |view: &ClusterView, id| view.exposure_to_note(id).map(Exposure::recency);
        let has_news = changes(&old.tenants, &view.tenants)
            .any(|(id, _)| recency(&old, *id) != recency(view, *id));
        if let Some(server) = self.server.upgrade().filter(|_| has_news) {
            // A range that cannot commit must cost the node neither its fence nor its lease.
            _ = timeout(view.settings.lease / 2, finish_earlier_commits(&server)).await;
        }
        Ok(())
    }
}

async fn finish_earlier_commits(server: &Server) {
    let earlier = std::mem::take(&mut *server.proposing.0.lock());
    earlier.close();
    earlier.wait().await;
    // An entry whose proposal has failed may be in the log. A successor settles it before any read.
    let end_of = |hosted: Arc<Hosted>| (hosted.group.log_end().1, hosted);
    for (end, hosted) in server.all_hosted().into_iter().map(end_of).collect::<Vec<_>>() {
        let is_behind = || hosted.replica.header().is_some_and(|at| at.applied.index() < end);
        while hosted.group.is_leader() && is_behind() {
            sleep(POLL).await;
        }
    }
}
