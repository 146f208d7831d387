//! The list of a cluster's nodes, from which their config files are made.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

use anyhow::Result;
use bytesize::ByteSize;
use keyfall_admin::Admins;
use keyfall_proto::settings::{Founder, Genesis, Settings};
use keyfall_proto::view::{Code, MOST_DISKS, NodeKind, disk_name};
use keyfall_types::NodeId;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::exit::usage;

pub const FORMAT: u32 = 1;
/// S3, calls between nodes and the admin listener, in that order.
pub const PORTS_PER_NODE: u16 = 3;
const DEFAULT_PORT: u16 = 9000;
/// Above those that are counted, and below those of further disks.
const HASHED_IDS: Range<u32> = 100_000..900_000;
const DEFAULT_DATA_DIR: &str = "/var/lib/keyfall/{name}";
const MAX_NAME_BYTES: usize = 63;

/// The content of `cluster.toml`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    pub format: u32,
    pub s3_tls: bool,
    /// Names besides their own under which storage nodes serve S3, such as a load balancer's.
    #[serde(default)]
    pub s3_hosts: Vec<String>,
    /// The `s3.domain` of new nodes. One without it would take the start of a key for the bucket.
    #[serde(default)]
    pub s3_domain: Option<String>,
    /// What `init` was given, and `node add` uses unless it is told otherwise.
    #[serde(default)]
    pub placement: Placement,
    pub settings: Settings,
    pub admins: Admins,
    /// Only grows, since ids are never reused.
    pub nodes: Vec<NodeEntry>,
    /// The nodes that the cluster has named, which an older copy of the folder may lack.
    #[serde(skip)]
    pub taken: Vec<(NodeId, String)>,
    /// A new node's id comes from its name and host, since another copy of the folder may have given
    /// the next number away.
    #[serde(skip)]
    pub hashes_ids: bool,
}

#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// Each host uses this port for S3, the next between nodes, and the one after for admin
    /// [default: as given to `init`, or 9000]
    #[arg(long)]
    pub port: Option<u16>,
    /// Where nodes keep data, absolute or from their config's folder; {name} is the node's name
    /// [default: as given to `init`, or /var/lib/keyfall/{name}]
    #[arg(long, value_name = "PATH")]
    pub data_dir: Option<String>,
    /// A folder on a further disk of each storage node, as for --data-dir. Repeat it for each disk
    /// [default: as given to `init`]
    #[arg(long = "disk", value_name = "PATH")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub id: NodeId,
    pub name: String,
    pub kind: NodeKind,
    pub zone: String,
    pub host: String,
    /// The first of its ports.
    pub port: u16,
    pub data_dir: String,
    /// Its further disks, as its first config has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<String>,
}

impl NodeEntry {
    pub fn founder(&self) -> Founder {
        Founder {
            id: self.id,
            name: self.name.clone(),
            kind: self.kind,
            address: self.address(self.peer_port()),
            zone: self.zone.clone(),
        }
    }

    pub fn further_disks(&self) -> impl Iterator<Item = (u8, &String)> {
        (1..MOST_DISKS).zip(&self.disks)
    }

    pub fn is_storage(&self) -> bool {
        self.kind == NodeKind::Storage
    }

    pub fn ports(&self) -> impl Iterator<Item = u16> {
        self.port + u16::from(!self.is_storage())..=self.admin_port()
    }

    pub fn peer_port(&self) -> u16 {
        self.port + 1
    }

    pub fn admin_port(&self) -> u16 {
        self.port + 2
    }

    pub fn address(&self, port: u16) -> String {
        match self.host.parse::<IpAddr>() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    pub fn admin_address(&self) -> String {
        self.address(self.admin_port())
    }

    /// A node on loopback stays there. Others listen on every interface.
    pub fn listen(&self, port: u16) -> SocketAddr {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, port)
    }
}

/// What an operator says about a new node. The rest has defaults.
#[derive(Clone)]
pub struct NewNode {
    pub kind: NodeKind,
    pub host: String,
    pub name: Option<String>,
    pub zone: Option<String>,
    /// It gets the first ports from `port` upward that no other node on its host has.
    pub placement: Placement,
}

