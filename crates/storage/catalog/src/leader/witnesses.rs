//! Asks the members of placement groups which chunks they hold, and has those that lack one fetch it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::catalog::Span;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::store::{ConfirmCopies, MendCopies};
use keyfall_proto::view::{ClusterView, Code, Survey};
use keyfall_types::{ChunkId, NodeId};

use super::detours::{Reach, WitnessCall, call_witness};

/// With more, every node calls every other in the same moment, and clients queue behind that.
const CALLS_AT_ONCE: usize = 8;
/// A large cluster's batch would keep a thread from its clients for tens of milliseconds.
const CHUNKS_BETWEEN_YIELDS: usize = 1024;

/// What is known about one chunk. Bit `n` stands for member `n` of its group.
#[derive(Clone, Copy, Default)]
struct Tally {
    asked: u8,
    confirmed: u8,
    denied: u8,
}

impl Tally {
    fn good_copies(self) -> u8 {
        self.confirmed.count_ones() as u8
    }
}

/// For each node, the chunks to ask it about: their indexes, and its bit in their tallies.
type Questions = BTreeMap<NodeId, Vec<(usize, u8)>>;

/// The indexes of the chunks that have too few good copies even after mending, and how many they have.
/// One that is written off goes into `excused` instead, unless a copy may have come back.
pub async fn find_lacking(
    net: &Net,
    member: &Member,
    survey: &Survey,
    chunks: &[ChunkRef],
    excused: &mut BTreeSet<ChunkId>,
) -> Vec<(usize, u8)> {
    let view = member.view();
    let poll = Poll::take(net, &view, survey, chunks, Reach::ByDetours).await;
    let written_off = LazyCell::new(|| view.written_off_chunks());
    let is_excused = |index| poll.is_lost_to_all(index) && written_off.contains(&chunks[index].id);
    excused.extend(poll.short().filter(|index| is_excused(*index)).map(|index| chunks[index].id));
    let lacking = poll.short().filter(|index| !is_excused(*index));
    lacking.map(|index| (index, poll.copies_worth(index))).collect()
}

/// The indexes of an open write's chunks that are less safe than a committed one's would be.
///
/// `safe` seats synced each of them. One of those that is silent now lacks its shard only if its own
/// disk has failed, so the write need not wait for it while the rest bear another loss, as two copies do.
pub async fn unsafe_to_commit(net: &Net, member: &Member, chunks: &[ChunkRef]) -> Vec<usize> {
    // A job's survey begins only once no member has a copy under its keys. Before that, a copy
    // under a revoked key is as good as any other, and a later survey will see it.
    let copies_needed = Code::Copies.safe() as u8;
    let (view, survey) = (member.view(), Survey::new(Span::everything(), copies_needed, true));
    let lacking = async |reach| {
        let poll = Poll::take(net, &view, &survey, chunks, reach).await;
        let may_commit = |index: usize| {
            let Tally { confirmed, denied, .. } = poll.tallies[index];
            denied & !confirmed == 0 && poll.copies_worth(index) >= copies_needed
        };
        Vec::from_iter(poll.short().filter(|index| !may_commit(*index)))
    };
    // A client is waiting, and each detour to a frozen witness takes as long as the call did.
    match lacking(Reach::Direct).await.is_empty() {
        true => Vec::new(),
        false => lacking(Reach::ByDetours).await,
    }
}

struct Poll<'a> {
    net: &'a Net,
    view: &'a ClusterView,
    survey: &'a Survey,
    chunks: &'a [ChunkRef],
    reach: Reach,
    tallies: Vec<Tally>,
}

impl<'a> Poll<'a> {
    /// One view throughout, so that a chunk's confirmations all come from one set of members.
    async fn take(
        net: &'a Net,
        view: &'a ClusterView,
        survey: &'a Survey,
        chunks: &'a [ChunkRef],
        reach: Reach,
    ) -> Self {
        let tallies = vec![Tally::default(); chunks.len()];
        let mut poll = Self { net, view, survey, chunks, reach, tallies };
        poll.confirm().await;
        if poll.mend().await {
            poll.confirm().await;
        }
        poll
    }

