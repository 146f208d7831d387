//! Asks the other voters of this node's ranges how they fare, and makes the handovers that
//! `succession` decides. A node that limps, is sick or has no lease hands over all, unless it is
//! only one of many that answer late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keyfall_member::Member;
use keyfall_net::Score;
use keyfall_proto::control::PlaceRange;
use keyfall_proto::view::Membership;
use keyfall_raft::RaftError;
use keyfall_types::NodeId;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use super::steps::is_sound;
use super::succession::{self, HARMLESS_WAIT, Handover, Led, Reason};
use crate::jittered;
use crate::server::{Hosted, Server, can_take_entries};
use crate::wire::{AskLeaderLoad, LeaderLoad};

const BUSY_REQUESTS_PER_S: u64 = LeaderLoad::BUSY_REQUESTS_PER_S;
const RANGES_PER_ROUND: usize = 16;
/// Each takes a few round trips, which are slow at a node that limps.
const HANDOVERS_AT_ONCE: usize = 64;
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
/// A leader that most needs a split has the longest queue for its answers to wait in.
const ASK_TIMEOUT_FOR_SPLIT: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_secs(1);
/// While nothing changes here, each round doubles the wait for the next, up to this.
const MOST_TICKS: u32 = 16;
/// A node moves at most one voter in this time, and only if it has stalled badly throughout.
const TICKS_BEFORE_A_MOVE: u32 = 30;
const OUTSIDERS_ASKED: usize = 4;
const PLACE_TIMEOUT: Duration = Duration::from_secs(2);

pub fn leader_load(server: &Server) -> LeaderLoad {
    let (mut load, hosted) = (LeaderLoad::default(), server.all_hosted());
    let led = hosted.iter().filter(|hosted| hosted.group.is_leader());
    led.for_each(|hosted| load.add(hosted.meter.requests_per_s()));
    load.replicas = hosted.len() as u32;
    load.stalls = server.net.stalls().map(|it| server.leaders.damping.lock().applied_to(it));
    load
}

fn is_avoided(server: &Server, node: NodeId) -> bool {
    server.net.score(node) >= Score::Avoided
}

/// What its own score should make this node give up.
pub(super) fn own_score(server: &Server) -> Score {
    let me = server.net.me();
    if server.member.view().answers_late_among_many(me) {
        Score::Good
    } else {
        server.net.score(me)
    }
}

/// A node with no lease takes no write and hears of no survey, and a barred one must see no names.
pub fn is_fit_to_lead(member: &Member, node: NodeId) -> bool {
    let view = member.view();
    let has_lease = if node == member.me() { member.has_lease() } else { view.is_up(node) };
    has_lease && !view.condition(node).barred
}

/// The other voters that could lead the range.
fn successors(server: &Server, hosted: &Hosted) -> Vec<NodeId> {
    let view = server.member.view();
    let voters = hosted.group.status().voters.into_iter().filter(|voter| is_sound(&view, *voter));
    let can_lead = |id: &NodeId| *id != server.net.me() && can_take_entries(server, *id);
    voters.map(|voter| voter.node).filter(can_lead).collect()
}

/// Passes the lead to any voter that will take it.
pub async fn hand_over(server: &Server, hosted: &Hosted) {
    hand_over_to(server, hosted, successors(server, hosted)).await;
}

fn limps(server: &Server, node: NodeId) -> bool {
    server.net.score(node) >= Score::Limping
}

/// A range stays if its other voters are no better off.
async fn hand_over_all(server: &Server) {
    let hand_over = |hosted: Arc<Hosted>| async move {
        let mut others = successors(server, &hosted);
        others.retain(|node| !limps(server, *node) || !server.member.has_lease());
        if others.is_empty() {
            // An idle leader that cannot call its followers steps down only once it needs them.
            _ = hosted.group.read_barrier().await;
        }
        hand_over_to(server, &hosted, others).await;
    };
    stream::iter(server.led()).for_each_concurrent(HANDOVERS_AT_ONCE, hand_over).await;
}

async fn hand_over_to(server: &Server, hosted: &Hosted, mut others: Vec<NodeId>) {
    others.shuffle(&mut rand::rng());
    others.sort_by_cached_key(|node| server.net.score(*node));
    for node in others {
        if hosted.group.transfer_leadership(node).await != Err(RaftError::Busy) {
            return;
        }
    }
}

async fn loads_of(
    server: &Server,
    nodes: BTreeSet<NodeId>,
    timeout: Duration,
) -> BTreeMap<NodeId, LeaderLoad> {
    let asks = nodes.into_iter().map(|node| async move {
        Some((node, server.net.call(node, AskLeaderLoad, timeout).await.ok()?))
    });
    join_all(asks).await.into_iter().flatten().collect()
}

/// Whether this one range is far busier than all that a typical other voter leads. If not, its load
/// is as well spread as it can be, and cutting it would only make its batches smaller.
pub async fn outweighs_peers(server: &Server, hosted: &Hosted) -> bool {
    let peers =
        loads_of(server, successors(server, hosted).into_iter().collect(), ASK_TIMEOUT_FOR_SPLIT)
            .await;
    let load = hosted.meter.requests_per_s().unwrap_or(0);
    let idle = peers.values().filter(|peer| !peer.uncertain && peer.requests_per_s * 2 < load);
    idle.count() * 2 >= peers.len().max(1)
}

