//! Deletes the objects and buckets of a tenant that is being deleted. The catalog checks each
//! version's locks as it does for a client (rule 8).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_objects::{
    BucketName, Commit, Entry, HomeChange, Item, Listed, Listing, ObjectChange, Refusal,
};
use keyfall_proto::operator::Emptiness;
use keyfall_types::{TenantId, Timestamp};
use s3s::{S3Result, s3_error};
use tokio::time::Instant;

use super::{Backend, Failure};

const TURN: Duration = Duration::from_secs(5);
const PAGE: u32 = 1000;
const DELETES_IN_FLIGHT: usize = 64;

impl Backend {
    pub async fn empty_tenant(&self, tenant: TenantId) -> S3Result<Emptiness> {
        if self.member.view().tenants.get(&tenant).is_none_or(|tenant| tenant.deletion.is_none()) {
            return Err(s3_error!(InternalError, "This node has not heard of the deletion."));
        }
        let started = Instant::now();
        while started.elapsed() < TURN {
            let first = BucketName { tenant, name: String::new() }.home();
            let Some((name, _)) = self.homes(tenant, first, 1).await?.pop() else {
                return Ok(Emptiness::NoBucketLeft);
            };
            match self.delete_some(BucketName { tenant, name }).await {
                Ok(()) | Err(Failure::Refused(Refusal::NoSuchBucket)) => {}
                Err(Failure::Refused(Refusal::Locked)) => return Ok(Emptiness::Locked),
                Err(failure) => return Err(failure.into()),
            }
        }
        Ok(Emptiness::MoreToDo)
    }

    /// A page of versions, or else the bucket, which takes its unfinished uploads along.
    async fn delete_some(&self, bucket: BucketName) -> Result<(), Failure> {
        self.home(&bucket).await?;
        let (from, prefix, delimiter) = (bucket.span("").start, String::new(), String::new());
        let listing = Listing {
            bucket: bucket.clone(),
            of: Listed::Versions,
            prefix,
            delimiter,
            from,
            after_id: None,
            limit: PAGE,
        };
        let entries = self.list(listing).await.map_err(Failure::Unknown)?;
        if entries.is_empty() {
            return self.change_bucket(&bucket, HomeChange::Delete).await.map(drop);
        }
        let delete = |Entry { name, item }| {
            let name = bucket.object(name);
            async move {
                let Item::Version { id, .. } = item else { return Ok(()) };
                let commit = Commit {
                    nonce: rand::random(),
                    sent: Timestamp::now(),
                    conditions: Vec::new(),
                    exposure: None,
                };
                let change =
                    ObjectChange::Delete { version: Some(id), bypass_governance: false, commit };
                self.change(name, change).await.map(drop)
            }
        };
        stream::iter(entries).map(delete).buffer_unordered(DELETES_IN_FLIGHT).try_collect().await
    }
}