impl Inventory {
    /// What storage nodes' certificates name besides their hosts.
    pub fn s3_names(&self) -> Vec<String> {
        let domain = self.s3_domain.iter().map(|domain| domain.trim_end_matches('.'));
        let of_domain = domain.flat_map(|domain| [domain.to_owned(), format!("*.{domain}")]);
        let further = of_domain.filter(|name| !self.s3_hosts.contains(name));
        self.s3_hosts.iter().cloned().chain(further).collect()
    }

    pub fn new(settings: Settings, s3_tls: bool) -> Self {
        let (s3_hosts, s3_domain, placement, admins, nodes, taken) = Default::default();
        let (format, hashes_ids) = (FORMAT, false);
        Self {
            format,
            s3_tls,
            s3_hosts,
            s3_domain,
            placement,
            settings,
            admins,
            nodes,
            taken,
            hashes_ids,
        }
    }

    fn ids_and_names(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let listed = self.nodes.iter().map(|node| (node.id, &*node.name));
        listed.chain(self.taken.iter().map(|(id, name)| (*id, &**name)))
    }

    pub fn of_kind(&self, kind: NodeKind) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(move |node| node.kind == kind)
    }

    pub fn key_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.of_kind(NodeKind::KeyVoter).chain(self.of_kind(NodeKind::KeyLearner))
    }

    pub fn find(&self, name: &str) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn s3_url(&self, node: &NodeEntry) -> Option<String> {
        let scheme = if self.s3_tls { "https" } else { "http" };
        node.is_storage().then(|| format!("{scheme}://{}", node.address(node.port)))
    }

    pub fn add(&mut self, new: NewNode) -> Result<NodeEntry> {
        check_host(&new.host)?;
        let name = new.name.unwrap_or_else(|| self.unused_name(new.kind));
        check_name(&name)?;
        if self.ids_and_names().any(|(_, taken)| taken == name) {
            return Err(usage(format!("the cluster already has a node named {name}")));
        }
        if new.zone.as_deref() == Some("") {
            return Err(usage(format!(
                "the zone of {name} is empty; name one, or leave out the @"
            )));
        }
        let neighbours = || self.nodes.iter().filter(|node| node.host == new.host);
        let data_dir = new.placement.data_dir.as_ref().or(self.placement.data_dir.as_ref());
        let data_dir = data_dir.map_or(DEFAULT_DATA_DIR, String::as_str).replace("{name}", &name);
        let given = [&new.placement.disks, &self.placement.disks];
        let disks = given.into_iter().find(|it| !it.is_empty() && new.kind == NodeKind::Storage);
        let disks =
            Vec::from_iter(disks.into_iter().flatten().map(|it| it.replace("{name}", &name)));
        if disks.len() >= MOST_DISKS.into() {
            return Err(usage(format!("a node can have {MOST_DISKS} disks at most")));
        }
        let dirs = Vec::from_iter([&data_dir].into_iter().chain(&disks));
        for (nth, dir) in dirs.iter().enumerate() {
            if dirs[..nth].contains(dir) {
                return Err(usage(format!("{dir} is given twice; name each disk once")));
            }
            let has_it = |node: &NodeEntry| node.data_dir == **dir || node.disks.contains(dir);
            if dir.starts_with('/') && neighbours().any(has_it) {
                let option = if nth == 0 { "--data-dir" } else { "--disk" };
                return Err(usage(format!(
                    "two nodes on {} would share {dir}; put {{name}} in {option}",
                    new.host
                )));
            }
        }
        let after = neighbours().map(|node| node.admin_port().saturating_add(1)).max();
        let lowest_port = new.placement.port.or(self.placement.port).unwrap_or(DEFAULT_PORT);
        let port = after.unwrap_or(0).max(lowest_port);
        if port == 0 || port.checked_add(PORTS_PER_NODE).is_none() {
            return Err(usage("each node needs three ports from 1 to 65534; give another --port"));
        }
        let entry = NodeEntry {
            id: self.unused_id(&name, &new.host),
            kind: new.kind,
            zone: new.zone.unwrap_or_else(|| name.clone()),
            host: new.host,
            port,
            data_dir,
            disks,
            name,
        };
        self.nodes.push(entry.clone());
        Ok(entry)
    }

    /// A hashed id is the same each time, so an addition that was cut short can be repeated.
    fn unused_id(&self, name: &str, host: &str) -> NodeId {
        let taken = BTreeSet::from_iter(self.ids_and_names().map(|(id, _)| id));
        let first = if self.hashes_ids {
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((name, host));
            HASHED_IDS.start + (hash % HASHED_IDS.len() as u64) as u32
        } else {
            taken.range(..NodeId(HASHED_IDS.start)).next_back().map_or(1, |last| last.0 + 1)
        };
        (first..u32::MAX).map(NodeId).find(|id| !taken.contains(id)).expect("few ids are taken")
    }

    fn unused_name(&self, kind: NodeKind) -> String {
        let stem = if kind == NodeKind::Storage { "storage" } else { "key" };
        let numbers = self.ids_and_names().filter_map(|(_, name)| {
            name.strip_prefix(stem)?.strip_prefix('-')?.parse::<u32>().ok()
        });
        format!("{stem}-{}", u64::from(numbers.max().unwrap_or(0)) + 1)
    }

    /// Refuses a cluster that could not keep its promises.
    pub fn check_founders(&self) -> Result<()> {
        let voters = self.of_kind(NodeKind::KeyVoter).count();
        if !matches!(voters, 3 | 5) {
            return Err(usage(format!("a cluster needs 3 or 5 voting key nodes, not {voters}")));
        }
        let zones: std::collections::BTreeSet<_> =
            self.of_kind(NodeKind::Storage).map(|node| &node.zone).collect();
        let seats = Code::Copies.seats();
        if zones.len() < seats {
            return Err(usage(format!(
                "a cluster needs storage nodes in at least {seats} failure domains, not {}; \
                 add nodes, or give them different zones",
                zones.len()
            )));
        }
        keyfall_control::state::check_genesis(&self.genesis()).map_err(|why| usage(why.to_string()))
    }

    pub fn genesis(&self) -> Genesis {
        let disks = self.nodes.iter().flat_map(|node| {
            node.further_disks().map(move |(number, _)| Founder {
                id: node.id.node().disk(number).member(),
                name: disk_name(&node.name, number),
                ..node.founder()
            })
        });
        let nodes = self.nodes.iter().map(NodeEntry::founder).chain(disks).collect();
        Genesis { settings: self.settings.clone(), nodes }
    }
}

