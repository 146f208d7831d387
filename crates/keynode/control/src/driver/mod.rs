//! Running control on a voting key node.
//!
//! A node learns its incarnation from control, yet control needs most voters' replicas to run. So a
//! replica starts from whatever is on the disk, under rule 11's recovery, and the node registers
//! afterwards. If the disk turns out to be old, the replica makes way for an empty one.

mod abandon;
mod audit_room;
mod chores;
mod clocks;
mod deletion;
mod directories;
mod eras;
mod events;
mod format;
mod founding;
mod incidents;
#[cfg(feature = "inspect")]
mod inspect;
mod job_log;
mod join_tokens;
mod key_nodes;
mod large_updates;
mod leases;
mod limping;
mod node_calls;
mod orders;
mod overrides;
mod pacing;
mod placements;
mod questions;
mod quotas;
mod rebuild;
mod recall;
mod refusals;
mod relay;
mod replica;
mod restore;
mod restored_hosts;
mod searches;
mod service;
mod shared_counts;
mod successors;
mod timelines;
mod unlabelled;
mod voter_list;
mod voter_roll;
mod voters;
mod write_off;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use keyfall_disk::Disk;
use keyfall_member::{Applicant, JoinError, Member, MemberConfig};
use keyfall_net::Net;
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::ClusterView;
use keyfall_raft::OpenError;
use keyfall_types::{Incarnation, Timestamp};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::directories::Directories;
use self::founding::Offer;
pub use self::overrides::refuse_orders_until_open;
use self::restore::Staged;
pub use self::restore::{begin_restore, salvage, stage_restore, staged_cluster};
use self::restored_hosts::Voucher;
pub use self::restored_hosts::stage_restorer;
use self::service::Service;
use self::voters::IsVoter;
use crate::state::check_genesis;

const ASK_EVERY: Duration = Duration::from_millis(200);
const WARN_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct ControlConfig {
    pub member: MemberConfig,
    /// Needed only by the founding voters, and only until the cluster has first run.
    pub genesis: Option<Genesis>,
    /// Whether this node holds every live key file (rule 5). Must be cheap.
    pub may_vote: Arc<dyn Fn() -> bool + Send + Sync>,
    /// See [`keyfall_raft::HostConfig::memory`].
    pub memory: Option<Arc<dyn Disk>>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use control's files in the data directory: {0}")]
    Disk(#[from] io::Error),
    #[error("control's files are damaged, and no other key node has them ({0}); restore a backup")]
    Damaged(String),
    #[error("the cluster cannot be founded: {0}")]
    Genesis(String),
    #[error(
        "control was restored from an older backup than this node's, and lacks the certificates in \
         between. To keep those, restore every key node again from this node's backup. Otherwise \
         empty this node's data directory, restore that backup without --control, and start it"
    )]
    NewerBackup,
    #[error(transparent)]
    Join(#[from] JoinError),
}

/// Call [`Control::start`], then [`Control::join`]. Dropping it ends its tasks.
pub struct Control {
    shared: Arc<Shared>,
    /// The replica that runs now.
    service: watch::Sender<Arc<Service>>,
    _stop_on_drop: DropGuard,
}

struct Shared {
    net: Net,
    config: ControlConfig,
    applicant: Applicant,
    directories: Directories,
    staged: Option<Arc<Staged>>,
    voucher: Option<Voucher>,
    views: watch::Sender<Arc<ClusterView>>,
    failure: watch::Sender<Option<String>>,
    stopped: CancellationToken,
}

