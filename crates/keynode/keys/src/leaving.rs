//! A key node that has left the cluster erases its keys and its root key.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::Disk;
use keyfall_member::Volumes;
use keyfall_net::{Net, RpcError};
use keyfall_proto::control::ControlError;
use keyfall_proto::keys::{MayHaveForgottenKeys, MustEraseKeys};
use keyfall_proto::lease::DiskMark;
use keyfall_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::files::{KeyFiles, RootId};
use crate::handover::{list_spare_keys, offer_keys};
use crate::leftovers::Leftovers;
use crate::ring::KeyRing;
use crate::root::RootKeyFile;
use crate::roster::{KeyName, Roster};
use crate::tending::STALL;

const QUESTION: MustEraseKeys = MustEraseKeys { has_erased: false, disk: None };
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// For a leader to be found. A node that is told to wait waits for as long as that lasts.
const TRIES: usize = 10;
/// Few starts take this long.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(5);

/// The node has left, and has erased its key files.
#[derive(Debug)]
pub struct Erased {
    /// It may be gone, or on a volume that hangs or is only for reading.
    pub root_key: io::Result<()>,
    /// If it may have had another folder of keys.
    pub leftovers: Option<Leftovers>,
}

/// Is told the root keys' names before they are erased. After a crash nothing else would show which
/// files on another disk are the node's own.
pub type NoteRoots = Box<dyn FnOnce(Leftovers) + Send + Sync>;

/// For a node whose ring does not open, as without its root key. To erase takes no key.
/// `root_key` is `None` if even its path could not be looked up.
pub async fn erase_unopened_if_it_has_left(
    net: &Net,
    volumes: Volumes,
    root_key: Option<RootKeyFile>,
    configured: &[NodeId],
) -> io::Result<Option<Erased>> {
    let (disk, files) = (volumes.mark(), KeyFiles::of_node(volumes).await?);
    let roster = files.load_roster().await?;
    let voters = Voters::new(net, &roster.voters, configured);
    match voters.have_it_erase(&committed_keys(&files, &roster).await?, None).await {
        true => voters.erase(&files, disk, root_key, BTreeSet::new()).await.map(Some),
        false => Ok(None),
    }
}

/// For a node whose ring is slow to open, as when its root key's volume hangs.
pub async fn wait_until_unopened_has_left(
    net: &Net,
    data: Arc<dyn Disk>,
    configured: &[NodeId],
) -> io::Result<()> {
    let known = KeyFiles::open(data).await?.load_roster().await?.voters;
    while !Voters::new(net, &known, configured).say_it_has_left().await {
        sleep(SUSPECT_AFTER).await;
    }
    Ok(())
}

impl KeyRing {
    /// For a node that is starting. If it is evicted just after it has registered, it gets no view and
    /// asks for no lease, so nothing else would tell it.
    pub async fn wait_until_it_has_left(&self, configured: &[NodeId]) {
        loop {
            sleep(SUSPECT_AFTER).await;
            if self.voters_to_ask(configured).say_it_has_left().await {
                return;
            }
        }
    }

    /// For a node that control has turned away. Only control's leader can have it erase anything.
    pub async fn erase_if_it_has_left(
        &self,
        configured: &[NodeId],
        disk: Option<DiskMark>,
        note_roots: NoteRoots,
    ) -> io::Result<Option<Erased>> {
        let voters = self.voters_to_ask(configured);
        let keys = committed_keys(&self.0.files, &self.roster()).await?;
        if !voters.have_it_erase(&keys, Some(self)).await {
            return Ok(None);
        }
        self.stop();
        // Held to the end, so that no file is written meanwhile.
        let (_alone, roots) = (self.0.upkeep.lock().await, self.0.roots.write().await);
        self.change(|state| *state = Default::default());
        let ids = BTreeSet::from_iter(roots.all().iter().map(RootId::of));
        note_roots(Leftovers { roots: ids.clone(), spare: Vec::new() });
        voters.erase(&self.0.files, disk, Some(roots.file().clone()), ids).await.map(Some)
    }

    fn voters_to_ask(&self, configured: &[NodeId]) -> Voters<'_> {
        Voters::new(self.net(), &self.roster().voters, configured)
    }
}

/// The keys in these files, each with whether this node knows that it was committed. An order that
/// failed leaves a file too.
async fn committed_keys(files: &KeyFiles, roster: &Roster) -> io::Result<BTreeMap<KeyName, bool>> {
    Ok(files.list().await?.into_iter().map(|it| (it.key, roster.is_live(&it.key))).collect())
}

