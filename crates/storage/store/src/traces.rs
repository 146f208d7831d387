//! What the names of the segments and the fences show of the tenants' keys, for a restored control.

use std::io;

use keyfall_disk::{Access, Disk};
use keyfall_member::Traces;

use crate::fence_file::FenceFile;
use crate::format::window::Window;
use crate::format::{SegmentHeader, SegmentName};

/// Changes nothing, and needs no open store.
pub fn find_traces(disk: &dyn Disk) -> io::Result<Traces> {
    let mut traces: Traces = FenceFile::open(disk)?.fences().traces().collect();
    for name in disk.list()?.iter().filter_map(|file_name| SegmentName::parse(file_name)) {
        let tenant = traces.entry(name.key.tenant).or_default();
        let fingerprint = tenant.used.entry(name.key.version).or_default();
        *fingerprint = fingerprint.or(name.fingerprint);
        // A release that names the key has remembered the tenant's name elsewhere.
        if tenant.name.is_none() && name.fingerprint.is_none() {
            tenant.name = tenant_name(disk, name);
        }
    }
    Ok(traces)
}

fn tenant_name(disk: &dyn Disk, name: SegmentName) -> Option<String> {
    let file = disk.open(&name.file_name(), Access::Direct).ok()?;
    let mut window = Window::new(&*file, name.id, name.hiding(None)).ok()?;
    Some(SegmentHeader::read(&mut window).ok()??.tenant_name)
}