    fn short(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.chunks.len()).filter(|index| self.missing(*index) > 0)
    }

    fn missing(&self, index: usize) -> u8 {
        let group = || self.view.group_of(&self.chunks[index]);
        let group = (!self.survey.excused.is_empty()).then(group).flatten();
        let usual = self.survey.seats_needed(self.code(index));
        let needed = group.map_or(usual, |group| self.survey.copies_needed_in(group));
        needed.saturating_sub(self.tallies[index].good_copies())
    }

    fn code(&self, index: usize) -> Code {
        Code::of_group(self.chunks[index].group)
    }

    /// 0 if the seats that have confirmed the chunk cannot give it back.
    fn copies_worth(&self, index: usize) -> u8 {
        self.code(index).copies_worth(self.tallies[index].good_copies().into()) as u8
    }

    /// Whether every seat has answered, and too few have the chunk to read it.
    fn is_lost_to_all(&self, index: usize) -> bool {
        let Tally { confirmed, denied, .. } = self.tallies[index];
        let seats = self.view.group_of(&self.chunks[index]).map(|group| group.members.len());
        self.copies_worth(index) == 0 && Some((confirmed | denied).count_ones() as usize) == seats
    }

    /// Asks only as many witnesses as are needed, and the rest only about what those lack.
    async fn confirm(&mut self) {
        loop {
            let questions = self.next_questions().await;
            if questions.is_empty() {
                return;
            }
            let (accepts_revoked, revision) = (self.survey.accepts_revoked, self.view.revision);
            let answers = self
                .ask(&questions, |chunks| ConfirmCopies { chunks, accepts_revoked, revision })
                .await;
            for (asked, answer) in questions.values().zip(answers) {
                let held = answer.and_then(Result::ok).unwrap_or_default();
                for (nth, (index, bit)) in asked.iter().enumerate() {
                    self.tallies[*index].asked |= bit;
                    match held.get(nth) {
                        Some(true) => self.tallies[*index].confirmed |= bit,
                        Some(false) => self.tallies[*index].denied |= bit,
                        None => {}
                    }
                }
            }
        }
    }

    async fn next_questions(&self) -> Questions {
        let mut questions = Questions::new();
        let mut order_of_groups = BTreeMap::new();
        for (nth, index) in self.short().enumerate() {
            if nth % CHUNKS_BETWEEN_YIELDS == CHUNKS_BETWEEN_YIELDS - 1 {
                tokio::task::yield_now().await;
            }
            let group = self.view.group_containing(self.chunks[index].narrowest_group());
            let (group, tally) = (group.map(|(id, _)| id), self.tallies[index]);
            let order = order_of_groups.entry(group).or_insert_with(|| self.witnesses_of(index));
            let unasked = order.iter().filter(|(_, bit)| tally.asked & bit == 0);
            for (node, bit) in unasked.take(self.missing(index).into()) {
                questions.entry(*node).or_default().push((index, *bit));
            }
        }
        questions
    }

    /// The witnesses of a chunk's group that are up, likeliest to answer first.
    fn witnesses_of(&self, index: usize) -> Vec<(NodeId, u8)> {
        let Some(group) = self.view.group_of(&self.chunks[index]) else {
            return Vec::new();
        };
        let is_up = |node: &NodeId| self.view.is_up(*node);
        let seats = self.survey.witnesses_in(group).enumerate();
        let mut order: Vec<_> =
            seats.filter_map(|(seat, node)| Some((node.filter(is_up)?, 1 << seat))).collect();
        let net = self.net;
        order.sort_by_cached_key(|(node, _)| (net.score(*node), *node != net.me()));
        order
    }

    /// True if any witness fetched something, and so is worth asking again.
    async fn mend(&mut self) -> bool {
        let mut lacking = Questions::new();
        for index in self.short() {
            for (node, bit) in self.witnesses_of(index) {
                if self.tallies[index].confirmed & bit == 0 {
                    lacking.entry(node).or_default().push((index, bit));
                }
            }
        }
        let answers = self.ask(&lacking, |chunks| MendCopies { chunks }).await;
        let answered = lacking.values().zip(answers).filter(|(_, answer)| answer.is_some());
        let mended: Vec<_> = answered.flat_map(|(asked, _)| asked).collect();
        mended.iter().for_each(|(index, bit)| self.tallies[*index].asked &= !bit);
        !mended.is_empty()
    }

    async fn ask<R: WitnessCall>(
        &self,
        questions: &Questions,
        request: impl Fn(Vec<ChunkRef>) -> R,
    ) -> Vec<Option<R::Reply>> {
        let mut calls = Vec::new();
        for (nth, (node, asked)) in questions.iter().enumerate() {
            let request = request(asked.iter().map(|(index, _)| self.chunks[*index]).collect());
            calls.push(async move {
                (nth, call_witness(self.net, self.view, *node, request, self.reach).await)
            });
        }
        // Each node begins with another peer, and no slow one holds up the calls behind it.
        calls.rotate_left(questions.range(..self.net.me()).count());
        let replies: BTreeMap<_, _> =
            stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect().await;
        replies.into_values().collect()
    }
}
