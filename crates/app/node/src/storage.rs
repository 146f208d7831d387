//! The parts of a storage node and of its further disks, in the order in which they start.

use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::{Context, Result};
use keyfall_access_log::AccessLog;
use keyfall_catalog::{Catalog, Ranges};
use keyfall_custodian::{Custodian, Opener};
use keyfall_disk::{Ballast, Disk, Queue};
use keyfall_gateway::{Gateway, GatewayConfig};
use keyfall_key_client::{CustodianKeys, KeyClient};
use keyfall_member::{Applicant, JoinError, Member, MemberConfig, VolumeKind};
use keyfall_net::Net;
use keyfall_proto::control::CatalogsErased;
use keyfall_proto::lease::Registered;
use keyfall_repair::Repair;
use keyfall_replicas::Replicas;
use keyfall_store::{Store, find_traces};
use tokio_util::task::AbortOnDropHandle;

use crate::{Host, NodeConfig};

pub struct StorageParts {
    pub member: Member,
    pub store: Store,
    pub ranges: Ranges,
    pub catalog: Catalog,
    pub replicas: Replicas,
    pub gateway: Gateway,
    access_log: AccessLog,
    memory: Option<Arc<dyn Disk>>,
    custodian: Custodian,
    repairing: AbortOnDropHandle<()>,
    finishing: AbortOnDropHandle<()>,
    expiring: AbortOnDropHandle<()>,
}

/// A further disk holds only copies.
pub struct DiskParts {
    pub member: Member,
    pub store: Store,
    custodian: Custodian,
    repairing: AbortOnDropHandle<()>,
}

/// A disk that has registered.
struct Joined {
    member: Member,
    segments: Arc<dyn Disk>,
    custodian_net: Net,
    /// Whatever writes before the store is open may need its space.
    ballast: Arc<Ballast>,
}

async fn join(member: MemberConfig, host: &Host, net: &Net) -> Result<Joined> {
    let custodian_net = host.custodian.clone().context("no custodian identity")?;
    let segments = host.segments.clone().context("no folder for segments")?;
    let mut applicant = Applicant::new(net.clone(), member).await?.among(host.disks.clone());
    // A data directory that has run vouches for its volumes, and its registration for it.
    if applicant.mark().is_none() {
        applicant.check_cluster().await?;
    }
    let folder = segments.clone();
    let ballast = segments.run(Queue::Writes, move || Ballast::open(&folder)).await?;
    if applicant.mark().is_none() {
        Store::begin_folder(&segments).await?;
    }
    applicant.look_at_stamp(VolumeKind::Segments).await;
    applicant.look_at_stamp(VolumeKind::CatalogLog).await;
    let folder = segments.clone();
    applicant.offer_memory(Arc::new(move || find_traces(&*folder)));
    let note_start = |Registered { disk, start, stopped_cleanly, .. }| {
        if let Some(memory) = host.memory.as_deref() {
            keyfall_raft::note_start(memory, start, disk.era);
            keyfall_raft::pass_on_clean_stop(memory, disk.incarnation, start, stopped_cleanly);
            keyfall_raft::pass_on_first_start(memory, disk.incarnation, start);
        }
    };
    let member = match applicant.join_and_tell(host.memory.clone(), note_start).await {
        // Only the bare error has the node start again.
        Err(JoinError::Disk(error)) if error.kind() == ErrorKind::Interrupted => {
            return Err(error.into());
        }
        joined => joined?,
    };
    Ok(Joined { member, segments, custodian_net, ballast })
}

/// An evicted disk is refused its sealing key once it holds nothing. A further disk has no catalog
/// to erase, and control takes its word as soon as it has erased its copies.
async fn report_erasure(member: Member) {
    let erased = CatalogsErased { start: member.start() };
    while member.is_evicted() && member.call_control(erased.clone()).await.is_err() {
        tokio::time::sleep(member.view().settings.lease).await;
    }
}

impl DiskParts {
    pub(crate) async fn start(member: MemberConfig, host: Host, net: Net) -> Result<Self> {
        let disks = host.disks.clone().context("the node has only one disk")?;
        let Joined { member, segments, custodian_net, ballast: _ballast } =
            join(member, &host, &net).await?;
        let store = Store::open(segments.clone(), member.clone()).await?;
        member.stamp_folder(VolumeKind::Segments, segments).await?;
        let keys = KeyClient::new(net.clone(), member.clone());
        member.start_renewing();

        let custodian_keys = CustodianKeys::new(custodian_net, member.clone());
        let opener = Opener::new(store.clone(), keys, custodian_keys, member.clone());
        store.serve(&net, move |from, header| disks.note_write(from, header));
        opener.serve(&net);
        let catalog = Catalog::new(net.clone(), member.clone());
        let repair = Repair::new(net, member.clone(), store.clone(), opener.clone(), catalog);
        let repairing = AbortOnDropHandle::new(tokio::spawn({
            let erasure = report_erasure(member.clone());
            async { _ = tokio::join!(repair.run(Box::new(Vec::new)), erasure) }
        }));
        Ok(Self { member, store, custodian: Custodian::start(opener), repairing })
    }

