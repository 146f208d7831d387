//! One small file for each key, `TENANT-VERSION-FINGERPRINT-ROOT.key`, sealed by a root key.
//!
//! A name always has the same contents, so a file is written in place and no draft is left behind.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::join_all;
use keyfall_crypto::{RootKey, SealedKey};
use keyfall_disk::{Access, BLOCK_BYTES, Disk, File, Format, FormatError, Queue};
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::{KeyVersion, TenantId};
use serde::{Deserialize, Serialize};

use crate::root::RootKeys;
use crate::roster::{KeyName, Roster};

pub(crate) const FOLDER: &str = "keys";
const ROSTER_FILE: &str = "roster";
/// Syncs that run side by side share journal commits, which makes thousands of them quick.
const PARALLEL_JOBS: usize = 16;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    name: KeyName,
    sealed: SealedKey,
}

impl Format for KeyFile {
    const MAGIC: [u8; 4] = *b"KFKY";
    const VERSION: u16 = 1;
}

/// The key in a file's bytes. `Damaged` also if none of `roots` sealed it.
pub fn read_key_file(
    bytes: &[u8],
    roots: &RootKeys,
) -> Result<(KeyName, KeyMaterial), FormatError> {
    let KeyFile { name, sealed } = KeyFile::decode(bytes)?;
    let unseal = |root: &RootKey| root.unseal(name.tenant, name.version, name.fingerprint, &sealed);
    Ok((name, roots.all().iter().find_map(unseal).ok_or(FormatError::Damaged)?))
}

pub(crate) fn keys_dir(data_dir: &Path) -> PathBuf {
    data_dir.join(FOLDER)
}

pub(crate) fn file_name(name: &KeyName, root: &RootKey) -> String {
    let KeyName { tenant, version, fingerprint } = name;
    format!(
        "{:016x}-{version}-{fingerprint}-{}.key",
        tenant.0,
        hex::encode(&root.fingerprint().0[..8])
    )
}

fn parse_file_name(file: &str) -> Option<KeyName> {
    let mut parts = file.strip_suffix(".key")?.split('-');
    Some(KeyName {
        tenant: TenantId(u64::from_str_radix(parts.next()?, 16).ok()?),
        version: KeyVersion(parts.next()?.parse().ok()?),
        fingerprint: parts.next()?.parse().ok()?,
    })
}

/// To change part of a block the kernel reads it first, so a bad one can only be written whole.
fn overwrite(file: &dyn File, bytes: &[u8]) -> io::Result<()> {
    file.write_at(bytes, 0).or_else(|_| {
        file.write_at(&[0; BLOCK_BYTES], 0)?;
        file.write_at(bytes, 0)
    })
}

#[derive(Clone)]
pub(crate) struct KeyFiles(pub Arc<dyn Disk>);

impl KeyFiles {
    /// Damaged files too.
    pub async fn list(&self) -> io::Result<Vec<(String, KeyName)>> {
        let files = self.run(|disk| disk.list()).await?;
        Ok(files
            .into_iter()
            .filter_map(|file| parse_file_name(&file).map(|name| (file, name)))
            .collect())
    }

    /// Every file that opens, by file name.
    pub async fn read_all(
        &self,
        roots: Arc<RootKeys>,
    ) -> io::Result<Vec<(String, KeyName, KeyMaterial)>> {
        let files = self.list().await?;
        self.run(move |disk| {
            let mut keys = Vec::new();
            for (file, expected) in files {
                let bytes = disk.read_file(&file).ok().flatten().unwrap_or_default();
                match read_key_file(&bytes, &roots) {
                    Ok((name, material)) if name == expected => keys.push((file, name, material)),
                    Err(newer @ FormatError::Version { .. }) => return Err(newer.into()),
                    _ => {
                        tracing::warn!(file, "a key file is damaged, or is under another root key")
                    }
                }
            }
            Ok(keys)
        })
        .await
    }

    /// Has the page cache take every file from the disk again, so that [`Self::read_all`] sees what
    /// a start after a power cut would.
    pub async fn refresh_cache(&self) -> io::Result<()> {
        let (files, disk) = (self.list().await?, self.0.clone());
        let refresh = move || {
            for (name, _) in files {
                let dropped = disk.open(&name, Access::Cached).and_then(|file| file.drop_cache());
                // `read_all` meets the same failure.
                _ = dropped.and_then(|()| disk.read_file(&name));
            }
        };
        self.0.run(Queue::Reads, refresh).await;
        Ok(())
    }

    /// A killed process may have left files that only the page cache holds.
    pub async fn sync(&self, files: Vec<String>) -> io::Result<()> {
        self.change_all(files, |disk, file| disk.open(&file, Access::Cached)?.sync()).await
    }

    pub async fn write(&self, keys: &[(KeyName, KeyMaterial)], root: &RootKey) -> io::Result<()> {
        let seal = |(name, material): &(KeyName, KeyMaterial)| {
            let sealed = root.seal(name.tenant, name.version, material);
            (file_name(name, root), KeyFile { name: *name, sealed }.encode())
        };
        self.change_all(keys.iter().map(seal).collect(), |disk, (name, bytes)| {
            let file = match disk.create(&name, Access::Cached) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    disk.open(&name, Access::Cached)
                }
                created => created,
            }?;
            overwrite(&*file, &bytes)?;
            file.truncate(bytes.len() as u64)?;
            file.sync()
        })
        .await
    }

    /// Overwrites before it unlinks, so that the key does not linger in free blocks.
    pub async fn erase(&self, files: Vec<String>) -> io::Result<()> {
        self.change_all(files, |disk, name| {
            let file = disk.open(&name, Access::Cached)?;
            overwrite(&*file, &vec![0; file.size()? as usize])?;
            file.sync()?;
            disk.remove(&name)
        })
        .await
    }

    /// A damaged roster counts as none: control's view and other key nodes bring it back.
    pub async fn load_roster(&self) -> io::Result<Roster> {
        let bytes = self.run(|disk| disk.read_file(ROSTER_FILE)).await?;
        Ok(bytes.and_then(|bytes| Roster::decode(&bytes).ok()).unwrap_or_default())
    }

    pub async fn save_roster(&self, roster: Arc<Roster>) -> io::Result<()> {
        self.run(move |disk| disk.replace_file(ROSTER_FILE, &roster.encode())).await
    }

    pub async fn sync_dir(&self) -> io::Result<()> {
        self.run(|disk| disk.sync_dir()).await
    }

    /// Runs `job` on a disk thread.
    pub fn run<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&dyn Disk) -> T + Send + 'static,
    {
        let disk = self.0.clone();
        self.0.run(Queue::Writes, move || job(&*disk))
    }

    async fn change_all<T: Send + 'static>(
        &self,
        mut items: Vec<T>,
        change: fn(&dyn Disk, T) -> io::Result<()>,
    ) -> io::Result<()> {
        if items.is_empty() {
            return Ok(());
        }
        let per_job = items.len().div_ceil(PARALLEL_JOBS);
        let mut jobs = Vec::new();
        while !items.is_empty() {
            let share = items.split_off(items.len().saturating_sub(per_job));
            jobs.push(
                self.run(move |disk| share.into_iter().try_for_each(|item| change(disk, item))),
            );
        }
        join_all(jobs).await.into_iter().collect::<io::Result<()>>()?;
        self.sync_dir().await
    }
}
