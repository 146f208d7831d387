//! Reads long lists from the inventory a page at a time, so that clients never wait long for its lock.
//!
//! Such a list is no snapshot, but it has all that was there throughout.

use std::ops::RangeInclusive;

use keyfall_types::{ChunkId, GroupId, TenantId};

use crate::format::SegmentId;
use crate::format::footer::Entry;
use crate::index::Located;
use crate::inventory::{Inventory, SegmentInfo};
use crate::store::Shared;

const PAGE_ITEMS: usize = 1024;

fn page<T>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.take(PAGE_ITEMS).collect()
}

impl Shared {
    /// `page_from` gets the item that its page begins with, or would if it were still there.
    fn pages<T>(
        &self,
        page_from: impl Fn(&Inventory, Option<T>) -> Vec<T>,
    ) -> impl Iterator<Item = T> {
        let mut next = Some(None);
        let next_page = move || {
            let first = next.take()?;
            let mut page = page_from(&self.inventory.lock(), first);
            next = (page.len() == PAGE_ITEMS).then(|| page.pop());
            Some(page)
        };
        std::iter::from_fn(next_page).flatten()
    }

    /// In order of chunk id, damaged copies included.
    pub fn entries(
        &self,
        group: GroupId,
        chunks: RangeInclusive<ChunkId>,
    ) -> impl Iterator<Item = Entry> {
        self.pages(move |inventory, first: Option<Entry>| {
            let first = first.map_or(*chunks.start(), |entry| entry.chunk);
            page(inventory.index().entries(group, first..=*chunks.end()))
        })
    }

    pub fn damaged(&self, segments: RangeInclusive<SegmentId>) -> Vec<(GroupId, ChunkId)> {
        let copies = self.pages(|inventory, first: Option<Located>| {
            let first = first.unwrap_or((*segments.start(), GroupId(0), ChunkId([0; 16])));
            page(inventory.index().damaged_from(first).take_while(|it| segments.contains(&it.0)))
        });
        let mut copies = Vec::from_iter(copies.map(|(_, group, chunk)| (group, chunk)));
        copies.sort_unstable();
        copies
    }

    /// Those of `tenant`, or else all.
    pub fn segments(&self, tenant: Option<TenantId>) -> impl Iterator<Item = SegmentInfo> {
        self.pages(move |inventory, first: Option<SegmentInfo>| {
            let first = first.map_or(SegmentId(0), |segment| segment.name.id);
            match tenant {
                Some(tenant) => page(inventory.segments_of(tenant, first)),
                None => page(inventory.segments(first)),
            }
        })
    }
}