    pub(crate) async fn stop(&self) {
        self.custodian.stop();
        self.repairing.abort();
        self.member.stop_cleanly().await;
    }
}

impl StorageParts {
    pub(crate) async fn start(
        config: &NodeConfig,
        member: MemberConfig,
        host: Host,
        net: Net,
    ) -> Result<Self> {
        let s3 = config.s3.clone().context("a storage node needs an [s3] table")?;
        let gateway_config = GatewayConfig {
            domain: s3.domain,
            region: s3.region,
            limits: s3.limits,
            trusted_proxies: s3.trusted_proxies,
            proxy_protocol_from: s3.proxy_protocol_from,
            lifecycle_day: s3.lifecycle_day,
            chunk_bytes: host.chunk_bytes,
        };

        let Joined { member, segments, custodian_net, ballast: _ballast } =
            join(member, &host, &net).await?;
        member.report_catalog_only(config.catalog_only);
        let (data, incarnation, key) =
            (host.data.clone(), member.incarnation(), member.sealing_key().clone());
        let seal = move || keyfall_migrate::seal_rows(&data, incarnation, &key);
        host.data
            .run(Queue::Writes, seal)
            .await
            .context("cannot seal the catalog's rows, which needs their size in free space")?;
        let (store, ranges) = tokio::try_join!(
            Store::open(segments.clone(), member.clone()),
            Ranges::start(net.clone(), member.clone(), host.data.clone(), host.memory.clone()),
        )?;
        member.stamp_folder(VolumeKind::Segments, segments).await?;
        // This is the last wait, so the node serves nothing and drops no copy while half started.
        let access_log = AccessLog::start(net.clone(), member.clone(), host.data.clone()).await;
        let keys = KeyClient::new(net.clone(), member.clone());
        member.start_renewing();

        let custodian_keys = CustodianKeys::new(custodian_net, member.clone());
        let opener = Opener::new(store.clone(), keys.clone(), custodian_keys, member.clone());
        let replicas = Replicas::new(
            net.clone(),
            member.clone(),
            keys.clone(),
            store.data_key_bytes(),
            host.chunk_bytes,
        );
        store.serve(&net, replicas.write_observer());
        host.disks.inspect(|disks| disks.observe_writes(Box::new(replicas.write_observer())));
        opener.serve(&net);
        let catalog = Catalog::new(net.clone(), member.clone());
        let repair = Repair::new(
            net.clone(),
            member.clone(),
            store.clone(),
            opener.clone(),
            catalog.clone(),
        );
        let custodian = Custodian::start(opener);
        let writer = replicas.clone();
        let repairing = tokio::spawn(repair.run(Box::new(move || writer.take_unused())));
        let repairing = AbortOnDropHandle::new(repairing);

        let gateway = Gateway::new(
            gateway_config,
            member.clone(),
            keys,
            catalog.clone(),
            replicas.clone(),
            access_log.recorder.clone(),
        )?;
        gateway.serve(&net);
        let finishing = gateway.clone().finish_bucket_changes(ranges.unfinished_buckets());
        let finishing = AbortOnDropHandle::new(tokio::spawn(finishing));
        ranges.start_reconciling(catalog.clone());
        let expiring =
            ranges.expire(catalog.clone(), store.scheduler().clone(), access_log.recorder.clone());
        let expiring = AbortOnDropHandle::new(tokio::spawn(expiring));
        Ok(Self {
            member,
            store,
            ranges,
            catalog,
            replicas,
            gateway,
            access_log,
            memory: host.memory,
            custodian,
            repairing,
            finishing,
            expiring,
        })
    }

    pub(crate) async fn stop(&self) {
        self.custodian.stop();
        self.repairing.abort();
        self.finishing.abort();
        self.expiring.abort();
        // Expiries that were under way get their records as they are dropped.
        while !self.expiring.is_finished() {
            tokio::task::yield_now().await;
        }
        tokio::join!(self.access_log.stop(), self.gateway.report_key_uses(), self.ranges.stop());
        // The restart proof outlasts a restore only if control cannot have recorded the stop.
        let note = async {
            self.member.rehearse_stop().await?;
            self.memory.as_deref().map_or(Ok(()), keyfall_raft::note_clean_stop)
        };
        self.member.stop_cleanly_if(note).await;
        // Control may have come back just now, and takes a clean stop to have lost no use.
        self.gateway.report_key_uses().await;
    }
}
