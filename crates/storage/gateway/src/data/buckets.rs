//! Carries a bucket's changes from its home row to its ranges.

use std::time::Duration;

use keyfall_catalog::{CatalogError, Warrant};
use keyfall_net::Fetches;
use keyfall_objects::{
    BucketName, BucketState, Command, Entry, Home, HomeChange, Installed, Item, Phase, Query,
    Refusal,
};
use keyfall_proto::catalog::Position;
use keyfall_types::{FormatVersion, TenantId};
use quick_cache::sync::Cache;
use s3s::{S3Result, s3_error};

use super::{BUCKET_RETRIES, Backend, Failure, activity};
use crate::error::{refused, unavailable};

/// Each of its calls has a deadline of its own.
const LONGEST_WALK: Duration = Duration::from_hours(1);

fn found(home: Result<Home, Failure>) -> Result<Option<Home>, Failure> {
    match home {
        Err(Failure::Refused(Refusal::NoSuchBucket)) => Ok(None),
        home => home.map(Some),
    }
}

/// Once a request's change has committed, no failure may look like a refusal.
fn unfinished(_: Failure) -> Failure {
    let message = "The change of the bucket has begun, and its outcome is not known. Try again.";
    Failure::Unknown(s3_error!(ServiceUnavailable, "{message}"))
}

/// The walks through buckets' ranges that are under way, by bucket and epoch.
pub(crate) struct Walks {
    /// An entry lasts only until those who waited for it have it, since a rebuild can undo a walk.
    ended: Cache<(Position, u64), Option<Home>>,
    running: Fetches<(Position, u64), ()>,
}

impl Default for Walks {
    fn default() -> Self {
        Self { ended: Cache::new(64), running: Fetches::default() }
    }
}

impl Backend {
    /// The home of a bucket that exists. Unlike [`Self::home`], it waits for no change of a setting.
    pub async fn check_bucket(&self, bucket: &BucketName) -> Result<Home, Failure> {
        let home = self.read_range(Query::Home(bucket.clone())).await?;
        self.finish_deletion(bucket, home).await?.ok_or(Failure::Refused(Refusal::NoSuchBucket))
    }

    async fn finish_deletion(
        &self,
        bucket: &BucketName,
        home: Home,
    ) -> Result<Option<Home>, Failure> {
        match home.state.phase {
            Phase::Open => Ok(Some(home)),
            Phase::Closed | Phase::Gone => self.finish_change(bucket, home).await,
        }
    }

    /// Prepares a command to be sent again, whose range has announced the epoch after `epoch`.
    pub(super) async fn follow_announcement(
        &self,
        bucket: &BucketName,
        epoch: u64,
        command: &mut Command,
    ) -> Result<(), Failure> {
        let Home { state, .. } = self.read_range(Query::Home(bucket.clone())).await?;
        if state.epoch == epoch + 1 {
            let install =
                Command::Install { bucket: bucket.clone(), at: command.position(), state };
            self.write::<Installed>(install).await?;
        } else if let Command::Object(_, change) = command
            && state.epoch == epoch
        {
            // A change with no commit, or one that had asked already, was refused for its lock.
            let commit = change.commit_mut().filter(|it| it.home_epoch != Some(epoch));
            commit.ok_or(Failure::Refused(Refusal::LockNotEnabled))?.home_epoch = Some(epoch);
        }
        Ok(())
    }

    /// The home of a bucket that exists, with no change half made.
    pub async fn home(&self, bucket: &BucketName) -> Result<Home, Failure> {
        let home = self.read_range(Query::Home(bucket.clone())).await?;
        self.finish_change(bucket, home).await?.ok_or(Failure::Refused(Refusal::NoSuchBucket))
    }

    /// Returns once every range has the change, which is not a deletion.
    pub async fn change_bucket(
        &self,
        warrant: Warrant,
        bucket: &BucketName,
        mut change: HomeChange,
    ) -> Result<(), Failure> {
        let is_for_ranges = matches!(
            change.without_author(),
            HomeChange::SetVersioning { .. } | HomeChange::SetObjectLock(_)
        );
        if is_for_ranges && self.member.view().format >= FormatVersion::V8 {
            change = HomeChange::Announced(change.into());
        }
        let unreported = self.report_later(bucket.tenant, || activity::of_bucket(bucket, &change));
        let home = self.write_in(warrant, bucket, Command::Home(bucket.clone(), change)).await;
        if let Some(unreported) = unreported
            && !matches!(home, Err(Failure::Unknown(_)))
        {
            unreported.settle();
        }
        let home: Home = home?;
        // A range may have gone back unnoticed, so a setting that is repeated reaches all of them again.
        if home.installed && is_for_ranges {
            self.install(bucket, home.state).await.map_err(unfinished)?;
        }
        let last_epoch = home.state.epoch + u64::from(home.state.config.announced.is_some());
        let next = self.finish(bucket, home).await.map_err(unfinished)?;
        if let Some(home) = next.filter(|it| it.state.epoch == last_epoch) {
            self.finish(bucket, home).await.map_err(unfinished)?;
        }
        Ok(())
    }

