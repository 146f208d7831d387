//! Refuses data at a tenant's quota, and tells control of bytes that no count of the catalog finds yet.

use std::time::Duration;

use keyfall_proto::quota::Activity;
use keyfall_proto::view::Tenant;
use keyfall_types::TenantId;
use s3s::S3Result;

use super::Backend;

/// By then control has usually counted a tenant again that has deleted something.
const RECOUNT_WAIT: Duration = Duration::from_secs(10);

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

    fn refuse_if(&self, tenant: TenantId, is_at_quota: fn(&Tenant) -> bool) -> S3Result {
        if self.member.view().tenants.get(&tenant).is_some_and(|tenant| is_at_quota(tenant)) {
            let message = "This account has reached its quota. Delete objects, or have it raised.";
            return Err(crate::error::custom(
                http::StatusCode::FORBIDDEN,
                "QuotaExceeded",
                message,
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
