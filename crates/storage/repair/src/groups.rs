//! Runs one task for each group that this node has anything to do with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use keyfall_proto::control::{DiskErased, GroupFilled};
use keyfall_proto::view::{ClusterView, Group, Membership, Move, ShardId};
use keyfall_sched::{Class, Next, Task};
use keyfall_store::format::footer::Entry;
use keyfall_types::{Backoff, ChunkId, GroupEpoch, GroupId, NodeId, Start};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until};

use crate::bulk::BulkCopy;
use crate::compare::{SLICES_PER_LIST, Take};
use crate::duty::{
    Duty, Fill, Own, Sources, are_enough_holders, awaits_unread_segments, awaits_withheld_chunks,
    duty, is_comparison_enough, is_still_stray, judge_fill, may_be_acknowledged, may_drop,
};
use crate::last_copies::{LastCopies, is_remnant, is_sought, last_copies};
use crate::obtain::Awaited;
use crate::wire::OfferCopies;
use crate::{Repair, RepairError, SLOW_CALL};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(3);
/// A node that has just started, or had no lease or a failing disk, may have missed writes, so its first comparison comes soon.
const FIRST_COMPARISON_WITHIN: Duration = Duration::from_secs(3);
/// No pause is longer than `compare_every`.
const RETRY_COMPARISON: Backoff = Backoff::between(FIRST_COMPARISON_WITHIN, SLOWEST_LOOK);
const SLOWEST_LOOK: Duration = Duration::from_hours(1);
const ERASE_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Most differences are writes that have not arrived yet.
const TIME_TO_ARRIVE: Duration = Duration::from_millis(300);

const KEEPS_UNREAD: &str =
    "this node keeps segments that it cannot read, since they may hold the last copies of chunks";

/// Ends once the group has split, or is neither held on this node nor on its disk. No two tasks
/// have a chunk in common, so a drop never runs beside a fill (rule 15).
struct GroupTask {
    repair: Repair,
    id: GroupId,
    /// As of the last step.
    seen: Option<Group>,
    was_due_back: bool,
    until_comparison: Duration,
    /// It outlasts a change of the group, or a member that keeps restarting would put it off for good.
    next_comparison: Option<Instant>,
    is_due: bool,
    /// For comparisons and offers that fail. The catalog or a peer may be overloaded.
    retry: Backoff,
    /// The members that were fit at the last step, if that failed. It is tried again soon once another is,
    /// or the group has changed.
    failed_beside: Option<BTreeSet<(NodeId, Start)>>,
    logged: Option<String>,
    /// Since when the fill of this epoch has got nowhere.
    stuck: Option<(GroupEpoch, Instant)>,
    attendance: watch::Receiver<Option<Instant>>,
}

impl GroupTask {
    fn plan_comparison(&mut self, view: &ClusterView, outcome: Result<bool, RepairError>) {
        let period = view.settings.compare_every;
        // Most failures have passed by the second try.
        if let (Err(error), Some(_)) = (&outcome, &self.failed_beside)
            && self.logged.replace(error.to_string()) != self.logged
        {
            tracing::warn!(group = %self.id, %error, "cannot compare this group with its members");
        }
        self.is_due = false;
        if matches!(outcome, Ok(true)) {
            (self.until_comparison, self.retry, self.failed_beside) =
                (period, RETRY_COMPARISON, None);
            self.logged = None;
        } else {
            self.until_comparison = self.retry.next_pause();
            self.failed_beside = Some(fit_members(view, self.id));
        }
    }
}

impl Task for GroupTask {
    const NAME: &'static str = "group";
    const CLASS: Class = Class::Move;
    const RETRY: Backoff = Backoff::between(FIRST_RETRY, SLOWEST_RETRY);
    type Error = RepairError;

    fn subject(&self) -> String {
        self.id.to_string()
    }

