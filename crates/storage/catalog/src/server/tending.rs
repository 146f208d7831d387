//! One task for each replica: it starts the replica's group, takes up the leader's duties when it
//! leads, and destroys it once the range has moved on.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::control::FindRanges;
use keyfall_raft::{Group, GroupKey, Machine};
use keyfall_types::Backoff;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::earlier::confirmed_range;
use super::{Hosted, Server};
use crate::disk::Replica;
use crate::wire::AskMembership;
use crate::{jittered, leader};

/// A replica that was removed while its node was away is never told, so a quiet one asks.
const FIRST_MEMBERSHIP_CHECK: Duration = Duration::from_secs(5);
const LATER_MEMBERSHIP_CHECKS: Duration = Duration::from_mins(2);
const RANGES_PER_PAGE: u32 = 4096;
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn tend_all(server: Arc<Server>, mut arrivals: mpsc::UnboundedReceiver<Replica>) {
    while let Some(replica) = arrivals.recv().await {
        server.spawn(tend(server.clone(), replica));
    }
}

async fn tend(server: Arc<Server>, replica: Replica) {
    if replica.header().is_none() {
        server.spawn(restart_if_filled(server.clone(), replica.clone()));
    }
    let group = tokio::select! {
        Some(group) = group_of(&server, &replica) => group,
        () = replica.erased() => return,
    };
    tend_group(server, replica, group).await;
}

async fn restart_if_filled(server: Arc<Server>, replica: Replica) {
    tokio::select! {
        () = replica.until_filled() => drop(group_of(&server, &replica).await),
        () = replica.erased() => {}
    }
}

/// Boxed, since it may start itself again.
fn tend_group(server: Arc<Server>, replica: Replica, group: Group) -> BoxFuture<'static, ()> {
    Box::pin(host_until_removed(server, replica, group))
}

async fn host_until_removed(server: Arc<Server>, replica: Replica, group: Group) {
    let (meter, changing_voters, is_unlisted, proposing) = Default::default();
    let hosted = Arc::new(Hosted {
        replica,
        group,
        meter,
        changing_voters,
        pin: leader::Pin::default(),
        departed: Default::default(),
        splits_at_damage: false.into(),
        is_unlisted,
        has_open_merge: false.into(),
        proposing,
        vouching: Default::default(),
    });
    super::exposure::gate_reads(&server, &hosted);
    server.hosted.write().insert(hosted.replica.id(), hosted.clone());
    let removed = tokio::select! {
        biased;
        () = hosted.replica.erased() => false,
        () = lead_when_elected(&server, &hosted) => true,
        () = until_left_behind(&server, &hosted) => true,
    };
    server.hosted.write().retain(|_, other| !Arc::ptr_eq(other, &hosted));
    let key = hosted.group.key();
    let Some(present) = server.host.group(key).filter(|_| removed) else { return };
    if present != hosted.group {
        // It was rebuilt or filled. Any other successor has a replica of its own.
        if !hosted.replica.is_erased() {
            server.spawn(tend_group(server.clone(), hosted.replica.clone(), present));
        }
    } else {
        tracing::info!(range = key.0, "erasing a replica that its range has removed");
        if let Err(error) = server.host.destroy(key).await {
            tracing::warn!(range = key.0, %error, "cannot erase the replica");
        }
    }
}

async fn group_of(server: &Server, replica: &Replica) -> Option<Group> {
    if let Some(founding) = replica.founding() {
        replica.until_birth_is_durable().await.ok()?;
        let group = server.host.create(founding, Arc::new(replica.clone())).await.ok()?;
        if group.is_none() {
            replica.erase().await.ok()?;
        }
        return group;
    }
    // The host asked for this replica, and is about to start its group.
    let mut backoff = Backoff::between(Duration::from_millis(1), Duration::from_secs(1));
    loop {
        if let Some(group) = server.host.group(GroupKey(replica.id().0)) {
            return Some(group);
        }
        sleep(backoff.next_pause()).await;
    }
}

