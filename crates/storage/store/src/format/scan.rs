//! Finds a segment's records without its footer, whatever lies between them.

use std::io;

use keyfall_disk::File;

use super::footer::{Footer, Listed};
use super::record::{Head, MAGIC, MAX_RECORD_BYTES};
use super::{Place, SegmentId, buffer_for, read_aligned};

const WINDOW_BYTES: usize = 4 * MAX_RECORD_BYTES;

/// Calls `found` for each record with a sound head, with its ciphertext if that is sound too.
pub fn for_each_record(
    file: &dyn File,
    segment: SegmentId,
    mut found: impl FnMut(Place, Head, Option<&[u8]>),
) -> io::Result<()> {
    let size = file.size()?.min(u32::MAX.into()) as usize;
    let mut buffer = buffer_for(WINDOW_BYTES.min(size));
    let magic = memchr::memmem::Finder::new(&MAGIC);
    let mut start = 0;
    while start < size {
        let window = read_aligned(file, &mut buffer, start as u64, WINDOW_BYTES.min(size - start))?;
        // A record that starts past `limit` may end outside the window, so it waits for the next.
        let is_last = window.len() < WINDOW_BYTES;
        let limit = if is_last { window.len() } else { WINDOW_BYTES - MAX_RECORD_BYTES };
        let mut next = 0;
        while let Some(at) = window.get(next..).and_then(|rest| magic.find(rest))
            && next + at < limit
        {
            next += at;
            let place = Place { segment, offset: (start + next) as u32 };
            let Some(head) = Head::parse(&window[next..], place) else {
                next += 1;
                continue;
            };
            let body = head.sound_body(&window[next..]);
            next += head.record_len();
            found(place, head, body);
        }
        start = if is_last { size } else { start + next.max(limit) };
    }
    Ok(())
}

/// What a footer would list. A bad record is damaged if a later one shows that it had been synced.
/// Otherwise it is taken for a torn write, which nobody acknowledged, and left out.
pub fn scan(file: &dyn File, segment: SegmentId) -> io::Result<Vec<Listed>> {
    let (mut records, mut synced_len) = (Vec::new(), 0);
    for_each_record(file, segment, |place, head, body| {
        let mut listed = Listed::new(&head.header, place, head.record_len());
        if body.is_none() {
            listed.entry = listed.entry.damaged();
        }
        synced_len = head.synced_len.max(synced_len);
        records.push(listed);
    })?;
    records.retain(|Listed { entry, .. }| !entry.is_damaged() || entry.offset < synced_len);
    Ok(records)
}

/// From the footer, or else from a scan.
pub fn listing(file: &dyn File, segment: SegmentId) -> io::Result<Vec<Listed>> {
    match Footer::find(file, segment)?.map(|footer| footer.listing()).transpose()?.flatten() {
        Some(records) => Ok(records),
        None => scan(file, segment),
    }
}