impl Control {
    /// Opens this node's replica and serves control's calls. Call [`Applicant::check_cluster`] first.
    pub fn start(net: Net, config: ControlConfig) -> BoxFuture<'static, Result<Self, StartError>> {
        Box::pin(Self::open(net, config))
    }

    async fn open(net: Net, mut config: ControlConfig) -> Result<Self, StartError> {
        if let Some(genesis) = &config.genesis {
            check_genesis(genesis).map_err(|error| StartError::Genesis(error.to_string()))?;
        }
        let staged = Staged::load(&config.member.disk).await?.map(Arc::new);
        // Control's log would show a spent token's host the backup before any replica has applied it.
        if let Some(state) = staged.as_deref().map(Staged::state) {
            net.set_pins(
                state.view.revision,
                state.members.pins_if_restored(&state.view, Timestamp::now()),
            );
        }
        let voucher = Voucher::load(&net, &config.member.disk, staged.as_deref()).await?;
        config.genesis = staged.as_deref().map(Staged::founders).or(config.genesis);
        Offer::new(net.me(), config.genesis.as_ref(), staged.as_deref()).tell(&net);
        let mut applicant = Applicant::new(net.clone(), config.member.clone()).await?;
        let directories = Directories(config.member.disk.clone());
        let found = directories.find().await?;
        if let Some(found) = found {
            unlabelled::refuse_other_cluster(applicant.volumes(), &directories, found).await?;
        } else {
            // If the node has run before, its replica is lost, and must not come back under its old id.
            applicant.distrust_disk().await?;
        }
        let first = staged.as_ref().map_or(Incarnation::FIRST, |_| Staged::draw_incarnation());
        let has_peers = config.member.key_nodes.iter().any(|(id, _)| *id != net.me());
        let (views, failure, stopped) = Default::default();
        let mut shared = Shared {
            net,
            config,
            applicant,
            directories,
            staged,
            voucher,
            views,
            failure,
            stopped,
        };
        let opened = match Service::open(&shared, found.unwrap_or(first)).await {
            Err(OpenError::Corrupt(why)) if has_peers => {
                tracing::error!(
                    why,
                    "control's files are damaged; the other key nodes will replace them"
                );
                shared.applicant.distrust_disk().await?;
                shared.directories.set_aside().await?;
                Service::open(&shared, Incarnation::FIRST).await
            }
            opened => opened,
        };
        let shared = Arc::new(shared);
        let learning = shared.clone().learn_addresses();
        tokio::spawn(shared.stopped.clone().run_until_cancelled_owned(learning));
        let service = watch::Sender::new(opened?);
        let yielding = shared.clone().yield_to_later_control(service.subscribe());
        tokio::spawn(shared.stopped.clone().run_until_cancelled_owned(yielding));
        Ok(Self { _stop_on_drop: shared.stopped.clone().drop_guard(), shared, service })
    }

    /// The view as this node's own replica has applied it, even before the node has registered.
    pub fn view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.shared.views.subscribe()
    }

    /// Founds the cluster if it is new, and registers this node. Waits for the other voters.
    pub async fn join(&self) -> Result<Member, StartError> {
        self.join_and_tell(&drop).await
    }

    /// See [`Applicant::join_and_tell`].
    pub fn join_and_tell<'a>(
        &'a self,
        on_start: &'a (dyn Fn(keyfall_types::Start) + Sync),
    ) -> BoxFuture<'a, Result<Member, StartError>> {
        Box::pin(self.found_and_register(on_start))
    }

    async fn found_and_register(
        &self,
        on_start: &(dyn Fn(keyfall_types::Start) + Sync),
    ) -> Result<Member, StartError> {
        let (shared, service) = (self.shared.clone(), self.service.borrow().clone());
        let join = async {
            if let Some(genesis) = &shared.config.genesis {
                let configured = &shared.config.member.key_nodes;
                service.found_if_new(genesis, configured, shared.staged.as_deref()).await?;
            }
            let memory = shared.config.memory.clone();
            Ok::<_, StartError>(
                shared.applicant.join_and_tell(memory, |it| on_start(it.start)).await?,
            )
        };
        let member = tokio::select! {
            member = join => member?,
            never = warn_while_recovering(&service) => never,
        };
        if shared.staged.is_some() {
            Staged::discard(&shared.config.member.disk).await?;
        }
        member.report_replicas_waiting(true);
        let reporting = shared.clone().report_vote(self.service.subscribe(), member.clone());
        tokio::spawn(shared.stopped.clone().run_until_cancelled_owned(reporting));
        if member.incarnation() == service.incarnation {
            service.confirm_incarnation();
        } else {
            let (member, running) = (member.clone(), self.service.clone());
            tokio::spawn(shared.stopped.clone().run_until_cancelled_owned(async move {
                match shared.replace(&service, &member).await {
                    Ok(fresh) => drop(running.send_replace(fresh)),
                    Err(error) => drop(shared.failure.send_replace(Some(error.to_string()))),
                }
            }));
        }
        Ok(member)
    }

    /// Resolves when the disk has failed, after which the process should end.
    pub async fn failed(&self) -> String {
        let (mut services, mut failure) =
            (self.service.subscribe(), self.shared.failure.subscribe());
        loop {
            let service = services.borrow_and_update().clone();
            if let Some(why) = failure.borrow_and_update().clone() {
                return why;
            }
            tokio::select! {
                why = service.host.failed() => return why,
                _ = services.changed() => {}
                _ = failure.changed() => {}
            }
        }
    }

    /// Hands over the leadership and syncs. Call it after [`Member::stop_cleanly`].
    pub async fn stop(&self) {
        let service = self.service.borrow().clone();
        self.shared.stopped.cancel();
        service.host.stop_on_record().await;
    }
}

