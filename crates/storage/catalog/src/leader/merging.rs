//! Merges a small, idle range into the one before it, if that is small and idle too. So between any
//! two large ranges at most one small one lasts. `machine::merge` has the rules.
//!
//! A frozen range waits for its neighbour's answer. So it first moves to that neighbour's voters, and
//! the two then have a majority together or not at all.

use std::convert::Infallible;
use std::time::Duration;

use keyfall_net::{Ask, Lane, Miss, Request};
use keyfall_objects::{Rows, Table};
use keyfall_proto::catalog::{NO_REPLICA, Position, RangeDescriptor, Span};
use keyfall_proto::control::FindRanges;
use keyfall_raft::RaftError;
use keyfall_types::{Backoff, FormatVersion};
use tokio::time::sleep;

use super::voters::is_only_on;
use crate::jittered;
use crate::machine::RangeOrder;
use crate::machine::merge::MAX_MERGED_BYTES;
use crate::server::{Hosted, Server, leader_for_names, may_send_names};
use crate::wire::{Absorb, AskToMerge, Declined, Hint, Outcome, RangeReply, Target};

const PERIOD: Duration = Duration::from_secs(10);
/// A range that its neighbour turns down asks less and less often.
const LONGEST_PERIOD: Duration = Duration::from_mins(5);
/// Far below the load that splits a range.
const IDLE_REQUESTS_PER_S: u64 = 10;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The clients of a frozen range wait for the answer.
const QUESTION: Ask = Ask {
    name: "catalog merge",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(100),
    transfer: Duration::ZERO,
    resend_after: CALL_TIMEOUT,
    retries: false,
    limit: CALL_TIMEOUT,
};

pub async fn merge_when_small(server: &Server, hosted: &Hosted) -> Infallible {
    let (mut period, mut weighed_at) = (PERIOD, 0);
    see_offer_through(server, hosted).await;
    loop {
        sleep(jittered(period)).await;
        if !is_idle(hosted) || !is_small(server, hosted, &mut weighed_at).await.unwrap_or(false) {
            period = PERIOD;
            continue;
        }
        // A voter that has no replica yet could be given an empty one later, which nobody would erase.
        let right = super::shaping::describe(hosted).filter(|range| {
            !range.incarnations.contains(&NO_REPLICA) && hosted.group.status().learners.is_empty()
        });
        let Some(right) = right else { continue };
        let Some(left) = find_left(server, &right).await else { continue };
        // The next range is moving here to merge. To follow the other would keep all three moving.
        if hosted.pin.voters(&server.member.view()).is_some() && !is_only_on(hosted, &left.voters) {
            continue;
        }
        let Some(left) = agree_to_merge(server, hosted, &left, &right).await else {
            period = (period * 2).min(LONGEST_PERIOD);
            continue;
        };
        // Whatever the answer, it may have committed.
        _ = hosted.commit(&RangeOrder::Freeze(left)).await;
        see_offer_through(server, hosted).await;
    }
}

/// Pins the range to its neighbour's voters if the two may merge. Gives what to freeze for once it is there.
async fn agree_to_merge(
    server: &Server,
    hosted: &Hosted,
    left: &RangeDescriptor,
    right: &RangeDescriptor,
) -> Option<Target> {
    // With no generation, the reply names the neighbour's present voters.
    let unknown = Target { range: left.id, generation: 0 };
    let ask = AskToMerge { left: unknown, right: right.clone() };
    let (target, hint) = ask_left(server, left, ask).await?;
    let (target, voters) = (target?, &hint.ranges.first()?.voters);
    let is_agreed = fits_an_offer(hosted).await.unwrap_or(false) && hosted.pin.set(voters);
    (is_agreed && is_only_on(hosted, voters)).then_some(target)
}

/// A move to the neighbour's voters mostly brings a new leader, which control would send away again.
pub async fn pin_if_moved_to_merge(server: &Server, hosted: &Hosted) {
    let header = hosted.replica.header().filter(|at| at.shape.bytes <= small_bytes(server));
    if let Some(right) = header.as_ref().map(|header| &header.shape.descriptor)
        && let Some(left) = find_left(server, right).await
        && left.voters.iter().all(|voter| right.voters.contains(voter))
    {
        agree_to_merge(server, hosted, &left, right).await;
    }
}

fn is_idle(hosted: &Hosted) -> bool {
    hosted.meter.requests_per_s().is_some_and(|rate| rate <= IDLE_REQUESTS_PER_S)
}

/// Two of these together are still far from a split.
fn small_bytes(server: &Server) -> u64 {
    (server.member.view().settings.range_split_bytes / 8).min(MAX_MERGED_BYTES / 2)
}

/// Also corrects the range's estimate of its size, which leaves deletes out.
async fn is_small(
    server: &Server,
    hosted: &Hosted,
    weighed_at: &mut u64,
) -> Result<bool, Declined> {
    let (reader, limit) =
        (hosted.replica.reader().ok_or(Declined::NoReplica)?, small_bytes(server));
    let (span, estimate, index) =
        (reader.span().clone(), reader.shape().bytes, reader.applied().index());
    if estimate <= limit || std::mem::replace(weighed_at, index) == index {
        return Ok(estimate <= limit);
    }
    let weighed = reader.scan_in_background(move |rows| weigh(rows, &span, limit)).await?;
    let Some(bytes) = weighed else { return Ok(false) };
    hosted.commit(&RangeOrder::Weighed { excess_bytes: estimate - bytes }).await.map(|_| true)
}

