//! The root key file: a line `keyfall-root-key-1 HEX` for each key, the current one first.
//! It has more than one only while a rotation is unfinished.

use std::io;
use std::path::{Path, PathBuf};

use keyfall_crypto::{RootKey, random_material};
use keyfall_proto::keys::KeyMaterial;
use zeroize::Zeroizing;

const LINE_PREFIX: &str = "keyfall-root-key-1 ";

/// Makes a key node's root key, unless the file exists. Keep it outside the data directory.
pub fn create_root_key(path: &Path) -> io::Result<()> {
    if path.try_exists()? { Ok(()) } else { save(path, &[random_material()]) }
}

pub struct RootKeys {
    path: PathBuf,
    materials: Vec<KeyMaterial>,
    keys: Vec<RootKey>,
}

impl RootKeys {
    pub fn load(path: &Path) -> io::Result<Self> {
        let text =
            Zeroizing::new(std::fs::read_to_string(path).map_err(|e| explain(path, "read", e))?);
        let parse = |line: &str| {
            let mut material = KeyMaterial([0; 32]);
            hex::decode_to_slice(line.strip_prefix(LINE_PREFIX)?, &mut material.0).ok()?;
            Some(material)
        };
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
        match lines.map(parse).collect::<Option<Vec<_>>>() {
            Some(materials) if !materials.is_empty() => Ok(Self::new(path, materials)),
            _ => Err(explain(path, "use", io::Error::other("it is not a Keyfall root key"))),
        }
    }

    fn new(path: &Path, materials: Vec<KeyMaterial>) -> Self {
        Self {
            path: path.to_owned(),
            keys: materials.iter().map(RootKey::new).collect(),
            materials,
        }
    }

    pub(crate) fn current(&self) -> &RootKey {
        &self.keys[0]
    }

    pub(crate) fn all(&self) -> &[RootKey] {
        &self.keys
    }

    /// Saves a new current key, and keeps the others for the files that are still under them.
    pub(crate) fn with_new_key(&self) -> io::Result<Self> {
        self.replaced_by([&[random_material()], &self.materials[..]].concat())
    }

    pub(crate) fn without_old_keys(&self) -> io::Result<Self> {
        self.replaced_by(self.materials[..1].to_vec())
    }

    fn replaced_by(&self, materials: Vec<KeyMaterial>) -> io::Result<Self> {
        save(&self.path, &materials)?;
        Ok(Self::new(&self.path, materials))
    }
}

fn save(path: &Path, materials: &[KeyMaterial]) -> io::Result<()> {
    // Sized once, so that growing leaves no copy behind.
    let mut text = Zeroizing::new(String::with_capacity(materials.len() * 128));
    for material in materials {
        text.extend([LINE_PREFIX, &Zeroizing::new(hex::encode(material.0)), "\n"]);
    }
    keyfall_disk::replace(path, text.as_bytes()).map_err(|error| explain(path, "write", error))
}

fn explain(path: &Path, verb: &str, error: io::Error) -> io::Error {
    let text = format!("cannot {verb} the root key file {}: {error}", path.display());
    io::Error::new(error.kind(), text)
}
