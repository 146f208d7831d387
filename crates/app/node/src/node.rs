//! A node of either kind, on whatever its host gives it. It opens no file or socket by itself.

use std::io;
use std::pin::Pin;
use std::sync::Arc;

use anyhow::Result;
use futures::future::BoxFuture;
use keyfall_control::Control;
use keyfall_disk::{Disk, Queue};
use keyfall_keys::RootKeyFile;
use keyfall_member::{Disks, Member, MemberConfig, Volumes};
use keyfall_net::Net;
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::NodeKind;

use crate::NodeConfig;
use crate::key::KeyParts;
use crate::storage::{DiskParts, StorageParts};

/// It may hang or fail, and a node that has left must erase its keys all the same.
pub type RootKeyLookup = Pin<Box<dyn Future<Output = io::Result<RootKeyFile>> + Send + Sync>>;

/// What the paths in a config lead to: real files in the server, memory in the simulation.
pub struct Host {
    /// The data directory.
    pub data: Arc<dyn Disk>,
    /// For the restart proof: a folder that outlives the process, but not the machine's boot.
    pub memory: Option<Arc<dyn Disk>>,
    /// Where the gateway cuts a body.
    pub chunk_bytes: usize,
    /// Founding voters only.
    pub genesis: Option<Genesis>,
    /// Key nodes only.
    pub root_key: Option<RootKeyLookup>,
    /// For a key node that leaves.
    pub note_roots: keyfall_keys::NoteRoots,
    /// A storage node's folder of segments. It has threads of its own, so no log waits for it.
    pub segments: Option<Arc<dyn Disk>>,
    /// The second identity of a storage node.
    pub custodian: Option<Net>,
    /// If the node has several. Each is started by itself, with its own folder as the data directory.
    pub disks: Option<Arc<Disks>>,
    /// Is shown a voter's replica as it opens. That may lead control long before the start ends.
    pub on_control: Box<dyn FnOnce(&Control) + Send + Sync>,
}

pub enum Node {
    Storage(StorageParts),
    FurtherDisk(DiskParts),
    Key(KeyParts),
}

impl Node {
    /// Waits for a majority of the key nodes, however long that takes.
    pub fn start(config: &NodeConfig, host: Host, net: Net) -> BoxFuture<'_, Result<Self>> {
        Box::pin(Self::start_parts(config, host, net))
    }

    async fn start_parts(config: &NodeConfig, host: Host, net: Net) -> Result<Self> {
        let (data_dir, name, kind) = (host.data.clone(), config.name.clone(), config.kind);
        let volumes = host.data.run(Queue::Writes, move || Volumes::open(data_dir, &name, kind));
        let member = MemberConfig {
            disk: host.data.clone(),
            volumes: volumes.await?,
            name: config.name.clone(),
            kind: config.kind,
            address: config.advertise.clone(),
            zone: config.zone.clone(),
            key_nodes: config.key_nodes.iter().map(|at| (at.id, at.address.clone())).collect(),
        };
        Ok(match config.kind {
            NodeKind::Storage if net.me().is_further_disk() => {
                Self::FurtherDisk(DiskParts::start(member, host, net).await?)
            }
            NodeKind::Storage => {
                Self::Storage(StorageParts::start(config, member, host, net).await?)
            }
            NodeKind::KeyVoter | NodeKind::KeyLearner => {
                Self::Key(KeyParts::start(member, host, net).await?)
            }
        })
    }

    pub fn member(&self) -> &Member {
        match self {
            Self::Storage(parts) => &parts.member,
            Self::FurtherDisk(parts) => &parts.member,
            Self::Key(parts) => &parts.member,
        }
    }

    pub fn storage(&self) -> Option<&StorageParts> {
        if let Self::Storage(parts) = self { Some(parts) } else { None }
    }

    /// Voters only.
    pub fn control(&self) -> Option<&Control> {
        if let Self::Key(parts) = self { parts.control.as_ref() } else { None }
    }

    /// Resolves, with the cause, once this process can acknowledge nothing more.
    pub async fn must_restart(&self) -> String {
        let failed = async {
            match (self.storage(), self.control()) {
                (Some(parts), _) => parts.ranges.failed().await,
                (_, Some(control)) => control.failed().await,
                _ => std::future::pending().await,
            }
        };
        tokio::select! {
            () = self.member().superseded() => "this start of the node is no longer valid".into(),
            cause = failed => cause,
        }
    }

    /// Syncs everything, and has control record the clean stop.
    pub fn stop(&self) -> BoxFuture<'_, ()> {
        match self {
            Self::Storage(parts) => Box::pin(parts.stop()),
            Self::FurtherDisk(parts) => Box::pin(parts.stop()),
            Self::Key(parts) => Box::pin(parts.stop()),
        }
    }
}
