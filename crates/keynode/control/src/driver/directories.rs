//! Where control's replica lives: `control/INCARNATION/` in the data directory.

use std::path::{Path, PathBuf};
use std::{fs, io};

use keyfall_member::distrust_disk_mark;
use keyfall_types::Incarnation;

pub(super) struct Directories {
    data_dir: PathBuf,
    root: PathBuf,
}

impl Directories {
    pub fn new(data_dir: &Path) -> Self {
        Self { data_dir: data_dir.into(), root: data_dir.join("control") }
    }

    pub fn of(&self, incarnation: Incarnation) -> PathBuf {
        self.root.join(incarnation.to_string())
    }

    fn existing(&self) -> io::Result<Vec<Incarnation>> {
        keyfall_disk::create_dir(&self.root)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.root)? {
            found.extend(
                entry?.file_name().to_str().and_then(|name| name.parse().ok()).map(Incarnation),
            );
        }
        Ok(found)
    }

    /// The incarnation of the replica on this disk.
    pub fn find_or_begin(&self) -> io::Result<Incarnation> {
        if let Some(newest) = self.existing()?.into_iter().max() {
            return Ok(newest);
        }
        // If the node has run before, its replica is lost, and must not come back under its old id.
        distrust_disk_mark(&self.data_dir)?;
        self.begin(Incarnation::FIRST).map(|()| Incarnation::FIRST)
    }

    /// Makes an empty directory for `incarnation`, and removes every other.
    pub fn begin(&self, incarnation: Incarnation) -> io::Result<()> {
        keyfall_disk::create_dir(&self.of(incarnation))?;
        let others = self.existing()?.into_iter().filter(|other| *other != incarnation);
        others.map(|other| self.of(other)).try_for_each(fs::remove_dir_all)
    }

    /// Keeps a damaged replica for inspection, in place of any that was kept before.
    pub fn set_aside(&self) -> io::Result<()> {
        let aside = self.root.with_extension("damaged");
        if aside.exists() {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(&self.root, aside)
    }
}
