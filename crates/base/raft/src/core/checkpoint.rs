//! How much log a group may keep. Logs are held in memory, so this bounds memory and disk alike.

/// Shared by all of a host's groups, of which few are busy at once.
const HOST_BYTES: u64 = 64 << 20;
const GROUP_BYTES: u64 = 16 << 20;
/// What a leader keeps for a replica that is receiving a snapshot, lest it need another.
const CATCH_UP_BYTES: u64 = 64 << 20;

/// A follower whose machine falls this far behind takes no more entries for now.
pub const MAX_LOG_BYTES: u64 = 128 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogSize {
    pub entries: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct LogLimits {
    most: LogSize,
    catch_up_bytes: u64,
}

impl LogLimits {
    pub fn new(checkpoint_entries: u64, host_bytes: u64, groups: usize) -> Self {
        let share = HOST_BYTES / groups.max(1) as u64;
        let bytes = if host_bytes > HOST_BYTES { share.min(GROUP_BYTES) } else { GROUP_BYTES };
        let most = LogSize { entries: checkpoint_entries, bytes };
        Self { most, catch_up_bytes: CATCH_UP_BYTES }
    }

    /// With `usable_bytes`, all logs together must shrink to that, or their file would grow until the disk is full.
    pub fn within(self, usable_bytes: Option<u64>, groups: usize) -> Self {
        let Some(usable_bytes) = usable_bytes else { return self };
        let bytes = self.most.bytes.min(usable_bytes / groups.max(1) as u64);
        Self { most: LogSize { bytes, ..self.most }, catch_up_bytes: 0 }
    }

    /// How many entries to leave for slow followers, if it is time to purge the rest.
    pub fn entries_to_keep(self, log: LogSize, sending_snapshot: bool) -> Option<u64> {
        let full = log.entries > self.most.entries || log.bytes > self.most.bytes;
        let needed = sending_snapshot && log.bytes < self.catch_up_bytes;
        (full && !needed).then(|| log.entries.min(self.most.entries) / 4)
    }
}
