//! A group's part of the shared log, as openraft's log storage.

use std::io;
use std::ops::{Bound, RangeBounds};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::{LogEntry, LogId, Types, Vote, entry_bytes};
use crate::wal::{Change, Log};

/// An append stops growing at this size.
const APPEND_BYTES: u64 = 512 << 10;

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<LogEntry>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(before) => before + 1,
            Bound::Unbounded => 0,
        };
        let log = self.read();
        let entries = log.range(start, u64::MAX);
        Ok(entries.take_while(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        let mut bytes = 0;
        let fits = |entry: &&LogEntry| {
            let before = bytes;
            bytes += entry_bytes(entry);
            before < APPEND_BYTES
        };
        Ok(self.read().range(start, end).take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.read().vote))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.read();
        Ok(LogState { last_purged_log_id: log.purged, last_log_id: log.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.change_durably(Change::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
    {
        let change = Change::Append(entries.into_iter().collect());
        self.change(change, Some(Box::new(|result| flushed.io_completed(result))));
        Ok(())
    }

    // These two need no sync of their own: records reach the disk in order.

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.change(Change::TruncateFrom(last.next_index()), None);
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.change(Change::Purge(last), None);
        Ok(())
    }
}
