//! All that one host needs to be a node. It is installed in a folder, or travels as a join token.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use keyfall_admin::{AdminConfig, Admins};
use keyfall_member::claim_file;
use keyfall_net::Role;
use keyfall_net::pki::{Identity, Trust};
use keyfall_node::{
    KeyNode, LEFT_FILE, NodeConfig, S3Config, TRUST_FILE, identity_file, read_toml,
};
use keyfall_proto::settings::{Genesis, SettingsChange};
use keyfall_proto::view::NodeKind;
use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Inventory, NodeEntry};

pub const CONFIG_FILE: &str = "keyfall.toml";
pub const IDENTITY_DIR: &str = "identity";
pub const ADMINS_FILE: &str = "admins.toml";
pub const GENESIS_FILE: &str = "genesis.toml";
const TOKEN_PREFIX: &str = "kfj1_";
/// Fewer than the 150 queries that dnsmasq takes at once, with two for each name.
const PARALLEL_LOOKUPS: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Bundle {
    pub config: NodeConfig,
    pub trust: String,
    /// Certificates with their private keys. A token may have none, and the host then keeps its own.
    pub identities: Vec<String>,
    pub admins: Option<Admins>,
    pub genesis: Option<Genesis>,
    /// A chain and its private key, from the CA for S3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3_certificate: Option<String>,
    /// The CAs that were dropped. A host that has missed that knows its cluster by them.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub former_trust: String,
}

/// An old token would bring back admins and CAs that were withdrawn since. Control goes by the same
/// time in the identities, which only the CA can change.
#[derive(Serialize, Deserialize)]
struct Token {
    expires_at: Timestamp,
    bundle: Bundle,
}

