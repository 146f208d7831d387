//! An `audit/` that has no superblock shows its cluster by the tenants and chains that it names.
//!
//! Nothing shows which of that cluster's nodes had it, and nothing needs to: each holds copies of the
//! same chains, and fetches what it lacks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::Disk;
use keyfall_member::{VolumeKind, Volumes, is_unlabelled, refuse_unlabelled};
use keyfall_net::Net;
use keyfall_proto::view::ClusterView;
use tokio::time::{Instant, sleep};

use crate::copy::{CHAIN_SUFFIX, ChainCopy};
use crate::entry::{Entry, Event};
use crate::library::FOLDER;
use crate::peers::gather_tips;
use keyfall_evidence::chain::{Tip, Walk};

/// For other key nodes that are starting too.
const PATIENCE: Duration = Duration::from_secs(30);
const ASK_EVERY: Duration = Duration::from_millis(200);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Changes nothing. `view` may be old, since a tenant's id is random and is never forgotten.
pub async fn refuse_other_clusters_audit(
    net: &Net,
    volumes: &Volumes,
    view: &Arc<ClusterView>,
) -> io::Result<()> {
    let Contents { chains, names_tenants, names_this_cluster } =
        Contents::of(volumes, view.clone()).await?;
    if chains.is_empty() || names_this_cluster {
        return Ok(());
    }
    let peers = Vec::from_iter(view.key_nodes().map(|(id, _)| id).filter(|id| *id != net.me()));
    let given_up_at = Instant::now() + PATIENCE;
    let what = loop {
        let tips = gather_tips(net, peers.clone(), ASK_TIMEOUT).await;
        let theirs = Vec::from_iter(tips.into_values().flat_map(|held| held.tips.into_keys()));
        if theirs.iter().any(|chain| chains.contains(chain)) {
            return Ok(());
        } else if !theirs.is_empty() || names_tenants && !view.tenants.is_empty() {
            break "the audit of another cluster";
        } else if !names_tenants && view.tenants.is_empty() {
            // No audit of this cluster could show more, so its key nodes would all wait for each other.
            return Ok(());
        } else if Instant::now() >= given_up_at {
            break "an audit that names no tenant of this cluster, and that no running key node knows";
        }
        sleep(ASK_EVERY).await;
    };
    Err(volumes.refuse_unlabelled(VolumeKind::Audit, what))
}

/// Whether the volume names a tenant or an archived chain of `view`. Changes nothing.
pub async fn is_this_clusters_audit(volumes: &Volumes, view: Arc<ClusterView>) -> io::Result<bool> {
    Ok(Contents::of(volumes, view).await?.names_this_cluster)
}

/// For a command, which can ask no key node. Blocks, and changes nothing.
pub fn refuse_audit_of_other_tenants(
    data_dir: &dyn Disk,
    node: &str,
    view: &ClusterView,
) -> io::Result<()> {
    let is_there = data_dir.list_folders()?.iter().any(|name| name == FOLDER);
    if !is_there || view.tenants.is_empty() || !is_unlabelled(data_dir, VolumeKind::Audit) {
        return Ok(());
    }
    let found = Contents::read(&data_dir.folder(FOLDER)?, view)?;
    if found.names_tenants && !found.names_this_cluster {
        return Err(refuse_unlabelled(
            data_dir,
            node,
            VolumeKind::Audit,
            "the audit of another cluster",
        ));
    }
    Ok(())
}

#[derive(Default)]
struct Contents {
    /// Those that have a sound entry.
    chains: Vec<String>,
    names_tenants: bool,
    names_this_cluster: bool,
}

impl Contents {
    async fn of(volumes: &Volumes, view: Arc<ClusterView>) -> io::Result<Self> {
        volumes.run(move |it| Self::read(&it.data_dir().folder(FOLDER)?, &view)).await
    }

    /// Stops at the first sign of this cluster. Blocks.
    fn read(folder: &Arc<dyn Disk>, view: &ClusterView) -> io::Result<Self> {
        let (mut found, mut copies) = (Self::default(), Vec::new());
        for chain in folder.list()?.iter().filter_map(|name| name.strip_suffix(CHAIN_SUFFIX)) {
            let copy = ChainCopy::peek(folder.clone(), chain.into()).ok();
            let Some(copy) = copy.filter(|copy| copy.tip().entries > 0) else { continue };
            let tenants = copy.tenants();
            found.chains.push(chain.into());
            found.names_tenants |= !tenants.is_empty();
            found.names_this_cluster = view.archived_chains.contains_key(chain)
                || tenants.iter().any(|tenant| view.tenants.contains_key(tenant));
            if found.names_this_cluster {
                return Ok(found);
            }
            copies.push(copy);
        }
        found.names_this_cluster = !view.archived_chains.is_empty()
            && copies.iter().any(|copy| names_archived_chain(copy, view));
        Ok(found)
    }
}

/// What an archive leaves behind may concern no tenant, but it records which chains went.
fn names_archived_chain(copy: &ChainCopy, view: &ClusterView) -> bool {
    let Ok(file) = copy.file() else { return false };
    let mut walk = Walk::new(file, Tip::origin(&copy.name), copy.tip().bytes);
    while let Ok(Some(frame)) = walk.next_frame() {
        if let Ok(Entry { event: Event::Action { detail, .. }, .. }) = frame.entry()
            && detail.split([' ', ',', ':']).any(|word| view.archived_chains.contains_key(word))
        {
            return true;
        }
    }
    false
}
