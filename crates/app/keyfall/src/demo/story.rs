//! The demo's chapters, in order.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use keyfall_admin::bodies::{Destroy, Done, Revoke, Sweep, SweepAction, Which};
use keyfall_net::pki::Trust;
use keyfall_proto::keys::Purpose;
use keyfall_proto::operator::{Blocker, KeyChange, KeyInfo, Phase, TenantStatus};
use keyfall_proto::view::KeyState;
use keyfall_s3_client::{Client, Credentials, Endpoint, Entry};
use keyfall_types::KeyVersion;
use tokio::time::{Instant, sleep, timeout};

use super::Narrator;
use super::traffic::{self, BUCKET, Traffic, Written};
use crate::client::{Api, tenant_path};
use crate::dev::DevCluster;
use crate::operate::blockers::{describe, not_safe_yet};
use crate::operate::{self, audit, certificate, status, tenant};
use crate::setup::NodeEntry;
use crate::{inspect, output};

const TENANT: &str = "acme";
const LEAKED: KeyVersion = KeyVersion::FIRST;
const OBJECTS: u64 = 200;
/// The node that crashes. The clients use the others.
const VICTIM: &str = "storage-5";
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

struct Story<'a> {
    cluster: &'a DevCluster,
    narrator: &'a mut Narrator,
    api: Api,
    clients: Vec<Client>,
}

pub async fn tell(cluster: &DevCluster, narrator: &mut Narrator) -> Result<()> {
    narrator.chapter("Starting five storage nodes and three key nodes, each its own process")?;
    cluster.serve().await?;
    let api = Api::open(Some(&cluster.dir.client_config_path()))?;
    let clients = clients(cluster, &api).await?;
    let mut story = Story { cluster, narrator, api, clients };

    let (mut versions, listing) = story.load().await?;
    let traffic = Traffic::start(&story.clients, &versions);
    story.revoke(&versions).await?;
    story.lose_a_node().await?;
    story.destroy().await?;

    story.narrator.chapter("Checking what the clients saw, and what is on the disks")?;
    let tally = traffic.finish().await?;
    let requests = tally.latencies.len();
    let p99 = tally.latencies.get(requests * 99 / 100).copied().unwrap_or_default();
    let claim =
        format!("{requests} requests during the job: no error, no wrong byte (p99 {p99:.0?})");
    story.narrator.check(requests > 0, &claim)?;
    versions.extend(tally.written);
    story.check_data(&versions, &listing).await?;
    story.check_evidence().await
}

async fn clients(cluster: &DevCluster, api: &Api) -> Result<Vec<Client>> {
    let created = tenant::create(api, vec![TENANT.into()]).await?.pop().context("no tenant")?;
    let (access, secret) = created.access_key.zip(created.secret_key).context("no credentials")?;
    let nodes = cluster.nodes().iter().filter(|node| node.name != VICTIM);
    let client =
        |url: String| Ok(Client::new(Endpoint::new(&url)?, Credentials::new(&access, &secret)));
    nodes.filter_map(|node| cluster.dir.inventory.s3_url(node)).map(client).collect()
}

fn ours() -> Which {
    Which::Named(vec![TENANT.into()])
}