impl Bundle {
    pub fn into_token(self, expires_at: Timestamp) -> Result<String> {
        let json = serde_json::to_vec(&Token { expires_at, bundle: self })?;
        Ok(format!("{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(json)))
    }

    pub fn from_token(token: &str) -> Result<Self> {
        // Mail and terminals break long lines.
        let token: String = token.split_whitespace().collect();
        let json = token.strip_prefix(TOKEN_PREFIX).and_then(|t| URL_SAFE_NO_PAD.decode(t).ok());
        let Token { expires_at, bundle } =
            json.and_then(|json| serde_json::from_slice(&json).ok()).context(
                "that is not a whole join token; print it again with `keyfall node token NAME`",
            )?;
        let (now, name) = (Timestamp::now(), &bundle.config.name);
        ensure!(
            now < expires_at,
            "that join token expired at {expires_at}, and this host's clock says {now}; \
             print a new one with `keyfall node token {name}`"
        );
        Ok(bundle)
    }

    /// Clusters' nodes have the same default names, and another's files would let its admins in.
    pub fn check_cluster_of(&self, dir: &Path) -> Result<()> {
        let installed = dir.join(IDENTITY_DIR).join(TRUST_FILE);
        // A token also mends damaged files, and may go to a host whose first founding was given up.
        let (Ok(own), Ok(config)) =
            (Trust::load(&installed), NodeConfig::load(&dir.join(CONFIG_FILE)))
        else {
            return Ok(());
        };
        let known = Trust::from_pem(&format!("{}{}", self.trust, self.former_trust))?;
        ensure!(
            own.shares_a_ca_with(&known) || matches!(claim_file(&config.data_dir), Ok(None)),
            "that token is of another cluster than {} has run in, so nothing was changed; check the --dir \
             of `keyfall node token`. If the token is the right one, remove {} first",
            config.name,
            installed.display()
        );
        Ok(())
    }

    /// Marks the identities with this host's secret number, by which control tells it from
    /// another that has the same token.
    pub fn bind_to_host(&mut self, dir: &Path) -> Result<()> {
        let (dir, trust) = (dir.join(IDENTITY_DIR), Trust::from_pem(&self.trust)?);
        let Some(identity) = self.identities.first() else {
            let own = keyfall_disk::read_text(&dir.join(identity_file(Role::Key)));
            ensure!(
                own.is_ok_and(|own| Identity::from_pem(&own, trust).is_ok()),
                "this host has no identity that the cluster trusts, and a token brings none while \
                 the CA is being replaced; run `keyfall pki renew`, and then print a new token"
            );
            return Ok(());
        };
        let role = Identity::from_pem(identity, trust)?.peer().role;
        let earlier = match keyfall_disk::read_text(&dir.join(identity_file(role))) {
            // A token also mends a damaged file.
            Err(error) if [ErrorKind::NotFound, ErrorKind::InvalidData].contains(&error.kind()) => {
                None
            }
            text => Identity::host_in(&text?),
        };
        let host = earlier.unwrap_or_else(rand::random);
        self.identities.iter_mut().for_each(|pem| *pem = Identity::on_host(pem, host));
        Ok(())
    }

    /// Writes the node's files. A config that is already there is kept, so the same
    /// step also brings a running node its renewed certificates, and the addresses of new voters.
    pub fn install(&self, dir: &Path) -> Result<()> {
        self.install_with(dir, look_up)
    }

    pub fn install_with(
        &self,
        dir: &Path,
        look_up: impl FnOnce(&str) -> Vec<SocketAddr>,
    ) -> Result<()> {
        let (config_path, left) = (dir.join(CONFIG_FILE), dir.join(IDENTITY_DIR).join(LEFT_FILE));
        if config_path.try_exists()? {
            let name = read_toml::<NodeConfig>(&config_path)?.name;
            let (dir, new) = (dir.display(), &self.config.name);
            ensure!(name == *new, "{dir} belongs to the node {name}; give {new} another --dir");
            ensure!(!left.try_exists()?, "{name} has left the cluster; add a new node");
        }
        let trust = Trust::from_pem(&self.trust)?;
        let identities = self.identities.iter().map(|pem| Identity::from_pem(pem, trust.clone()));
        let identities = identities.collect::<Result<Vec<_>, _>>()?;

        let identity_dir = dir.join(IDENTITY_DIR);
        create_private_dir(&identity_dir)?;
        // The host's earlier node has left, and this one would take that for its own fate.
        keyfall_disk::remove(&left)?;
        trust.save(&identity_dir.join(TRUST_FILE))?;
        for identity in identities {
            identity.save(&identity_dir.join(identity_file(identity.peer().role)))?;
        }
        if let Some(pem) = &self.s3_certificate {
            keyfall_disk::replace(&identity_dir.join(keyfall_node::S3_FILE), pem.as_bytes())?;
        }
        if let Some(admins) = self.admins.clone() {
            let path = dir.join(ADMINS_FILE);
            // A token also mends a damaged file.
            let earlier = Admins::load(&path).unwrap_or_default();
            write_toml(&path, &admins.with_withdrawals_of(earlier))?;
        }
        if config_path.try_exists()? {
            return self.add_new_voters(&config_path);
        }
        if let Some(genesis) = &self.genesis {
            write_toml(&dir.join(GENESIS_FILE), genesis)?;
        }
        write_toml(&config_path, &reachable(self.config.clone(), look_up))
    }

    /// Appends to the file, so that the operator's edits and comments stay. A voter that has moved is
    /// then listed twice, and a node tries both addresses.
    fn add_new_voters(&self, config_path: &Path) -> Result<()> {
        let known = read_toml::<NodeConfig>(config_path)?.key_nodes;
        let is_new = |voter: &&KeyNode| {
            known.iter().all(|old| (old.id, &old.address) != (voter.id, &voter.address))
        };
        let new: Vec<_> = self.config.key_nodes.iter().filter(is_new).collect();
        if new.is_empty() {
            return Ok(());
        }
        let tables = toml::to_string(&BTreeMap::from([("key_nodes", new)]))?;
        let text = format!("{}\n{tables}", keyfall_disk::read_text(config_path)?);
        toml::from_str::<NodeConfig>(&text).with_context(|| {
            format!("add these by hand to `key_nodes` in {}:\n{tables}", config_path.display())
        })?;
        Ok(keyfall_disk::replace(config_path, text.as_bytes())?)
    }
}

/// Empty if the name does not resolve.
pub fn look_up(address: &str) -> Vec<SocketAddr> {
    address.to_socket_addrs().into_iter().flatten().collect()
}

/// Many at once, since each may wait long for a name server.
pub fn look_up_all(
    addresses: &[String],
    look_up: impl Fn(&str) -> Vec<SocketAddr> + Sync,
) -> BTreeMap<&str, Vec<SocketAddr>> {
    let taken = AtomicUsize::new(0);
    let work = || {
        let share = std::iter::from_fn(|| addresses.get(taken.fetch_add(1, Ordering::Relaxed)));
        Vec::from_iter(share.map(|address| (address.as_str(), look_up(address))))
    };
    std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
        let others = Vec::from_iter((1..addresses.len().min(PARALLEL_LOOKUPS)).map_while(spawn));
        let theirs = others.into_iter().flat_map(|it| it.join().expect("a lookup does not panic"));
        work().into_iter().chain(theirs).collect()
    })
}

