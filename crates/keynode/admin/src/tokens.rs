//! Admin tokens. A key node knows only their hashes, and the name that the audit gives each.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// The content of a key node's `admins.toml`: for each name, the SHA-256 of its token.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Admins(BTreeMap<String, String>);

impl Admins {
    pub fn load(path: &Path) -> io::Result<Self> {
        let text = std::fs::read_to_string(path);
        let admins = text.and_then(|text| toml::from_str(&text).map_err(io::Error::other));
        admins.map_err(|cause| io::Error::other(format!("{}: {cause}", path.display())))
    }

    /// Makes a token for `name`, unless that name has one. Only its hash is kept.
    pub fn add(&mut self, name: &str) -> Option<String> {
        if self.0.contains_key(name) {
            return None;
        }
        let token = format!("kfa_{}", hex::encode(rand::random::<[u8; 24]>()));
        self.0.insert(name.to_owned(), hash(&token));
        Some(token)
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    /// Hashes are compared, so timing says nothing about a token.
    pub fn holder(&self, token: &str) -> Option<&str> {
        let offered = hash(token);
        self.0.iter().find(|(_, known)| **known == offered).map(|(name, _)| name.as_str())
    }
}

fn hash(token: &str) -> String {
    hex::encode(digest(&SHA256, token.as_bytes()))
}
