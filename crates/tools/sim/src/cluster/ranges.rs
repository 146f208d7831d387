//! The catalog as one range: its real state machine over rows in memory, in place of Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_catalog::machine::{Order, Range, Stamp};
use keyfall_catalog::wire::{Hint, Judge, Outcome, RangeReply, Read, Submission, Write, encode};
use keyfall_catalog::{drop_copies, find_lacking, higher_floors};
use keyfall_control::state::Command as ControlCommand;
use keyfall_member::Member;
use keyfall_net::{Net, Role};
use keyfall_objects::extents::{self, Extent};
use keyfall_objects::{
    BucketName, Clock, Command, Found, Home, HomeChange, MemoryRows, Query, Version, Wanted,
};
use keyfall_proto::catalog::{ObjectName, RangeDescriptor, Span};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::control::{LackingChunk, SurveyFinding};
use keyfall_proto::view::Survey;
use keyfall_types::{RangeId, SurveyId, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{CATALOG_HOST, Cluster, LOCKED_BUCKET, PLAIN_BUCKET, TENANTS};
use crate::random_ms;

pub struct Ranges(Mutex<Inner>);

struct Inner {
    range: Range,
    rows: MemoryRows,
    /// Each object's newest version, since when.
    newest: BTreeMap<ObjectName, Vec<(Instant, Option<Version>)>>,
}

fn create_bucket(rows: &mut MemoryRows, bucket: &BucketName, object_lock: bool) {
    let mut apply = |command| {
        keyfall_objects::apply(rows, &Span::everything(), Clock::default(), command)
            .expect("the bucket is new")
    };
    let created = apply(Command::Home(bucket.clone(), HomeChange::Create { object_lock }));
    let state = Home::try_from(created).expect("a home answers").state;
    apply(Command::Install { bucket: bucket.clone(), at: bucket.object("").position(), state });
    apply(Command::Home(bucket.clone(), HomeChange::Installed { epoch: state.epoch }));
}

impl Ranges {
    pub(super) fn new(descriptor: &RangeDescriptor) -> Self {
        let mut rows = MemoryRows::default();
        for tenant in TENANTS {
            create_bucket(&mut rows, &BucketName { tenant, name: PLAIN_BUCKET.into() }, false);
            create_bucket(&mut rows, &BucketName { tenant, name: LOCKED_BUCKET.into() }, true);
        }
        let range = Range::new(descriptor.clone());
        Self(Mutex::new(Inner { range, rows, newest: BTreeMap::new() }))
    }

    /// Every chunk that a version or an open upload in `span` refers to.
    pub fn live_chunks(&self, span: &Span) -> Vec<(Owner, ChunkRef)> {
        let each = |Extent { owner, chunks }| chunks.into_iter().map(move |c| (owner.clone(), c));
        extents::scan(&self.0.lock().rows, span).flat_map(each).collect()
    }

    pub fn is_live(&self, owner: &Owner) -> bool {
        extents::is_live(&self.0.lock().rows, owner)
    }

    /// Rule 7.
    pub fn is_condemned(&self, chunk: &ChunkRef, owner: &Owner) -> bool {
        let Inner { range, rows, .. } = &*self.0.lock();
        let listed = extents::find(rows, owner).unwrap_or_default();
        range.ledger.is_closed(owner.write)
            && listed.iter().all(|other| (other.id, other.digest) != (chunk.id, chunk.digest))
    }

    /// Each version that has been the object's newest at some time from `since` on.
    pub fn newest_since(&self, name: &ObjectName, since: Instant) -> Vec<Option<Version>> {
        let history = self.0.lock().newest.get(name).cloned().unwrap_or_default();
        let (before, after) = history.split_at(history.partition_point(|(at, _)| *at < since));
        let first = before.last().and_then(|(_, version)| version.clone());
        after.iter().map(|(_, version)| version.clone()).chain([first]).collect()
    }

    async fn commit(&self, order: Order) -> Vec<Outcome> {
        sleep(random_ms(0..=3)).await;
        let inner = &mut *self.0.lock();
        let Order::Commit { from, progress, stamp, commits } = order else {
            return inner.range.apply(&mut inner.rows, 0, order).0;
        };
        // One at a time, so that the history has every step.
        let apply = |commit: keyfall_catalog::wire::Commit| {
            let command = keyfall_types::from_marked(&commit.command);
            let order =
                Order::Commit { from, progress: progress.clone(), stamp, commits: vec![commit] };
            let outcomes = inner.range.apply(&mut inner.rows, 0, order).0;
            if let Ok(Command::Object(name, _)) = command {
                inner.note_newest(name);
            }
            outcomes
        };
        commits.into_iter().flat_map(apply).collect()
    }
}

impl Inner {
    fn note_newest(&mut self, name: ObjectName) {
        let query = Query::Version { name: name.clone(), version: None, bytes: Wanted::Nothing };
        let answer = keyfall_objects::query(&self.rows, &Span::everything(), query).ok();
        let version = answer.and_then(|answer| Found::try_from(answer).ok()).map(|f| f.version);
        let history = self.newest.entry(name).or_default();
        let made_by = |v: &Option<Version>| {
            v.as_ref().and_then(|v| Some((v.object.as_ref()?.layout, v.sequence, v.modified)))
        };
        if let Some(new) = made_by(&version) {
            let mut earlier = history.iter().filter_map(|(_, old)| made_by(old));
            assert!(
                earlier.all(|old| old.0 != new.0 || old == new),
                "rule 9: {new:?} applied twice"
            );
        }
        history.push((Instant::now(), version));
    }
}

fn reply<T>(answer: T) -> RangeReply<T> {
    RangeReply { result: Ok(answer), hint: Hint { leader: Some(CATALOG_HOST), ..Hint::default() } }
}

/// The range's leader. Its calls to stores and gateways are the real catalog's.
#[derive(Clone)]
struct Leader {
    cluster: Arc<Cluster>,
    net: Net,
    member: Member,
}

impl Cluster {
    pub(super) async fn lead_ranges(self: Arc<Self>) {
        let net = self.network.join(CATALOG_HOST, Role::Storage);
        let (member, handle) = Member::fake(CATALOG_HOST, self.state().view);
        let leader = Leader { cluster: self.clone(), net, member };
        leader.serve();
        tokio::spawn(leader.clone().collect_garbage());
        let (mut views, mut begun) = (self.control.views.subscribe(), BTreeSet::new());
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            // A real leader's view is behind control's too.
            sleep(random_ms(0..=30)).await;
            handle.publish((*view).clone());
            for (id, survey) in view.surveys.iter().filter(|(id, _)| begun.insert(**id)) {
                tokio::spawn(leader.clone().survey(*id, survey.clone()));
            }
        }
    }
}

