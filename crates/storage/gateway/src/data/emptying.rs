//! Deletes the objects and buckets of a tenant that is being deleted. The catalog checks each
//! version's locks as it does for a client (rule 8).
//!
//! A deletion that meets a lock ends, and the tenant may write again, while a node that has stalled
//! still has its turn. So only what was listed before control's word that it goes on is deleted,
//! and only while the range's leader has not heard of its end.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_catalog::Warrant;
use keyfall_objects::{
    BucketName, Clock, Commit, Condition, Entry, Found, Item, Listed, Listing, ObjectChange, Query,
    Refusal, Wanted,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::{Emptiness, IsBeingEmptied};
use keyfall_types::{TenantId, Timestamp, VersionId};
use s3s::{S3Result, s3_error};
use tokio::time::Instant;

use super::{Backend, Failure};
use crate::error::unavailable;

const TURN: Duration = Duration::from_secs(5);
const BUCKETS_AT_ONCE: u32 = 32;
/// For all those buckets together.
const DELETES_IN_FLIGHT: usize = 64;
/// A page takes the time of this many deletes in a row, however many buckets share the turn.
const ROUNDS_PER_PAGE: usize = 16;

impl Backend {
    pub async fn empty_tenant(&self, tenant: TenantId) -> S3Result<Emptiness> {
        let started = Instant::now();
        while started.elapsed() < TURN {
            let first = BucketName { tenant, name: String::new() }.home();
            let homes = self.homes(tenant, first, BUCKETS_AT_ONCE).await?;
            let Some(in_flight) = DELETES_IN_FLIGHT.checked_div(homes.len()) else {
                return Ok(Emptiness::NoBucketLeft);
            };
            let delete = |(name, _)| self.delete_some(BucketName { tenant, name }, in_flight);
            for outcome in join_all(homes.into_iter().map(delete)).await {
                match outcome {
                    Ok(()) | Err(Failure::Refused(Refusal::NoSuchBucket)) => {}
                    Err(Failure::Refused(Refusal::Locked)) => return Ok(Emptiness::Locked),
                    Err(failure) => return Err(failure.into()),
                }
            }
        }
        Ok(Emptiness::MoreToDo)
    }

    /// A page of versions, or else the bucket, which takes its unfinished uploads along.
    async fn delete_some(&self, bucket: BucketName, in_flight: usize) -> Result<(), Failure> {
        // Before control is asked, so that this is never a later deletion than the one that it means.
        let order = self.member.view().tenants.get(&bucket.tenant).and_then(|it| it.deletion_order);
        self.home(&bucket).await?;
        let (from, prefix, delimiter) = (bucket.span("").start, String::new(), String::new());
        let listing = Listing {
            bucket: bucket.clone(),
            of: Listed::Versions,
            prefix,
            delimiter,
            from,
            after_id: None,
            limit: (in_flight * ROUNDS_PER_PAGE) as u32,
        };
        let entries = self.list(listing).await.map_err(Failure::Unknown)?;
        let goes_on = self.member.call_control(IsBeingEmptied(bucket.tenant)).await;
        if !goes_on.map_err(|error| Failure::Unknown(unavailable("key service", error)))? {
            return Err(Failure::Unknown(s3_error!(OperationAborted, "The deletion has ended.")));
        }
        let warrant = || Warrant::Deletion(bucket.tenant, order);
        if entries.is_empty() {
            return self.delete_bucket(warrant(), &bucket).await.map(drop);
        }
        let delete = |Entry { name, item }| {
            let name = bucket.object(name);
            async move {
                let Item::Version { id, modified, object, .. } = item else { return Ok(()) };
                // The id `null` passes to whatever overwrites the version.
                let etag = object.map(|object| Condition::Etag(object.etag.to_string()));
                let commit = Commit {
                    nonce: rand::random(),
                    sent: Timestamp::now(),
                    conditions: etag.into_iter().chain([Condition::Modified(modified)]).collect(),
                    ..Commit::default()
                };
                let change =
                    ObjectChange::Delete { version: Some(id), bypass_governance: false, commit };
                match self.change(warrant(), name.clone(), change).await {
                    Err(Failure::Refused(Refusal::Locked)) => self.judge_lock(name, id).await,
                    outcome => outcome.map(drop),
                }
            }
        };
        stream::iter(entries).map(delete).buffer_unordered(in_flight).try_collect().await
    }

    /// A retention that the steady clock has ended binds again only if a wall clock has stepped back
    /// since the locks were counted. The deletion then waits, since other versions may have gone.
    async fn judge_lock(&self, name: ObjectName, id: VersionId) -> Result<(), Failure> {
        let query = Query::Version { name, version: Some(id), bytes: Wanted::Nothing };
        let found: Found = self.read(query).await?;
        let lock = found.version.object.map(|object| object.attributes.lock).unwrap_or_default();
        let (steady, never) = (self.member.steady_clock(), Timestamp(u64::MAX));
        let clock = Clock { now: never, retention_now: never, steady };
        Err(if steady.is_some() && lock.protects(clock, false) {
            Failure::Refused(Refusal::Locked)
        } else {
            Failure::Unknown(s3_error!(
                ServiceUnavailable,
                "A retention has ended, but the wall clocks have gone back behind its date."
            ))
        })
    }
}