    async fn step(&mut self) -> Result<Next, RepairError> {
        let (repair, id, view) = (&self.repair, self.id, self.repair.member.view());
        self.seen = view.groups.get(&id).cloned();
        if self.seen.as_ref().is_none_or(|group| duty(repair.net.me(), group) != Duty::Fill) {
            repair.forget_fill(id);
        }
        if self.seen.as_ref().is_none_or(|group| duty(repair.net.me(), group) != Duty::HandOver) {
            repair.member.report_hand_over_failure(Some(id), None);
        }
        let Some(group) = &self.seen else {
            return Ok(if heirs(&view, id).next().is_some() { Next::Done } else { Next::Wait });
        };
        self.was_due_back = is_due_back(&view, repair.net.me(), id);
        match duty(repair.net.me(), group) {
            // The members may lack a write that this node has, so the offer does not wait.
            Duty::HandOver if self.was_due_back => {
                repair.store.drain_writes(id, group.epoch).await?;
                let offered = repair.offer(id, group).await.map(|_| true);
                self.plan_comparison(&view, offered);
            }
            Duty::HandOver => {
                let outcome = repair.hand_over(id, group).await;
                let cause = |error: &RepairError| format!("group {id}: {}", error.naming(&view));
                repair.member.report_hand_over_failure(Some(id), outcome.as_ref().err().map(cause));
                return outcome.map(|()| Next::Done);
            }
            // Its peers would give it nothing.
            _ if view.is_denied_keys(repair.net.me()) => {
                (self.until_comparison, self.is_due) = (FIRST_COMPARISON_WITHIN, false);
            }
            Duty::Fill => {
                // Its first comparison comes soon, or else the next fill, if control missed this one.
                (self.until_comparison, self.is_due) = (FIRST_COMPARISON_WITHIN, false);
                let before = repair.store.summary(id);
                let stuck = self.stuck.filter(|(epoch, _)| *epoch == group.epoch);
                let (began, filler) = (Instant::now(), repair.for_fill());
                let filled = tokio::select! {
                    biased;
                    never = repair.time_fill(id, group.epoch) => match never {},
                    filled = filler.fill(id, group, stuck.map(|(_, since)| since)) => filled,
                };
                let failure = filled.as_ref().err().filter(|_| repair.store.summary(id) == before);
                self.stuck = failure.map(|_| stuck.unwrap_or((group.epoch, began)));
                repair.member.report_fill_failure(id, failure.map(|error| error.naming(&view)));
                filled?;
            }
            Duty::Keep if self.is_due => {
                let compared = repair.catch_up(id, group).await;
                self.plan_comparison(&view, compared);
            }
            Duty::Keep | Duty::Deputize => {}
        }
        Ok(Next::Wait)
    }

    async fn wait(&mut self) {
        let (member, id, seen) = (&self.repair.member, self.id, self.seen.as_ref());
        let period = member.view().settings.compare_every;
        let latest = sleep(self.until_comparison.min(period).mul_f64(phase_of(id))).deadline();
        let next = self.next_comparison.map_or(latest, |next| next.min(latest));
        self.next_comparison = Some(next);
        let has_changed = |view: &ClusterView| {
            view.groups.get(&id) != seen
                || seen.is_none() && heirs(view, id).next().is_some()
                || is_due_back(view, member.me(), id) != self.was_due_back
                || view.settings.compare_every != period
        };
        let has_new_chance = |view: &ClusterView| {
            let is_better =
                |fit| view.groups.get(&id) != seen || !fit_members(view, id).is_subset(fit);
            self.failed_beside.as_ref().is_some_and(is_better)
        };
        let mut views = member.watch();
        let hurries = tokio::select! {
            biased;
            Ok(view) = views.wait_for(|it| has_changed(it) || has_new_chance(it)) => has_new_chance(&view),
            Ok(()) = self.attendance.changed() => true,
            () = sleep_until(next) => {
                (self.is_due, self.next_comparison) = (true, None);
                false
            }
        };
        if hurries {
            (self.until_comparison, self.retry) = (FIRST_COMPARISON_WITHIN, RETRY_COMPARISON);
            self.failed_beside = None;
        }
    }
}