impl Story<'_> {
    async fn load(&mut self) -> Result<(Vec<Written>, Vec<Entry>)> {
        self.narrator.chapter(
            "The tenant acme stores versioned objects, a fifth of them under legal hold",
        )?;
        let versions = traffic::load(&self.clients[0], OBJECTS).await?;
        let listing = self.clients[0].versions(BUCKET, "case-").await?;
        let size = output::bytes(listing.iter().map(|entry| entry.size).sum());
        let claim = format!("{} versions are stored, {size}", versions.len());
        self.narrator.check(listing.len() == versions.len(), &claim)?;

        self.narrator.chapter("Its key leaks")?;
        let exposed = self.exposed_copies(self.cluster.nodes())?;
        let claim = format!("{exposed} copies on the disks are under the leaked version 1");
        self.narrator.check(exposed >= 2 * versions.len() as u64, &claim)?;
        Ok((versions, listing))
    }

    async fn revoke(&mut self, versions: &[Written]) -> Result<()> {
        self.narrator.chapter("Revoking it while clients read and write")?;
        self.narrator
            .note("`keyfall reprotect acme` does all that follows. Here it is step by step.")?;
        self.narrator.note("$ keyfall sweep pause acme\n$ keyfall key revoke acme")?;
        self.steer(SweepAction::Pause).await?;
        let started = Instant::now();
        let revoke = Revoke { tenants: ours(), versions: Vec::new() };
        self.api.post::<Vec<KeyChange>>("/revoke", &revoke).await?;
        let claim =
            format!("version 1 is revoked and version 2 active, after {:.0?}", started.elapsed());
        let states = self.key_states().await?;
        self.narrator.check(states == [KeyState::Revoked, KeyState::Active], &claim)?;
        traffic::read_all(&self.clients[1], versions).await?;
        let audited = self.audited_purposes().await?.contains(&Purpose::Read);
        self.narrator.check(audited, "every version still reads, through the audited custodian")
    }

    async fn lose_a_node(&mut self) -> Result<()> {
        self.narrator
            .chapter(&format!("{VICTIM} is killed, and the others rewrite their copies"))?;
        self.cluster.process(VICTIM)?.kill().await?;
        self.narrator.note("$ keyfall sweep resume acme")?;
        self.steer(SweepAction::Resume).await?;
        let names_victim = |b: &Blocker| b.kind == "node-down" && b.node.as_deref() == Some(VICTIM);
        self.wait_for(|s| {
            s.nodes_clean + 1 == s.nodes_total && s.blockers.iter().any(names_victim)
        })
        .await?;
        let left = self.exposed_copies([self.cluster.dir.find(VICTIM)?])?;
        let only_there = left > 0 && left == self.exposed_copies(self.cluster.nodes())?;
        self.narrator.check(
            only_there,
            &format!("only {VICTIM} still has copies under version 1: {left}"),
        )?;

        self.narrator.note("$ keyfall key destroy acme")?;
        let refusal = self.order_destruction().await;
        let blocker =
            not_safe_yet(&refusal).and_then(|why| why.blockers.iter().find(|b| names_victim(b)));
        self.narrator.note(&describe(blocker).concat())?;
        self.narrator
            .check(blocker.is_some(), &format!("destruction is refused, and {VICTIM} is named"))
    }

    async fn destroy(&mut self) -> Result<()> {
        self.narrator.chapter(&format!("{VICTIM} comes back and rewrites its own"))?;
        self.cluster.start(std::slice::from_ref(self.cluster.dir.find(VICTIM)?)).await?;
        self.narrator.note("$ keyfall key destroy acme --wait")?;
        self.wait_for(|status| status.phase == Phase::Proven && status.blockers.is_empty()).await?;
        self.order_destruction().await?;
        let states = self.key_states().await?;
        self.narrator
            .check(states == [KeyState::Destroyed, KeyState::Active], "version 1 is destroyed")
    }

    async fn check_data(&mut self, versions: &[Written], listing: &[Entry]) -> Result<()> {
        let client = &self.clients[2];
        let claim = format!("all {} versions read back byte for byte", versions.len());
        let read = traffic::read_all(client, versions).await;
        self.narrator.check(read.is_ok(), &claim).or(read)?;
        let unchanged = client.versions(BUCKET, "case-").await? == listing;
        self.narrator
            .check(unchanged, "version ids, their order, ETags and dates are unchanged")?;
        let mut refusals = Vec::new();
        for held in versions.iter().filter(|version| version.held) {
            let deleted = client.delete(BUCKET, &held.key, Some(&held.version_id)).await;
            refusals.push(deleted.is_err_and(|error| error.status() == Some(403)));
        }
        let claim = format!("all {} held versions refuse deletion", refusals.len());
        self.narrator.check(refusals.iter().all(|refused| *refused), &claim)?;
        let exposed = self.exposed_copies(self.cluster.nodes())?;
        self.narrator
            .check(exposed == 0, "no segment file on any node holds a copy under version 1")
    }

    async fn check_evidence(&mut self) -> Result<()> {
        self.narrator.chapter("The evidence")?;
        self.wait_for(|status| status.phase == Phase::Done).await?;
        let mut signed = certificate::fetch(&self.api, TENANT, None).await?;
        self.narrator.note(&format!(
            "$ keyfall certificate show acme\n{}\n\n",
            certificate::text(&signed)?
        ))?;
        let trust = Trust::load(&self.cluster.dir.trust_path())?;
        let verifies = |json: &serde_json::Value| {
            keyfall_evidence::certificate::verify(&json.to_string(), &trust).is_ok()
        };
        self.narrator
            .check(verifies(&signed), "the certificate verifies offline against the CA")?;
        signed["tenant"] = "another".into();
        self.narrator.check(!verifies(&signed), "an altered one does not")?;
        let swept = self.audited_purposes().await?.contains(&Purpose::Sweep);
        let report = audit::verify(&self.api, false).await?;
        let claim =
            format!("the audit records the sweep, and its {} entries are intact", report.entries);
        self.narrator.check(swept && report.problems.is_empty(), &claim)
    }

    /// Counted from the nodes' files, not from what the cluster says.
    fn exposed_copies<'n>(&self, nodes: impl IntoIterator<Item = &'n NodeEntry>) -> Result<u64> {
        let mut copies = 0;
        for node in nodes.into_iter().filter(|node| node.is_storage()) {
            let holdings = inspect::holdings(&self.cluster.data_dir(node))?;
            copies +=
                holdings.iter().filter(|h| h.key_version == LEAKED).map(|h| h.copies).sum::<u64>();
        }
        Ok(copies)
    }

    async fn steer(&self, action: SweepAction) -> Result<Done> {
        self.api.post("/sweep", &Sweep { tenants: ours(), action, bytes_per_s: None }).await
    }

    async fn order_destruction(&self) -> Result<Vec<KeyInfo>> {
        self.api.post(&tenant_path(TENANT, "/destroy"), &Destroy::default()).await
    }

    async fn key_states(&self) -> Result<Vec<KeyState>> {
        Ok(operate::keys(&self.api, TENANT).await?.iter().map(|key| key.state).collect())
    }

    async fn audited_purposes(&self) -> Result<BTreeSet<Purpose>> {
        let mut purposes = BTreeSet::new();
        audit::each_entry(&self.api, Some(TENANT), |entry| {
            purposes.extend(entry.purpose.filter(|_| entry.action == "custodian-unwrap"));
            Ok(())
        })
        .await?;
        Ok(purposes)
    }

    async fn wait_for(&self, reached: impl Fn(&TenantStatus) -> bool) -> Result<()> {
        let wait = async {
            while !reached(&status::of(&self.api, TENANT).await?) {
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        timeout(STEP_TIMEOUT, wait).await.context("the job did not get that far")?
    }
}