/// Has a node whose name has only IPv6 addresses listen on IPv6. Its own host knows that best.
fn reachable(mut config: NodeConfig, look_up: impl FnOnce(&str) -> Vec<SocketAddr>) -> NodeConfig {
    let addresses = look_up(&config.advertise);
    if let Some(first) = addresses.first().filter(|_| addresses.iter().all(|one| one.is_ipv6())) {
        let ip =
            if first.ip().is_loopback() { first.ip() } else { IpAddr::V6(Ipv6Addr::UNSPECIFIED) };
        let s3 = config.s3.as_mut().map(|s3| &mut s3.listen);
        for listen in [&mut config.listen, &mut config.admin.listen].into_iter().chain(s3) {
            listen.set_ip(ip);
        }
    }
    config
}

pub fn at_address_of(node: &NodeEntry, mut config: NodeConfig) -> NodeConfig {
    (config.listen, config.advertise) =
        (node.listen(node.peer_port()), node.address(node.peer_port()));
    config.admin.listen = node.listen(node.admin_port());
    config.s3.iter_mut().for_each(|s3| s3.listen = node.listen(node.port));
    config
}

pub fn roles(node: &NodeEntry) -> &'static [Role] {
    if node.is_storage() { &[Role::Storage, Role::Custodian] } else { &[Role::Key] }
}

pub fn node_config(inventory: &Inventory, node: &NodeEntry, founds: bool) -> NodeConfig {
    let on_key_node = |file: &str| (!node.is_storage()).then(|| file.into());
    let voters = inventory.of_kind(NodeKind::KeyVoter);
    NodeConfig {
        name: node.name.clone(),
        kind: node.kind,
        zone: node.zone.clone(),
        listen: node.listen(node.peer_port()),
        advertise: node.address(node.peer_port()),
        data_dir: node.data_dir.clone().into(),
        disks: node.further_disks().map(|(number, dir)| (number, dir.into())).collect(),
        catalog_only: false,
        identity_dir: IDENTITY_DIR.into(),
        root_key: on_key_node("root.key"),
        kms: None,
        backup: None,
        genesis: founds.then(|| GENESIS_FILE.into()),
        admin: AdminConfig {
            listen: node.listen(node.admin_port()),
            tokens: on_key_node(ADMINS_FILE),
        },
        s3: node.is_storage().then(|| S3Config {
            trusted_proxies: Vec::new(),
            proxy_protocol_from: Vec::new(),
            listen: node.listen(node.port),
            tls: inventory.s3_tls,
            certificate: None,
            domain: inventory
                .s3_domain
                .clone()
                .or_else(|| node.listen(node.port).ip().is_loopback().then(|| "localhost".into())),
            limits: Default::default(),
            region: S3Config::default_region(),
            lifecycle_day: S3Config::whole_day(),
        }),
        key_nodes: voters
            .map(|v| KeyNode { id: v.id, address: v.address(v.peer_port()) })
            .collect(),
    }
}

