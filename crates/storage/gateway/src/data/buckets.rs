//! Carries a bucket's changes from its home row to its ranges.

use keyfall_catalog::Warrant;
use keyfall_objects::{
    BucketName, Command, Entry, Home, HomeChange, Installed, Item, Phase, Query, Refusal,
};
use keyfall_proto::catalog::Position;
use keyfall_types::TenantId;
use s3s::S3Result;

use super::{BUCKET_RETRIES, Backend, Failure};
use crate::error::refused;

impl Backend {
    /// The home of a bucket that exists, with no change half made.
    pub async fn home(&self, bucket: &BucketName) -> Result<Home, Failure> {
        let home = self.read(Query::Home(bucket.clone())).await?;
        self.settle(bucket, home).await?.ok_or(Failure::Refused(Refusal::NoSuchBucket))
    }

    /// Returns once every range has the change. `None` if the bucket is then gone.
    pub async fn change_bucket(
        &self,
        warrant: Warrant,
        bucket: &BucketName,
        change: HomeChange,
    ) -> Result<Option<Home>, Failure> {
        let home: Home =
            self.write_in(warrant, bucket, Command::Home(bucket.clone(), change)).await?;
        let created = home.created;
        // By then another client may have made a new bucket of the same name.
        Ok(self.settle(bucket, home).await?.filter(|settled| settled.created == created))
    }

    /// The homes from `from` on. A bucket that was being deleted comes with no home.
    pub async fn homes(
        &self,
        tenant: TenantId,
        from: Position,
        limit: u32,
    ) -> S3Result<Vec<(String, Option<Home>)>> {
        let query = |from, limit| Query::Buckets { tenant, from, limit };
        let mut homes = Vec::new();
        for Entry { name, item } in self.gather(from, limit, query).await? {
            if let Item::Bucket(home) = item {
                let bucket = BucketName { tenant, name };
                let home = self.settle(&bucket, home).await?;
                homes.push((bucket.name, home));
            }
        }
        Ok(homes)
    }

    async fn settle(&self, bucket: &BucketName, mut home: Home) -> Result<Option<Home>, Failure> {
        for _ in 0..BUCKET_RETRIES {
            if home.settled {
                return Ok((home.state.phase != Phase::Gone).then_some(home));
            }
            let next = match self.install(bucket, &home).await? {
                Some(report) => self.write(Command::Home(bucket.clone(), report)).await,
                None => self.read(Query::Home(bucket.clone())).await,
            };
            home = match next {
                Err(Failure::Refused(Refusal::NoSuchBucket)) => return Ok(None),
                next => next?,
            };
        }
        Err(Failure::Unknown(refused(Refusal::BucketChanging)))
    }

    /// What to tell the home, unless someone else has already moved it on.
    async fn install(
        &self,
        bucket: &BucketName,
        home: &Home,
    ) -> Result<Option<HomeChange>, Failure> {
        let (state, epoch) = (home.state, home.state.epoch);
        let mut at = bucket.span("").start;
        loop {
            match self.write(Command::Install { bucket: bucket.clone(), at, state }).await? {
                Installed::ContinueAt(next) => at = next,
                Installed::Everywhere => return Ok(Some(HomeChange::Installed { epoch })),
                Installed::NotEmpty => return Ok(Some(HomeChange::NotEmpty { epoch })),
                Installed::Superseded => return Ok(None),
            }
        }
    }
}
