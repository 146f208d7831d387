//! Scrubs the node's rows, and has each replica that a bad block has damaged replaced by its range.
//!
//! A damaged replica goes on voting, since its log is sound, and answers what it can. Its leader removes
//! it only while it has a sound copy to send, so rot on every voter erases nothing. Such a range is
//! split between the bad blocks, until each part has a sound voter.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use keyfall_disk::pause_after_check;
use keyfall_proto::view::FEWEST_VOTERS;
use keyfall_raft::{RaftError, ReplicaId};
use keyfall_types::RangeId;
use tokio::time::{Instant, sleep};

use super::earlier::confirmed_range;
use super::{Hosted, Server};
use crate::disk::LocalReplicas;
use crate::jittered;
use crate::wire::{Declined, RemoveDamaged};

const TICK: Duration = Duration::from_millis(250);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const SCRUB_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// The leader first reads its whole range.
const REMOVAL_TIMEOUT: Duration = Duration::from_mins(10);
/// By then the lead has gone round the voters, and a sound one would have begun the removal.
const SPLIT_AFTER: Duration = Duration::from_mins(1);

#[derive(Default)]
pub struct Mending {
    has_scrubbed: AtomicBool,
    is_under_way: AtomicBool,
    lacks_small_file: AtomicBool,
}

impl Mending {
    /// Until then the node is not settled.
    pub fn is_done(&self) -> bool {
        self.has_scrubbed.load(Ordering::SeqCst)
            && !self.is_under_way.load(Ordering::SeqCst)
            && !self.lacks_small_file.load(Ordering::SeqCst)
    }
}

pub async fn run(server: Arc<Server>, replicas: Arc<LocalReplicas>) {
    tokio::join!(
        scrub(&server, &replicas),
        mend_vital_parts(&server, &replicas),
        replace_damaged(&server, &replicas)
    );
}

async fn scrub(server: &Server, replicas: &Arc<LocalReplicas>) {
    loop {
        let began = Instant::now();
        if let Err(error) = replicas.scrub().await {
            tracing::warn!(%error, "cannot scrub the catalog; trying again");
            sleep(SCRUB_AGAIN_AFTER).await;
            continue;
        }
        server.mending.is_under_way.fetch_or(replicas.has_bad_blocks(), Ordering::SeqCst);
        server.mending.has_scrubbed.store(true, Ordering::SeqCst);
        while began.elapsed() < server.member.view().settings.scrub_every {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

/// Far more often than the scrub, since damage that a start finds in these costs the whole catalog.
async fn mend_vital_parts(server: &Server, replicas: &Arc<LocalReplicas>) {
    loop {
        let mended = replicas.mend_vital_parts().await;
        if let Err(error) = &mended {
            tracing::warn!(%error, "cannot write the catalog's manifest and mark again");
        }
        server.mending.lacks_small_file.store(mended.is_err(), Ordering::SeqCst);
        sleep(pause_after_check(mended.unwrap_or(0))).await;
    }
}

async fn replace_damaged(server: &Server, replicas: &Arc<LocalReplicas>) {
    let mut replacements = FuturesUnordered::new();
    let mut ranges = BTreeSet::new();
    loop {
        let has_bad_blocks = replicas.has_bad_blocks();
        let is_under_way = has_bad_blocks || !ranges.is_empty() || replicas.has_run_to_rewrite();
        server.mending.is_under_way.store(is_under_way, Ordering::SeqCst);
        if has_bad_blocks {
            let damaged = server.all_hosted().into_iter().filter(|hosted| is_damaged(hosted));
            let new = damaged.filter(|hosted| ranges.insert(hosted.replica.id()));
            replacements.extend(new.map(|hosted| replace(server, hosted)));
            _ = replicas.write_off_bad_blocks().await;
        }
        tokio::select! {
            Some(range) = replacements.next() => ranges.retain(|other| *other != range),
            () = sleep(TICK) => {}
        }
    }
}

fn is_damaged(hosted: &Hosted) -> bool {
    hosted.replica.reader().is_some_and(|reader| reader.is_damaged())
}

/// Returns once the range has as many voters as before, or the damage is no longer this replica's.
async fn replace(server: &Server, hosted: Arc<Hosted>) -> RangeId {
    let range = hosted.replica.id();
    let Some(before) = hosted.descriptor() else { return range };
    tracing::warn!(%range, "a replica has damaged rows, and waits for its range to replace it");
    let began = Instant::now();
    while is_damaged(&hosted) && !hosted.group.status().removed {
        if began.elapsed() > SPLIT_AFTER && hosted.group.is_leader() {
            hosted.splits_at_damage.store(true, Ordering::Relaxed);
            sleep(ASK_AGAIN_AFTER).await;
        }
        ask_for_removal(server, &hosted).await;
        sleep(jittered(ASK_AGAIN_AFTER)).await;
    }
    let voters = || before.voters.len().min(server.member_count()).min(FEWEST_VOTERS);
    while confirmed_range(server, &before.span.start)
        .await
        .is_none_or(|now| now.voters.len() < voters())
    {
        sleep(ASK_AGAIN_AFTER).await;
    }
    range
}

async fn ask_for_removal(server: &Server, hosted: &Hosted) {
    if hosted.group.is_leader() {
        crate::leader::hand_over(server, hosted).await;
    }
    let mut status = hosted.group.watch();
    let leader = status.borrow_and_update().leader;
    let Some(leader) = leader.filter(|leader| *leader != hosted.group.id()) else { return };
    let call = RemoveDamaged { range: hosted.replica.id(), replica: hosted.group.id() };
    tokio::select! {
        _ = server.net.call(leader.node, call, REMOVAL_TIMEOUT) => {}
        () = async { _ = status.wait_for(|now| now.leader != Some(leader) || now.removed).await } => {}
    }
}

/// On the leader. Unless the voter moves, the range then lacks one, and gets it as after any loss.
pub async fn remove(server: &Server, hosted: &Hosted, damaged: ReplicaId) -> Result<(), Declined> {
    // Two are left, so that no second one goes before the first is back.
    let can_do_without =
        || crate::leader::can_do_without(server, hosted, damaged, FEWEST_VOTERS - 1);
    can_do_without().await?;
    if crate::leader::move_off(server, hosted, damaged) {
        return Err(RaftError::Busy.into());
    }
    // A bad block may still be in the cache, where reading would not show it.
    let reader = Some(hosted.current().await?).filter(|reader| !reader.is_damaged());
    reader.ok_or(RaftError::Busy)?.verify().await?;
    let _changing = hosted.changing_voters.lock().await;
    can_do_without().await?;
    tracing::warn!(range = %hosted.replica.id(), replica = %damaged, "removing a damaged replica");
    Ok(crate::leader::remove_replica(server, hosted, damaged).await?)
}
