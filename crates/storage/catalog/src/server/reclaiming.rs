//! Lets deletes make room on a disk that metadata has filled.
//!
//! A voter that has fallen behind for lack of space never gets the deletes. Once most of its range is
//! gone, its leader removes it. It then erases its rows, and is added again when it has room.

use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::Queue;
use keyfall_objects::{Rows, Table};
use keyfall_proto::catalog::Span;
use keyfall_raft::RaftError;
use tokio::time::{Instant, sleep};

use super::{Hosted, Server, can_take_entries};
use crate::disk::LocalReplicas;
use crate::leader::weigh;
use crate::wire::{Declined, RemoveOutgrown};

const PERIOD: Duration = Duration::from_secs(2);
/// Both kinds of work read many rows, and may come to nothing.
const REST_PER_TRY: u32 = 10;
const REMOVAL_TIMEOUT: Duration = Duration::from_mins(1);
/// A replica is outgrown once its range has shrunk to this part of it.
const SHRUNK_BY: u64 = 2;
/// What a delete takes in a run, beside the part of its key that the one before it lacks.
const BYTES_PER_DELETE: usize = 8;

pub async fn run(server: Arc<Server>, replicas: Arc<LocalReplicas>) {
    let reclaim = || async {
        let hosted = server.all_hosted().into_iter();
        let reclaimed = replicas.reclaim(hosted.map(|hosted| hosted.replica.clone()).collect());
        reclaimed.await.unwrap_or(false)
    };
    let give_up = || async { give_up_outgrown(&server).await.unwrap_or(false) };
    tokio::join!(repeat(reclaim), repeat(give_up));
}

/// `work` says whether it came to anything.
async fn repeat<F: Future<Output = bool>>(work: impl Fn() -> F) {
    let mut rest = PERIOD;
    loop {
        sleep(rest).await;
        let began = Instant::now();
        rest = if work().await { PERIOD } else { PERIOD.max(began.elapsed() * REST_PER_TRY) };
    }
}

/// The bytes of the rows, and about what it takes to delete them.
fn measure(rows: &dyn Rows, span: &Span) -> (u64, u64) {
    let end = span.end.as_ref().map(|end| &end.0[..]);
    let (mut bytes, mut to_delete, mut last) = (0, 0, bytes::Bytes::new());
    for (key, value) in Table::ALL.into_iter().flat_map(|it| rows.scan(it, &span.start.0, end)) {
        let shared = key.iter().zip(&last).take_while(|(a, b)| a == b).count();
        bytes += (key.len() + value.len()) as u64;
        to_delete += (key.len() - shared + BYTES_PER_DELETE) as u64;
        last = key;
    }
    (bytes, to_delete)
}

async fn give_up_outgrown(server: &Server) -> Option<bool> {
    let (paused, mut measured) = (server.spaces.paused.lock().clone(), Vec::new());
    for hosted in paused.into_iter().filter_map(|range| server.hosted(range)) {
        let Some(reader) = hosted.replica.reader() else { continue };
        let span = reader.span().clone();
        let sizes = reader.scan_in_background(move |rows| measure(rows, &span)).await;
        measured.extend(sizes.ok().map(|sizes| (hosted, sizes)));
    }
    let all_bytes = measured.iter().map(|(_, (bytes, _))| *bytes).reduce(|a, b| a + b)?;
    let disk = server.data_dir.clone();
    let space = server.data_dir.run(Queue::Reads, move || disk.space()).await.ok()?;
    // Otherwise the ranges would lose a replica, and the disk would stay full.
    if all_bytes < space.headroom_bytes() / 2 {
        return None;
    }
    let mut spare_bytes = space.free_bytes / 2;
    for (hosted, (bytes, to_delete)) in measured {
        let leader = hosted.group.status().leader;
        let Some(leader) = leader.filter(|_| to_delete <= spare_bytes) else { continue };
        let call = RemoveOutgrown { range: hosted.replica.id(), replica: hosted.group.id(), bytes };
        if server.net.call(leader.node, call, REMOVAL_TIMEOUT).await == Ok(true) {
            spare_bytes -= to_delete;
        }
    }
    Some(spare_bytes < space.free_bytes / 2)
}

/// On the leader. Returns whether the replica was removed.
pub async fn remove_outgrown(
    server: &Server,
    hosted: &Hosted,
    RemoveOutgrown { replica, bytes, .. }: RemoveOutgrown,
) -> Result<bool, Declined> {
    hosted.ensure_leader()?;
    let reader = Some(hosted.current().await?).filter(|reader| !reader.is_damaged());
    let reader = reader.ok_or(RaftError::Busy)?;
    let (span, limit) = (reader.span().clone(), bytes / SHRUNK_BY);
    let weight = reader.scan_in_background(move |rows| weigh(rows, &span, limit)).await?;
    let _changing = hosted.changing_voters.lock().await;
    let voters = hosted.group.status().voters;
    let others = voters.iter().filter(|voter| **voter != replica);
    let working = others.filter(|voter| can_take_entries(server, voter.node)).count();
    if weight.is_none_or(|weight| weight >= limit) || working <= voters.len() / 2 {
        return Ok(false);
    }
    tracing::warn!(range = %hosted.replica.id(), %replica, "removing a replica that fills its disk with deleted rows");
    hosted.group.remove(replica).await?;
    Ok(true)
}
