//! A machine that lists its commands, and reaches the disk only when told to.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::Disk;
use keyfall_raft::{Applied, Entry, Factory, Founding, GroupKey, Host, Machine, SnapshotStream};
use keyfall_types::NodeId;
use parking_lot::Mutex;

/// Makes the group with the next key.
pub const SPLIT: &[u8] = b"split";

pub struct Journals {
    disk: Arc<dyn Disk>,
    pub host: Mutex<Option<Host>>,
    pub opened: Mutex<std::collections::BTreeMap<GroupKey, Arc<Journal>>>,
    /// As a key node does, until control has confirmed its disk.
    pub makes_no_replica: AtomicBool,
    me: Weak<Self>,
}

impl Journals {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        let (host, opened, makes_no_replica) = Default::default();
        Arc::new_cyclic(|me| Self { disk, host, opened, makes_no_replica, me: me.clone() })
    }

    /// Opens the group's machine, giving it a founder's state if it has none.
    pub async fn found(&self, founding: Founding) {
        let Some(host) = self.host.lock().clone() else { return };
        let running =
            host.group(founding.group).and(self.opened.lock().get(&founding.group).cloned());
        let journal = running.unwrap_or_else(|| self.load(founding.group));
        if journal.applied().is_empty() {
            *journal.parent.lock() = founding.parent;
            *journal.state.lock() = (Applied::founded(&founding.members), vec!["first".into()]);
        }
        if journal.make_durable().await.is_ok() {
            _ = host.create(founding, journal).await;
        }
    }

    fn load(&self, group: GroupKey) -> Arc<Journal> {
        let name = format!("journal-{group}");
        let state = self.disk.read_file(&name).ok().flatten();
        let state = state.map(|bytes| postcard::from_bytes(&bytes).unwrap());
        let state = Mutex::new(state.unwrap_or_default());
        let journal = Arc::new(Journal {
            group,
            name,
            state,
            owner: self.me.clone(),
            parent: Mutex::default(),
            delay: Mutex::default(),
            applies: AtomicU64::new(0),
        });
        self.opened.lock().insert(group, journal.clone());
        journal
    }
}

#[async_trait]
impl Factory for Journals {
    async fn open(&self, group: GroupKey) -> io::Result<Arc<dyn Machine>> {
        Ok(self.load(group))
    }

    fn admits(&self, _: GroupKey) -> bool {
        !self.makes_no_replica.load(Ordering::Relaxed)
    }
}

pub struct Journal {
    group: GroupKey,
    name: String,
    state: Mutex<(Applied, Vec<Bytes>)>,
    owner: Weak<Journals>,
    pub parent: Mutex<Option<(GroupKey, u64)>>,
    pub applies: AtomicU64,
    /// Each apply takes this long.
    pub delay: Mutex<Duration>,
}

impl Journal {
    pub fn commands(&self) -> Vec<Bytes> {
        self.state.lock().1.clone()
    }
}

#[async_trait]
impl Machine for Journal {
    fn applied(&self) -> Applied {
        self.state.lock().0.clone()
    }

    /// Replies with each command's place in the list.
    async fn apply(&self, entries: Vec<Entry>, applied: Applied) -> io::Result<Vec<Bytes>> {
        for split in entries.iter().filter(|entry| entry.command == SPLIT) {
            let (group, parent) = (GroupKey(self.group.0 + 1), Some((self.group, split.index)));
            let members = applied.voters();
            if let Some(owner) = self.owner.upgrade() {
                owner.found(Founding { group, members, first_leader: NodeId(1), parent }).await;
            }
        }
        let delay = *self.delay.lock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        self.applies.fetch_add(1, Ordering::Relaxed);
        let mut state = self.state.lock();
        state.0 = applied;
        let reply = |entry: Entry| {
            state.1.push(entry.command);
            Bytes::from((state.1.len() - 1).to_string())
        };
        Ok(entries.into_iter().map(reply).collect())
    }

    async fn make_durable(&self) -> io::Result<()> {
        let owner = self.owner.upgrade().ok_or_else(|| io::Error::other("crashed"))?;
        owner
            .disk
            .replace_file(&self.name, &postcard::to_stdvec(&*self.state.lock()).unwrap())
            .map_err(keyfall_raft::NoSpace::if_full)
    }

    async fn snapshot(&self) -> io::Result<SnapshotStream> {
        Ok(stream::iter(self.commands()).map(Ok).boxed())
    }

    async fn install(&self, applied: Applied, pieces: SnapshotStream) -> io::Result<()> {
        let commands = pieces.try_collect().await?;
        *self.state.lock() = (applied, commands);
        self.make_durable().await
    }

    async fn erase(&self) -> io::Result<()> {
        *self.state.lock() = Default::default();
        self.make_durable().await
    }

    fn parent(&self) -> Option<(GroupKey, u64)> {
        *self.parent.lock()
    }

    fn has_uncommitted_child(&self) -> bool {
        let child = GroupKey(self.group.0 + 1);
        let child = self.owner.upgrade().and_then(|owner| owner.opened.lock().get(&child).cloned());
        child.is_some_and(|child| child.applied().is_founding())
    }
}
