//! Each tenant's hourly figures to bill by. See `journal/usage-to-bill-by.md` for the design.
//!
//! A gateway adds its counts to each batch of its access log, so they are as durable as its records,
//! and have the same gaps. After each hour a key node sums them into a [`Sheet`]. The access log's
//! holders keep the sheets, as the segments of a gateway that does not exist.

use std::time::Duration;

use keyfall_net::requests;
use keyfall_types::{NodeId, Start, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::access_log::{Extent, LogSegmentId};

/// The section of a segment that has [`Counted`] rows, or a [`Sheet`]. No tenant has this id.
pub const USAGE_SECTION: TenantId = TenantId(u64::MAX);
/// Stands for the tenant in a [`Counted`] that says that the gateway's clock stepped ahead in that
/// hour. Its segment ends soon after the step. No tenant has this id.
pub const STEP_AHEAD: TenantId = TenantId(u64::MAX - 1);
/// Stands for the gateway in the ids of sheets. No node has this id.
pub const SHEETS: NodeId = NodeId(0);
/// Thirteen months, whichever they are.
pub const SHEETS_KEPT: Duration = Duration::from_hours(400 * 24);

/// Counts from the start of 1970, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hour(pub u64);

impl Hour {
    pub const MILLIS: u64 = 3_600_000;

    pub fn of(time: Timestamp) -> Self {
        Self(time.0 / Self::MILLIS)
    }

    pub fn start(self) -> Timestamp {
        Timestamp(self.0.saturating_mul(Self::MILLIS))
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn sheet_id(self) -> LogSegmentId {
        LogSegmentId { gateway: SHEETS, start: Start(self.0), number: 0 }
    }
}

/// Each request whose signature holds is in one class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    pub read: u64,
    pub write: u64,
    pub list: u64,
    pub delete: u64,
    /// Answered with 403 or a 5xx, whatever they asked for.
    pub refused: u64,
}

impl Requests {
    pub fn total(self) -> u64 {
        self.read + self.write + self.list + self.delete + self.refused
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Of objects and parts, without their framing.
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub requests: Requests,
    /// Whether the tenant's stored bytes must be counted again.
    pub may_change_data: bool,
}

impl Traffic {
    pub const NONE: Self = Self {
        bytes_in: 0,
        bytes_out: 0,
        requests: Requests { read: 0, write: 0, list: 0, delete: 0, refused: 0 },
        may_change_data: false,
    };
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        self.bytes_in += more.bytes_in;
        self.bytes_out += more.bytes_out;
        self.requests.read += more.requests.read;
        self.requests.write += more.requests.write;
        self.requests.list += more.requests.list;
        self.requests.delete += more.requests.delete;
        self.requests.refused += more.requests.refused;
        self.may_change_data |= more.may_change_data;
    }
}

/// What one gateway has counted for a tenant in a part of an hour.
pub type Counted = ((Hour, TenantId), Traffic);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub traffic: Traffic,
    /// As the hour ended.
    pub stored_bytes: u64,
    /// No count was made in time, so `stored_bytes` is the lower of the counts around the hour.
    pub is_estimate: bool,
}

/// The whole cluster's hour.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    /// Some traffic of the hour may be missing.
    pub has_gap: bool,
    /// In order of tenant. Each other tenant's row is the default.
    pub rows: Vec<(TenantId, Row)>,
}

impl Sheet {
    pub fn row(&self, tenant: TenantId) -> Row {
        let place = self.rows.binary_search_by_key(&tenant, |row| row.0);
        place.map(|place| self.rows[place].1).unwrap_or_default()
    }
}

/// Replies with what the copy covers, and its counts for this tenant or for all, with any
/// [`STEP_AHEAD`]. They are `None` if the gateway's release counted nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumLogSegment(pub LogSegmentId, pub Option<TenantId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSheets;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldSheets {
    /// Whether new sheets belong on this node.
    pub is_holder: bool,
    /// `from` is the hour's start, and `to` when the sheet was made. `batches` ranks its versions.
    /// One that is not `is_last` is a draft.
    pub extents: Vec<Extent>,
}

/// Replies with this tenant's row, or with all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSheet(pub Hour, pub Option<TenantId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreSheet(pub Extent, pub Sheet);

requests! {
    SumLogSegment => Result<(Extent, Option<Vec<Counted>>), String>, "usage.sum", Background, [Key];
    ListSheets => Result<HeldSheets, String>, "usage.list", Background, [Key];
    ReadSheet => Result<Sheet, String>, "usage.read", Background, [Key];
    StoreSheet => Result<(), String>, "usage.store", Background, [Key];
}
