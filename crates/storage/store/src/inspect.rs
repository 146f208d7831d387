//! What a data directory holds, from its segment files alone. Changes nothing.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use keyfall_crypto::SealingKey;
use keyfall_disk::{Access, Disk, RealDisk};
use keyfall_proto::chunk::Record;
use keyfall_types::KeyVersion;
use serde::Serialize;

use crate::format::window::Window;
use crate::format::{SegmentHeader, SegmentKey, SegmentName, scan};

/// Where a storage node keeps its segments.
pub fn segments_dir(data_dir: &Path) -> PathBuf {
    data_dir.join("segments")
}

/// One (tenant, key version), dead space included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Holding {
    pub tenant: String,
    pub key_version: KeyVersion,
    pub copies: u64,
    pub bytes: u64,
}

/// In order of tenant and version. The node may be running.
pub fn inspect(data_dir: &Path) -> io::Result<Vec<Holding>> {
    let disk = RealDisk::read_only(&segments_dir(data_dir))?;
    let (mut totals, mut names) = (BTreeMap::<SegmentKey, (u64, u64)>::new(), BTreeMap::new());
    for name in disk.list()?.iter().filter_map(|file_name| SegmentName::parse(file_name)) {
        let file = match disk.open(&name.file_name(), Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            other => other?,
        };
        let mut file = Window::new(&*file, name.id, name.hiding(None))?;
        names.extend(SegmentHeader::read(&mut file)?.map(|h| (name.key.tenant, h.tenant_name)));
        let (copies, bytes) = totals.entry(name.key).or_default();
        *copies += scan::listing(&mut file)?.len() as u64;
        *bytes += file.file_bytes as u64;
        file.check_nothing_is_unknown()?;
    }
    let holding = |(key, (copies, bytes)): (SegmentKey, _)| {
        let tenant = names.get(&key.tenant).cloned().unwrap_or_else(|| key.tenant.to_string());
        Holding { tenant, key_version: key.version, copies, bytes }
    };
    let mut holdings: Vec<_> = totals.into_iter().map(holding).collect();
    holdings.sort_by(|a, b| (&a.tenant, a.key_version).cmp(&(&b.tenant, b.key_version)));
    Ok(holdings)
}

/// Every sound record in a disk's segments, dead ones included: what its thief would have.
pub fn all_records(disk: &dyn Disk, key: Option<&SealingKey>) -> io::Result<Vec<Record>> {
    let mut records = Vec::new();
    for name in disk.list()?.iter().filter_map(|file_name| SegmentName::parse(file_name)) {
        let file = match disk.open(&name.file_name(), Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            other => other?,
        };
        scan::for_each_record(&*file, name.id, name.hiding(key), |_, head, body| {
            let ciphertext = body.map(Bytes::copy_from_slice);
            records.extend(ciphertext.map(|ciphertext| Record { header: head.header, ciphertext }));
        })?;
    }
    Ok(records)
}
