//! One machine, and the process on it, wired as `keyfall server` wires it.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use keyfall_catalog::Catalog;
use keyfall_custodian::{Custodian, Opener};
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_member::{FenceKeeper, Member, MemberConfig};
use keyfall_net::{Net, Role};
use keyfall_proto::control::KeyReport;
use keyfall_proto::settings::Founder;
use keyfall_proto::view::ClusterView;
use keyfall_repair::Repair;
use keyfall_replicas::Replicas;
use keyfall_store::Store;
use keyfall_types::{Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::disk::Mounted;
use super::{CATALOG_HOST, Cluster, Drive, KEY_NODES, founder};
use crate::random_ms;

#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// The page cache lives on.
    Kill,
    /// Unsynced writes are lost or torn.
    PowerLoss,
}

impl Crash {
    pub fn random() -> Self {
        if rand::random_bool(0.7) { Self::PowerLoss } else { Self::Kill }
    }
}

pub struct Node {
    pub id: NodeId,
    pub drive: Mutex<Drive>,
    pub slowest_job_ms: Mutex<u64>,
    pub stalled_until: Mutex<Instant>,
    /// The incarnation whose drive was last swapped for an empty or old one.
    pub lost_drive: Mutex<Option<Incarnation>>,
    process: Mutex<Process>,
}

#[derive(Default)]
struct Process {
    life: u64,
    /// `None` while the node is down.
    ended: Option<CancellationToken>,
    member: Option<Member>,
    storage: Option<Storage>,
}

/// The parts of a running storage node that a gateway or an oracle uses.
#[derive(Clone)]
pub struct Storage {
    pub member: Member,
    pub store: Store,
    pub opener: Opener,
    pub catalog: Catalog,
    pub replicas: Replicas,
    pub ended: CancellationToken,
}

impl Node {
    pub(super) fn new(id: NodeId) -> Arc<Self> {
        let (drive, lost_drive, process) = Default::default();
        let (slowest_job_ms, stalled_until) = (Mutex::new(2), Mutex::new(Instant::now()));
        Arc::new(Self { id, drive, slowest_job_ms, stalled_until, lost_drive, process })
    }

    pub(super) fn life(&self) -> u64 {
        self.process.lock().life
    }

    pub fn is_running(&self) -> bool {
        self.process.lock().ended.is_some()
    }

    pub fn storage(&self) -> Option<Storage> {
        self.process.lock().storage.clone()
    }

    /// Its parts, if it would take a client's request now.
    pub fn serving(&self) -> Option<Storage> {
        self.storage().filter(|storage| storage.member.has_lease() && !storage.member.is_evicted())
    }

    /// Does nothing if it runs.
    pub fn start(self: &Arc<Self>, cluster: &Arc<Cluster>) {
        if !self.is_running() {
            cluster.trace.note("start", self.id);
            let ended = CancellationToken::new();
            self.process.lock().ended = Some(ended.clone());
            let running = self.clone().run(cluster.clone(), ended.clone());
            tokio::spawn(ended.run_until_cancelled_owned(running));
        }
    }

    pub fn crash(&self, cluster: &Cluster, crash: Crash) {
        cluster.trace.note("crash", (self.id, crash));
        let next = Process { life: self.life() + 1, ..Process::default() };
        let old = std::mem::replace(&mut *self.process.lock(), next);
        old.ended.inspect(CancellationToken::cancel);
        old.member.inspect(Member::abandon);
        cluster.network.crash(self.id);
        let Drive { files, mark } = &mut *self.drive.lock();
        *mark = mark.crash();
        *files = match crash {
            Crash::Kill => files.crash(),
            Crash::PowerLoss => files.power_loss(rand::random()),
        };
    }

    /// Crashes the node, and gives it another drive.
    pub fn swap_drive(&self, cluster: &Cluster, drive: Drive) {
        self.crash(cluster, Crash::Kill);
        *self.drive.lock() = drive;
        *self.lost_drive.lock() = cluster.control.view().nodes.get(&self.id).map(|n| n.incarnation);
    }

    /// Whether its drive was swapped, and control cannot know that yet.
    pub fn hides_a_loss(&self, view: &ClusterView) -> bool {
        view.nodes.get(&self.id).is_some_and(|n| *self.lost_drive.lock() == Some(n.incarnation))
    }

    /// When the process ends by itself, its supervisor starts it again.
    async fn run(self: Arc<Self>, cluster: Arc<Cluster>, ended: CancellationToken) {
        let outcome = self.serve(&cluster, ended).await;
        cluster.trace.note("exit", (self.id, outcome));
        sleep(random_ms(1..=200)).await;
        self.crash(&cluster, Crash::Kill);
        self.start(&cluster);
    }

    async fn serve(
        self: &Arc<Self>,
        cluster: &Arc<Cluster>,
        ended: CancellationToken,
    ) -> io::Result<()> {
        let is_key_node = KEY_NODES.contains(&self.id);
        let net =
            cluster.network.join(self.id, if is_key_node { Role::Key } else { Role::Storage });
        if is_key_node {
            cluster.serve_control(&net);
        }
        let disk = Arc::new(Mounted::new(cluster, self));
        let joined = Member::join(net.clone(), self.config()).await;
        let member = joined.map_err(io::Error::other)?;
        // It stands in for the ranges' leaders, and is in no view.
        net.add_joined([CATALOG_HOST]);
        self.process.lock().member = Some(member.clone());
        if is_key_node {
            FakeKeyService::serve(&net, member.clone());
            member.add_fence_keeper(Arc::new(KeyFiles(member.clone())));
            member.start_renewing();
            member.superseded().await;
            return Ok(());
        }
        let store = Store::open(disk, member.clone()).await?;
        let custodian_net = cluster.network.join(self.id, Role::Custodian);
        self.serve_storage(net, custodian_net, member, store, ended).await;
        Ok(())
    }

    async fn serve_storage(
        &self,
        net: Net,
        custodian_net: Net,
        member: Member,
        store: Store,
        ended: CancellationToken,
    ) {
        let keys = KeyClient::new(net.clone(), member.clone());
        member.start_renewing();
        let custodian_keys = CustodianKeys::new(custodian_net, member.clone());
        let opener = Opener::new(store.clone(), keys.clone(), custodian_keys, member.clone());
        let replicas = Replicas::new(net.clone(), member.clone(), keys.clone());
        store.serve(&net, replicas.write_observer());
        opener.serve(&net);
        let catalog = Catalog::new(net.clone(), member.clone());
        let repair = Repair::new(
            net.clone(),
            member.clone(),
            store.clone(),
            opener.clone(),
            catalog.clone(),
        );
        let _custodian = Custodian::start(opener.clone(), Arc::new(repair.clone()));
        let storage = Storage { member: member.clone(), store, opener, catalog, replicas, ended };
        self.process.lock().storage = Some(storage);
        tokio::select! {
            () = repair.run() => {}
            () = member.superseded() => {}
        }
    }

    fn config(&self) -> MemberConfig {
        let Founder { name, kind, address, zone, .. } = founder(self.id);
        let key_nodes = KEY_NODES.map(|id| (id, founder(id).address)).into();
        MemberConfig {
            disk: Arc::new(self.drive.lock().mark.clone()),
            name,
            kind,
            address,
            zone,
            key_nodes,
        }
    }
}

/// The fake key service derives its keys, so it holds each as soon as it hears of it.
struct KeyFiles(Member);

#[async_trait]
impl FenceKeeper for KeyFiles {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        self.0.report_keys(KeyReport {
            held: view.revision,
            erased: view.revision,
            ..KeyReport::default()
        });
        Ok(())
    }
}