pub fn check_host(host: &str) -> Result<()> {
    let refusal = |_| usage(format!("{host:?} is not a host name or an IP address"));
    ServerName::try_from(host).map(drop).map_err(refusal)
}

/// Names become folder names and appear in commands, so they are kept plain.
pub fn check_name(name: &str) -> Result<()> {
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
    if plain && name.starts_with(char::is_alphanumeric) && name.len() <= MAX_NAME_BYTES {
        return Ok(());
    }
    Err(usage(format!(
        "{name:?} cannot be a name; use up to {MAX_NAME_BYTES} letters, digits and - _ . @, \
         starting with a letter or digit"
    )))
}

/// Reads pairs such as `evict_after=30m`.
pub fn parse_settings<T: DeserializeOwned>(pairs: &[String]) -> Result<T> {
    let mut table = toml::Table::new();
    for pair in pairs {
        let (name, value) = (pair.split_once('=')).ok_or_else(|| {
            usage(format!("the setting {pair:?} should look like evict_after=30m"))
        })?;
        let (name, text) = (name.trim().replace('-', "_"), value.trim());
        let value = match text.parse() {
            Ok(value) => value,
            Err(_) if name.ends_with("_bytes") => {
                let bytes = text.parse::<ByteSize>().ok().and_then(|it| i64::try_from(it.0).ok());
                bytes.ok_or_else(|| usage(format!("`{name}` takes a size, such as 100GiB")))?.into()
            }
            Err(_) => toml::Value::from(text),
        };
        table.insert(name, value);
    }
    table
        .try_into()
        .map_err(|cause| usage(format!("in the settings: {}", cause.to_string().trim_end())))
}

/// The default settings, with each `name=value` of `overrides` applied.
pub fn settings_with(overrides: &[String]) -> Result<Settings> {
    let settings: Settings = parse_settings(overrides)?;
    settings.check().map_err(|why| usage(format!("--set: {why}")))?;
    Ok(settings)
}