impl Leader {
    fn serve(&self) {
        self.cluster.answer(&self.net, |cluster, _, Read { queries, .. }| async move {
            let rows = &cluster.ranges.0.lock().rows;
            let answer = |query: &bytes::Bytes| {
                let query = postcard::from_bytes(query).expect("the client encoded it");
                Outcome::Done(encode(&keyfall_objects::query(rows, &Span::everything(), query)))
            };
            reply(queries.iter().map(answer).collect())
        });
        self.cluster.answer(&self.net, |cluster, _, call: Write| async move {
            let mut outcomes = Vec::new();
            for Submission { from, progress, retention_now, commits, .. } in call.submissions {
                let stamp = Stamp {
                    now: cluster.trace.now(),
                    retention_now,
                    steady: Some(cluster.trace.now()),
                };
                outcomes.extend(
                    cluster.ranges.commit(Order::Commit { from, progress, stamp, commits }).await,
                );
            }
            reply(outcomes)
        });
        let leader = self.clone();
        self.net.handle(move |_, Judge { chunks, .. }| leader.clone().judge(chunks));
    }

    /// Raises the floors as far as the writers of `owners` allow, and forgets what is `released`.
    async fn condemn(&self, owners: &[&Owner], released: Vec<Owner>) -> Vec<Outcome> {
        let ranges = &self.cluster.ranges;
        let writes = owners.iter().map(|owner| owner.write);
        let open = writes.filter(|w| !ranges.0.lock().range.ledger.is_closed(*w)).collect();
        let floors = higher_floors(&self.net, &self.member, &open).await.into_iter().collect();
        ranges.commit(Order::Condemn { floors, released }).await
    }

    async fn judge(self, chunks: Vec<(ChunkRef, Owner)>) -> RangeReply<Vec<Option<bool>>> {
        let ranges = &self.cluster.ranges;
        self.condemn(&chunks.iter().map(|(_, owner)| owner).collect::<Vec<_>>(), Vec::new()).await;
        reply(chunks.iter().map(|(chunk, owner)| Some(ranges.is_condemned(chunk, owner))).collect())
    }

    async fn collect_garbage(self) {
        let grace = self.member.view().settings.delete_grace;
        loop {
            sleep(grace / 2).await;
            let before = Timestamp(self.cluster.trace.now().0 - grace.as_millis() as u64);
            let all = Span::everything();
            let expired = extents::expired(&self.cluster.ranges.0.lock().rows, &all, before, 1024);
            let owners: Vec<_> = expired.extents.iter().map(|extent| &extent.owner).collect();
            let released = owners.iter().copied().cloned().collect();
            let outcomes = self.condemn(&owners, released).await;
            let done = expired.extents.iter().zip(outcomes).filter(|(_, o)| *o != Outcome::Again);
            let chunks: Vec<_> =
                done.flat_map(|(extent, _)| &extent.chunks).map(|c| (c.group, c.id)).collect();
            tokio::spawn(drop_copies(&self.net, &self.member, chunks.into_iter()));
        }
    }

    /// Reads one snapshot, and asks again about what it finds lacking, as the real survey does.
    async fn survey(self, id: SurveyId, survey: Arc<Survey>) {
        let ranges = &self.cluster.ranges;
        let mut doubts = ranges.live_chunks(&survey.span);
        doubts.retain(|(_, c)| survey.groups.as_ref().is_none_or(|asked| asked.contains(&c.group)));
        while self.member.view().surveys.contains_key(&id) {
            doubts.retain(|(owner, _)| ranges.is_live(owner));
            let chunks: Vec<_> = doubts.iter().map(|(_, chunk)| *chunk).collect();
            let found = find_lacking(&self.net, &self.member, &survey, &chunks).await;
            let describe = |&(index, good_copies): &(usize, u8)| {
                let (owner, chunk) = &doubts[index];
                LackingChunk { chunk: chunk.id, object: owner.object.clone(), good_copies }
            };
            let (range, span, counts) = (RangeId(1), survey.span.clone(), Default::default());
            let lacking = found.iter().map(describe).collect();
            let finding = SurveyFinding { survey: id, range, span, counts, lacking };
            self.cluster.trace.note("survey", (id, &finding.lacking));
            _ = self.cluster.commit(ControlCommand::Findings(vec![finding])).await;
            if found.is_empty() {
                return;
            }
            doubts = found.iter().map(|(index, _)| doubts[*index].clone()).collect();
            sleep(Duration::from_millis(500)).await;
        }
    }
}
