//! Fetching many ranges' sections of a list at once, and giving their pages in order.
//!
//! A range has millions of versions, so the pages that wait for their turn are compressed, and go to
//! temporary files that have no name.

use std::collections::VecDeque;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{Stream, stream};
use keyfall_admin::bodies::{Base64, ExposedVersions, PackedVersions};
use parking_lot::Mutex;
use tempfile::SpooledTempFile;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::Args;
use crate::client::Api;

/// A section's pages come one after another, so this bounds the list's rate. Within these limits it
/// is one for each storage node.
const SECTIONS_AT_ONCE: RangeInclusive<usize> = 32..=128;
/// Each takes one of the connections that all operators share.
const SECTIONS_PER_KEY_NODE: usize = 32;
const BYTES_IN_MEMORY_PER_SECTION: usize = 4 << 20;

/// The first sections are fetched from now on, before the stream is polled.
/// The previous release cannot give `packed` pages.
pub fn pages(
    api: &Api,
    list: &Args,
    cursors: Vec<String>,
    storage_nodes: usize,
    packed: bool,
) -> impl Stream<Item = Result<PackedVersions>> {
    let start = move |(number, cursor)| {
        Section::start(api.for_stream(number), list.clone(), cursor, packed)
    };
    let mut later = cursors.into_iter().enumerate().map(start);
    let at_once = storage_nodes.min(api.endpoint_count() * SECTIONS_PER_KEY_NODE);
    let at_once = at_once.clamp(*SECTIONS_AT_ONCE.start(), *SECTIONS_AT_ONCE.end());
    let running = VecDeque::from_iter(later.by_ref().take(at_once));
    stream::try_unfold((running, later), |(mut running, mut later)| async {
        while let Some(first) = running.front_mut() {
            if let Some(page) = first.next_page().await? {
                return Ok(Some((page, (running, later))));
            }
            running.pop_front();
            running.extend(later.next());
        }
        Ok(None)
    })
}

type Spool = Mutex<SpooledTempFile>;
/// The length of a page that was added to the spool, or `None` at the section's end.
type Progress = Result<Option<usize>>;

/// Its thread ends soon after it is dropped.
struct Section {
    spool: Arc<Spool>,
    progress: UnboundedReceiver<Progress>,
    bytes_read: u64,
}

impl Section {
    fn start(api: Api, list: Args, cursor: String, packed: bool) -> Self {
        let spool = Arc::new(Mutex::new(SpooledTempFile::new(BYTES_IN_MEMORY_PER_SECTION)));
        let ((sender, progress), filled) = (unbounded_channel(), spool.clone());
        std::thread::spawn(move || {
            let outcome = crate::wait(fetch(&api, &list, cursor, packed, &filled, &sender));
            _ = sender.send(outcome.map(|()| None));
        });
        Self { spool, progress, bytes_read: 0 }
    }

    async fn next_page(&mut self) -> Result<Option<PackedVersions>> {
        let progress = self.progress.recv().await.context("a part of the list was not fetched")?;
        let Some(length) = progress? else { return Ok(None) };
        let (mut spool, mut page) = (self.spool.lock(), vec![0; length]);
        spool.seek(SeekFrom::Start(self.bytes_read))?;
        spool.read_exact(&mut page)?;
        self.bytes_read += length as u64;
        Ok(Some(PackedVersions(Base64(page))))
    }
}

async fn fetch(
    api: &Api,
    list: &Args,
    cursor: String,
    packed: bool,
    spool: &Spool,
    progress: &UnboundedSender<Progress>,
) -> Result<()> {
    let (mut cursor, form) = (Some(cursor), if packed { "&packed=true" } else { "" });
    while let Some(at) = cursor {
        let ExposedVersions { versions, packed, next, .. } =
            api.get(&(list.path(&at) + form)).await?;
        let PackedVersions(Base64(page)) = packed.unwrap_or_else(|| PackedVersions::new(&versions));
        let mut spool = spool.lock();
        let written = spool.seek(SeekFrom::End(0)).and_then(|_| spool.write_all(&page));
        written.context("cannot write a temporary file; set TMPDIR to a folder with free space")?;
        drop(spool);
        cursor = progress.send(Ok(Some(page.len()))).ok().and(next);
    }
    Ok(())
}