    /// False if the bucket was not empty.
    pub async fn delete_bucket(
        &self,
        warrant: Warrant,
        bucket: &BucketName,
    ) -> Result<bool, Failure> {
        let change = HomeChange::Delete;
        let unreported = self.report_later(bucket.tenant, || activity::of_bucket(bucket, &change));
        let closed = self.write_in(warrant, bucket, Command::Home(bucket.clone(), change)).await?;
        let is_gone = self.follow_deletion(bucket, closed).await.map_err(unfinished)?;
        unreported.into_iter().for_each(activity::Unreported::settle);
        Ok(is_gone)
    }

    /// The epoch after `closed` decides a deletion. Others may have taken the home past it.
    async fn follow_deletion(&self, bucket: &BucketName, closed: Home) -> Result<bool, Failure> {
        let (created, epoch) = (closed.created, closed.state.epoch + 1);
        let gone = BucketState { epoch, phase: Phase::Gone, ..closed.state };
        let later = match self.finish(bucket, closed).await? {
            Some(decided) if decided.state.epoch == epoch => {
                let is_gone = decided.state.phase == Phase::Gone;
                return self.finish(bucket, decided).await.map(|_| is_gone);
            }
            Some(later) => Some(later),
            // Every range has some deletion's last state. If it is this one's, they take it again,
            // and otherwise they have a later epoch.
            None if self.install(bucket, gone).await?.is_some() => return Ok(true),
            None => found(self.read_range(Query::Home(bucket.clone())).await)?,
        };
        match later {
            Some(same) if same.created == created => Ok(false),
            Some(successor) if successor.state.epoch == epoch + 1 => Ok(true),
            _ => Err(Failure::Refused(Refusal::BucketChanging)),
        }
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
                let home = self.finish_deletion(&bucket, home).await?;
                homes.push((bucket.name, home));
            }
        }
        Ok(homes)
    }

    async fn finish_change(
        &self,
        bucket: &BucketName,
        mut home: Home,
    ) -> Result<Option<Home>, Failure> {
        for _ in 0..BUCKET_RETRIES {
            if home.installed {
                return Ok((home.state.phase != Phase::Gone).then_some(home));
            }
            let Some(next) = self.finish(bucket, home).await? else { return Ok(None) };
            home = next;
        }
        Err(Failure::Unknown(refused(Refusal::BucketChanging)))
    }

    /// Installs the home's state, and returns the home once every range has that, or it has a later one.
    /// This gateway's requests share one walk.
    async fn finish(&self, bucket: &BucketName, home: Home) -> Result<Option<Home>, Failure> {
        if home.installed {
            return Ok(Some(home));
        }
        let (key, mut failure) = ((bucket.home(), home.state.epoch), None);
        let walk = async { self.walk(bucket, home).await.map_err(|own| failure = Some(own)) };
        let Walks { ended, running } = &self.walks;
        let home = Box::pin(running.get(ended, &key, LONGEST_WALK, walk)).await;
        ended.remove(&key);
        let of_another = || Failure::Unknown(unavailable("catalog", "a bucket is being changed"));
        home.map_err(|_| failure.unwrap_or_else(of_another))
    }

    async fn walk(&self, bucket: &BucketName, mut home: Home) -> Result<Option<Home>, Failure> {
        let state = home.state;
        for _ in 0..BUCKET_RETRIES {
            if home.installed || home.state != state {
                return Ok(Some(home));
            }
            let next = match self.install(bucket, state).await? {
                Some(report) => self.write(Command::Home(bucket.clone(), report)).await,
                None => self.read_range(Query::Home(bucket.clone())).await,
            };
            let Some(next) = found(next)? else { return Ok(None) };
            home = next;
        }
        // A range is ahead of a home that stands still, so that has gone back. The next request finds it mended.
        let raised = Box::pin(self.raise_home(bucket)).await;
        raised.map_err(|error| Failure::Unknown(unavailable("catalog", error)))?;
        Err(Failure::Unknown(refused(Refusal::BucketChanging)))
    }

    async fn raise_home(&self, bucket: &BucketName) -> Result<(), CatalogError> {
        for state in self.catalog.newest_bucket_states(vec![bucket.span("")]).await?.into_values() {
            self.catalog.raise_home(bucket, state).await?;
        }
        Ok(())
    }

    /// What to tell the home, unless someone else has already moved it on.
    async fn install(
        &self,
        bucket: &BucketName,
        state: BucketState,
    ) -> Result<Option<HomeChange>, Failure> {
        let epoch = state.epoch;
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