/// Two corrections that overlap leave the estimate too low, and an offer that is too large for the log
/// would keep the range frozen for good.
async fn fits_an_offer(hosted: &Hosted) -> Result<bool, Declined> {
    let reader = hosted.current().await?;
    let span = reader.span().clone();
    let weigh = move |rows: &dyn Rows| weigh(rows, &span, MAX_MERGED_BYTES);
    Ok(reader.scan_in_background(weigh).await?.is_some())
}

/// `None` if the rows have more than `limit` bytes.
fn weigh(rows: &dyn Rows, span: &Span, limit: u64) -> Option<u64> {
    let end = span.end.as_ref().map(|end| &end.0[..]);
    let mut all = Table::ALL.into_iter().flat_map(|table| rows.scan(table, &span.start.0, end));
    all.try_fold(0, |sum, (key, value)| {
        Some(sum + (key.len() + value.len()) as u64).filter(|sum| *sum <= limit)
    })
}

/// Returns once the range is known not to be frozen. One that was absorbed is erased first.
async fn see_offer_through(server: &Server, hosted: &Hosted) {
    let mut backoff = Backoff::between(Duration::from_millis(50), Duration::from_secs(2));
    while offer(server, hosted).await.is_none() {
        sleep(backoff.next_pause()).await;
    }
}

/// `Some` if there is nothing to offer.
async fn offer(server: &Server, hosted: &Hosted) -> Option<()> {
    // An entry behind any freeze that is still on its way.
    hosted.commit(&RangeOrder::Weighed { excess_bytes: 0 }).await.ok()?;
    let Some(offer) = hosted.replica.offer().await.ok()? else { return Some(()) };
    let (right, frozen_for) = (&offer.shape.descriptor, offer.shape.frozen_for?);
    let left = find_left(server, right).await?;
    let target = Target { range: left.id, generation: left.generation };
    let (outcomes, _) =
        ask_left(server, &left, Absorb { left: target, offer: offer.into() }).await?;
    if outcomes == [Outcome::Closed] {
        hosted.commit(&RangeOrder::Thaw(frozen_for)).await.ok()?;
    }
    None
}

async fn find_left(server: &Server, right: &RangeDescriptor) -> Option<RangeDescriptor> {
    // Clients begin their search at the founding ranges, so those stay.
    if server.member.view().first_ranges.iter().any(|first| first.id == right.id) {
        return None;
    }
    // Where a range was cut, a name ends. No name lies between that and one byte less.
    let start = &right.span.start.0;
    let find = FindRanges { from: Position(start.slice(..start.len().checked_sub(1)?)), limit: 1 };
    server.member.call_control(find).await.ok()?.into_iter().next()
}

async fn ask_left<T, R: Request<Reply = RangeReply<T>> + Clone>(
    server: &Server,
    left: &RangeDescriptor,
    request: R,
) -> Option<(T, Hint)> {
    let attempt = |node, time_left| {
        let call = server.net.call(node, request.clone(), time_left);
        let answer = |reply: RangeReply<T>| Some((reply.result.ok()?, reply.hint));
        async move { call.await.ok().and_then(answer).ok_or(Miss::Elsewhere(())) }
    };
    // An offer has names.
    let voters = || left.voters.iter().copied().filter(|it| may_send_names(server, *it)).collect();
    server.net.ask(&QUESTION, voters, attempt).await.ok()
}

pub async fn may_merge(
    server: &Server,
    hosted: &Hosted,
    right: &RangeDescriptor,
) -> Result<Option<Target>, Declined> {
    hosted.ensure_leader()?;
    let reader = hosted.current().await?;
    let shape = reader.shape();
    let is_willing = shape.borders(right) && shape.bytes <= small_bytes(server) && is_idle(hosted);
    // A survey would have to read both again. A bad block would stall the merge, and leave the other frozen.
    let is_due = is_willing && server.member.view().surveys.is_empty() && !reader.is_damaged();
    let voters = &shape.descriptor.voters;
    let stays = is_due && is_only_on(hosted, voters) && hosted.pin.set(voters);
    Ok(stays.then(|| shape.target_as_of(reader.applied().index())))
}

pub async fn absorb(
    server: &Server,
    hosted: &Hosted,
    Absorb { left, mut offer }: Absorb,
) -> Result<Vec<Outcome>, Declined> {
    // A range that has moved away from the frozen one may have lost its majority since.
    if hosted.replica.header().is_some_and(|header| header.shape.has_refused(&offer)) {
        return Ok(vec![Outcome::Closed]);
    }
    // Only this range's answer can thaw the other, whose leader may not reach this one's.
    let relayed = Target { generation: u64::MAX, ..left };
    if left != relayed && !hosted.group.is_leader() {
        let leader = leader_for_names(server, hosted)?;
        let reply = server.net.call(leader.node, Absorb { left: relayed, offer }, CALL_TIMEOUT);
        return reply.await.map_err(|_| RaftError::Uncertain)?.result;
    }
    offer.holds_up_commits = server.member.view().format >= FormatVersion::V8;
    let outcomes = hosted.commit(&RangeOrder::Absorb(offer)).await?;
    // Clients of the frozen range wait until control knows.
    if let (Some(range), [Outcome::Done(_)]) = (super::shaping::describe(hosted), &outcomes[..]) {
        tracing::info!(range = %range.id, "merged the next range into this one");
        hosted.pin.clear();
        server.leaders.descriptors.post(range.id, range);
    }
    Ok(outcomes)
}
