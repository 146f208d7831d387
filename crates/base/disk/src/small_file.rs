//! Small files that are replaced whole: `magic (4) | version (2) | postcard body | CRC32C (4)`.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use keyfall_types::FormatVersion;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("the data is damaged")]
    Damaged,
    /// The checksum is good, so this is no damage, and nothing may be erased for it.
    #[error("a later release wrote this data, as format version {found}; upgrade Keyfall")]
    Version { found: u16 },
}

impl From<FormatError> for io::Error {
    fn from(error: FormatError) -> Self {
        let kind = match error {
            FormatError::Damaged => io::ErrorKind::InvalidData,
            FormatError::Version { .. } => io::ErrorKind::Unsupported,
        };
        Self::new(kind, error)
    }
}

/// A value with a versioned, checksummed encoding.
pub trait Format: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];
    /// The version in which this layout first appeared. Later ones only add fields and variants.
    const VERSION: u16;

    /// In the lowest version that loses nothing, so that an upgrade can be undone until news is stored.
    fn encode(&self) -> Vec<u8> {
        with_checksum(FormatVersion(Self::VERSION).encode_whole(self, head::<Self>))
    }

    /// Leaves out the fields that `version` lacks. `None` if it lacks one of the variants.
    fn encode_as(&self, version: FormatVersion) -> Option<Vec<u8>> {
        version.coding(|| postcard::to_extend(self, head::<Self>(version))).ok().map(with_checksum)
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let (version, body) = without_checksum(bytes)
            .and_then(|checked| checked.strip_prefix(&Self::MAGIC))
            .and_then(|rest| rest.split_first_chunk())
            .ok_or(FormatError::Damaged)?;
        let found = u16::from_le_bytes(*version);
        if found < Self::VERSION {
            return Err(FormatError::Damaged);
        }
        let known = Some(FormatVersion(found)).filter(|found| *found <= FormatVersion::NEWEST);
        let value = known.and_then(|version| version.coding(|| postcard::from_bytes(body)).ok());
        value.ok_or(FormatError::Version { found })
    }

    /// `None` if there is no such file; `InvalidData` if it is damaged.
    fn load(path: &Path) -> io::Result<Option<Self>> {
        match fs::read(path) {
            Ok(bytes) => Ok(Some(Self::decode(&bytes)?)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn save(&self, path: &Path) -> io::Result<()> {
        replace(path, &self.encode())
    }
}

fn head<T: Format>(version: FormatVersion) -> Vec<u8> {
    [&T::MAGIC[..], &version.0.to_le_bytes()].concat()
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    bytes
}

/// `None` if it does not hold.
pub(crate) fn without_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (checked, crc) = bytes.split_last_chunk()?;
    (crc_fast::crc32_iscsi(checked) == u32::from_le_bytes(*crc)).then_some(checked)
}

/// A value with its length in front, so that other bytes may follow.
pub fn frame(value: &impl Format) -> Vec<u8> {
    let bytes = value.encode();
    [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()
}

/// Takes one value off the front of `bytes`.
pub fn unframe<T: Format>(bytes: &mut &[u8]) -> Result<T, FormatError> {
    let (len, rest) = bytes.split_first_chunk().ok_or(FormatError::Damaged)?;
    let len = u32::from_le_bytes(*len) as usize;
    let (value, rest) = rest.split_at_checked(len).ok_or(FormatError::Damaged)?;
    *bytes = rest;
    T::decode(value)
}

/// After a crash the file holds the old bytes or the new. Only its owner may read it.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut file = lock_draft(&draft)?;
    file.set_len(0)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// A node and a command may replace the same file, so writers take turns at its draft.
fn lock_draft(draft: &Path) -> io::Result<File> {
    loop {
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(draft)?;
        file.lock()?;
        // The writer before this one may have renamed the file that this one opened.
        match fs::metadata(draft) {
            Ok(named) if named.ino() == file.metadata()?.ino() => return Ok(file),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
}

/// Unlinks a file for good. One that is already gone is no error.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => sync_parent(path),
    }
}

/// Fails where it cannot tell, as in a folder that may not be read.
pub fn existing(paths: impl IntoIterator<Item = PathBuf>) -> io::Result<Vec<PathBuf>> {
    let check = |path: PathBuf| match path.try_exists() {
        Ok(exists) => exists.then_some(Ok(path)),
        Err(cause) => {
            Some(Err(io::Error::new(cause.kind(), format!("{}: {cause}", path.display()))))
        }
    };
    paths.into_iter().filter_map(check).collect()
}

/// Creates a directory and its parents, so that they outlast a power cut.
pub fn create_dir(path: &Path) -> io::Result<()> {
    if let Some(parent) = path.parent().filter(|dir| !dir.as_os_str().is_empty())
        && !parent.try_exists()?
    {
        create_dir(parent)?;
    }
    fs::create_dir_all(path)?;
    sync_parent(path)
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    let dir = File::open(dir)?;
    crate::pending::watch("sync", &dir, || dir.sync_all())
}

fn sync_parent(path: &Path) -> io::Result<()> {
    sync_dir(path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new(".")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Note<const VERSION: u16>(String);

    impl<const VERSION: u16> Format for Note<VERSION> {
        const MAGIC: [u8; 4] = *b"NOTE";
        const VERSION: u16 = VERSION;
    }

    #[test]
    fn a_saved_value_loads_until_it_is_removed() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a/b/note");
        create_dir(path.parent().unwrap()).unwrap();
        Note::<1>("kept".into()).save(&path).unwrap();
        assert_eq!(Note::<1>::load(&path).unwrap(), Some(Note("kept".into())));
        remove(&path).unwrap();
        assert_eq!(Note::<1>::load(&path).unwrap(), None);
    }

    #[test]
    fn writers_that_replace_one_file_at_once_all_succeed_and_mix_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = &dir.path().join("note");
        std::thread::scope(|scope| {
            for length in 1..=4 {
                scope.spawn(move || {
                    for _ in 0..25 {
                        Note::<1>("a".repeat(length)).save(path).unwrap();
                        assert!(Note::<1>::load(path).unwrap().is_some());
                    }
                });
            }
        });
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_damage() {
        let bytes = Note::<1>("kept".into()).encode();
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(Note::<1>::decode(&flipped), Err(FormatError::Damaged)));
            assert!(matches!(Note::<1>::decode(&bytes[..bit / 8]), Err(FormatError::Damaged)));
        }
    }

    #[test]
    fn a_later_format_is_not_taken_for_damage() {
        let later = Note::<1>("new".into()).encode_as(FormatVersion(9)).unwrap();
        assert!(matches!(Note::<1>::decode(&later), Err(FormatError::Version { found: 9 })));
        let unknown = with_checksum([head::<Note<1>>(FormatVersion::V1), vec![0xff]].concat());
        assert!(matches!(Note::<1>::decode(&unknown), Err(FormatError::Version { found: 1 })));
    }
}
