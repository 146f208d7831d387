//! `keyfall init`, `node add`, `node token` and `join`: from a list of hosts to running nodes.

use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keyfall_control::planner::default_code;
use keyfall_net::pki::{HOST_KEY_FILE, HostKey};
use keyfall_proto::operator::NodeInfo;
use keyfall_proto::view::{Code, NodeKind};
use keyfall_types::{NodeId, Timestamp};
use rustix::process::{Uid, geteuid};
use serde_json::json;
use tokio::time::timeout;

use super::bundle::{Bundle, IDENTITY_DIR};
use super::inventory::{Placement, check_host};
use super::{
    CONFIG_FILE, ClusterDir, DirArg, Inventory, NewNode, NodeEntry, parse_settings, settings_with,
};
use crate::operate::Session;
use crate::output::{self, Output};

const LONGEST_TOKEN_LIFE: Duration = Duration::from_hours(30 * 24);
/// Outlasts an election.
const ASK_CLUSTER_FOR: Duration = Duration::from_secs(15);

/// `[NAME=]HOST[@ZONE]`
#[derive(Clone)]
pub struct Host {
    name: Option<String>,
    host: String,
    zone: Option<String>,
}

impl From<String> for Host {
    fn from(text: String) -> Self {
        let owned = |part: &str| Some(part.trim().to_owned());
        let (name, rest) =
            text.split_once('=').map_or((None, &*text), |(n, rest)| (owned(n), rest));
        let (host, zone) = rest.split_once('@').map_or((rest, None), |(h, zone)| (h, owned(zone)));
        Self { name, host: host.trim().trim_matches(['[', ']']).to_owned(), zone }
    }
}

impl Host {
    fn node(self, kind: NodeKind, placement: &Placement) -> NewNode {
        let Self { name, host, zone } = self;
        // Nodes on one host fail together.
        let zone = zone.or_else(|| Some(host.clone()));
        NewNode { kind, host, name, zone, placement: placement.clone() }
    }
}

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    at: DirArg,
    /// Three or five voting key nodes, each as [NAME=]HOST[@ZONE]
    #[arg(long, value_name = "HOST", required = true, num_args = 1.., value_delimiter = ',')]
    key: Vec<Host>,
    /// Storage nodes, in at least three zones; a host is its own zone unless it names one
    #[arg(long, value_name = "HOST", required = true, num_args = 1.., value_delimiter = ',')]
    storage: Vec<Host>,
    /// Key nodes that serve keys but do not vote
    #[arg(long, value_name = "HOST", num_args = 1.., value_delimiter = ',')]
    key_learner: Vec<Host>,
    #[command(flatten)]
    placement: Placement,
    /// A further name in storage nodes' certificates, such as a load balancer's
    #[arg(long, value_name = "NAME")]
    s3_host: Vec<String>,
    /// Serve S3 over plain HTTP
    #[arg(long)]
    no_s3_tls: bool,
    /// Change a cluster setting, such as evict_after=30m. A cluster that is large enough gets code=3+3 unless you set another
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<String>,
}

