//! Applies `core::ranking` to the calls of a leader.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::{Net, Patience};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::ReplicaId;
use crate::core::ranking::Ranking;
use crate::machine::Members;

const SOONEST_DEMOTION: Duration = Duration::from_millis(20);
const LATEST_DEMOTION: Duration = Duration::from_millis(200);
/// A favourite that should be spared loses its place after about this many calls.
const CALLS_TO_SPARE: f64 = 50.0;

pub struct Followers {
    me: ReplicaId,
    net: Net,
    ranking: watch::Sender<Ranking>,
    hurried: Notify,
    pub appends: Patience,
    pub confirmations: Patience,
}

impl Followers {
    pub fn new(me: ReplicaId, net: Net, members: Arc<Members>) -> Arc<Self> {
        Arc::new(Self {
            me,
            net,
            ranking: watch::Sender::new(Ranking::new(me, members)),
            hurried: Notify::new(),
            appends: Patience::between(SOONEST_DEMOTION, LATEST_DEMOTION),
            confirmations: Patience::between(SOONEST_DEMOTION, LATEST_DEMOTION),
        })
    }

    pub fn set_members(&self, members: Arc<Members>) {
        self.ranking.send_replace(Ranking::new(self.me, members));
    }

    pub fn completing(&self, part: &BTreeSet<ReplicaId>) -> BTreeSet<ReplicaId> {
        self.ranking.borrow().completing(part)
    }

    pub fn promote(&self, follower: ReplicaId) {
        self.ranking.send_if_modified(|ranking| ranking.promote(follower));
    }

    pub fn demote(&self, follower: ReplicaId) {
        self.ranking.send_if_modified(|ranking| ranking.demote(follower));
    }

    /// Sends every follower what it lacks now, because one of them has a reader waiting.
    pub fn hurry(&self) {
        self.hurried.notify_waiters();
    }

    /// Waits until `follower` is due its next append: for `longest`, unless it is needed sooner.
    pub async fn until_due(&self, follower: ReplicaId, longest: Duration) {
        let mut ranking = self.ranking.subscribe();
        tokio::select! {
            biased;
            _ = ranking.wait_for(|ranking| !ranking.can_wait(follower)) => {}
            () = self.hurried.notified() => {}
            () = sleep(longest) => {}
        }
    }

    /// Runs a call to `follower`, and demotes it as soon as that is late or fails, or in time
    /// if its node is strained.
    pub async fn watch<T, E>(
        &self,
        follower: ReplicaId,
        patience: &Patience,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (began, mut call) = (Instant::now(), std::pin::pin!(call));
        let outcome = loop {
            match timeout(patience.limit(), &mut call).await {
                Ok(outcome) => break outcome,
                Err(_late) => self.demote(follower),
            }
        };
        match outcome {
            Ok(_) => patience.record(began.elapsed()),
            Err(_) => self.demote(follower),
        }
        let relief = self.net.relief(follower.node);
        if relief > 0.0 && rand::random_bool(relief / CALLS_TO_SPARE) {
            self.demote(follower);
        }
        outcome
    }
}
