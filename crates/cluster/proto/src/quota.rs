//! What a tenant stores, and may store and send.

use std::num::NonZeroU64;

use keyfall_net::requests;
use serde::{Deserialize, Serialize};

use crate::control::ControlResult;

/// `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Quota {
    pub bytes: Option<u64>,
    pub objects: Option<u64>,
    /// Through all gateways together.
    #[serde(with = "keyfall_types::since_v5")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v5")]
    pub requests_per_s: Option<NonZeroU64>,
    /// Likewise, of uploads and downloads together.
    #[serde(with = "keyfall_types::since_v5")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v5")]
    pub bytes_per_s: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The sum of [`TenantUsage`]'s two kinds.
    pub bytes: u64,
    /// Versions, without delete markers.
    pub objects: u64,
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            bytes: sum.bytes.saturating_add(more.bytes),
            objects: sum.objects.saturating_add(more.objects),
        })
    }
}

impl Usage {
    pub fn saturating_sub(self, less: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(less.bytes),
            objects: self.objects.saturating_sub(less.objects),
        }
    }
}

impl Quota {
    pub fn limits_storage(self) -> bool {
        self.bytes.is_some() || self.objects.is_some()
    }

    pub fn limits_rates(self) -> bool {
        self.requests_per_s.is_some() || self.bytes_per_s.is_some()
    }

    pub fn is_reached_by(self, usage: Usage) -> bool {
        self.bytes.is_some_and(|most| usage.bytes >= most) || self.are_objects_reached_by(usage)
    }

    pub fn are_objects_reached_by(self, usage: Usage) -> bool {
        self.objects.is_some_and(|most| usage.objects >= most)
    }
}

/// What a gateway has committed for a tenant with a quota, since its last renewal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Overwrites count in full.
    pub added: Usage,
    pub has_deleted: bool,
    /// By deletes and overwrites, if the catalog has said that of each.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub freed: Option<Usage>,
}

impl Activity {
    pub fn add(&mut self, more: Self) {
        self.added = [self.added, more.added].into_iter().sum();
        let freed = [self.most_freed(), more.most_freed()].into_iter().sum::<Option<Usage>>();
        self.has_deleted |= more.has_deleted;
        // An idle tenant is known by having the default.
        self.freed = freed.filter(|it| self.has_deleted || *it != Usage::default());
    }

    /// `None` if it may be anything.
    pub fn most_freed(self) -> Option<Usage> {
        self.freed.or((!self.has_deleted).then(Usage::default))
    }
}

/// Has the catalog count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage {
    pub tenant: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantUsage {
    pub tenant: String,
    /// Of every version, and of the parts of unfinished uploads.
    pub bytes: u64,
    /// What the catalog takes to record buckets, delete markers, unfinished uploads and their parts,
    /// and small versions beyond their content.
    /// They count for the quota of bytes, since no other limits them. Zero before format 6.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub record_bytes: u64,
    pub objects: u64,
    pub quota: Quota,
}

requests! {
    GetUsage => ControlResult<TenantUsage>, "operator.usage", Background, [Key];
}
