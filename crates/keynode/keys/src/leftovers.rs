//! A key node that leaves without its folder of keys notes what it may erase if that comes back.
//!
//! By then it has no identity, and can ask nobody.

use std::collections::BTreeSet;
use std::io;

use keyfall_disk::Format;
use keyfall_member::Volumes;
use serde::{Deserialize, Serialize};

use crate::files::{FileName, KeyFiles, RootId};
use crate::roster::{Roster, SpareKeys};

#[derive(Debug, Serialize, Deserialize)]
pub struct Leftovers {
    /// The node's own, which tell its files from another node's.
    pub(crate) roots: BTreeSet<RootId>,
    /// From each voter that answered.
    pub(crate) spare: Vec<SpareKeys>,
}

impl Format for Leftovers {
    const MAGIC: [u8; 4] = *b"KFLO";
    const VERSION: u16 = 5;
}

impl Leftovers {
    /// From a try to leave that was cut short.
    pub fn add_roots_of(&mut self, earlier: Self) {
        self.roots.extend(earlier.roots);
    }

    /// Erases every key file, or none if one may be another node's or the last of its key.
    pub async fn erase(&self, volumes: Volumes) -> io::Result<()> {
        let files = KeyFiles::of_node(volumes).await?;
        let (found, roster) = (files.list().await?, files.load_roster().await?);
        found.iter().try_for_each(|file| self.check(file, &roster)).map_err(io::Error::other)?;
        files.erase(found).await?.check()
    }

    fn check(&self, file: &FileName, roster: &Roster) -> Result<(), String> {
        // An order that failed leaves a file too. A roster that is lost names no voter.
        let is_uncommitted = !roster.voters.is_empty() && !roster.is_live(&file.key);
        if !self.roots.contains(&file.root) {
            Err(format!("this node's root key did not seal {file}"))
        } else if is_uncommitted || self.spare.iter().any(|spare| spare.has(&file.key)) {
            Ok(())
        } else {
            Err(format!("no voter said that it has the key in {file}, which may be the last copy"))
        }
    }
}

#[cfg(test)]
mod tests {
    use keyfall_key_client::FakeKeyService;
    use keyfall_types::{Fingerprint, KeyVersion, NodeId, TenantId};

    use super::*;

    /// Only the last of the tenant's `versions` is live.
    fn roster(tenant: u64, versions: u32) -> Roster {
        let mut view = FakeKeyService::view(&[NodeId(1)], TenantId(tenant), versions);
        for version in 1..versions {
            let tenant = std::sync::Arc::make_mut(&mut view.tenants[&TenantId(tenant)]);
            tenant.live_keys.remove(&KeyVersion(version));
        }
        Roster::of(&view)
    }

    #[test]
    fn a_leftover_goes_only_if_it_is_the_nodes_own_and_a_voter_had_its_key_or_had_destroyed_it() {
        let (own, root) = (roster(1, 2), RootId::from(Fingerprint([1; 16])));
        let key = own.live_keys().find(|key| key.tenant == TenantId(1)).unwrap();
        let goes = |spare, sealed_by, own: &Roster| {
            let leftovers = Leftovers { roots: [root].into(), spare: vec![spare] };
            leftovers.check(&FileName { key, root: sealed_by }, own).is_ok()
        };
        assert!(goes(own.spare_keys([key]), root, &own));
        assert!(goes(roster(1, 3).spare_keys([]), root, &own), "it is destroyed");
        assert!(goes(own.spare_keys([]), root, &roster(1, 1)), "it was never committed");
        assert!(!goes(own.spare_keys([key]), Fingerprint([2; 16]).into(), &own));
        assert!(!goes(own.spare_keys([]), root, &own), "the voter lacks it");
        assert!(!goes(own.spare_keys([]), root, &Roster::default()));
        assert!(!goes(roster(1, 1).spare_keys([]), root, &own), "control has forgotten it");
        assert!(!goes(roster(2, 3).spare_keys([]), root, &own), "it is another cluster's");
        let rival = crate::KeyName { fingerprint: Fingerprint([3; 16]), ..key };
        assert!(!goes(own.spare_keys([rival]), root, &own));
    }
}
