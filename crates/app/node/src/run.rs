//! A node's life in the server, from its first socket to its last.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use keyfall_admin::Admin;
use keyfall_gateway::TlsSource;
use keyfall_keys::RootKeyFile;
use keyfall_member::Disks;
use keyfall_net::Net;
use keyfall_proto::import::{AskS3Listener, S3Listener};
use keyfall_proto::view::NodeKind;
use keyfall_store::segments_dir;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::data_dir::Pins;
use crate::key::HasLeft;
use crate::node::RootKeyLookup;
use crate::restart_proof::ProofFolder;
use crate::stop::StopLimit;
use crate::{Host, Identities, Node, NodeConfig, data_dir, identities};

/// A disk that hangs must not keep the process from ending.
const PIN_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Stopped,
    /// The process must start afresh, as a new incarnation if its disk cannot be trusted.
    Restart,
}

/// One start of a node, or of one of its several disks.
pub(crate) struct Start<'a> {
    pub config: &'a NodeConfig,
    pub identities: &'a Identities,
    pub net: &'a Net,
    pub disks: Option<&'a Arc<Disks>>,
    pub stop_limit: &'a StopLimit,
}

/// Runs the node until `shutdown`, which makes it stop cleanly.
pub fn run(
    config: NodeConfig,
    shutdown: CancellationToken,
) -> LocalBoxFuture<'static, Result<Exit>> {
    Box::pin(listen_and_serve(config, shutdown))
}

async fn listen_and_serve(config: NodeConfig, shutdown: CancellationToken) -> Result<Exit> {
    let identities = Identities::listen(&config).await?;
    let stop_limit = &StopLimit::new(config.s3.as_ref().map(|s3| &s3.limits));
    if !config.disks.is_empty() {
        data_dir::refuse_if_unmigrated(&config.data_dir).await?;
        crate::disks::run(config, identities, shutdown, stop_limit.clone()).await?;
        return Ok(Exit::Stopped);
    }
    let net = &identities.net;
    let start = Start { config: &config, identities: &identities, net, disks: None, stop_limit };
    let (_lock, _) = data_dir::claim(&config)?;
    let admin = start_admin(&start).await?;
    let overdue = async {
        shutdown.cancelled().await;
        stop_limit.reached().await;
    };
    tokio::select! {
        exit = serve(&start, Some(&admin), &shutdown) => exit,
        () = overdue => Ok(Exit::Stopped),
    }
}

pub(crate) async fn start_admin(start: &Start<'_>) -> Result<Admin> {
    let Start { config, identities, net, disks, .. } = *start;
    let admin = Admin::start(&config.name, config.admin.clone(), net.clone()).await?;
    if let Some(certificate) = identities.s3.clone() {
        admin.watch_s3_certificate(move || certificate.borrow().expires);
    }
    disks.into_iter().for_each(|disks| admin.watch_disks(disks.clone()));
    Ok(admin)
}

