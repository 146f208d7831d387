//! A node's config file. Relative paths in it start from the file's own folder.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keyfall_admin::AdminConfig;
use keyfall_keys::{Kms, PublicKey};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::{MOST_DISKS, NodeKind, disk_name};
use keyfall_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    pub kind: NodeKind,
    /// The failure domain.
    pub zone: String,
    /// Where this node listens for other nodes.
    pub listen: SocketAddr,
    /// `host:port` at which other nodes reach it.
    pub advertise: String,
    pub data_dir: PathBuf,
    /// A storage node's further disks, by their numbers. `data_dir` is disk 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub disks: BTreeMap<u8, PathBuf>,
    /// Keeps copies off `data_dir`, so that the catalog has that disk to itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub catalog_only: bool,
    /// Holds `ca.pem`, `node.pem` and, on a storage node, `custodian.pem`.
    pub identity_dir: PathBuf,
    /// Key nodes only.
    pub root_key: Option<PathBuf>,
    /// The file that describes the cluster's founding. Only its first voters have one.
    pub genesis: Option<PathBuf>,
    pub admin: AdminConfig,
    /// Storage nodes only.
    pub s3: Option<S3Config>,
    /// Key nodes only: what wraps the root key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kms: Option<Kms>,
    /// Voters only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<BackupConfig>,
    /// Voting key nodes to ask first. They name the rest of the cluster.
    pub key_nodes: Vec<KeyNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupConfig {
    /// The voter keeps its backup in here, in a folder with its own name.
    pub dir: PathBuf,
    pub public_key: PublicKey,
    /// Lets a new backup be on a file system that may keep an erased key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_copy_on_write: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyNode {
    pub id: NodeId,
    pub address: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    pub listen: SocketAddr,
    /// HTTPS, under the node's own certificate unless `certificate` is set.
    #[serde(default = "yes")]
    pub tls: bool,
    /// One PEM file with a certificate chain and its private key.
    pub certificate: Option<PathBuf>,
    /// Serves `BUCKET.domain` as well as path-style requests.
    pub domain: Option<String>,
    #[serde(default = "S3Config::default_region")]
    pub region: String,
    /// The length of a day in the lifecycle rules that are set through this node. Only tests shorten it.
    #[serde(
        default = "S3Config::whole_day",
        with = "keyfall_types::duration",
        skip_serializing_if = "is_whole_day"
    )]
    pub lifecycle_day: Duration,
    #[serde(default)]
    pub limits: keyfall_gateway::Limits,
    /// The access log believes the `X-Forwarded-For` of these alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<keyfall_gateway::AddressRange>,
    /// Each connection from these must begin with a PROXY header, and the access log believes it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxy_protocol_from: Vec<keyfall_gateway::AddressRange>,
}

impl S3Config {
    pub fn default_region() -> String {
        "us-east-1".into()
    }

    /// The names of those that only an operator sets, and that all nodes should have alike.
    pub(crate) fn added_settings(&self) -> std::collections::BTreeSet<String> {
        let settings = [
            ("certificate", self.certificate.is_some()),
            ("proxy_protocol_from", !self.proxy_protocol_from.is_empty()),
            ("trusted_proxies", !self.trusted_proxies.is_empty()),
        ];
        settings.into_iter().filter(|(_, is_set)| *is_set).map(|(name, _)| name.into()).collect()
    }

    pub fn whole_day() -> Duration {
        Duration::from_hours(24)
    }
}

fn is_whole_day(day: &Duration) -> bool {
    *day == S3Config::whole_day()
}

const fn yes() -> bool {
    true
}

