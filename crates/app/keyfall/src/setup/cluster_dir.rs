//! The operator's folder for one cluster.
//!
//! ```text
//! cluster.toml   the nodes, the founding settings and the admins
//! ca.key         the CA that issues identities; no server needs it
//! ca.pem         the CAs that are trusted
//! s3-ca.key      the CA that issues certificates for S3, if that has TLS
//! s3-ca.pem      what S3 clients should trust
//! admin.toml     where the admin API is, and a token for it
//! signers.toml   how many voters sign a certificate, once that has changed
//! stolen.toml    the nodes that a thief has, if any
//! nodes/NAME/    one node's config and identity; a root key only if the node runs from here
//! ```

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use keyfall_disk::existing;
use keyfall_net::Role;
use keyfall_net::pki::{Authority, Identity, Quorum, Terms, Trust};
use keyfall_node::{LEFT_FILE, S3_FILE, TRUST_FILE, identity_file, read_toml};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::NodeKind;
use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::bundle::{
    self, Bundle, CONFIG_FILE, GENESIS_FILE, IDENTITY_DIR, create_private_dir, look_up,
    look_up_all, write_toml,
};
use super::inventory::{FORMAT, PORTS_PER_NODE, check_host, check_name};
use super::{Inventory, NewNode, NodeEntry};
use crate::client::ClientConfig;
use crate::{exit, output};

const INVENTORY_FILE: &str = "cluster.toml";
const LOCK_FILE: &str = "cluster.lock";
const SIGNERS_FILE: &str = "signers.toml";
const FIRST_ADMIN: &str = "admin";

#[derive(Serialize, Deserialize)]
struct Signers {
    signers: usize,
}

#[derive(clap::Args)]
pub struct DirArg {
    /// The cluster's folder
    #[arg(long, value_name = "D")]
    pub dir: PathBuf,
}

pub struct ClusterDir {
    path: PathBuf,
    pub inventory: Inventory,
    /// Held by commands that change the folder.
    lock: Option<File>,
}