/// The caller has claimed the data directory. A further disk has no `admin`.
pub(crate) async fn serve(
    start: &Start<'_>,
    admin: Option<&Admin>,
    shutdown: &CancellationToken,
) -> Result<Exit> {
    let Start { config, identities, net, disks, stop_limit } = *start;
    if let Err(error) = keyfall_disk::take_over_lost_and_found(&config.data_dir) {
        tracing::warn!(%error, "cannot take over a volume's `lost+found`");
    }
    let mut pins = Pins::default();
    let votes = config.kind != NodeKind::KeyLearner && !net.me().is_further_disk();
    let proof = votes.then(|| ProofFolder::claim(&config.data_dir, &config.name)).flatten();
    let host = host(start, &mut pins, proof.as_ref())?;
    let mount_warning = data_dir::mount_warning(config, &*host.data);
    let tls = config.s3.as_ref().filter(|s3| s3.tls).map(|_| tls_source(identities));
    tracing::info!(node = config.name, "starting; this needs a majority of the key nodes");
    let node = match shutdown.run_until_cancelled(Node::start(config, host, net.clone())).await {
        None => return Ok(Exit::Stopped),
        // A part found its files damaged, and has arranged for the next start to do without them.
        Some(Err(error)) if error.downcast_ref().is_some_and(is_interrupted) => {
            tracing::warn!(%error, "restarting as a new incarnation");
            return Ok(Exit::Restart);
        }
        Some(Err(mut error)) if error.is::<HasLeft>() => {
            let leftovers = error.downcast_mut().and_then(|HasLeft(it)| it.take());
            return identities::erase(&config.identity_dir, leftovers).and(Err(error));
        }
        Some(node) => node?,
    };
    let s3 = node.storage().zip(config.s3.as_ref());
    let serving = if s3.is_some() { Some(stop_limit.serve_clients().await) } else { None };
    let listener = s3.map(|(parts, s3)| parts.gateway.listen(s3.listen, tls)).transpose()?;
    if let Some(s3) = &config.s3 {
        let answer = S3Listener { port: s3.listen.port(), has_tls: s3.tls };
        net.handle(move |_, AskS3Listener| std::future::ready(answer));
    }
    let member = node.member();
    mount_warning.into_iter().for_each(|warning| member.report_mounts(warning));
    member.update_load(|load| load.s3_settings = config.s3.as_ref().map(|it| it.added_settings()));
    let backup = crate::backup::keep_current(config, &node, net).await?;
    admin.inspect(|admin| admin.attach(member.clone()));
    disks.inspect(|disks| disks.note_started(member));
    tracing::info!(node = config.name, incarnation = %member.incarnation(), "started");
    if serving.is_some() {
        member.watch_for_starvation()?;
    }
    // On this thread, each of its looks would wake a worker as well.
    let watched = member.clone();
    let _stalls = AbortOnDropHandle::<()>::new(tokio::spawn(async move {
        watched.foreground().watch_for_stalls().await
    }));
    tokio::select! {
        () = shutdown.cancelled() => {}
        Err(error) = pins.watch() => return Err(error),
        cause = node.must_restart() => {
            // A restart would take the directory beneath a mount for an empty disk.
            tokio::time::timeout(PIN_PATIENCE, pins.check()).await.unwrap_or(Ok(()))?;
            tracing::warn!("{cause}; restarting");
            return Ok(Exit::Restart);
        }
    }
    admin.inspect(|admin| admin.report_stopping());
    if let Some(listener) = listener {
        if admin.is_some_and(Admin::is_readiness_checked) {
            listener.announce_stop().await;
        }
        listener.stop().await;
    }
    drop((serving, backup));
    node.stop().await;
    tracing::info!("stopped");
    Ok(Exit::Stopped)
}

fn host(start: &Start, pins: &mut Pins, proof: Option<&ProofFolder>) -> Result<Host> {
    let Start { config, identities, net, disks, .. } = *start;
    let root_key = config.root_key.as_ref().map(|key| find_root_key(key, config));
    let segments = config.s3.is_some().then(|| pins.open(&segments_dir(&config.data_dir), &[]));
    let folders: &[_] = match config.kind {
        NodeKind::Storage if net.me().is_further_disk() => &[],
        NodeKind::Storage => &["catalog"],
        NodeKind::KeyVoter => &["control", "keys", "audit"],
        NodeKind::KeyLearner => &["keys", "audit"],
    };
    let identity_dir = config.identity_dir.clone();
    Ok(Host {
        note_roots: Box::new(move |roots| identities::note_roots(&identity_dir, roots)),
        on_control: Box::new(|_| ()),
        data: pins.open(&config.data_dir, folders)?,
        memory: proof.map(|proof| proof.disk.clone()),
        chunk_bytes: keyfall_proto::chunk::MAX_CHUNK_BYTES,
        genesis: config.load_genesis()?,
        root_key: root_key.transpose()?,
        segments: segments.transpose()?,
        custodian: identities.custodian.as_ref().map(|other| net.with_identity_of(other)),
        disks: disks.cloned(),
    })
}

fn find_root_key(path: &Path, config: &NodeConfig) -> Result<RootKeyLookup> {
    let (file, data_dir, kms) = (path.to_owned(), config.data_dir.clone(), config.kms.clone());
    let find = move || Ok(RootKeyFile::outside(&file, &data_dir)?.with_kms(kms));
    if !config.data_dir.join("keys").try_exists()? {
        // `keyfall init` makes none, so that none lies in the operator's folder without need.
        if !path.try_exists()? {
            keyfall_keys::create_root_key(path)?;
        }
        return Ok(Box::pin(std::future::ready(Ok(find()?))));
    }
    let lookup = tokio::task::spawn_blocking(find);
    Ok(Box::pin(async { lookup.await? }))
}

fn is_interrupted(error: &std::io::Error) -> bool {
    error.kind() == std::io::ErrorKind::Interrupted
}

fn tls_source(identities: &Identities) -> TlsSource {
    let (net, other) = (identities.net.clone(), identities.s3.clone());
    Arc::new(move || match &other {
        Some(other) => other.borrow().config.clone(),
        None => net.identity().expect("a listening node has an identity").https_config(),
    })
}
