//! A node, or one of its disks.

use std::path::PathBuf;

use serde::Deserialize;

/// With `disk`, it stands for that disk alone, and `data_dir` is that disk's folder.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub zone: String,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    #[serde(skip)]
    pub disk: Option<usize>,
    /// Of all its disks. Empty for a key node.
    #[serde(default, rename = "disks")]
    folders: Vec<PathBuf>,
    pub s3_url: Option<String>,
    pub admin_url: String,
    pub log: PathBuf,
    /// From 1, in order of joining.
    #[serde(skip)]
    pub number: u32,
    /// Replaced by another, for good.
    #[serde(skip)]
    pub(super) retired: bool,
}

impl Node {
    pub fn config(&self) -> PathBuf {
        self.data_dir.with_file_name("keyfall.toml")
    }

    /// As orders and certificates have it, such as `storage-1` or `storage-1/2`.
    pub fn full_name(&self) -> String {
        self.disk.map_or_else(|| self.name.clone(), |disk| format!("{}/{disk}", self.name))
    }

    /// Whether a full name means this, a part of it, or the node that it is a part of.
    pub fn overlaps(&self, name: &str) -> bool {
        name == self.name || self.disks().iter().any(|disk| disk.full_name() == name)
    }

    /// Each disk that this stands for.
    pub fn disks(&self) -> Vec<Self> {
        if self.disk.is_some() || self.folders.len() < 2 {
            return vec![self.clone()];
        }
        let disk = |(number, data_dir)| Self { disk: Some(number), data_dir, ..self.clone() };
        self.folders.iter().cloned().enumerate().map(disk).collect()
    }

    /// The node with all its disks.
    pub fn whole(&self) -> Self {
        let data_dir = self.folders.first().unwrap_or(&self.data_dir).clone();
        Self { disk: None, data_dir, ..self.clone() }
    }

    /// Whether the node serves S3 without it.
    pub fn is_further_disk(&self) -> bool {
        self.disk > Some(0)
    }

    /// Where a disk's files are while it is pulled.
    pub(super) fn pulled_dir(&self) -> PathBuf {
        self.data_dir.with_extension("pulled")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Storage,
    /// A key node that votes.
    Key,
    /// A key node that does not.
    Learner,
}

/// A line of `keyfall node list`.
#[derive(Clone, Debug, Deserialize)]
pub struct Membership {
    pub name: String,
    pub state: String,
    pub up: bool,
    pub incarnation: u64,
    /// Whether the node holds all that it should, so that another may lose its disk.
    pub settled: bool,
    #[serde(default)]
    disks: Vec<Self>,
}

impl Membership {
    /// A node with one disk stands for that disk.
    pub fn disks(&self) -> &[Self] {
        if self.disks.is_empty() { std::slice::from_ref(self) } else { &self.disks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_of_one_disk_excuses_no_other() {
        let line = r#"{"name": "s-1", "role": "storage", "data_dir": "a", "disks": ["a", "b"],
            "zone": "", "admin_url": "", "log": ""}"#;
        let node: Node = serde_json::from_str(line).unwrap();
        let second = &node.disks()[1];
        let overlaps =
            |it: &Node| ["s-1", "s-1/0", "s-1/1", "s-10/1"].map(|name| it.overlaps(name));
        assert_eq!(second.data_dir, PathBuf::from("b"));
        assert_eq!(overlaps(second), [true, false, true, false]);
        assert_eq!(overlaps(&second.whole()), [true, true, true, false]);
    }
}
