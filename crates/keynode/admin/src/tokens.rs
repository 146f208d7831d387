//! Admin tokens. A key node knows only their hashes, and the name that the audit gives each.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use keyfall_member::Member;
use keyfall_proto::grant::{Grant, check_token_change};
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::view::ClusterView;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

const LOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// A delivery changes the file, and tells nobody.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// No token's name has a colon.
const REMOVED_PREFIX: &str = "removed:";

/// The content of a key node's `admins.toml`: for each name, the SHA-256 of its token with any
/// [limits](Grant), or nothing once that is withdrawn.
///
/// A token that was removed in the operator's folder has a line for good, so that nothing brings it
/// back. The hash stands there as a withdrawn name, which earlier releases keep and ignore.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Admins(BTreeMap<String, String>);

impl Admins {
    pub fn load(path: &Path) -> io::Result<Self> {
        let text = keyfall_disk::read_text(path);
        let admins = text.and_then(|text| toml::from_str(&text).map_err(io::Error::other));
        admins.map_err(|cause| io::Error::other(format!("{}: {cause}", path.display())))
    }

    /// For a request, which must go to another key node if the file's volume hangs.
    pub(crate) async fn load_in_time(path: PathBuf) -> io::Result<Self> {
        /// A read that hangs keeps its thread.
        static READERS: Semaphore = Semaphore::const_new(8);
        let load = async {
            let turn = READERS.acquire().await.map_err(io::Error::other)?;
            tokio::task::spawn_blocking(move || (Self::load(&path), turn).0).await?
        };
        timeout(LOAD_TIMEOUT, load).await?
    }

    /// Makes a token for `name`, unless that name has one. Only its hash is kept.
    pub fn add(&mut self, name: &str) -> Option<String> {
        self.add_with(name, Grant::default())
    }

    pub fn add_with(&mut self, name: &str, grant: Grant) -> Option<String> {
        if self.0.contains_key(name) {
            return None;
        }
        let token = format!("kfa_{}", hex::encode(rand::random::<[u8; 24]>()));
        self.0.insert(name.to_owned(), grant.entry(&hash(&token)));
        Some(token)
    }

    /// The file's admins, overruled by what the cluster has been told. While a restored control may be
    /// the older of the two, a token counts only if both have it.
    pub(crate) fn under(mut self, view: &ClusterView) -> Self {
        self.0
            .retain(|name, hash| hash.is_empty() || !view.restoration.rules_out_token(name, hash));
        for (name, hash) in &view.admins {
            let is_unverified = view.restoration.awaits_disks && self.0.get(name) != hash.as_ref();
            self.0
                .insert(name.clone(), hash.clone().filter(|_| !is_unverified).unwrap_or_default());
        }
        let removed = self.entries().filter(|(_, entry)| self.was_removed(entry));
        let removed = Vec::from_iter(removed.map(|(name, _)| (name.to_owned(), String::new())));
        self.0.extend(removed);
        self
    }

    /// Whether this entry's token was removed in the operator's folder.
    pub fn was_removed(&self, entry: &str) -> bool {
        self.0.contains_key(&line_of_removal(entry))
    }

    /// The names under which `view` still has such a token.
    pub fn removed_from<'a>(&'a self, view: &'a ClusterView) -> impl Iterator<Item = &'a str> {
        let tokens =
            view.admins.iter().filter_map(|(name, entry)| Some((&**name, entry.as_ref()?)));
        tokens.filter(|(_, entry)| self.was_removed(entry)).map(|(name, _)| name)
    }

    /// The operator's folder does not know of a token that was withdrawn through the API.
    #[must_use]
    pub fn with_withdrawals_of(mut self, earlier: Self) -> Self {
        self.0.extend(earlier.0.into_iter().filter(|(_, hash)| hash.is_empty()));
        self
    }

    pub fn withdrawn(&self) -> impl Iterator<Item = &str> {
        let names = self.0.keys().filter(|name| !name.starts_with(REMOVED_PREFIX));
        names.map(String::as_str).filter(|name| self.hash_of(name).is_none())
    }

    pub fn hash_of(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|hash| !hash.is_empty())
    }

    pub fn remove(&mut self, name: &str) {
        if let Some(entry) = self.0.remove(name) {
            self.0.insert(line_of_removal(&entry), String::new());
        }
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.entries().map(|(name, _)| name)
    }

    /// Hashes are compared, so timing says nothing about a token.
    pub fn holder(&self, token: &str) -> Option<&str> {
        let offered = hash(token);
        let is_it = |entry| Grant::of_entry(entry).is_some_and(|(known, _)| known == offered);
        let found = self.entries().find(|(_, entry)| is_it(entry) && !self.was_removed(entry));
        found.map(|(name, _)| name)
    }

    pub fn grant_of(&self, name: &str) -> Option<Grant> {
        Some(Grant::of_entry(self.hash_of(name)?)?.1)
    }

    /// Each name that has a token, with its entry.
    pub fn entries(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.keys().filter_map(|name| Some((name.as_str(), self.hash_of(name)?)))
    }

    pub fn check_removal(&self, name: &str) -> Result<(), String> {
        check_token_change(self.entries(), name, None)
    }
}

