//! Shows whether this disk has any copy of a chunk, before an admin writes it off.

use keyfall_proto::store::StoreError;
use keyfall_proto::view::ShardId;
use keyfall_proto::write_off::Found;
use keyfall_types::{ChunkId, GroupId};

use crate::store::Store;

impl Store {
    pub async fn search_for(&self, chunks: &[ChunkId]) -> Vec<Found> {
        // This comes first, since a segment's copies are in the index before it counts as read.
        let least = if self.has_unread_segments() { Found::Unreadable } else { Found::NoCopy };
        let (groups, mut all) = (self.groups(), Vec::new());
        for &chunk in chunks {
            let mut found = least;
            for &group in groups.iter().filter(|group| self.entry(**group, chunk).is_some()) {
                found = found.max(self.search_group(group, chunk).await);
            }
            all.push(found);
        }
        all
    }

    async fn search_group(&self, group: GroupId, chunk: ChunkId) -> Found {
        match self.is_ruined(group, chunk).await {
            Ok(false) => match self.entry(group, chunk).map(|entry| entry.shard()) {
                None | Some(ShardId::WHOLE) => Found::Copy,
                Some(shard) => Found::Shard(shard),
            },
            Ok(true) | Err(StoreError::NotHere) => Found::NoCopy,
            Err(_) => Found::Unreadable,
        }
    }
}
