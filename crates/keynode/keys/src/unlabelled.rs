//! A `keys/` that has no superblock shows its owner only by what it holds.

use std::io;

use keyfall_disk::Format;
use keyfall_member::{VolumeKind, Volumes};
use keyfall_proto::control::RootAtUpgrade;
use keyfall_proto::view::ClusterView;
use serde::{Deserialize, Serialize};

use crate::files::{FOLDER, KeyFiles, RootId};
use crate::root::RootKeys;
use crate::roster::{KeyName, Roster};

const ROOT_FILE: &str = "root-at-upgrade";

#[derive(Serialize, Deserialize)]
struct RootFile(RootAtUpgrade);

impl Format for RootFile {
    const MAGIC: [u8; 4] = *b"KFRU";
    const VERSION: u16 = 5;
}

/// False also if the node's `keys/` has been replaced since.
pub async fn has_had_format_4(volumes: &Volumes) -> bool {
    volumes.run(|it| it.data_dir().open_to_read(&format!("{FOLDER}/{ROOT_FILE}")).is_ok()).await
}

/// For a volume with no superblock. `view` may be old, since a tenant's id is random and is never forgotten.
pub async fn refuse_other_clusters_keys(volumes: &Volumes, view: &ClusterView) -> io::Result<()> {
    let files = KeyFiles::open(volumes.data_dir().clone()).await?;
    let mut names = Vec::from_iter(files.load_roster().await?.live_keys());
    // A first order that failed leaves files in a cluster that has no key.
    if view.credential_key.is_some() {
        names.extend(files.list().await?.iter().map(|file| file.key));
    }
    let is_known = |name: &KeyName| {
        view.tenants.contains_key(&name.tenant)
            || view.cluster_key((name.tenant, name.version)) == Some(name.fingerprint)
    };
    if names.is_empty() || names.iter().any(is_known) {
        return Ok(());
    }
    Err(volumes.refuse_unlabelled(VolumeKind::Keys, "the keys of another cluster"))
}

/// Refuses a volume that another node has plainly used. Returns the roster that the ring starts
/// from, and what control needs to judge a volume that may be another's all the same.
pub(crate) async fn adopt_volume(
    volumes: &Volumes,
    files: &KeyFiles,
    roots: &RootKeys,
) -> io::Result<(Roster, Option<RootAtUpgrade>)> {
    let is_unlabelled = volumes.run(|it| it.is_unlabelled(VolumeKind::Keys)).await;
    let is_keyless = is_unlabelled && !has_own_files(volumes, files, roots).await?;
    if !volumes.is_format_4() {
        return Ok((
            files.load_roster().await?,
            recall_or_store(files, None).await.unwrap_or(None),
        ));
    }
    let is_only_proof = is_unlabelled && !is_keyless;
    let root = RootAtUpgrade { fingerprint: roots.current().fingerprint(), is_only_proof };
    let root = recall_or_store(files, Some(root)).await.unwrap_or(None);
    if is_keyless || is_only_proof && root.is_none() {
        volumes.run(Volumes::distrust_keys_volume).await?;
    }
    // Another cluster's roster may have a revision that outranks every view of this one.
    let roster = if is_keyless { Roster::default() } else { files.load_roster().await? };
    Ok((roster, root))
}

/// False if the volume has no key file.
async fn has_own_files(volumes: &Volumes, files: &KeyFiles, roots: &RootKeys) -> io::Result<bool> {
    let (own, listed) = (Vec::from_iter(roots.all().iter().map(RootId::of)), files.list().await?);
    let what = if listed.is_empty() {
        return Ok(false);
    } else if !listed.iter().any(|file| own.contains(&file.root)) {
        "keys that another node's root key has sealed"
    } else if volumes.run(Volumes::unnoted_stamps_of_keys).await > 1 {
        "keys that another node with the same root key has stamped"
    } else {
        return Ok(true);
    };
    Err(volumes.refuse_unlabelled(VolumeKind::Keys, what))
}

/// Control hears of it only from format 5, and the root key may be rotated before then.
async fn recall_or_store(
    files: &KeyFiles,
    root: Option<RootAtUpgrade>,
) -> io::Result<Option<RootAtUpgrade>> {
    files
        .run(move |disk| match (disk.load_if_sound(ROOT_FILE)?, root) {
            (Some(RootFile(stored)), _) => Ok(Some(stored)),
            (None, Some(root)) => disk.save(ROOT_FILE, &RootFile(root)).map(|()| Some(root)),
            (None, None) => Ok(None),
        })
        .await
}
