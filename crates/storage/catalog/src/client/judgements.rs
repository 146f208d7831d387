//! A node's one queue of chunks that wait for their ranges to say whether they are garbage.
//!
//! Failed writes and nodes that return ask about many, just when leaders are busiest. So one call
//! takes all that wait for a range, whoever asked, and the next call follows after a rest.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::{Position, Span};
use keyfall_proto::chunk::{ChunkRef, Owner};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use super::reach::JUDGEMENT;
use super::{Catalog, CatalogError, Client, DEADLINE, pause};
use crate::wire::Judge;

const CHUNKS_PER_CALL: usize = 1024;
/// The rest after a call is so many times as long as the call, so busy leaders get fewer.
const RESTS_PER_CALL: u32 = 3;
/// For a call and its rest. A call that is open for longer holds up only its own range.
const LONGEST_TURN: Duration = Duration::from_secs(1);

type Chunk = (ChunkRef, Owner);
/// Whether a chunk's range has decided that nothing refers to it or ever can (rule 7). That holds
/// too for a live chunk's id with another digest.
type Verdict = Result<bool, CatalogError>;
/// A chunk's position, and the number of its question.
type Key = (Position, u64);

#[derive(Default)]
pub(super) struct Queue {
    waiting: Mutex<Waiting>,
    /// Held for a call. It has the end of the rest after the last.
    turn: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Waiting {
    questions: BTreeMap<Key, (Chunk, oneshot::Sender<Verdict>)>,
    count: u64,
}

impl Waiting {
    fn add(&mut self, chunk: Chunk) -> (Key, oneshot::Receiver<Verdict>) {
        self.count += 1;
        let (key, (answer, verdict)) =
            ((chunk.1.object.position(), self.count), oneshot::channel());
        self.questions.insert(key.clone(), (chunk, answer));
        (key, verdict)
    }

    /// `first`, which the span of a stale route may lack, and the others in `span`.
    fn with(&self, first: &Key, span: &Span) -> impl Iterator<Item = (Key, Chunk)> {
        let later = self.questions.range(first..);
        let later = later.take_while(move |(key, _)| *key == first || span.contains(&key.0));
        let earlier = self.questions.range(..first).rev();
        let earlier = earlier.take_while(|(key, _)| span.contains(&key.0));
        later.chain(earlier).map(|(key, (chunk, _))| (key.clone(), chunk.clone()))
    }

    fn answer(&mut self, key: &Key, verdict: Verdict) {
        if let Some((_, answer)) = self.questions.remove(key) {
            _ = answer.send(verdict);
        }
    }
}

/// One caller's questions, which leave the queue with it.
struct Asked<'a>(&'a Queue, Vec<Key>);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting.lock();
        self.1.iter().for_each(|key| _ = waiting.questions.remove(key));
    }
}

impl Queue {
    fn has(&self, key: &Key) -> bool {
        self.waiting.lock().questions.contains_key(key)
    }

    async fn in_turn(&self, call: impl Future<Output = ()>) {
        let (mut call, mut turn) = (pin!(call), self.turn.lock().await);
        if let Some(rested) = turn.filter(|rested| *rested > Instant::now()) {
            sleep_until(rested).await;
        }
        let began = Instant::now();
        if timeout(LONGEST_TURN, &mut call).await.is_ok() {
            *turn = Some(began + LONGEST_TURN.min(began.elapsed() * (1 + RESTS_PER_CALL)));
        } else {
            drop(turn);
            call.await;
        }
    }
}

impl Catalog {
    /// A verdict for each chunk. A range that does not answer costs only those of its own.
    pub async fn condemned(&self, chunks: Vec<Chunk>) -> Vec<Verdict> {
        self.verdicts(chunks, true).await
    }

    /// The same for a fill, which a group's safety may need. It does not wait for a turn.
    pub async fn condemned_at_once(&self, chunks: Vec<Chunk>) -> Vec<Verdict> {
        self.verdicts(chunks, false).await
    }

    async fn verdicts(&self, chunks: Vec<Chunk>, takes_turns: bool) -> Vec<Verdict> {
        let queue = &self.0.judgements;
        let (keys, answers): (Vec<_>, Vec<_>) =
            chunks.into_iter().map(|chunk| queue.waiting.lock().add(chunk)).unzip();
        let mut asked = Asked(queue, keys);
        asked.1.sort_unstable();
        for key in &asked.1 {
            if takes_turns && queue.has(key) {
                let route = self.0.route(&key.0).await;
                let _one_for_a_range = route.judging.lock().await;
                if queue.has(key) {
                    queue.in_turn(self.0.judge_range_of(key)).await;
                }
            } else if queue.has(key) {
                self.0.judge_range_of(key).await;
            }
        }
        answers.into_iter().map(|mut it| it.try_recv().expect("it has left the queue")).collect()
    }
}

impl Client {
    /// Answers `first`, and the other questions that wait for its range.
    async fn judge_range_of(self: &Arc<Self>, first: &Key) {
        if timeout(DEADLINE, self.keep_asking(first)).await.is_err() {
            let span = self.directory.nearest(&first.0).descriptor().span;
            let (error, mut waiting) = (self.unavailable(&first.0), self.judgements.waiting.lock());
            for (key, _) in Vec::from_iter(waiting.with(first, &span)) {
                waiting.answer(&key, Err(error.clone()));
            }
        }
    }

    async fn keep_asking(self: &Arc<Self>, first: &Key) {
        let (queue, mut attempts) = (&self.judgements, 0);
        while queue.has(first) {
            let route = self.route(&first.0).await;
            let span = route.descriptor().span;
            let (keys, chunks): (Vec<_>, Vec<_>) =
                queue.waiting.lock().with(first, &span).take(CHUNKS_PER_CALL).unzip();
            let request = Judge { target: route.target(), chunks, may_forward: false };
            let verdicts = self.reach(&route, request, &JUDGEMENT, None).await.unwrap_or_default();
            if verdicts.first() == Some(&None) {
                self.look_up(&route, first.0.clone());
            }
            for (key, verdict) in keys.iter().zip(verdicts) {
                verdict.inspect(|it| queue.waiting.lock().answer(key, Ok(*it)));
            }
            if queue.has(first) {
                pause(&mut attempts).await;
            }
        }
    }
}