/// Returns once the replica is removed from its group.
async fn lead_when_elected(server: &Arc<Server>, hosted: &Arc<Hosted>) {
    let (mut status, mut surveys) = (hosted.group.watch(), FuturesUnordered::new());
    loop {
        let turn = status.wait_for(|now| now.is_leader || now.removed);
        let turn = turn.map(|now| now.map(|now| (now.removed, now.term)));
        let term = match beside(&mut surveys, turn).await {
            Ok((false, term)) => term,
            Ok((true, _)) => return,
            Err(_stopped) => break,
        };
        surveys.push(leader::answer_surveys(server, hosted, term).boxed());
        let deposed = status.wait_for(|now| !now.is_leader || now.term != term || now.removed);
        let deposed = async { deposed.await.is_ok() };
        let running = tokio::select! {
            running = beside(&mut surveys, deposed) => running,
            never = leader::lead(server, hosted) => match never {},
        };
        if !running {
            break;
        }
    }
    drop(surveys);
    std::future::pending().await
}

/// Keeps the `others` running until `wait` ends.
async fn beside<T>(
    others: &mut FuturesUnordered<BoxFuture<'_, ()>>,
    wait: impl Future<Output = T>,
) -> T {
    tokio::select! {
        biased;
        outcome = wait => outcome,
        never = others.count().then(|_| std::future::pending()) => never,
    }
}

async fn until_left_behind(server: &Server, hosted: &Hosted) {
    let mut wait = FIRST_MEMBERSHIP_CHECK;
    loop {
        let before = hosted.replica.applied();
        if timeout(jittered(wait), hosted.replica.until_frozen()).await.is_ok() {
            sleep(jittered(FIRST_MEMBERSHIP_CHECK)).await;
        }
        let quiet = !hosted.group.is_leader() && hosted.replica.applied() == before;
        let member =
            if quiet || is_frozen(hosted) { is_member(server, hosted).await } else { Some(true) };
        wait = match member {
            Some(false) => return,
            _ if is_frozen(hosted) => FIRST_MEMBERSHIP_CHECK,
            Some(true) => LATER_MEMBERSHIP_CHECKS,
            None => (wait * 2).min(LATER_MEMBERSHIP_CHECKS),
        };
    }
}

fn is_frozen(hosted: &Hosted) -> bool {
    hosted.replica.header().is_some_and(|header| header.shape.is_frozen())
}

/// What the range's leader says, if it can be found.
async fn is_member(server: &Server, hosted: &Hosted) -> Option<bool> {
    let question = AskMembership { range: hosted.replica.id(), replica: hosted.group.id() };
    let ask = |node| server.net.call(node, question.clone(), ASK_TIMEOUT);
    if let Some(leader) = hosted.group.status().leader.filter(|_| !is_frozen(hosted))
        && let Ok(Some(answer)) = ask(leader.node).await
    {
        return Some(answer);
    }
    let listing = listing_of(server, hosted).await?;
    // Only a range that has absorbed this one holds its start at a later generation.
    let has_absorbed = |range: &RangeDescriptor, own: &RangeDescriptor| {
        range.id != own.id
            && range.span.contains(&own.span.start)
            && range.generation > own.generation
    };
    if let Some(own) = hosted.descriptor().filter(|own| has_absorbed(&listing, own)) {
        // If that range has lost its majority, these may be the last rows.
        let confirmed = confirmed_range(server, &own.span.start).await?;
        return has_absorbed(&confirmed, &own).then_some(false);
    }
    for node in listing.voters {
        if let Ok(Some(answer)) = ask(node).await {
            return Some(answer);
        }
    }
    None
}

/// Where control says that the range is. A replica that was removed before its first snapshot came
/// does not know its span, and has to search the whole directory.
async fn listing_of(server: &Server, hosted: &Hosted) -> Option<RangeDescriptor> {
    let find =
        async |from, limit| server.member.call_control(FindRanges { from, limit }).await.ok();
    if let Some(known) = hosted.descriptor() {
        return find(known.span.start, 1).await?.into_iter().next();
    }
    let mut from = Position::default();
    loop {
        let page = find(from.clone(), RANGES_PER_PAGE).await?;
        let listed = page.iter().find(|range| range.id == hosted.replica.id());
        match &page.last()?.span.end {
            Some(end) if listed.is_none() => from = Some(end.clone()).filter(|end| *end > from)?,
            _ => {
                hosted.is_unlisted.store(listed.is_none(), Ordering::Relaxed);
                return listed.cloned();
            }
        }
    }
}
