//! A node from its start until control has registered it.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Queue};
use keyfall_net::Net;
use keyfall_proto::control::ControlError;
use keyfall_proto::lease::{DiskMark, Register, Registered};
use keyfall_proto::view::NodeKind;
use keyfall_types::{FormatVersion, Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::leader::LeaderFinder;
use crate::mark_file::{MarkFile, read_disk_mark};
use crate::member::{CALL_PATIENCE, Member, Shared};
use crate::voters::{KnownVoters, keep_asking_for_voters};

#[derive(Clone)]
pub struct MemberConfig {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    pub name: String,
    pub kind: NodeKind,
    /// `host:port` at which other nodes reach this one.
    pub address: String,
    pub zone: String,
    /// Some of the voting key nodes, with their addresses. The view names the rest.
    pub key_nodes: Vec<(NodeId, String)>,
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("cannot use the data directory: {0}")]
    Disk(#[from] io::Error),
    #[error("cannot join the cluster: {0}")]
    Refused(String),
}

/// A voting key node needs these steps apart, since control must run on it before it can register.
pub struct Applicant {
    config: MemberConfig,
    mark: Option<DiskMark>,
    voters: KnownVoters,
    finder: Arc<LeaderFinder>,
}

impl Applicant {
    /// Reads what the disk remembers. Waits for no other node.
    pub async fn new(net: Net, config: MemberConfig) -> Result<Self, JoinError> {
        let (disk, configured) = (config.disk.clone(), config.key_nodes.clone());
        let read = move || (read_disk_mark(&*disk), KnownVoters::recall(&*disk, &configured));
        let (mark, voters) = config.disk.run(Queue::Reads, read).await;
        if voters.0.is_empty() {
            return Err(JoinError::Refused("the configuration lists no key node".into()));
        }
        voters.0.iter().for_each(|(id, address)| net.set_address(*id, address));
        let finder = Arc::new(LeaderFinder::new(net, voters.0.keys().copied().collect()));
        Ok(Self { config, mark: mark?, voters, finder })
    }

    /// `None` unless this disk has been part of a running cluster.
    pub fn mark(&self) -> Option<DiskMark> {
        self.mark
    }

    /// Makes this start, or the next if this one fails, a new incarnation.
    pub async fn distrust_disk(&mut self) -> io::Result<()> {
        if let Some(mark) = self.mark {
            let file = MarkFile::open(&self.config.disk, self.mark, mark).await?;
            self.mark = Some(self.config.disk.run(Queue::Writes, move || file.distrust()).await?);
        }
        Ok(())
    }

    /// Registers this start, waiting for control as long as it takes. Returns with a view, but
    /// before any lease.
    pub async fn join(&self) -> Result<Member, JoinError> {
        let registered = tokio::select! {
            biased;
            registered = self.register() => registered?,
            never = keep_asking_for_voters(&self.finder) => never,
        };
        let (disk, incarnation) = (self.config.disk.clone(), registered.disk.incarnation);
        if incarnation != self.mark.map_or(Incarnation::FIRST, |mark| mark.incarnation) {
            tracing::warn!(%incarnation, "the disk is empty, old or damaged; it will be refilled");
        }
        let member = Member::from_shared(Shared {
            stopped_cleanly: registered.stopped_cleanly,
            finder: Some(self.finder.clone()),
            control_clock: Mutex::new(Some((registered.time, Instant::now()))),
            mark: Some(MarkFile::open(&disk, self.mark, registered.disk).await?),
            ..Shared::new(self.finder.net().me(), incarnation, registered.start)
        });
        member.spawn(|shared| async move { shared.follow_view(registered.revision).await });
        member.shared.want(registered.revision);
        _ = member.watch().wait_for(|view| view.revision >= registered.revision).await;
        member.spawn(|shared| self.voters.clone().remember(disk, shared.views.subscribe()));
        Ok(member)
    }

    async fn register(&self) -> Result<Registered, JoinError> {
        let MemberConfig { name, kind, address, zone, .. } = self.config.clone();
        let (nonce, reads) = (rand::random(), FormatVersion::NEWEST);
        let request = Register { nonce, name, kind, address, zone, disk: self.mark, reads };
        loop {
            match self.finder.call(request.clone(), CALL_PATIENCE).await {
                Ok(registered) => return Ok(registered),
                Err(ControlError::Unavailable(why)) => {
                    tracing::warn!(why, "waiting for the key nodes");
                }
                Err(error) => return Err(JoinError::Refused(error.to_string())),
            }
        }
    }
}
