//! Reading chains that were moved out of the cluster. An archive is laid out like a backup.
//! Everything here blocks, and changes nothing.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use keyfall_disk::{Disk, RealDisk};
use keyfall_proto::audit::{AuditCursor, AuditLine, AuditProblem, ChainHead, ListAudit};
use keyfall_proto::operator::Names;
use keyfall_types::TenantId;

use crate::copy::{CHAIN_SUFFIX, ChainCopy};
use crate::library::FOLDER;
use crate::list;
use crate::listed::Listings;
use crate::unnamed::Naming;
use crate::verify::check_against;
use keyfall_evidence::receipt::exports_in;

pub struct Archive {
    copies: Vec<Arc<ChainCopy>>,
    /// The chains that end within an entry, as after a copy that was interrupted.
    pub torn: Vec<String>,
}

impl Archive {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let disk: Arc<dyn Disk> = RealDisk::read_only(dir)?.folder(FOLDER)?;
        let names = disk.list()?;
        let chains = names.iter().filter_map(|name| name.strip_suffix(CHAIN_SUFFIX));
        let (mut copies, mut torn) = (Vec::new(), Vec::new());
        for chain in chains {
            let copy = ChainCopy::peek(disk.clone(), chain.into())?;
            torn.extend(copy.pass_over_torn_end()?.then(|| chain.to_owned()));
            copies.push(Arc::new(copy));
        }
        Ok(Self { copies, torn })
    }

    /// Where each chain's sound entries end.
    pub fn heads(&self) -> Vec<ChainHead> {
        self.copies.iter().map(|copy| copy.tip().head_of(&copy.name)).collect()
    }

    /// Of the chain's file as far as `head`. It shows the cluster that there is a copy.
    pub fn sha256(&self, head: &ChainHead) -> io::Result<String> {
        let copy = self.copies.iter().find(|copy| copy.name == head.chain);
        copy.ok_or(io::ErrorKind::NotFound)?.sha256(head.entries)
    }

    /// Those that its entries concern.
    pub fn tenants(&self) -> BTreeSet<TenantId> {
        self.copies.iter().flat_map(|copy| copy.tenants()).collect()
    }

    /// Reads every chain in full, and compares it with those of `heads` that name it.
    pub fn check(&self, heads: &[ChainHead]) -> Vec<AuditProblem> {
        let check = |copy: &Arc<ChainCopy>| {
            let (entry, fault) = check_against(copy, heads)?;
            Some(AuditProblem {
                node: "the archive".into(),
                chain: copy.name.clone(),
                entry,
                fault,
            })
        };
        self.copies.iter().filter_map(check).collect()
    }

    /// The hashes of the exports of evidence that these chains record.
    pub fn exports(&self, heads: &[ChainHead]) -> io::Result<BTreeSet<String>> {
        let chains = BTreeSet::from_iter(heads.iter().map(|head| &head.chain));
        let mut hashes = BTreeSet::new();
        for copy in self.copies.iter().filter(|copy| chains.contains(&copy.name)) {
            list::each_action(copy, |entry| hashes.extend(exports_in(&entry).map(String::from)))?;
        }
        Ok(hashes)
    }

    /// Oldest first.
    pub fn lines(
        &self,
        names: &Names,
        tenant: Option<TenantId>,
    ) -> impl Iterator<Item = io::Result<Vec<AuditLine>>> {
        let (mut next, listings) = (Some(AuditCursor::default()), Listings::default());
        std::iter::from_fn(move || {
            let asked = ListAudit { tenant, cursor: next.take()?, limit: u32::MAX };
            Some(list::page(&self.copies, &mut Naming::new(names), asked, &listings).map(|page| {
                next = page.next;
                page.lines
            }))
        })
    }
}
