//! Real control and real members on a simulated network. Key nodes are 1 to 3, storage from 11.
//! The key service, the audit, the custodian and the catalog are played by a few lines each.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use keyfall_control::{Control, ControlConfig, StartError};
use keyfall_disk::{Disk, MemoryDisk};
use keyfall_member::{Applicant, FenceKeeper, Member, MemberConfig, Volumes};
use keyfall_net::memory::Network;
use keyfall_net::{Net, Request, Role};
use keyfall_proto::audit::{AuditHeads, CheckRemaining, OperatorAction, RecordActions};
use keyfall_proto::control::{ControlResult, KeyReport, ReportSurveys, SurveyFinding};
use keyfall_proto::keys::PrepareKeys;
use keyfall_proto::keys::{KeyMaterial, NodeSealingKey};
use keyfall_proto::operator::*;
use keyfall_proto::settings::{Founder, Genesis};
use keyfall_proto::store::DropCopies;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{Fingerprint, NodeId, RangeId, Revision};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

pub const LEASE: Duration = Duration::from_secs(5);
pub const KEY_NODES: [u32; 3] = [1, 2, 3];
pub const STORAGE: [u32; 3] = [11, 12, 13];
/// Of simulated time.
const PATIENCE: Duration = Duration::from_mins(1);

/// A node's fences, which a test can keep it from storing.
#[derive(Default)]
pub struct Fences {
    pub stored: Mutex<Revision>,
    pub jammed: AtomicBool,
}

#[async_trait]
impl FenceKeeper for Fences {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        if self.jammed.load(Ordering::Relaxed) {
            return Err(io::Error::other("jammed"));
        }
        *self.stored.lock() = view.revision;
        Ok(())
    }
}

pub struct Node {
    pub net: Net,
    pub fences: Arc<Fences>,
    /// Of a key node: whether it has its key files.
    pub holds_keys: Arc<AtomicBool>,
    /// Of a storage node: it has no evidence to give yet.
    pub is_scanning: Arc<AtomicBool>,
    member: watch::Receiver<Option<Member>>,
    task: JoinHandle<StartError>,
}

pub struct Cluster {
    pub network: Network,
    pub nodes: BTreeMap<u32, Node>,
    pub audit: Arc<Mutex<Vec<OperatorAction>>>,
    /// A node that has none here starts on an empty one.
    pub disks: BTreeMap<u32, MemoryDisk>,
}

fn founder(id: u32) -> Founder {
    let kind = if id < 10 { NodeKind::KeyVoter } else { NodeKind::Storage };
    let name = format!("node-{id}");
    Founder { id: NodeId(id), kind, address: name.clone(), zone: name.clone(), name }
}

impl Cluster {
    /// Running, with the tenant "acme".
    pub async fn new() -> Self {
        let network = Network::new(0);
        network.set_delay(Duration::from_millis(1), Duration::from_millis(2));
        let (nodes, audit, disks) = Default::default();
        let mut cluster = Self { network, nodes, audit, disks };
        KEY_NODES.into_iter().chain(STORAGE).for_each(|id| cluster.start(id));
        cluster.settle().await;
        cluster.call(CreateTenants { order: order(), names: vec!["acme".into()] }).await.unwrap();
        cluster
    }

    pub fn disk(&self, id: u32) -> Arc<dyn Disk> {
        Arc::new(self.disks[&id].clone())
    }

    pub fn config(&self, id: u32) -> MemberConfig {
        self.try_config(id).unwrap()
    }

    fn try_config(&self, id: u32) -> io::Result<MemberConfig> {
        let Founder { name, kind, address, zone, .. } = founder(id);
        let key_nodes = KEY_NODES.map(|id| (NodeId(id), founder(id).address)).to_vec();
        let volumes = Volumes::open(self.disk(id), &name, kind)?;
        Ok(MemberConfig { disk: self.disk(id), volumes, name, kind, address, zone, key_nodes })
    }

    pub fn start(&mut self, id: u32) {
        self.disks.entry(id).or_insert_with(|| MemoryDisk::new(1 << 30));
        let config = self.try_config(id);
        let net = self.network.join(NodeId(id), if id < 10 { Role::Key } else { Role::Storage });
        serve_keys(&net, self.audit.clone());
        let (fences, holds_keys) = (Arc::<Fences>::default(), Arc::new(AtomicBool::new(true)));
        let is_scanning = Arc::<AtomicBool>::default();
        let (joined, member) = watch::channel(None);
        let task = tokio::spawn(run(
            net.clone(),
            config,
            fences.clone(),
            holds_keys.clone(),
            is_scanning.clone(),
            joined,
        ));
        self.nodes.insert(id, Node { net, fences, holds_keys, is_scanning, member, task });
    }

    pub async fn crash(&mut self, id: u32) {
        let node = self.nodes.remove(&id).unwrap();
        self.network.crash(NodeId(id));
        node.member.borrow().iter().for_each(Member::halt);
        node.task.abort();
        _ = node.task.await;
        self.disks.insert(id, self.disks[&id].crash());
    }

    /// Waits until the key node has given up its start.
    pub async fn refusal(&mut self, id: u32) -> String {
        let refusal = timeout(PATIENCE, self.nodes.remove(&id).unwrap().task).await;
        self.network.crash(NodeId(id));
        refusal.expect("the node runs on").unwrap().to_string()
    }

    pub fn has_joined(&self, id: u32) -> bool {
        self.nodes[&id].member.borrow().is_some()
    }