impl NodeConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        let file = std::path::absolute(path)?;
        config.paths().for_each(|path| *path = file.with_file_name("").join(&path));
        config.check().with_context(|| path.display().to_string())?;
        Ok(config)
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let certificate = self.s3.as_mut().and_then(|s3| s3.certificate.as_mut());
        let optional = [&mut self.root_key, &mut self.genesis, &mut self.admin.tokens];
        let optional = optional.into_iter().flatten().chain(certificate);
        let optional = optional.chain(self.kms.as_mut().map(|kms| &mut kms.dir));
        let optional = optional.chain(self.backup.as_mut().map(|backup| &mut backup.dir));
        let dirs = [&mut self.data_dir, &mut self.identity_dir].into_iter();
        dirs.chain(self.disks.values_mut()).chain(optional)
    }

    fn check(&self) -> Result<()> {
        if self.kind == NodeKind::Storage {
            ensure!(self.s3.is_some(), "a storage node needs an [s3] table with `listen`");
            ensure!(self.root_key.is_none(), "a storage node must have no `root_key`; remove it");
            ensure!(self.kms.is_none(), "a storage node has no root key; remove the [kms] table");
        } else {
            ensure!(self.s3.is_none(), "a key node serves no S3; remove the [s3] table");
            ensure!(self.root_key.is_some(), "a key node needs `root_key`, the path of that file");
            ensure!(self.admin.tokens.is_some(), "a key node needs `tokens` in its [admin] table");
            ensure!(
                self.kms.as_ref().is_none_or(Kms::is_complete),
                "the [kms] table needs the programs `wrap` and `unwrap`, or else `leave = true`"
            );
        }
        ensure!(
            self.backup.is_none() || self.kind == NodeKind::KeyVoter,
            "only a voting key node can keep a backup; remove the [backup] table"
        );
        ensure!(!self.key_nodes.is_empty(), "`key_nodes` is empty; list the voting key nodes");
        for address in self.key_nodes.iter().map(|node| &node.address).chain([&self.advertise]) {
            let port = address.rsplit_once(':').map(|(_, port)| port.parse::<u16>());
            ensure!(matches!(port, Some(Ok(_))), "the address {address:?} should be host:port");
        }
        self.check_disks()?;
        // A copy of the data directory must not carry the means to open it.
        for secret in self.root_key.iter().chain([&self.identity_dir]) {
            ensure!(
                !secret.starts_with(&self.data_dir),
                "{} is inside `data_dir`; keep identities and the root key outside it",
                secret.display()
            );
        }
        Ok(())
    }

    fn check_disks(&self) -> Result<()> {
        if self.disks.is_empty() {
            ensure!(!self.catalog_only, "`catalog_only` needs other disks; list them in [disks]");
            return Ok(());
        }
        ensure!(
            self.kind == NodeKind::Storage,
            "a key node has one disk; remove the [disks] table"
        );
        let mut taken = vec![&self.data_dir, &self.identity_dir];
        for (number, dir) in &self.disks {
            let highest = MOST_DISKS - 1;
            ensure!(
                (1..=highest).contains(number),
                "number the [disks] from 1 to {highest}; `data_dir` is disk 0"
            );
            if let Some(other) = taken.iter().find(|it| it.starts_with(dir) || dir.starts_with(it))
            {
                let (dir, other) = (dir.display(), other.display());
                anyhow::bail!(
                    "disk {number}, {dir}, overlaps {other}; give it a folder of its own"
                );
            }
            taken.push(dir);
        }
        Ok(())
    }

    /// What one disk goes by. Disk 0 keeps the node's name, which its superblocks may have had from before.
    #[must_use]
    pub fn of_disk(&self, number: u8) -> Self {
        let Some(dir) = self.disks.get(&number) else { return self.clone() };
        let (name, data_dir) = (disk_name(&self.name, number), dir.clone());
        Self { name, data_dir, catalog_only: false, ..self.clone() }
    }

    pub fn load_genesis(&self) -> Result<Option<Genesis>> {
        self.genesis.as_deref().map(read_toml).transpose()
    }
}

/// Reads a TOML file. An error names the file, the line and the field, but never quotes a line,
/// which could hold a token.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text =
        keyfall_disk::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let line = before.matches('\n').count() + 1;
        anyhow::anyhow!("{}, line {line}: {}", path.display(), error.message().trim_end())
    })
}
