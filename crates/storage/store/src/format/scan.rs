//! Lists a segment's records: from its last sound footer, and by a scan of what follows that.

use std::io;

use keyfall_disk::File;

use super::footer::{Footer, Listed};
use super::record::{Head, MAGIC, MAX_RECORD_BYTES};
use super::window::Window;
use super::{Hiding, Place, SegmentId};

const WINDOW_BYTES: usize = 4 * MAX_RECORD_BYTES;

/// Calls `found` for each record with a sound head, with its ciphertext if that is sound too.
pub fn for_each_record(
    file: &dyn File,
    segment: SegmentId,
    hiding: Hiding,
    found: impl FnMut(Place, Head, Option<&[u8]>),
) -> io::Result<()> {
    let mut file = Window::new(file, segment, hiding)?;
    for_each_record_from(&mut file, 0, found)?;
    file.check_nothing_is_unknown()
}

fn for_each_record_from(
    file: &mut Window,
    mut start: usize,
    mut found: impl FnMut(Place, Head, Option<&[u8]>),
) -> io::Result<()> {
    let (segment, hiding, file_bytes) = (file.segment, file.hiding, file.file_bytes);
    let magic = memchr::memmem::Finder::new(&MAGIC);
    while start < file_bytes {
        let window = file.get(start..start + WINDOW_BYTES)?;
        // A record that starts past `limit` may end outside the window, so it waits for the next.
        let is_last = window.len() < WINDOW_BYTES;
        let limit = if is_last { window.len() } else { WINDOW_BYTES - MAX_RECORD_BYTES };
        let mut next = 0;
        while let Some(at) = window.get(next..).and_then(|rest| magic.find(rest))
            && next + at < limit
        {
            next += at;
            let place = Place { segment, offset: (start + next) as u32 };
            let Some(head) = Head::parse(&window[next..], place, hiding) else {
                next += 1;
                continue;
            };
            let body = head.sound_body(&window[next..]);
            next += head.record_len();
            found(place, head, body);
        }
        start = if is_last { file_bytes } else { start + next.max(limit) };
    }
    Ok(())
}

/// What a footer would list from `start` on. Nothing tells a torn write from a synced record that
/// was damaged later, so both count as damaged until a peer replaces them or their range condemns them.
pub fn scan(file: &mut Window, start: usize) -> io::Result<Vec<Listed>> {
    let mut records = Vec::new();
    for_each_record_from(file, start, |place, head, body| {
        let mut listed = Listed::new(&head.header, place, head.record_len());
        listed.entry = listed.entry.with_damage(body.is_none());
        records.push(listed);
    })?;
    Ok(records)
}

/// In file order.
pub fn listing(file: &mut Window) -> io::Result<Vec<Listed>> {
    let (mut records, end) = Footer::last(file, Footer::listing)?.unwrap_or_default();
    records.extend(scan(file, end)?);
    Ok(records)
}