pub async fn keep_leaders_placed(server: &Server) {
    let (mut ticks, mut ticks_to_wait, mut before) = (0, 1, LeaderLoad::default());
    let mut wait_at_last_round = Duration::ZERO;
    loop {
        let (had_lease, began) = (server.member.has_lease(), Instant::now());
        sleep(jittered(TICK)).await;
        server.leaders.damping.lock().advance(began.elapsed());
        // A lease that is only being renewed late is not worth a change of leaders.
        if own_score(server) >= Score::Limping || !(had_lease || server.member.has_lease()) {
            hand_over_all(server).await;
        }
        let mine = leader_load(server);
        server.leaders.metrics.observe(mine);
        let before = std::mem::replace(&mut before, mine);
        let has_grown = before.requests_per_s * 2 + BUSY_REQUESTS_PER_S < mine.requests_per_s;
        let wait = mine.stalls.unwrap_or_default().at_least;
        let stalls_more = wait > HARMLESS_WAIT.max(wait_at_last_round * 5 / 4);
        if before.ranges != mine.ranges || before.uncertain || has_grown || stalls_more {
            ticks_to_wait = 1;
        }
        ticks += 1;
        let sheds = mine.busy_ranges > 0 && own_score(server) >= Score::Avoided;
        if ticks >= ticks_to_wait && (mine.ranges > 1 || sheds || wait > HARMLESS_WAIT) {
            (ticks, ticks_to_wait) = (0, (ticks_to_wait * 2).min(MOST_TICKS));
            wait_at_last_round = wait;
            while hand_over_some(server).await {}
        }
    }
}

/// Some of the ranges that this node leads and is not reshaping, the busy ones first.
fn some_ranges(server: &Server) -> Vec<Arc<Hosted>> {
    let mut ranges = server.led();
    ranges.retain(|hosted| !server.leaders.reshaping.lock().contains(&hosted.replica.id()));
    ranges.shuffle(&mut rand::rng());
    ranges.sort_by_cached_key(|hosted| hosted.meter.requests_per_s() < Some(BUSY_REQUESTS_PER_S));
    ranges.truncate(RANGES_PER_ROUND);
    ranges
}

/// True if it is worth trying again at once.
async fn hand_over_some(server: &Server) -> bool {
    let ranges = some_ranges(server);
    let peers = ranges.iter().flat_map(|hosted| successors(server, hosted)).collect();
    let (mut loads, mine) = (loads_of(server, peers, ASK_TIMEOUT).await, leader_load(server));
    loads.retain(|node, _| !is_avoided(server, *node));
    let describe = |hosted: Arc<Hosted>| {
        let requests_per_s = hosted.meter.requests_per_s()?;
        Some((Led { requests_per_s, successors: successors(server, &hosted) }, hosted))
    };
    let (led, ranges): (Vec<_>, Vec<_>) = ranges.into_iter().filter_map(describe).unzip();
    let carry_out = async |Handover { range, to, reason }| {
        if let (Reason::Stalls, Some(stalls)) = (reason, mine.stalls) {
            server.leaders.damping.lock().note_handover(stalls);
            server.leaders.metrics.handovers_for_stalls.inc();
        }
        ranges[range].group.transfer_leadership(to).await.is_ok()
    };
    let handovers = succession::plan(mine, own_score(server) >= Score::Avoided, &led, loads);
    let moved = join_all(handovers.into_iter().map(carry_out)).await;
    moved.contains(&true) && leader_load(server).ranges < mine.ranges
}

/// A range that stays on a stalling node may have no calm voter to go to. It is then given one.
pub async fn keep_a_calm_voter(server: &Server) {
    loop {
        let mut bad_ticks = 0;
        while bad_ticks < TICKS_BEFORE_A_MOVE {
            sleep(TICK).await;
            let stalls_badly = server.net.stalls().is_some_and(succession::is_worth_a_move);
            bad_ticks = if stalls_badly { bad_ticks + 1 } else { 0 };
        }
        for hosted in some_ranges(server) {
            if swap_a_voter(server, &hosted).await.is_some() {
                break;
            }
        }
    }
}

/// Control must agree, since it keeps the zones apart. The range's `Placer` then makes the move.
async fn swap_a_voter(server: &Server, hosted: &Hosted) -> Option<()> {
    let (view, mut range) = (server.member.view(), super::shaping::describe(hosted)?);
    let voters =
        loads_of(server, successors(server, hosted).into_iter().collect(), ASK_TIMEOUT).await;
    let members = view.gateways().filter(|(_, node)| node.membership == Membership::Member);
    let outsiders = members.map(|(id, _)| *id).filter(|id| {
        !range.voters.contains(id) && view.is_fit(*id) && can_take_entries(server, *id)
    });
    let outsiders = outsiders.sample(&mut rand::rng(), OUTSIDERS_ASKED).into_iter().collect();
    let outsiders = loads_of(server, outsiders, ASK_TIMEOUT).await;
    let (from, to) = succession::voter_to_swap(leader_load(server), &voters, &outsiders)?;
    // A range with a voter that does not answer has a greater need than calm.
    (voters.len() + 1 == range.voters.len() && !is_avoided(server, to)).then_some(())?;
    *range.voters.iter_mut().find(|voter| **voter == from)? = to;
    let wanted = range.voters.clone();
    let placed = timeout(PLACE_TIMEOUT, server.member.call_control(PlaceRange { range })).await;
    let placed =
        placed.ok()?.ok().filter(|placed| placed.contains(&to) && placed.len() == wanted.len())?;
    tracing::info!(range = %hosted.replica.id(), %from, %to, "no voter is calm, so one moves");
    hosted.pin.set(&placed).then_some(())
}