pub fn init(args: Init, out: Output) -> Result<()> {
    let mut inventory = Inventory::new(settings_with(&args.set)?, !args.no_s3_tls);
    args.s3_host.iter().try_for_each(|name| check_host(name.strip_prefix("*.").unwrap_or(name)))?;
    inventory.s3_hosts = args.s3_host;
    inventory.placement = args.placement.clone();
    let kinds = [NodeKind::Storage, NodeKind::KeyVoter, NodeKind::KeyLearner];
    for (kind, hosts) in kinds.into_iter().zip([args.storage, args.key, args.key_learner]) {
        for host in hosts {
            inventory.add(host.node(kind, &args.placement))?;
        }
    }
    if !parse_settings::<toml::Table>(&args.set)?.contains_key("code") {
        let zones = Vec::from_iter(inventory.of_kind(NodeKind::Storage).map(|it| &*it.zone));
        inventory.settings.code = default_code(&zones);
    }
    let cluster = ClusterDir::create(&args.at.dir, inventory)?;
    report(&cluster, &cluster.inventory.nodes, out)?;
    // Control makes the coded groups as the cluster starts, and no later setting removes them.
    if let code @ (Code::ThreePlusThree | Code::FourPlusTwo) = cluster.inventory.settings.code {
        eprintln!(
            "Large objects get the erasure code {code}, so six storage nodes must stay for good. \
             Three copies take more space, but need only three nodes and outlast two zones of three. \
             For those, start no node, and run `init` again with a new folder and `--set code=copies`."
        );
    }
    eprintln!(
        "Then: export KEYFALL_CONFIG={}\nKeep {} private: it holds the CA and every node's keys.",
        output::quoted_path(&cluster.client_config_path()),
        cluster.path().display()
    );
    let zones = Vec::from_iter(cluster.inventory.of_kind(NodeKind::KeyVoter).map(|it| &*it.zone));
    if let Some(warning) = keyfall_control::report::voters_sharing_a_zone(&zones) {
        eprintln!("\nWARNING: {}", output::plain(&warning.advice));
    }
    Ok(())
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Role {
    Storage,
    /// A voting key node
    Key,
    /// A key node that does not vote
    KeyLearner,
}

impl From<Role> for NodeKind {
    fn from(role: Role) -> Self {
        match role {
            Role::Storage => Self::Storage,
            Role::Key => Self::KeyVoter,
            Role::KeyLearner => Self::KeyLearner,
        }
    }
}

#[derive(clap::Args)]
pub struct Add {
    /// Each as [NAME=]HOST[@ZONE]
    #[arg(required = true)]
    hosts: Vec<Host>,
    #[arg(long, value_enum, default_value = "storage")]
    role: Role,
    #[command(flatten)]
    at: DirArg,
    #[command(flatten)]
    placement: Placement,
}

pub async fn add(args: Add, session: &Session) -> Result<()> {
    let (mut cluster, out) = (ClusterDir::open_to_change(&args.at.dir)?, session.out);
    match timeout(ASK_CLUSTER_FOR, nodes_of(&cluster, session)).await {
        Ok(Ok(nodes)) => cluster.inventory.taken = nodes,
        // A node may be needed before the founding, or to end an outage.
        _ => eprintln!(
            "The cluster did not list its nodes. Make sure that this is the newest copy of its \
             folder, or the new node may get a name that is taken, and be refused."
        ),
    }
    cluster.inventory.hashes_ids = true;
    let Inventory { nodes, taken, .. } = &cluster.inventory;
    if let Some((_, name)) = taken.iter().find(|(id, _)| nodes.iter().all(|it| it.id != *id)) {
        eprintln!("This folder lacks {}. Use the newest copy if you have it.", output::plain(name));
    }
    let new = args.hosts.into_iter().map(|host| host.node(args.role.into(), &args.placement));
    let new: Vec<_> = new.collect();
    // Tried on a copy first, so that one bad host adds none.
    let mut trial = cluster.inventory.clone();
    new.iter().try_for_each(|node| trial.add(node.clone()).map(drop))?;
    let added = new.into_iter().map(|node| cluster.add(node)).collect::<Result<Vec<_>>>()?;
    report(&cluster, &added, out)?;
    if matches!(args.role, Role::Key) {
        eprintln!(
            "A new voter's config has no [backup] table. If the other voters keep backups, copy that \
             table from one of their configs, and restart the new voter."
        );
    }
    if added.iter().any(|node| !node.is_storage()) {
        eprintln!(
            "If the other key nodes have a [kms] table, copy it to the new one's config before its \
             first start. Otherwise its root key is stored unwrapped."
        );
    }
    Ok(())
}

async fn nodes_of(cluster: &ClusterDir, session: &Session) -> Result<Vec<(NodeId, String)>> {
    let mut nodes: Vec<NodeInfo> = cluster.api(session).await?.0.get("/nodes").await?;
    nodes.retain(|node| !node.id.is_further_disk());
    Ok(nodes.into_iter().map(|node| (node.id, node.name)).collect())
}

#[derive(clap::Args)]
pub struct Move {
    name: String,
    /// Its new host name or IP address
    host: String,
    #[command(flatten)]
    at: DirArg,
}

pub fn move_node(args: &Move, out: Output) -> Result<()> {
    let mut cluster = ClusterDir::open_to_change(&args.at.dir)?;
    let node = cluster.move_node(&args.name, args.host.trim_matches(['[', ']']))?;
    let (name, advertise) = (&node.name, node.address(node.peer_port()));
    out.report(&json!({ "name": name, "advertise": advertise }), || {
        let whom = if node.kind == NodeKind::KeyVoter { "every node" } else { name };
        format!(
            "Bring {whom} its files, with `keyfall node token` and `keyfall join`. In the config of {name}, \
             set `advertise` to {advertise:?}, correct each `listen` that names the old address, and restart it."
        )
    })
}

fn report(cluster: &ClusterDir, nodes: &[NodeEntry], out: Output) -> Result<()> {
    let describe = |node: &NodeEntry| {
        json!({
            "name": node.name, "kind": node.kind, "host": node.host, "zone": node.zone,
            "config": cluster.node_dir(&node.name).join(CONFIG_FILE),
            "s3_url": cluster.inventory.s3_url(node),
        })
    };
    out.report(&nodes.iter().map(describe).collect::<Vec<_>>(), || {
        let row = |node: &NodeEntry| {
            let kind = output::word(&node.kind);
            [
                node.name.clone(),
                kind,
                node.host.clone(),
                node.zone.clone(),
                output::list(node.ports()),
            ]
        };
        output::table(["NAME", "KIND", "HOST", "ZONE", "PORTS"], nodes.iter().map(row))
    })?;
    eprintln!(
        "\nFor each node, once its host has the user keyfall and the systemd unit:\n  \
         keyfall node token NAME --dir {} | ssh root@HOST 'install -d -o keyfall -m 700 /etc/keyfall && \
         runuser -u keyfall -- keyfall join --dir /etc/keyfall && systemctl enable --now keyfall'",
        output::quoted_path(cluster.path())
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct Token {
    name: String,
    /// How long `keyfall join` accepts it. A new node must also have started by then
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = keyfall_types::duration::parse)]
    valid_for: Duration,
    #[command(flatten)]
    at: DirArg,
}

pub fn token(args: &Token, out: Output) -> Result<()> {
    let cluster = ClusterDir::open(&args.at.dir)?;
    ensure!(args.valid_for <= LONGEST_TOKEN_LIFE, "--valid-for may be 30 days at most");
    let expires_at = Timestamp::now().plus(args.valid_for);
    let mut bundle = cluster.bundle_to_join_by(cluster.find(&args.name)?, expires_at)?;
    for path in super::attestation::retired_paths(&cluster)? {
        bundle.former_trust += &keyfall_net::pki::Trust::load(&path)?.to_pem();
    }
    let token = bundle.into_token(expires_at)?;
    out.report(&json!({ "token": token, "expires_at": expires_at }), || &token)
}

#[derive(clap::Args)]
pub struct Join {
    /// From `keyfall node token`. It is a secret, so prefer to give it on standard input
    token: Option<String>,
    /// Where to put this node's config and identity
    #[arg(long, value_name = "D")]
    dir: PathBuf,
}

fn read_token() -> io::Result<String> {
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    keyfall_disk::decode_text(&bytes).map(String::from)
}

/// Only their maker can read the new files, and only root could make them in another user's folder.
pub fn check_owner(dir: &Path, user: Uid) -> Result<()> {
    let owner = dir.metadata().map_or(user.as_raw(), |folder| folder.uid());
    ensure!(
        !user.is_root() || owner == user.as_raw(),
        "{} belongs to the user with id {owner}, who could not read files that root writes; run this \
         as that user, such as with `runuser -u keyfall -- keyfall …`",
        dir.display()
    );
    Ok(())
}

pub fn join(args: Join, out: Output) -> Result<()> {
    let token = args.token.map_or_else(read_token, Ok).context("cannot read the token")?;
    let mut bundle = Bundle::from_token(&token)?;
    check_owner(&args.dir, geteuid())?;
    bundle.check_cluster_of(&args.dir)?;
    bundle.bind_to_host(&args.dir)?;
    let (config, name) = (args.dir.join(CONFIG_FILE), &bundle.config.name);
    let joined_before = config.try_exists()?;
    bundle.install(&args.dir)?;
    let host_key = args.dir.join(IDENTITY_DIR).join(HOST_KEY_FILE);
    if HostKey::load(&host_key)?.is_none() {
        HostKey::create(&host_key)?;
    }
    if let Some(root_key) = bundle.config.root_key.as_ref().filter(|_| !joined_before) {
        keyfall_keys::create_root_key(&args.dir.join(root_key))
            .context("cannot write a root key")?;
    }
    out.report(&json!({ "name": name, "config": config }), || {
        if joined_before {
            format!("Updated the identity of {name}. Send its server SIGHUP to use it.")
        } else {
            format!(
                "Installed {name}. Start it: keyfall server --config {}",
                output::quoted_path(&config)
            )
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_does_not_join_in_the_folder_of_another_user() {
        let dir = tempfile::tempdir().unwrap();
        if geteuid().is_root() {
            std::os::unix::fs::chown(&dir, Some(65534), None).unwrap();
        }
        let owner = Uid::from_raw(dir.path().metadata().unwrap().uid());
        assert!(check_owner(dir.path(), Uid::ROOT).is_err());
        check_owner(dir.path(), owner).unwrap();
        check_owner(&dir.path().join("new"), Uid::ROOT).unwrap();
    }
}