    pub async fn member(&self, id: u32) -> Member {
        let mut member = self.nodes[&id].member.clone();
        let joined = timeout(PATIENCE, member.wait_for(Option::is_some)).await;
        joined.unwrap_or_else(|_| panic!("node {id} never joined")).unwrap().clone().unwrap()
    }

    pub async fn call<R, T>(&self, request: R) -> ControlResult<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
    {
        self.member(*self.nodes.keys().next().unwrap()).await.call_control(request).await
    }

    pub async fn leader(&self) -> u32 {
        self.call(GetClusterStatus).await.unwrap().leader["node-".len()..].parse().unwrap()
    }

    pub async fn is_settled(&self, id: u32) -> bool {
        let incarnation = self.member(id).await.incarnation().0;
        let nodes = self.call(ListNodes).await.unwrap_or_default();
        nodes.iter().any(|node| (node.id.0, node.incarnation) == (id, incarnation) && node.settled)
    }

    /// Waits until every running node has a lease, and every running key node a vote.
    pub async fn settle(&self) {
        for id in self.nodes.keys() {
            eventually(async || self.member(*id).await.has_lease() && self.is_settled(*id).await)
                .await;
        }
    }

    pub async fn finish_job(&self) {
        let status = || self.call(GetTenantStatus { tenant: "acme".into() });
        eventually(async || status().await.is_ok_and(|status| status.phase == Phase::Done)).await;
    }

    pub async fn reprotect(&self) -> ControlResult<Vec<KeyChange>> {
        self.call(Reprotect { order: order(), tenants: Tenants::All, again: true }).await
    }
}

pub fn order() -> Order {
    Order::by("olga")
}

pub async fn eventually(holds: impl AsyncFn() -> bool) {
    keyfall_testing::Polling { every_ms: 50, limit: PATIENCE }.until("the condition", holds).await;
}

fn serve_keys(net: &Net, audit: Arc<Mutex<Vec<OperatorAction>>>) {
    net.handle(|_, PrepareKeys { versions, .. }| async move {
        Ok(vec![Fingerprint::default(); versions.len()])
    });
    net.handle(|_, _: NodeSealingKey| async { Ok(KeyMaterial::default()) });
    net.handle(|_, _: CheckRemaining| async { Ok(Default::default()) });
    net.handle(|_, AuditHeads| async { Ok(Vec::new()) });
    net.handle(move |_, RecordActions { actions }| {
        audit.lock().extend(actions);
        async { Ok(()) }
    });
}

async fn run(
    net: Net,
    config: io::Result<MemberConfig>,
    fences: Arc<Fences>,
    holds_keys: Arc<AtomicBool>,
    is_scanning: Arc<AtomicBool>,
    joined: watch::Sender<Option<Member>>,
) -> StartError {
    let config = match config {
        Ok(config) => config,
        Err(refusal) => return refusal.into(),
    };
    let (member, control) = if config.kind == NodeKind::Storage {
        (Member::join(net.clone(), config).await.unwrap(), None)
    } else {
        let nodes = KEY_NODES.into_iter().chain(STORAGE).map(founder).collect();
        let genesis = Some(Genesis { nodes, ..Genesis::default() });
        let gate = holds_keys.clone();
        let may_vote = Arc::new(move || gate.load(Ordering::Relaxed));
        let applicant = Applicant::new(net.clone(), config.clone()).await.unwrap();
        if let Err(refusal) = applicant.check_cluster().await {
            return refusal.into();
        }
        let control = match Control::start(
            net.clone(),
            ControlConfig { member: config, genesis, may_vote, memory: None },
        )
        .await
        {
            Ok(control) => control,
            Err(refusal) => return refusal,
        };
        (control.join().await.unwrap(), Some(control))
    };
    member.add_fence_keeper(fences);
    member.start_renewing();
    joined.send_replace(Some(member.clone()));
    let mut views = member.watch();
    loop {
        let view = views.borrow_and_update().clone();
        if control.is_none() {
            if !is_scanning.load(Ordering::Relaxed) {
                give_evidence(&net, &member, &view).await;
            }
        } else if holds_keys.load(Ordering::Relaxed) {
            member.report_keys(KeyReport {
                held: view.revision,
                erased: view.revision,
                audit_level_with: view.key_voters().collect(),
                ..KeyReport::default()
            });
        }
        _ = timeout(Duration::from_secs(1), views.changed()).await;
    }
}

async fn give_evidence(net: &Net, member: &Member, view: &ClusterView) {
    view.groups.keys().for_each(|id| member.report_comparison(*id, Instant::now(), 0));
    for peer in STORAGE.map(NodeId) {
        // Nothing answers it, but the call shows whether the peer can be reached.
        let (net, call) = (net.clone(), DropCopies { chunks: Vec::new() });
        tokio::spawn(async move { net.call(peer, call, LEASE).await });
    }
    for (id, tenant) in view.tenants.iter().filter(|(_, tenant)| tenant.job.is_some()) {
        member.report_clean(*id, tenant.revoked_versions().collect(), Default::default());
    }
    for (survey, span) in view.surveys.iter().map(|(id, survey)| (*id, survey.span.clone())) {
        let (counts, lacking) = Default::default();
        let findings = vec![SurveyFinding {
            survey,
            range: RangeId(1),
            span,
            counts,
            lacking,
            exposed: None,
            excused: None,
            record_bytes: 0,
        }];
        _ = member.call_control(ReportSurveys { findings }).await;
    }
}