pub fn create_private_dir(dir: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot create {}", dir.display()))
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    keyfall_disk::replace(path, without_new_defaults(value)?.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// An upgrade may yet be undone, and the release of format 4 refuses a setting that it does not know.
fn without_new_defaults(value: &impl Serialize) -> Result<String> {
    let defaults = toml::to_string(&SettingsChange {
        trust_syncs: Some(Default::default()),
        access_log_keep: Some(Default::default()),
        access_log_bytes: Some(Default::default()),
        ..SettingsChange::default()
    })?;
    let is_kept = |line: &&str| defaults.lines().all(|default| default != line.trim_end());
    Ok(toml::to_string(value)?.split_inclusive('\n').filter(is_kept).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::setup::{ClusterDir, NewNode};

    #[test]
    fn a_setting_that_format_4_lacks_is_written_only_if_it_was_changed() {
        let mut inventory = Inventory::new(Default::default(), true);
        inventory.settings.trust_syncs = true;
        let text = without_new_defaults(&inventory).unwrap();
        assert!(text.contains("lease = ") && !text.contains("access_log"), "{text}");
        assert_eq!(toml::from_str::<Inventory>(&text).unwrap().settings, inventory.settings);
    }

    #[test]
    fn a_new_node_gets_the_clusters_s3_domain() {
        let listed = toml::to_string(&Inventory::new(Default::default(), true)).unwrap();
        let mut inventory: Inventory =
            toml::from_str(&format!("s3_domain = 's3.test'\n{listed}")).unwrap();
        let (kind, host, placement) = (NodeKind::Storage, "s1.test".into(), Default::default());
        let node =
            inventory.add(NewNode { kind, host, name: None, zone: None, placement }).unwrap();
        assert_eq!(node_config(&inventory, &node, false).s3.unwrap().domain.unwrap(), "s3.test");
        assert_eq!(inventory.s3_names(), ["s3.test", "*.s3.test"]);
    }

    #[test]
    fn a_host_whose_node_has_left_takes_a_new_node_but_not_that_one() {
        let mut inventory = Inventory::new(Default::default(), true);
        let (kind, host, placement) = (NodeKind::KeyVoter, "k1.test".into(), Default::default());
        let node =
            inventory.add(NewNode { kind, host, name: None, zone: None, placement }).unwrap();
        let trust = keyfall_net::pki::Authority::generate().unwrap().trust().to_pem();
        let config = node_config(&inventory, &node, false);
        let bundle = Bundle {
            config,
            trust,
            former_trust: String::new(),
            identities: Vec::new(),
            admins: None,
            genesis: None,
            s3_certificate: None,
        };
        let host = tempfile::tempdir().unwrap();
        let left = host.path().join(IDENTITY_DIR).join(LEFT_FILE);
        bundle.install_with(host.path(), |_| Vec::new()).unwrap();
        std::fs::write(&left, "").unwrap();
        assert!(bundle.install(host.path()).unwrap_err().to_string().contains("has left"));
        std::fs::remove_file(host.path().join(CONFIG_FILE)).unwrap();
        bundle.install_with(host.path(), |_| Vec::new()).unwrap();
        assert!(!left.try_exists().unwrap());
    }

    #[test]
    fn a_new_clusters_names_are_looked_up_side_by_side_and_each_node_gets_its_own_answer() {
        const HOSTS: usize = 9;
        let mut inventory = Inventory::new(Default::default(), true);
        for number in 0..HOSTS {
            let kind = if number < 3 { NodeKind::KeyVoter } else { NodeKind::Storage };
            let (host, placement) = (format!("h{number}.test"), Default::default());
            inventory.add(NewNode { kind, host, name: None, zone: None, placement }).unwrap();
        }
        let (asked, began) = (AtomicUsize::new(0), std::time::Instant::now());
        let answer_once_all_ask = |address: &str| {
            asked.fetch_add(1, Ordering::Relaxed);
            while asked.load(Ordering::Relaxed) < HOSTS {
                assert!(began.elapsed().as_secs() < 20, "the others wait for {address}");
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            Vec::from_iter(address.starts_with("h4.").then(|| "[2001:db8::1]:1".parse().unwrap()))
        };
        let dir = tempfile::tempdir().unwrap();
        let cluster = ClusterDir::create_with(dir.path(), inventory, answer_once_all_ask).unwrap();
        assert_eq!(asked.into_inner(), HOSTS);
        for node in &cluster.inventory.nodes {
            let config: NodeConfig =
                read_toml(&cluster.node_dir(&node.name).join(CONFIG_FILE)).unwrap();
            assert_eq!(config.listen.is_ipv6(), config.advertise.starts_with("h4."));
        }
    }

    #[test]
    fn a_node_listens_on_the_family_that_its_name_has() {
        let mut inventory = Inventory::new(Default::default(), true);
        let (kind, host, placement) = (NodeKind::Storage, "s1.test".into(), Default::default());
        let node =
            inventory.add(NewNode { kind, host, name: None, zone: None, placement }).unwrap();
        for (resolved, listen) in [("[2001:db8::1]:9001", "[::]"), ("192.0.2.1:9001", "0.0.0.0")] {
            let advertise = resolved.into();
            let config = reachable(
                NodeConfig { advertise, ..node_config(&inventory, &node, false) },
                look_up,
            );
            let all = [config.s3.unwrap().listen, config.listen, config.admin.listen];
            assert_eq!(
                all.map(|one| one.to_string()),
                [0, 1, 2].map(|n| format!("{listen}:900{n}"))
            );
        }
    }
}
