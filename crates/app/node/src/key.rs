//! The parts of a key node, in the order in which they start.

use std::sync::Arc;

use anyhow::{Context, Result};
use keyfall_audit::{Audit, Reserve};
use keyfall_control::{Control, ControlConfig, StartError};
use keyfall_disk::Disk;
use keyfall_keys::{
    Erased, KeyRing, KeyService, Leftovers, SUSPECT_AFTER, erase_unopened_if_it_has_left,
    wait_until_unopened_has_left,
};
use keyfall_member::{Applicant, JoinError, Member, MemberConfig, Volumes};
use keyfall_net::Net;
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::NodeKind;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::{Host, unlabelled};

/// Why a former key node does not start. It has nothing left to erase, so another start cannot help.
#[derive(Debug, thiserror::Error)]
#[error("this key node has left the cluster, and has erased its keys")]
pub struct HasLeft(pub(crate) Option<Leftovers>);

fn has_left(erased: Erased) -> anyhow::Error {
    let error = anyhow::Error::new(HasLeft(erased.leftovers));
    match erased.root_key {
        Ok(()) => error,
        Err(cause) => error.context(format!("{cause}; destroy it by hand if it still exists")),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("this key node was evicted as it started; start it again, so that it erases its keys")]
struct Evicted;

pub struct KeyParts {
    /// Voters only.
    pub(crate) control: Option<Control>,
    pub(crate) member: Member,
    pub(crate) ring: KeyRing,
    keys: KeyService,
    pub(crate) audit: Audit,
    _reserve: AbortOnDropHandle<()>,
}

impl KeyParts {
    pub(crate) async fn start(config: MemberConfig, host: Host, net: Net) -> Result<Self> {
        let (data, lookup) = (host.data, host.root_key.context("a key node needs `root_key`")?);
        if config.kind == NodeKind::KeyVoter {
            keyfall_control::refuse_orders_until_open(&net);
        }
        let applicant = Applicant::new(net.clone(), config.clone()).await?;
        applicant
            .check_cluster_and(unlabelled::claim_old_images(&config.volumes, net.me(), config.kind))
            .await?;
        unlabelled::refuse_other_clusters(&net, &applicant, config.kind).await?;
        drop(applicant);
        let volumes = config.volumes.clone();
        if let Err(error) = volumes.run(Volumes::note_mounts).await {
            tracing::warn!(%error, "cannot note the mounts in `data_dir`");
        }
        let reserve = Reserve::open(&data).await?;
        let voters: Vec<_> = config.key_nodes.iter().map(|(id, _)| *id).collect();
        // An applicant tells the network where the voters are.
        let has_left_meanwhile = async {
            tokio::time::sleep(SUSPECT_AFTER).await;
            let _applicant = Applicant::new(net.clone(), config.clone()).await;
            wait_until_unopened_has_left(&net, data.clone(), &voters).await
        };
        let mut root_key = None;
        let open = async {
            let found = root_key.insert(lookup.await?);
            KeyRing::open(net.clone(), volumes.clone(), found.clone()).await
        };
        let opened = tokio::select! {
            biased;
            opened = open => opened.map_err(Into::into),
            Ok(()) = has_left_meanwhile => Err(anyhow::Error::new(Evicted)),
        };
        let ring = match opened {
            Ok(ring) => ring,
            // Not even a node that has left may erase those files.
            Err(error) if error.downcast_ref().is_some_and(keyfall_member::is_about_a_stranger) => {
                return Err(error);
            }
            Err(error) => {
                let _applicant = Applicant::new(net.clone(), config).await;
                let erased = erase_unopened_if_it_has_left(&net, volumes, root_key, &voters).await;
                return Err(erased.ok().flatten().map_or(error, has_left));
            }
        };
        let joined = tokio::select! {
            biased;
            joined = join(&net, config, host.genesis, host.memory.clone(), host.on_control, &ring) => joined,
            () = ring.wait_until_it_has_left(&voters) => Err(Evicted.into()),
        };
        let (control, member) = match joined {
            Err(error) if is_refusal(&error) => {
                let erased =
                    ring.erase_if_it_has_left(&voters, volumes.mark(), host.note_roots).await?;
                return Err(erased.map_or(error, has_left));
            }
            joined => joined?,
        };
        let reserve = reserve.keep_for(member.clone());
        let audit = Audit::start(net.clone(), member.clone(), data, host.memory).await?;
        let keys = KeyService::start(net.clone(), member.clone(), ring.clone(), audit.clone());
        member.start_renewing();
        Ok(Self { control, member, ring, audit, keys, _reserve: reserve })
    }

    pub(crate) async fn stop(&self) {
        self.keys.stop().await;
        self.member.stop_cleanly().await;
        if let Some(control) = &self.control {
            control.stop().await;
        }
    }
}

async fn join(
    net: &Net,
    config: MemberConfig,
    genesis: Option<Genesis>,
    memory: Option<Arc<dyn Disk>>,
    on_control: impl FnOnce(&Control),
    ring: &KeyRing,
) -> Result<(Option<Control>, Member)> {
    if config.kind != NodeKind::KeyVoter {
        return Ok((None, Member::join(net.clone(), config).await?));
    }
    let gate = ring.clone();
    let may_vote = Arc::new(move || gate.may_vote());
    let proof = memory.clone();
    let control =
        Control::start(net.clone(), ControlConfig { member: config, genesis, may_vote, memory })
            .await?;
    on_control(&control);
    ring.follow(control.view());
    let note_start = |start| keyfall_audit::note_start(proof.clone(), start);
    let member = tokio::select! {
        member = control.join_and_tell(&note_start) => member?,
        // The join may wait for this very replica's vote.
        cause = control.failed() => anyhow::bail!(cause),
    };
    Ok((Some(control), member))
}

fn is_refusal(error: &anyhow::Error) -> bool {
    error.is::<Evicted>()
        || matches!(error.downcast_ref(), Some(JoinError::Refused(_)))
        || matches!(error.downcast_ref(), Some(StartError::Join(JoinError::Refused(_))))
}

/// Where key calls are served. On the node's other threads, every step of a renewal or an election
/// would wait behind all the calls that are ready to run.
pub(crate) struct KeyThreads(Option<Runtime>);

impl KeyThreads {
    pub fn start() -> Result<Self> {
        // Their priority stays as it is, since a storage node may share the machine.
        let threads = Handle::current().metrics().num_workers();
        let mut builder = Builder::new_multi_thread();
        builder.thread_name("key-calls").worker_threads(threads).enable_all();
        Ok(Self(Some(builder.build().context("cannot start the threads for key calls")?)))
    }

    pub fn handle(&self) -> Handle {
        self.0.as_ref().expect("only a drop takes the runtime").handle().clone()
    }
}

impl Drop for KeyThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