impl From<OpenError> for StartError {
    fn from(error: OpenError) -> Self {
        match error {
            OpenError::Corrupt(why) => Self::Damaged(why),
            OpenError::Io(error) => Self::Disk(error),
        }
    }
}

impl Shared {
    /// The node is not settled, nor relied on when another leaves, before it can vote.
    async fn report_vote(self: Arc<Self>, services: watch::Receiver<Arc<Service>>, member: Member) {
        loop {
            let service = services.borrow().clone();
            let is_voter =
                service.group().is_ok_and(|group| group.status().voters.contains(&group.id()));
            let can_vote = is_voter
                && service.incarnation == member.incarnation()
                && service.host.is_complete()
                && (self.config.may_vote)();
            member.report_replicas_waiting(!can_vote);
            sleep(ASK_EVERY).await;
        }
    }

    /// Raft must reach the other voters before this node can register and get a view.
    async fn learn_addresses(self: Arc<Self>) {
        let mut views = self.views.subscribe();
        loop {
            let view = views.borrow_and_update().clone();
            self.applicant.learn_addresses(&view);
            // For good, so even an old view may say so.
            view.former_key_nodes().for_each(|id| self.net.set_evicted(id, true));
            keyfall_member::take_pins(&self.net, &view);
            let is_news = |next: &Arc<ClusterView>| {
                !next.nodes.ptr_eq(&view.nodes) || keyfall_member::have_other_pins(next, &view)
            };
            _ = views.wait_for(is_news).await;
        }
    }

    async fn replace(&self, old: &Service, member: &Member) -> Result<Arc<Service>, StartError> {
        while old.group().is_ok()
            && member.call_control(IsVoter(old.incarnation)).await != Ok(false)
        {
            sleep(ASK_EVERY).await;
        }
        old.stopped.cancel();
        old.host.stop().await;
        self.directories.keep_only(member.incarnation()).await?;
        let fresh = Service::open(self, member.incarnation()).await?;
        fresh.confirm_incarnation();
        Ok(fresh)
    }
}

async fn warn_while_recovering<Never>(service: &Service) -> Never {
    loop {
        sleep(WARN_EVERY).await;
        if let Some(wait) = &*service.founding_wait.borrow() {
            tracing::warn!(?wait, "waiting for the founding key nodes; see `keyfall status`");
        } else if service.group().is_ok_and(|group| group.status().recovering) {
            tracing::warn!(
                "this key node cannot vote until it hears from the others; start them, or see \
                 `keyfall status`"
            );
        }
    }
}