impl ClusterDir {
    pub fn exists(path: &Path) -> Result<bool> {
        Ok(!existing([path.join(INVENTORY_FILE)])?.is_empty())
    }

    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            Self::exists(path)?,
            "{} holds no cluster; check --dir, or make one with `keyfall dev up` or `keyfall init`",
            path.display()
        );
        let inventory: Inventory = read_toml(&path.join(INVENTORY_FILE))?;
        ensure!(inventory.format == FORMAT, "a newer release wrote {INVENTORY_FILE}; upgrade");
        let mut names = inventory.nodes.iter().map(|node| &*node.name);
        names.try_for_each(check_name).with_context(|| format!("a node in {INVENTORY_FILE}"))?;
        Ok(Self { path: path.canonicalize()?, inventory, lock: None })
    }

    pub fn open_to_change(path: &Path) -> Result<Self> {
        let lock = lock(&Self::open(path)?.path)?;
        Ok(Self { lock: Some(lock), ..Self::open(path)? })
    }

    /// The inventory is written last, so a folder that a crash left half made can be made again.
    pub fn create(path: &Path, inventory: Inventory) -> Result<Self> {
        Self::create_with(path, inventory, look_up)
    }

    pub(super) fn create_with(
        path: &Path,
        mut inventory: Inventory,
        look_up: impl Fn(&str) -> Vec<SocketAddr> + Sync,
    ) -> Result<Self> {
        inventory.check_founders()?;
        create_private_dir(path)?;
        let lock = lock(path)?;
        ensure!(
            !Self::exists(path)?,
            "{} already holds a cluster; add to it with `keyfall node add`, or give another --dir",
            path.display()
        );
        let token = inventory.admins.add(FIRST_ADMIN).context("a new cluster has no admins")?;
        let cluster = Self { path: path.canonicalize()?, inventory, lock: Some(lock) };
        let authority = Authority::generate()?;
        authority.save(&cluster.authority_path())?;
        authority.trust().save(&cluster.trust_path())?;
        if cluster.inventory.s3_tls {
            cluster.make_s3_authority()?;
        }
        let genesis = cluster.inventory.genesis();
        let nodes = &cluster.inventory.nodes;
        let addresses = Vec::from_iter(nodes.iter().map(|node| node.address(node.peer_port())));
        let found = look_up_all(&addresses, look_up);
        for node in nodes {
            let genesis = (node.kind == NodeKind::KeyVoter).then(|| genesis.clone());
            cluster
                .new_bundle(&authority, node, genesis)?
                .install_with(&cluster.node_dir(&node.name), |address| found[address].clone())?;
        }
        cluster.write_client_config(&cluster.client_config_path(), token)?;
        cluster.save()?;
        Ok(cluster)
    }

    pub fn unlock(&mut self) {
        self.lock = None;
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn authority_path(&self) -> PathBuf {
        self.path.join("ca.key")
    }

    /// The CA that issues. It is the newest that is trusted, unless `pki new-ca` was cut short.
    pub fn newest_authority(&self) -> Result<Authority> {
        let authority = Authority::load(&self.authority_path())?;
        if !Trust::load(&self.trust_path())?.to_pem().ends_with(&authority.trust().to_pem()) {
            return Err(exit::not_safe_yet(format!(
                "ca.key is not the key of the newest CA in {TRUST_FILE}; run `keyfall pki new-ca` again"
            )));
        }
        Ok(authority)
    }

    /// The command that brings a running node its files.
    pub fn delivery(&self) -> String {
        format!(
            "keyfall node token NAME --dir {} | ssh root@HOST \
             'runuser -u keyfall -- keyfall join --dir /etc/keyfall && systemctl reload keyfall'",
            output::quoted_path(&self.path)
        )
    }

    pub fn trust_path(&self) -> PathBuf {
        self.path.join(TRUST_FILE)
    }

    pub fn client_config_path(&self) -> PathBuf {
        self.path.join("admin.toml")
    }

    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.path.join("nodes").join(name)
    }

    pub fn find(&self, name: &str) -> Result<&NodeEntry> {
        self.inventory.find(name).with_context(|| {
            let names = output::list(self.inventory.nodes.iter().take(12).map(|node| &node.name));
            format!("no node is named {name:?}; {INVENTORY_FILE} lists {names}")
        })
    }

    pub fn save(&self) -> Result<()> {
        assert!(self.lock.is_some(), "the folder was opened for reading");
        write_toml(&self.path.join(INVENTORY_FILE), &self.inventory)
    }

    /// The inventory is written last, so an addition that is cut short can be repeated.
    pub fn add(&mut self, new: NewNode) -> Result<NodeEntry> {
        let authority = Authority::load(&self.authority_path())?;
        let node = self.inventory.add(new)?;
        self.new_bundle(&authority, &node, None)?.install(&self.node_dir(&node.name))?;
        self.announce(&node)?;
        self.save()?;
        Ok(node)
    }

    /// Gives the node a certificate for another host. Its ports and its zone stay.
    pub fn move_node(&mut self, name: &str, host: &str) -> Result<NodeEntry> {
        check_host(host)?;
        let node = NodeEntry { host: host.into(), ..self.find(name)?.clone() };
        self.refuse_stolen(&node)?;
        let authority = Authority::load(&self.authority_path())?;
        ensure!(
            self.is_issued_by(&authority, &node)?,
            "the CA is being replaced; run `keyfall pki renew` first"
        );
        let mut others = self.inventory.nodes.iter().filter(|other| other.id != node.id);
        if let Some(other) = others
            .find(|other| other.host == host && other.port.abs_diff(node.port) < PORTS_PER_NODE)
        {
            bail!("{} has those ports on {host}", other.name);
        }
        self.inventory
            .nodes
            .iter_mut()
            .filter(|old| old.id == node.id)
            .for_each(|old| *old = node.clone());
        self.refresh(&node, Some(&authority))?;
        let path = self.node_dir(name).join(CONFIG_FILE);
        write_toml(&path, &bundle::at_address_of(&node, read_toml(&path)?))?;
        self.save()?;
        self.announce(&node)?;
        Ok(node)
    }

    /// Puts a key node's address in the files of those who need it.
    fn announce(&self, node: &NodeEntry) -> Result<()> {
        if node.kind == NodeKind::KeyVoter {
            self.inventory.nodes.iter().try_for_each(|node| self.refresh(node, None))?;
        }
        if !node.is_storage() {
            for path in self.client_configs()? {
                self.write_client_config(&path, read_toml::<ClientConfig>(&path)?.token)?;
            }
        }
        Ok(())
    }

    pub fn is_issued_by(&self, authority: &Authority, node: &NodeEntry) -> Result<bool> {
        let is_its = |pem: &String| Identity::from_pem(pem, authority.trust().clone()).is_ok();
        Ok(self.current_bundle(node)?.identities.iter().all(is_its))
    }

    pub fn write_client_config(&self, path: &Path, token: String) -> Result<()> {
        let endpoints = self.endpoints()?;
        write_toml(path, &ClientConfig { endpoints, ca: TRUST_FILE.into(), token })
    }

    /// A former key node is left out. Its certificate stays valid, so it would be sent admin tokens.
    fn endpoints(&self) -> Result<Vec<String>> {
        let former = super::attestation::former_key_nodes(self)?;
        Ok(self.inventory.key_nodes().filter(|it| !former.contains(&it.id)).map(endpoint).collect())
    }

    /// From every admin config in the folder. A later node may have taken a former one's address.
    pub(super) fn drop_former_endpoints(&self) -> Result<()> {
        let present = self.endpoints()?;
        let mut former = Vec::from_iter(self.inventory.key_nodes().map(endpoint));
        former.retain(|url| !present.contains(url));
        for path in self.client_configs()? {
            let mut config: ClientConfig = read_toml(&path)?;
            if config.endpoints.iter().any(|url| former.contains(url)) {
                // An old config may name none of the nodes that are left.
                config.endpoints.retain(|url| !former.contains(url) && !present.contains(url));
                config.endpoints.extend_from_slice(&present);
                write_toml(&path, &config)?;
            }
        }
        Ok(())
    }

    pub(super) fn client_configs(&self) -> Result<Vec<PathBuf>> {
        let others = self.inventory.admins.names();
        let others = others.map(|name| self.path.join(format!("admin-{name}.toml")));
        Ok(existing([self.client_config_path()].into_iter().chain(others))?)
    }

    /// The node's bundle as it stands: its own certificates, and the cluster's CAs and admins.
    pub fn current_bundle(&self, node: &NodeEntry) -> Result<Bundle> {
        let dir = self.node_dir(&node.name);
        let identities = bundle::roles(node).iter().map(|role| self.identity(node, *role));
        let identities = identities.collect::<Result<_>>()?;
        let genesis = existing([dir.join(GENESIS_FILE)])?.pop();
        let for_s3 = existing([dir.join(IDENTITY_DIR).join(S3_FILE)])?.pop();
        Ok(Bundle {
            s3_certificate: for_s3.as_deref().map(keyfall_disk::read_text).transpose()?,
            ..self.bundle(node, identities, genesis.as_deref().map(read_toml).transpose()?)?
        })
    }

    /// Whether it ran from this folder, and has erased its identity here.
    pub fn has_left(&self, node: &NodeEntry) -> Result<bool> {
        Ok(!existing([self.node_dir(&node.name).join(IDENTITY_DIR).join(LEFT_FILE)])?.is_empty())
    }

    pub fn gets_no_files(&self, node: &NodeEntry) -> Result<bool> {
        Ok(self.has_left(node)? || self.stolen_nodes()?.contains(&node.id))
    }

    fn identity(&self, node: &NodeEntry, role: Role) -> Result<String> {
        ensure!(!self.has_left(node)?, "{} has left the cluster; add a new node", node.name);
        let path = self.node_dir(&node.name).join(IDENTITY_DIR).join(identity_file(role));
        keyfall_disk::read_text(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// For a join token: the same, with identities of its own that name their deadline.
    pub fn bundle_to_join_by(&self, node: &NodeEntry, deadline: Timestamp) -> Result<Bundle> {
        self.refuse_stolen(node)?;
        let (mut bundle, authority) =
            (self.current_bundle(node)?, Authority::load(&self.authority_path())?);
        // Between `pki new-ca` and `pki renew` the nodes do not yet trust the only CA that can issue,
        // and the folder's own identities would admit any host for good.
        bundle.identities = match self.is_issued_by(&authority, node)? {
            true => self.issue(&authority, node, Some(deadline))?,
            false => Vec::new(),
        };
        Ok(bundle)
    }

    /// Brings a node's folder up to date, with new certificates if `authority` is given.
    pub fn refresh(&self, node: &NodeEntry, authority: Option<&Authority>) -> Result<()> {
        if self.gets_no_files(node)? {
            return Ok(());
        }
        let mut bundle = self.current_bundle(node)?;
        if let Some(authority) = authority {
            bundle.identities = self.issue(authority, node, None)?;
            bundle.s3_certificate = self.issue_for_s3(authority, node)?;
        }
        bundle.install(&self.node_dir(&node.name))
    }

    fn hosts_of(&self, node: &NodeEntry) -> Vec<String> {
        let mut hosts = vec![node.host.clone()];
        if node.is_storage() {
            hosts.extend(Authority::with_addresses_as_names(&self.inventory.s3_names()));
        }
        if node.listen(node.port).ip().is_loopback() {
            hosts.push("localhost".into());
        }
        hosts
    }

    fn s3_authority_path(&self) -> PathBuf {
        self.path.join("s3-ca.key")
    }

    /// A folder from an earlier release has none, and its nodes serve S3 with their identities.
    pub fn has_s3_authority(&self) -> Result<bool> {
        Ok(!existing([self.s3_authority_path(), self.path.join("s3-ca.pem")])?.is_empty())
    }

    /// Whether the old CA is still trusted beside `newest`.
    pub(super) fn is_replacing_ca(&self, newest: &Authority) -> Result<bool> {
        Ok(Trust::load(&self.trust_path())?.to_pem() != newest.trust().to_pem())
    }

    pub(super) fn s3_authority(&self) -> Result<Authority> {
        let path = existing([self.s3_authority_path()])?.pop().with_context(|| {
            format!(
                "{} is missing, and storage nodes' S3 certificates come from it; bring it back, or if it \
                 is lost, run `keyfall pki new-s3-ca`",
                self.s3_authority_path().display()
            )
        })?;
        Ok(Authority::load(&path)?)
    }

    pub fn make_s3_authority(&self) -> Result<()> {
        let authority = Authority::generate_for_s3()?;
        authority.save(&self.s3_authority_path())?;
        Ok(authority.trust().save(&self.path.join("s3-ca.pem"))?)
    }

    fn issue_for_s3(&self, authority: &Authority, node: &NodeEntry) -> Result<Option<String>> {
        if !node.is_storage() || !self.has_s3_authority()? {
            return Ok(None);
        }
        self.refuse_to_vouch_for_stolen(authority)?;
        Ok(Some(self.s3_authority()?.issue_for_s3(&self.hosts_of(node), authority)?.to_string()))
    }

    fn new_bundle(
        &self,
        authority: &Authority,
        node: &NodeEntry,
        genesis: Option<Genesis>,
    ) -> Result<Bundle> {
        Ok(Bundle {
            s3_certificate: self.issue_for_s3(authority, node)?,
            ..self.bundle(node, self.issue(authority, node, None)?, genesis)?
        })
    }

    fn issue(
        &self,
        authority: &Authority,
        node: &NodeEntry,
        join_by: Option<Timestamp>,
    ) -> Result<Vec<String>> {
        let hosts = self.hosts_of(node);
        let quorum = Quorum { signers: self.signers()?, votes: node.kind == NodeKind::KeyVoter };
        let cosigns = !node.is_storage();
        let terms = Terms { quorum: cosigns.then_some(quorum), join_by };
        let issue =
            |role| Ok(authority.issue_with(node.id, role, &hosts, terms)?.secret_pem().into());
        bundle::roles(node).iter().copied().map(issue).collect()
    }

    pub fn set_signers(&self, signers: usize) -> Result<()> {
        write_toml(&self.path.join(SIGNERS_FILE), &Signers { signers })
    }

    /// A majority of the voters, as `pki renew` last counted them. Until then the list must do. It
    /// keeps those that have left, so later ones count as replacements once there are three.
    pub fn signers(&self) -> Result<usize> {
        let counted = self.path.join(SIGNERS_FILE);
        if counted.try_exists()? {
            return Ok(read_toml::<Signers>(&counted)?.signers);
        }
        let voters: Vec<_> = self.inventory.of_kind(NodeKind::KeyVoter).collect();
        let genesis = voters.iter().map(|node| self.node_dir(&node.name).join(GENESIS_FILE));
        let founders = match existing(genesis)?.into_iter().next() {
            Some(path) => {
                let nodes = read_toml::<Genesis>(&path)?.nodes;
                nodes.iter().filter(|node| node.kind == NodeKind::KeyVoter).count()
            }
            None => voters.len(),
        };
        Ok(voters.len().min(founders.max(3)) / 2 + 1)
    }

    fn bundle(
        &self,
        node: &NodeEntry,
        identities: Vec<String>,
        genesis: Option<Genesis>,
    ) -> Result<Bundle> {
        Ok(Bundle {
            config: bundle::node_config(&self.inventory, node, genesis.is_some()),
            trust: Trust::load(&self.trust_path())?.to_pem(),
            former_trust: String::new(),
            identities,
            admins: (!node.is_storage()).then(|| self.inventory.admins.clone()),
            s3_certificate: None,
            genesis,
        })
    }
}

fn endpoint(node: &NodeEntry) -> String {
    format!("https://{}", node.admin_address())
}

fn lock(dir: &Path) -> Result<File> {
    let locked = File::create(dir.join(LOCK_FILE)).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot write in {}", dir.display()))
}
