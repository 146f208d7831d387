//! Makes sure that a version which is removed after a revocation stays on that job's list.
//!
//! A gateway names the tenant's newest job in each commit, but the commit may then be held up for any
//! time. So the leader looks again, under a lease, and a node's fence waits for what it proposed before.
//! Where the fence holds without that, the range's reads wait instead: none then shows the version.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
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

/// A range's commits that are being proposed.
#[derive(Default)]
pub struct Proposing {
    all: TaskTracker,
    /// Those since the last change of any tenant's exposure.
    recent: Mutex<TaskTracker>,
    /// The waits for earlier ones that have outlasted their fence.
    overdue: TaskTracker,
}

/// Keep the token until the commits are proposed.
pub async fn note_newest(
    server: &Server,
    hosted: &Hosted,
    submissions: &mut [Submission],
) -> Result<[TaskTrackerToken; 2], RaftError> {
    if hosted.group.is_leader() && !server.member.has_lease() {
        _ = timeout(LEASE_WAIT, server.member.wait_for_lease()).await;
    }
    let token = [hosted.proposing.all.token(), hosted.proposing.recent.lock().token()];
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

pub fn gate_reads(server: &Arc<Server>, hosted: &Arc<Hosted>) {
    let (server, range) = (Arc::downgrade(server), Arc::downgrade(hosted));
    hosted.group.gate_reads(move |committed| {
        let (Some(server), Some(hosted)) = (server.upgrade(), range.upgrade()) else { return true };
        let is_final = || hosted.proposing.all.is_empty() && committed >= hosted.group.log_end().1;
        // A revocation does not wait for a node whose lease has ended. In this order, since the next
        // lease begins only once the fence is stored.
        (server.member.has_lease() || is_final()) && hosted.proposing.overdue.is_empty()
    });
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
            let finish = |hosted| finish_or_hold_reads(hosted, view.settings.lease / 2);
            join_all(server.all_hosted().into_iter().map(finish)).await;
        }
        Ok(())
    }
}

/// A range that cannot commit must cost the node neither its fence nor its lease.
async fn finish_or_hold_reads(hosted: Arc<Hosted>, patience: Duration) {
    let earlier = std::mem::take(&mut *hosted.proposing.recent.lock());
    let mut finishing = Box::pin(finish(hosted.clone(), earlier));
    if timeout(patience, &mut finishing).await.is_err() {
        hosted.proposing.overdue.spawn(finishing);
    }
}

async fn finish(hosted: Arc<Hosted>, proposals: TaskTracker) {
    proposals.close();
    proposals.wait().await;
    // An entry whose proposal has failed may be in the log. A successor commits or drops it before any read.
    let end = hosted.group.log_end().1;
    let is_behind = || hosted.replica.header().is_some_and(|at| at.applied.index() < end);
    while hosted.group.is_leader() && is_behind() {
        sleep(POLL).await;
    }
}