fn line_of_removal(entry: &str) -> String {
    format!("{REMOVED_PREFIX}{}", entry.split_once(' ').map_or(entry, |(hash, _)| hash))
}

fn hash(token: &str) -> String {
    hex::encode(digest(&SHA256, token.as_bytes()))
}

/// Copies the cluster's admins to the file, which is all that a start without a leader can go by.
/// Also tells control of a removal that came by a delivery.
pub(crate) async fn keep_file_current(path: PathBuf, member: Member, actor: String) {
    let mut views = member.watch();
    _ = views.wait_for(|view| !view.restoration.awaits_disks).await;
    loop {
        let (view, file) = (views.borrow_and_update().clone(), path.clone());
        let admins = view.admins.clone();
        let saved = tokio::task::spawn_blocking(move || {
            let old = Admins::load(&file)?;
            let new = old.clone().under(&view);
            let text = toml::to_string(&new).map_err(io::Error::other)?;
            if new == old { Ok(()) } else { keyfall_disk::replace(&file, text.as_bytes()) }
        });
        if let Ok(Err(cause)) = saved.await {
            tracing::warn!(%cause, "cannot update the file of admins; use `keyfall join` for that");
        }
        loop {
            let changed = views.wait_for(|view| view.admins != admins);
            match timeout(LOOK_EVERY, changed).await.map(|changed| changed.is_ok()) {
                Ok(true) => break,
                Ok(false) => return,
                Err(_) => report_removals(&path, &member, &actor).await,
            }
        }
    }
}

/// So that the key nodes that got no delivery refuse those tokens too.
async fn report_removals(path: &Path, member: &Member, actor: &str) {
    let Ok(file) = Admins::load_in_time(path.into()).await else { return };
    // Only under a lease is the view sure to have a name's present token.
    let (is_current, view) = (member.has_lease() && !member.is_evicted(), member.view());
    let Some(name) = file.removed_from(&view).next().filter(|_| is_current) else { return };
    let change = Administration::SetAdmin { name: name.into(), token_hash: None };
    if let Err(cause) = member.call_control(Administer { order: Order::by(actor), change }).await {
        tracing::warn!(%cause, name, "cannot tell control that this admin token was removed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bodies::Role;

    #[test]
    fn a_limited_token_gains_nothing_from_a_file_that_lacks_or_garbles_its_limits() {
        let (mut file, viewer) =
            (Admins::default(), Grant { role: Role::Viewer, ..Grant::default() });
        let token = file.add_with("dana", viewer).unwrap();
        let entry = file.hash_of("dana").unwrap().to_owned();
        assert_ne!(entry, hash(&token), "the previous release would take it for an admin's");
        let with_entry = |entry| Admins([("dana".into(), entry)].into());
        assert_eq!(with_entry(format!("{entry} from=10.0.0.1")).holder(&token), None);

        let (mut running, mut restored) = (ClusterView::default(), ClusterView::default());
        running.admins.insert("dana".into(), Some(entry.clone()));
        restored.restoration.later_admins.insert("dana".into(), entry);
        assert_eq!(with_entry(hash(&token)).under(&running).grant_of("dana"), Some(viewer));
        assert_eq!(with_entry(hash(&token)).under(&restored).holder(&token), None);
        assert_eq!(file.under(&restored).grant_of("dana"), Some(viewer));
    }

    #[test]
    fn after_a_restore_a_files_token_counts_only_if_it_is_the_last_of_its_name() {
        let (mut stale, mut current) = (Admins::default(), Admins::default());
        let (leaked, fresh) = (stale.add("dana").unwrap(), current.add("dana").unwrap());
        let mut view = ClusterView::default();
        view.restoration.later_admins.insert("dana".into(), hash(&fresh));
        let stale = stale.under(&view);
        assert_eq!((stale.holder(&leaked), stale.holder(&fresh)), (None, None));
        assert_eq!(stale.withdrawn().count(), 0, "the last token may yet be delivered");
        assert_eq!(current.under(&view).holder(&fresh), Some("dana"));
    }

    #[test]
    fn a_removed_token_is_refused_whatever_the_view_and_later_deliveries_say() {
        let (mut folder, mut view) = (Admins::default(), ClusterView::default());
        let leaked = folder.add("erin").unwrap();
        view.admins.insert("erin".into(), Some(hash(&leaked)));
        let older = folder.clone();
        folder.remove("erin");
        let file = older.with_withdrawals_of(folder.clone());
        assert_eq!(file.holder(&leaked), None);
        assert_eq!(file.clone().under(&view).names().count(), 0);
        assert_eq!(Vec::from_iter(file.removed_from(&view)), ["erin"]);
        assert_eq!(folder.withdrawn().count(), 0, "a restore would withdraw a later token too");

        let fresh = folder.add("erin").unwrap();
        view.admins.insert("erin".into(), Some(hash(&fresh)));
        assert_eq!(file.removed_from(&view).count(), 0);
        assert_eq!(file.under(&view).holder(&fresh), Some("erin"));
    }
}
