//! How much log a group may keep. Logs are held in memory, so this bounds memory and disk alike.

/// Shared by all of a host's groups, of which few are busy at once.
const HOST_BYTES: u64 = 64 << 20;
/// With less, nearly every entry would call for a sync of its machine.
const LEAST_HOST_BYTES: u64 = 64 << 10;
const GROUP_BYTES: u64 = 16 << 20;
/// What a leader keeps for a replica that is receiving a snapshot, lest it need another.
const CATCH_UP_BYTES: u64 = 64 << 20;

/// A follower whose machine falls this far behind takes no more entries for now.
pub const MAX_LOG_BYTES: u64 = 128 << 20;

/// What all of a host's logs may hold, on a volume with `usable_bytes` left. Their file holds about
/// four times as much before it is replaced, so the copy always fits.
pub fn host_log_bytes(usable_bytes: u64) -> u64 {
    (usable_bytes / 8).clamp(LEAST_HOST_BYTES, HOST_BYTES)
}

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
    /// `most_bytes` comes from [`host_log_bytes`].
    pub fn new(checkpoint_entries: u64, host_bytes: u64, most_bytes: u64, groups: usize) -> Self {
        let share = most_bytes / groups.max(1) as u64;
        let bytes = if host_bytes > most_bytes { share.min(GROUP_BYTES) } else { GROUP_BYTES };
        let most = LogSize { entries: checkpoint_entries, bytes };
        Self { most, catch_up_bytes: CATCH_UP_BYTES.min(4 * most_bytes) }
    }

    /// How many entries to leave for slow followers, if it is time to purge the rest.
    pub fn entries_to_keep(self, log: LogSize, sending_snapshot: bool) -> Option<u64> {
        let full = log.entries > self.most.entries || log.bytes > self.most.bytes;
        let needed = sending_snapshot && log.bytes < self.catch_up_bytes;
        (full && !needed).then(|| log.entries.min(self.most.entries) / 4)
    }
}