impl Repair {
    pub(crate) async fn tend_groups(&self) {
        let mut views = self.member.watch();
        let mut tasks = JoinSet::new();
        let (mut tended, mut ended) = (BTreeSet::<GroupId>::new(), None);
        let period = self.member.view().settings.compare_every;
        let mut look_again = interval(period.clamp(FIRST_RETRY, SLOWEST_LOOK));
        let (mut seen, mut has_rejoined, mut has_warned) = (None, false, false);
        loop {
            let view = views.borrow_and_update().clone();
            if seen.as_ref().is_none_or(|seen| !view.groups.ptr_eq(seen)) {
                let kept = view.groups.iter().filter(|(_, group)| group.is_held_on(self.net.me()));
                let stored = self.store.groups_in(&view);
                let is_stray = |id: &GroupId| {
                    view.groups.get(id).is_none_or(|group| !group.is_held_on(self.net.me()))
                };
                let stray_group =
                    stored.iter().copied().filter(is_stray).max().map(GroupId::origin);
                self.member.update_load(|load| load.stray_group = stray_group);
                // A write to one of these may still be on its way to the disk.
                let inherited = ended.take().into_iter().flat_map(|id| heirs(&view, id));
                for id in kept.map(|(id, _)| *id).chain(stored).chain(inherited) {
                    if !tended.contains(&id) && !tended.iter().any(|other| other.overlaps(id)) {
                        tended.insert(id);
                        tasks.spawn(self.clone().tend(id));
                    }
                }
                seen = Some(view.groups.clone());
            }
            // Once is enough: a node that is evicted again must also start again.
            let is_to_erase = tasks.is_empty() && !has_rejoined && self.member.is_evicted();
            let me = view.nodes.get(&self.net.me());
            let empties =
                tasks.is_empty() && me.is_some_and(|me| me.membership == Membership::Leaving);
            let keeps_unread = (is_to_erase || empties) && self.may_have_unread_last_copies(&view);
            if keeps_unread && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("{KEEPS_UNREAD}; mend its disk");
            }
            self.member.report_hand_over_failure(None, keeps_unread.then(|| KEEPS_UNREAD.into()));
            // This comes second, since a segment's copies are in the index before it counts as read.
            if is_to_erase && !keeps_unread && self.store.groups_in(&view).is_empty() {
                self.rejoin_empty().await;
                has_rejoined = true;
            }
            if empties {
                // The survey of a departure begins as its last group leaves, so it has passed.
                let spare = self.store.unread_segments().into_iter().filter(|_| !keeps_unread);
                spare.for_each(|segment| self.store.give_up_unread(segment));
                match self.store.erase_dead().await {
                    Ok(true) => self.member.report_empty(view.revision),
                    Ok(false) => {}
                    Err(error) => {
                        tracing::warn!(%error, "this leaving node cannot erase its files")
                    }
                }
            }
            tokio::select! {
                () = sleep(ERASE_AGAIN_AFTER), if empties => {}
                () = sleep(ERASE_AGAIN_AFTER), if is_to_erase && !has_rejoined => seen = None,
                Ok(()) = views.changed() => {}
                Some(Ok(id)) = tasks.join_next() => {
                    tended.remove(&id);
                    (seen, ended) = (None, Some(id));
                }
                // A segment that could not be read at the start may bring its groups back later.
                _ = look_again.tick() => seen = None,
            }
        }
    }

    async fn tend(self, id: GroupId) -> GroupId {
        let (scheduler, attendance) =
            (self.member.scheduler().clone(), self.member.watch_attendance());
        let until_comparison = FIRST_COMPARISON_WITHIN;
        let task = GroupTask {
            repair: self,
            id,
            seen: None,
            was_due_back: false,
            until_comparison,
            next_comparison: None,
            is_due: false,
            retry: RETRY_COMPARISON,
            failed_beside: None,
            logged: None,
            stuck: None,
            attendance,
        };
        scheduler.run(task).await;
        id
    }

    pub(crate) async fn fill(
        &self,
        id: GroupId,
        group: &Group,
        stuck_since: Option<Instant>,
    ) -> Result<(), RepairError> {
        // Every member that answers is a source, since a witness's copy may be damaged. Only
        // witnesses count.
        let mut sources = Sources::of(self.net.me(), group, &self.member.view());
        let (began, mut peers) = (Instant::now(), Vec::from_iter(sources.asked.iter().copied()));
        let spread = id.0 as usize % peers.len().max(1);
        peers.rotate_left(spread);
        let (mut withheld, mut awaited) = (BTreeMap::new(), BTreeMap::new());
        let (mut failure, mut unconfirmed) = (RepairError::TooFewWitnesses, BTreeMap::new());
        for (failed, error) in self.copy_bulk(id, group.epoch, &peers).await {
            peers.retain(|peer| *peer != failed);
            failure = error;
        }
        let view = self.member.view();
        let may_hang = |peer| view.condition(peer).sick || view.condition(peer).limp.is_some();
        let own_shard = group.shard_of(self.net.me());
        peers.sort_by_key(|peer| (may_hang(*peer), group.shard_of(*peer) != own_shard));
        for peer in peers {
            // Each group would otherwise wait out a timeout for a member that has nothing to add.
            if may_hang(peer) && judge_fill(group, &sources) == Fill::Complete {
                break;
            }
            let pulled = async {
                let comparison = self.compare_with(peer, id, group.epoch).await?;
                sources.restarted.extend((!comparison.has_recovered).then_some(peer));
                let chunks = self.pull(peer, id, &comparison.slices, Take::Everything).await?;
                awaited.extend(chunks.iter().filter_map(|it| Some((it.chunk, it.awaits?))));
                unconfirmed.extend(chunks.iter().filter_map(|it| match it.awaits? {
                    Awaited::Confirmation(witness) => Some((it.chunk, witness)),
                    _ => None,
                }));
                // A source that has restarted may not have found all that it had before.
                let after = self.compare_with(peer, id, group.epoch).await?;
                let disputed = chunks.iter().find(|it| matches!(it.awaits, Some(Awaited::Verdict)));
                if after.start != comparison.start {
                    return Err(RepairError::Restarted(peer));
                } else if let Some(disputed) = disputed {
                    // A move ends in doubt, and the open write then confirms its chunks by their digests.
                    if group.has_member(self.net.me()) {
                        return Err(RepairError::Disputed(disputed.chunk));
                    }
                } else if !comparison.has_unread_segments && !after.has_unread_segments {
                    withheld.insert(peer, Vec::from_iter(chunks.iter().map(|it| it.chunk)));
                } else if awaits_unread_segments(self.net.me(), group) {
                    return Err(RepairError::UnreadSegments(peer));
                }
                Ok(())
            };
            match pulled.await {
                Ok(()) => drop(sources.copied.insert(peer)),
                Err(error) => failure = error,
            }
            let mut lacking = may_be_acknowledged(group.code(), withheld.values());
            lacking.retain(|chunk| !self.store.has(id, *chunk));
            let given =
                withheld.iter().filter(|(_, chunks)| !chunks.iter().any(|it| lacking.contains(it)));
            sources.exhausted = given.map(|(peer, _)| *peer).collect();
        }
        sources.is_overdue = stuck_since.is_some_and(|since| since.elapsed() >= Move::PATIENCE);
        let waits = awaits_withheld_chunks(self.net.me(), group);
        let awaited = awaited.into_iter().filter(|_| waits);
        let unconfirmed = (unconfirmed.into_iter())
            .filter(|(_, witness)| sources.awaits_confirmation_by(*witness))
            .map(|(chunk, witness)| (chunk, Awaited::Confirmation(witness)));
        let awaited = awaited.chain(unconfirmed).find(|(chunk, _)| !self.store.has(id, *chunk));
        let in_doubt = match (judge_fill(group, &sources), awaited) {
            (Fill::Unfinished, _) => return Err(failure),
            (Fill::InDoubt, Some((chunk, cause))) => {
                return Err(RepairError::Awaited(chunk, cause));
            }
            (fill, _) => fill == Fill::InDoubt,
        };
        self.member.report_comparison(id, began, 0);
        let (epoch, incarnation) = (group.epoch, self.member.incarnation());
        Ok(self
            .member
            .call_control(GroupFilled { group: id, epoch, incarnation, in_doubt })
            .await?)
    }

    /// Leaves out the slow ones among `peers`. Returns those that failed.
    async fn copy_bulk(
        &self,
        id: GroupId,
        epoch: GroupEpoch,
        peers: &[NodeId],
    ) -> Vec<(NodeId, RepairError)> {
        let (view, bulk) = (self.member.view(), &BulkCopy::new(self, id));
        let mut quick =
            Vec::from_iter(peers.iter().copied().filter(|peer| view.is_quick_source(*peer)));
        // A shard that need not be decoded costs a third of the reads, or a quarter.
        let shard_of = |node| view.groups.get(&id)?.shard_of(node);
        let has_mine = |peer: &NodeId| shard_of(*peer) == shard_of(self.net.me());
        if quick.iter().any(has_mine) {
            quick.retain(has_mine);
        }
        let copies = quick
            .into_iter()
            .map(|peer| async move { Some((peer, bulk.take_from(peer, epoch).await.err()?)) });
        join_all(copies).await.into_iter().flatten().collect()
    }

    /// Returns whether this node is known to have every acknowledged write.
    pub(crate) async fn catch_up(&self, id: GroupId, group: &Group) -> Result<bool, RepairError> {
        let (began, mut outcome) = (Instant::now(), Ok(()));
        let (mut heard, mut withheld) = (BTreeSet::from([self.net.me()]), Vec::new());
        for peer in self.peers_among(group.nodes()) {
            // A peer is no witness of what its unread segments hold.
            let mut is_whole = false;
            let compared = async {
                let first = self.compare_with(peer, id, group.epoch).await?;
                is_whole = !first.has_unread_segments;
                let first = first.slices;
                if first.is_empty() {
                    return Ok(Vec::new());
                }
                sleep(TIME_TO_ARRIVE).await;
                let mut lasting = self.compare_with(peer, id, group.epoch).await?.slices;
                lasting.retain(|slice| first.contains(slice));
                match self.pull(peer, id, &lasting, Take::Uncondemned).await {
                    Ok(withheld) => Ok(withheld.iter().map(|it| it.chunk).collect()),
                    Err(error) => {
                        outcome = Err(error);
                        let theirs = self.list_sound(peer, id, &lasting).await?;
                        Ok(theirs.into_keys().map(|copy| copy.chunk).collect())
                    }
                }
            };
            match compared.await {
                Ok(chunks) => {
                    heard.extend(is_whole.then_some(peer));
                    withheld.push(chunks);
                }
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        let mut missing = may_be_acknowledged(group.code(), &withheld);
        missing.extend(self.damaged_in(id));
        missing.retain(|chunk| !self.store.has(id, *chunk));
        let is_known = is_comparison_enough(group, &heard, self.has_recovered(id));
        if is_known && missing.is_empty() {
            self.recovered.lock().insert(id);
        }
        if is_known {
            self.member.report_comparison(id, began, missing.len() as u64);
        } else {
            self.member.report_failed_comparison(id);
        }
        outcome.map(|()| is_known && missing.is_empty())
    }

    pub(crate) async fn hand_over(&self, id: GroupId, group: &Group) -> Result<(), RepairError> {
        self.store.drain_writes(id, group.epoch).await?;
        let revived = self.store.revived_copies();
        let offered = match self.store.has_any(id) {
            true => self.offer(id, group).await,
            false => Ok(BTreeSet::new()),
        };
        self.drop_damaged_strays(id, group, offered.as_ref().unwrap_or(&BTreeSet::new())).await;
        let has_sound = self.store.all_entries(id).any(|copy| !copy.is_damaged());
        let takers = if has_sound { offered? } else { offered.unwrap_or_default() };
        let mut not_taken = None;
        let is_as_it_was = |view: &ClusterView| is_still_stray(view, self.net.me(), id, group);
        // A part at a time, as all of a full node's groups may be here at once.
        for slices in Vec::from_iter(0..=u8::MAX).chunks(SLICES_PER_LIST) {
            let copies = Vec::from_iter(slices.iter().flat_map(|it| self.store.entries(id, *it)));
            // What has become readable since the offer began, or came with a move back, waits for the next.
            if self.store.revived_copies() != revived || !is_as_it_was(&self.member.view()) {
                break;
            } else if copies.is_empty() {
                continue;
            }
            let (doubtful, mut kept) = self.sort_out(id, group, &copies, &takers);
            if !doubtful.is_empty() {
                kept.extend(self.not_safe_elsewhere(id, group, slices, &doubtful, &takers).await?);
            }
            let dropped = copies.into_iter().filter(|copy| !kept.contains(&copy.chunk));
            let dropped = Vec::from_iter(dropped.map(|copy| (id, copy.chunk)));
            self.store.drop_while(&dropped, is_as_it_was).await;
            not_taken = not_taken.or(kept.first().copied());
        }
        not_taken.map_or(Ok(()), |chunk| Err(RepairError::NotTaken(chunk)))
    }

    /// Returns the copies that must first be found on the members, and those that stay in any case.
    fn sort_out(
        &self,
        id: GroupId,
        group: &Group,
        copies: &[Entry],
        takers: &BTreeSet<NodeId>,
    ) -> (Vec<Entry>, BTreeSet<ChunkId>) {
        let (view, me, mut by_key) = (self.member.view(), self.net.me(), BTreeMap::new());
        let (mut doubtful, mut kept) = (Vec::new(), BTreeSet::new());
        for copy in copies {
            // The segment is gone if the copy has just been moved.
            let key = self.store.segment(copy.segment).map(|segment| segment.name.key);
            let may_be_last =
                |key| match by_key.entry(key).or_insert_with(|| last_copies(&view, me, key)) {
                    LastCopies::None => false,
                    LastCopies::WrittenOff => is_sought(&view, key, copy.chunk),
                    LastCopies::Any => true,
                };
            // Until control has ended a write-off, no survey would notice that the chunk is lost again.
            if let Some(key) = key.filter(|key| is_sought(&view, *key, copy.chunk)) {
                let is_taken = self.store.has(id, copy.chunk)
                    && takers.iter().any(|taker| group.shard_of(*taker) == Some(copy.shard()));
                if !(is_remnant(&view, me, key, copy.shard()) && is_taken) {
                    kept.insert(copy.chunk);
                }
            } else if !view.is_evicted(me) || key.is_none_or(may_be_last) {
                doubtful.push(*copy);
            }
        }
        (doubtful, kept)
    }

    fn may_have_unread_last_copies(&self, view: &ClusterView) -> bool {
        self.store
            .unread_keys()
            .into_iter()
            .any(|key| last_copies(view, self.net.me(), key) != LastCopies::None)
    }

    /// Returns the members that have taken all that this node could supply.
    pub(crate) async fn offer(
        &self,
        id: GroupId,
        group: &Group,
    ) -> Result<BTreeSet<NodeId>, RepairError> {
        let offer = |peer| async move {
            let offer = OfferCopies { group: id, epoch: group.epoch };
            (self.net.call(peer, offer, SLOW_CALL).await == Ok(true)).then_some(peer)
        };
        let takers = join_all(self.peers_among(group.nodes()).into_iter().map(offer)).await;
        let takers = takers.into_iter().flatten().collect();
        if are_enough_holders(group, &takers) {
            return Ok(takers);
        }
        let awaited = group.nodes().find(|node| !takers.contains(node));
        Err(awaited.map_or(RepairError::TooFewWitnesses, RepairError::OfferNotTaken))
    }

    /// A copy is safe if `safe` members list their own shards.
    async fn not_safe_elsewhere(
        &self,
        id: GroupId,
        group: &Group,
        slices: &[u8],
        copies: &[Entry],
        takers: &BTreeSet<NodeId>,
    ) -> Result<BTreeSet<ChunkId>, RepairError> {
        let (mut lists, mut unlisted) = (Vec::new(), Vec::new());
        for &peer in takers {
            // An evicted node may ask for no list, so it has only the word that its offer was taken.
            let sound = match self.member.is_evicted() {
                true => None,
                false => Some(self.list_sound(peer, id, slices).await?),
            };
            lists.push((peer, sound));
        }
        for copy in copies {
            let holders = lists.iter().filter(|(peer, sound)| match sound {
                Some(sound) => {
                    sound.get(&(*copy).into()).is_some_and(|it| group.shard_of(*peer) == Some(*it))
                }
                None => self.store.has(id, copy.chunk),
            });
            if !may_drop(self.net.me(), group, Own::Intact, &holders.map(|it| it.0).collect()) {
                unlisted.push(copy.chunk);
            }
        }
        // One that is gone by now was condemned.
        Ok(unlisted.into_iter().filter(|chunk| self.store.entry(id, *chunk).is_some()).collect())
    }

    pub(crate) async fn take_offer(&self, from: NodeId, id: GroupId, epoch: GroupEpoch) -> bool {
        let pulled = async {
            self.store.drain_writes(id, epoch).await?;
            // Such a copy may turn out forged once the pull has passed it over.
            if self.has_unopened(id).await {
                return Ok(false);
            }
            let slices = self.compare_with(from, id, epoch).await?.slices;
            let withheld = self.pull(from, id, &slices, Take::Uncondemned).await?;
            if withheld.is_empty() {
                return Ok(true);
            }
            let view = self.member.view();
            let own = view.groups.get(&id).and_then(|group| group.shard_of(self.net.me()));
            let written_off = view.written_off_chunks();
            // An evicted node drops its sound copies on this word alone, and one whose key is lost
            // for now could not be sealed again here. A remnant goes on the word of its own seat.
            let is_due = |chunk: ChunkId, shard: ShardId| match shard != ShardId::WHOLE
                && written_off.contains(&chunk)
            {
                true => Some(shard) == own,
                false => view.is_denied_keys(from),
            };
            let sound = self.list_sound(from, id, &slices).await?.into_iter();
            let due = sound.filter(|(copy, shard)| is_due(copy.chunk, *shard));
            let due = BTreeSet::from_iter(due.map(|(copy, _)| copy.chunk));
            let is_left = |chunk: &ChunkId| due.contains(chunk) && !self.store.has(id, *chunk);
            Ok::<_, RepairError>(!withheld.iter().any(|it| is_left(&it.chunk)))
        };
        // A node that has left the group may be dropping the very copies that it vouches for.
        let is_witness = || {
            let view = self.member.view();
            view.groups.get(&id).is_some_and(|group| duty(self.net.me(), group) == Duty::Keep)
        };
        matches!(pulled.await, Ok(true)) && !self.has_unopened(id).await && is_witness()
    }

    /// The last step of an evicted node that has come back and handed everything over.
    ///
    /// A call that seems to fail may have made the node a member, so it never erases after one.
    async fn rejoin_empty(&self) {
        let mut is_erased = false;
        while self.member.is_evicted() {
            let rejoined = async {
                if !is_erased {
                    self.store.erase_all().await?;
                    is_erased = true;
                }
                let erased = DiskErased { incarnation: self.member.incarnation() };
                Ok::<_, RepairError>(self.member.call_control(erased).await?)
            };
            match rejoined.await {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "this evicted node cannot rejoin yet"),
            }
            sleep(SLOWEST_RETRY).await;
        }
    }
}

/// The groups that have taken this one's place: its parts, or the whole if control has lost a split.
fn heirs(view: &ClusterView, id: GroupId) -> impl Iterator<Item = GroupId> {
    view.groups_overlapping(id).map(|(heir, _)| heir).filter(move |heir| *heir != id)
}

fn fit_members(view: &ClusterView, id: GroupId) -> BTreeSet<(NodeId, Start)> {
    let members = view.groups.get(&id).into_iter().flat_map(|group| group.witnesses());
    members.filter(|node| view.is_fit(*node)).map(|node| (node, view.nodes[&node].start)).collect()
}

/// Whether control means to move the group back to this node, which then keeps its copies.
fn is_due_back(view: &ClusterView, me: NodeId, id: GroupId) -> bool {
    view.condition(me).groups_due_back.contains_key(&id)
}

/// Between a half and one, so that a node's groups drift apart and don't all compare at once.
fn phase_of(group: GroupId) -> f64 {
    0.5 + (f64::from(group.0) * std::f64::consts::GOLDEN_RATIO).fract() / 2.0
}

#[cfg(test)]
mod tests;
