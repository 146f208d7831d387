//! What the disks of one node share, so that control hears from the node about as often as from any
//! other. No disk depends on another: each asks control itself whenever that gets it nowhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::{Grant, Renew, RenewDisks};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Revision, Start};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use crate::Member;
use crate::leader::LeaderFinder;

/// The disks begin their renewals together, and each then syncs its counter. A slower one gets a later call.
const GATHER_RENEWALS_FOR: Duration = Duration::from_millis(25);

type WriteObserver = Box<dyn Fn(NodeId, &RecordHeader) + Send + Sync>;
type CleanUp = Box<dyn FnOnce() + Send>;
type Gathered = BTreeMap<u8, (Renew, oneshot::Sender<ControlResult<Grant>>)>;

#[derive(Clone)]
pub enum DiskState {
    Starting,
    Running(Member),
    /// Why its last start ended. It is tried again.
    Failed(String),
}

/// Only a node with several disks has this.
#[derive(Default)]
pub struct Disks {
    states: Mutex<BTreeMap<u8, DiskState>>,
    /// Those that have registered, whether or not their starts have ended.
    joined: Mutex<BTreeMap<u8, Member>>,
    /// The newest, with the era of the disk that fetched it.
    view: watch::Sender<(Start, Arc<ClusterView>)>,
    polling: tokio::sync::Mutex<()>,
    renewals: Mutex<Gathered>,
    clean_ups: Mutex<BTreeMap<u8, Vec<CleanUp>>>,
    write_observer: ArcSwapOption<WriteObserver>,
}

impl Disks {
    pub fn new(numbers: impl IntoIterator<Item = u8>) -> Arc<Self> {
        let states = numbers.into_iter().map(|number| (number, DiskState::Starting)).collect();
        Arc::new(Self { states: Mutex::new(states), ..Self::default() })
    }

    pub fn states(&self) -> BTreeMap<u8, DiskState> {
        self.states.lock().clone()
    }

    pub(crate) fn note_joined(&self, member: &Member) {
        self.joined.lock().insert(member.me().disk().number(), member.clone());
    }

    pub fn note_started(&self, member: &Member) {
        self.states.lock().insert(member.me().disk().number(), DiskState::Running(member.clone()));
    }

    /// Gives up the disk's lease, and lets go of all that its start has left here.
    pub fn note_ended(&self, number: u8, failure: Option<String>) {
        self.states.lock().insert(number, failure.map_or(DiskState::Starting, DiskState::Failed));
        if number == 0 {
            self.write_observer.store(None);
        }
        let member = self.joined.lock().remove(&number);
        member.inspect(Member::halt);
    }

    /// The start that has ended has no task and no disk job left.
    pub fn note_quiet(&self, number: u8) {
        let clean_ups = self.clean_ups.lock().remove(&number);
        clean_ups.into_iter().flatten().for_each(|clean_up| clean_up());
    }

    /// The gateway is to hear of the writes that reach any of the disks.
    pub fn observe_writes(&self, observer: WriteObserver) {
        self.write_observer.store(Some(Arc::new(observer)));
    }

    pub fn note_write(&self, from: NodeId, header: &RecordHeader) {
        self.write_observer.load().iter().for_each(|observe| observe(from, header));
    }

    /// A view of `era` from revision `least` on, or `None` if a `poll` brings no news. One disk polls
    /// at a time, unless another's view is `overdue`.
    pub(crate) async fn next_view(
        &self,
        (era, least): (Start, Revision),
        overdue: impl Future<Output = ()>,
        poll: impl Future<Output = Option<Arc<ClusterView>>>,
    ) -> Option<Arc<ClusterView>> {
        let fetched_by_another = async {
            let mut views = self.view.subscribe();
            let found = views.wait_for(|(of, view)| *of == era && view.revision >= least).await;
            Some(found.ok()?.1.clone())
        };
        let fetch = async {
            let _turn = tokio::select! {
                biased;
                turn = self.polling.lock() => Some(turn),
                () = overdue => None,
            };
            let view = poll.await?;
            self.view.send_modify(|known| {
                if (era, view.revision) > (known.0, known.1.revision) {
                    *known = (era, view.clone());
                }
            });
            Some(view)
        };
        tokio::select! {
            biased;
            view = fetched_by_another => view,
            view = fetch => view,
        }
    }

    /// The first disk to come makes the call for all that come soon after.
    pub(crate) async fn renew(
        &self,
        finder: &LeaderFinder,
        request: &Renew,
        patience: Duration,
    ) -> ControlResult<Grant> {
        let (me, (tell, told)) = (finder.net().me().disk().number(), oneshot::channel());
        self.renewals.lock().insert(me, (request.clone(), tell));
        let ask = async {
            sleep(GATHER_RENEWALS_FOR).await;
            let gathered = Some(self.renewals.lock())
                .filter(|all| all.contains_key(&me))
                .map(|mut all| std::mem::take(&mut *all));
            match gathered {
                Some(gathered) => renew_all(finder, gathered, patience).await,
                None => {
                    // The disk that has taken this renewal along may have stopped.
                    sleep(patience / 4).await;
                    return finder.call(request.clone(), patience).await;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            Ok(reply) = told => reply,
            reply = ask => reply,
        }
    }
}

async fn renew_all(finder: &LeaderFinder, gathered: Gathered, patience: Duration) {
    let (requests, waiting): (Vec<_>, Vec<_>) =
        gathered.into_iter().map(|(disk, (request, tell))| ((disk, request), tell)).unzip();
    let replies = match finder.call(RenewDisks(requests), patience).await {
        Ok(grants) => grants.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error); waiting.len()],
    };
    waiting.into_iter().zip(replies).for_each(|(tell, reply)| _ = tell.send(reply));
}

impl Member {
    /// For memory that would outlast this start, if the process does, and that a last job may still need.
    pub fn once_quiet(&self, clean_up: impl FnOnce() + Send + 'static) {
        if let Some(disks) = &self.shared.disks {
            disks
                .clean_ups
                .lock()
                .entry(self.me().disk().number())
                .or_default()
                .push(Box::new(clean_up));
        }
    }

    /// They share the process's limits.
    pub fn disks_on_node(&self) -> usize {
        self.shared.disks.as_ref().map_or(1, |disks| disks.states.lock().len())
    }
}