struct Voters<'a> {
    net: &'a Net,
    ids: BTreeSet<NodeId>,
    /// The node's roster names some, so it has run on this folder before.
    are_remembered: bool,
}

impl<'a> Voters<'a> {
    fn new(net: &'a Net, known: &[NodeId], configured: &[NodeId]) -> Self {
        Self {
            net,
            ids: known.iter().chain(configured).copied().collect(),
            are_remembered: !known.is_empty(),
        }
    }

    async fn say_it_has_left(&self) -> bool {
        matches!(self.ask(QUESTION).await, Some(Ok(true) | Err(_)))
    }

    async fn have_it_erase(&self, keys: &BTreeMap<KeyName, bool>, ring: Option<&KeyRing>) -> bool {
        let (mut tries, names) = (0, Vec::from_iter(keys.keys().copied()));
        loop {
            match self.ask(QUESTION).await {
                Some(Ok(false)) => return false,
                Some(answer) => {
                    let mut only_here = offer_keys(self.net, &self.ids, &names, ring).await;
                    // A power cut can keep a committed key out of the roster.
                    if only_here.iter().any(|name| !keys[name]) && self.has_forgotten_none().await {
                        only_here.retain(|name| keys[name]);
                    }
                    match only_here.first() {
                        None if answer.is_ok() => return true,
                        None => tracing::warn!("keeping the keys until the voters have them all"),
                        Some(KeyName { tenant, version, fingerprint }) => tracing::warn!(
                            %tenant, %version, %fingerprint, only_here = only_here.len(),
                            "keeping the keys, since no voter has this one; start every storage \
                             node, so that control learns of it"
                        ),
                    }
                }
                None if tries < TRIES => tries += 1,
                None => return false,
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// Whether control knows every key that it has committed. An earlier release cannot say.
    async fn has_forgotten_none(&self) -> bool {
        let ask = |voter: &_| self.net.call(*voter, MayHaveForgottenKeys, ASK_TIMEOUT);
        let answers = join_all(Vec::from_iter(self.ids.iter().map(ask))).await;
        match answers.iter().flatten().flatten().next() {
            Some(may_have) => !may_have,
            None => {
                answers.iter().all(Result::is_err) && answers.contains(&Err(RpcError::NotServed))
            }
        }
    }

    async fn erase(
        &self,
        files: &KeyFiles,
        disk: Option<DiskMark>,
        root_key: Option<RootKeyFile>,
        roots: BTreeSet<RootId>,
    ) -> io::Result<Erased> {
        let found = files.list().await?;
        let is_unused = found.is_empty() && !self.are_remembered;
        files.erase(found).await?.check()?;
        let had_other_folder = is_unused || files.is_swapped().await;
        let root_key = erase_root_key(root_key.map(|it| it.used_by(self.net.me()))).await;
        // An earlier disk agrees with itself, so only control can tell it from the last.
        let report = MustEraseKeys { has_erased: true, disk };
        if !had_other_folder && self.ask(report).await == Some(Ok(true)) {
            return Ok(Erased { root_key, leftovers: None });
        }
        tracing::warn!(
            "control has not counted this erasure. If this node has had another disk or folder of \
             keys, start it on that one too, or erase that one by hand"
        );
        let spare = list_spare_keys(self.net, &self.ids).await;
        Ok(Erased { root_key, leftovers: Some(Leftovers { roots, spare }) })
    }

    /// `None` if no leader answers.
    async fn ask(&self, asked: MustEraseKeys) -> Option<Result<bool, ControlError>> {
        let ask = |voter: &_| self.net.call(*voter, asked.clone(), ASK_TIMEOUT);
        let calls: Vec<_> = self.ids.iter().map(ask).collect();
        let mut answers = join_all(calls).await.into_iter().flatten();
        answers.find(|answer| matches!(answer, Ok(_) | Err(ControlError::Blocked(_))))
    }
}

async fn erase_root_key(file: Option<RootKeyFile>) -> io::Result<()> {
    let file = file.ok_or_else(|| io::Error::other("the root key file cannot be found"))?;
    let path = file.path();
    timeout(STALL, file.clone().run(move || file.erase())).await.unwrap_or_else(|_| {
        Err(io::Error::other(format!("the root key file {} does not answer", path.display())))
    })
}
