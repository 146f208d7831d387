//! Refuses data at a tenant's quota, and tells control of bytes that no count of the catalog finds yet.

use std::time::Duration;

use keyfall_objects::{BucketName, Refusal};
use keyfall_proto::quota::Activity;
use keyfall_proto::view::Tenant;
use keyfall_types::TenantId;
use s3s::{S3Error, S3Result};

use super::{Backend, Failure};

/// By then control has usually counted a tenant again that has deleted something.
const RECOUNT_WAIT: Duration = Duration::from_secs(10);

const BUCKETS_PER_PAGE: u32 = 1000;

fn exceeded(message: &'static str) -> S3Error {
    crate::error::custom(http::StatusCode::FORBIDDEN, "QuotaExceeded", message)
}

impl Backend {
    pub(super) fn has_quota(&self, tenant: TenantId) -> bool {
        self.member.view().tenants.get(&tenant).is_some_and(|it| it.quota.limits_storage())
    }

    pub fn is_at_quota(&self, tenant: TenantId) -> bool {
        self.check_quota(tenant).is_err()
    }

    pub fn check_quota(&self, tenant: TenantId) -> S3Result {
        self.refuse_if(tenant, |tenant| tenant.is_at_quota)
    }

    pub async fn check_quota_after_a_count(&self, tenant: TenantId) -> S3Result {
        let mut views = self.member.watch();
        let is_below = async {
            let below =
                views.wait_for(|view| view.tenants.get(&tenant).is_none_or(|it| !it.is_at_quota));
            below.await.is_ok()
        };
        _ = tokio::time::timeout(RECOUNT_WAIT, is_below).await;
        self.check_quota(tenant)
    }

    /// For what adds an object and no byte.
    pub fn check_object_quota(&self, tenant: TenantId) -> S3Result {
        self.refuse_if(tenant, |tenant| tenant.is_at_object_quota)
    }

    /// A tenant may have as many buckets as objects, since nothing else would limit their rows.
    pub async fn check_room_for_bucket(&self, bucket: &BucketName) -> S3Result {
        let tenant = bucket.tenant;
        let most = self.member.view().tenants.get(&tenant).and_then(|it| it.quota.objects);
        let Some(most) = most else { return Ok(()) };
        match self.check_bucket(bucket).await {
            Err(Failure::Refused(Refusal::NoSuchBucket)) => {}
            existing => return Ok(existing.map(drop)?),
        }
        let (mut count, mut from) = (0, String::new());
        while count < most {
            let first = BucketName { tenant, name: from.clone() }.home();
            let page = self.homes(tenant, first, BUCKETS_PER_PAGE).await?;
            // Each page begins with the last name of the one before.
            let mut later = page.into_iter().filter(|(name, _)| *name != from).collect::<Vec<_>>();
            count += later.iter().filter(|(_, home)| home.is_some()).count() as u64;
            let Some((last, _)) = later.pop() else { return Ok(()) };
            from = last;
        }
        Err(exceeded("This account has as many buckets as its quota allows objects."))
    }

    fn refuse_if(&self, tenant: TenantId, is_at_quota: fn(&Tenant) -> bool) -> S3Result {
        if self.member.view().tenants.get(&tenant).is_some_and(|tenant| is_at_quota(tenant)) {
            return Err(exceeded(
                "This account has reached its quota. Delete objects, or have it raised.",
            ));
        }
        Ok(())
    }
}

/// One upload's share of its node's `uploading`. It must be dropped before the commit, or the bytes
/// would count twice.
pub(super) struct Uploading<'a> {
    backend: &'a Backend,
    tenant: TenantId,
    reported: u64,
}

impl<'a> Uploading<'a> {
    pub fn new(backend: &'a Backend, tenant: TenantId) -> Self {
        Self { backend, tenant, reported: 0 }
    }

    /// `bytes` is all that has come so far.
    pub fn reach(&mut self, bytes: u64) {
        if bytes > self.reported && self.backend.has_quota(self.tenant) {
            let more = bytes - std::mem::replace(&mut self.reported, bytes);
            let member = &self.backend.member;
            member.update_load(|load| *load.uploading.entry(self.tenant).or_default() += more);
        }
    }
}

impl Drop for Uploading<'_> {
    fn drop(&mut self) {
        if self.reported == 0 {
            return;
        }
        let is_at_quota = self.backend.is_at_quota(self.tenant);
        self.backend.member.update_load(|load| {
            let all = load.uploading.remove(&self.tenant).unwrap_or_default();
            if all > self.reported {
                load.uploading.insert(self.tenant, all - self.reported);
            }
            // These bytes may be what took the tenant to its quota.
            let ended = Activity { has_deleted: is_at_quota, ..Activity::default() };
            load.activity.entry(self.tenant).or_default().add(ended);
        });
    }
}
