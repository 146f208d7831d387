//! The gateway's dealings with the catalog and the replicas.

mod activity;
mod buckets;
mod download;
mod emptying;
mod key_uses;
mod lifecycles;
mod quota;
mod upload;

use std::pin::pin;

use keyfall_catalog::{Catalog, CatalogError, Warrant};
use keyfall_member::Member;
use keyfall_objects::{
    Answer, BucketName, Changed, Command, Entry, Listing, ObjectChange, Page, Query, Refusal, Reply,
};
use keyfall_proto::catalog::{ObjectName, Position};
use keyfall_proto::chunk::MAX_CHUNK_BYTES;
use keyfall_replicas::Replicas;
use s3s::{S3Error, S3Result, s3_error};

pub(crate) use self::download::{DOWNLOAD_LEASE_PATIENCE, download, download_bytes};
pub(crate) use self::lifecycles::Lifecycles;
pub(crate) use self::upload::{Staged, stage};

use crate::admission::Turns;
use crate::budget::Budget;
use crate::error::{full, refused, slow_down, suspended, unavailable, unknown_key};
use crate::panics::uncontained;

/// Chunks of one body that are being written or read at once, at most.
const CHUNKS_IN_FLIGHT: usize = 3;
/// How often a request starts again because another changed what it had read.
pub(crate) const RACE_RETRIES: usize = 4;
/// How often a request helps another's change of its bucket along, before it gives up.
const BUCKET_RETRIES: usize = 20;

pub(crate) struct Backend {
    pub member: Member,
    pub catalog: Catalog,
    pub replicas: Replicas,
    /// In bytes.
    pub buffers: Budget,
    pub turns: Turns,
    pub region: String,
    pub chunk_bytes: usize,
    pub key_uses: key_uses::KeyUses,
    pub lifecycles: Lifecycles,
    pub unsettled: activity::Unsettled,
    pub walks: buckets::Walks,
}

/// The memory that storing a body of this size holds at most.
pub(crate) fn window_bytes(body_bytes: u64) -> u64 {
    body_bytes.min(((CHUNKS_IN_FLIGHT + 1) * MAX_CHUNK_BYTES) as u64)
}

/// A failed call to the catalog.
#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed.
    Refused(Refusal),
    /// A command may or may not have been applied.
    Unknown(S3Error),
}

impl From<Failure> for S3Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(refusal) => refused(refusal),
            Failure::Unknown(error) => error,
        }
    }
}

fn answer_of<T: TryFrom<Answer>>(reply: Result<Reply, CatalogError>) -> Result<T, Failure> {
    let reply = reply.map_err(|error| match error {
        CatalogError::Full => Failure::Unknown(full()),
        CatalogError::Overloaded => Failure::Unknown(slow_down()),
        error => Failure::Unknown(unavailable("catalog", error)),
    })?;
    T::try_from(reply.map_err(Failure::Refused)?).map_err(|_| {
        Failure::Unknown(s3_error!(InternalError, "The catalog answered another question."))
    })
}

impl Backend {
    /// A range may lack a bucket that other ranges have, so only the home can say that there is none.
    pub async fn read<T: TryFrom<Answer>>(&self, query: Query) -> Result<T, Failure> {
        for _ in 0..BUCKET_RETRIES {
            match self.read_range(query.clone()).await {
                Err(Failure::Refused(Refusal::NoSuchBucket)) => {}
                outcome => return outcome,
            }
            let bucket = query.needed_bucket().ok_or(Failure::Refused(Refusal::NoSuchBucket))?;
            Box::pin(self.home(&bucket)).await?;
        }
        Err(Failure::Refused(Refusal::BucketChanging))
    }

    async fn read_range<T: TryFrom<Answer>>(&self, query: Query) -> Result<T, Failure> {
        answer_of(uncontained(pin!(self.catalog.read(query))).await)
    }

    async fn write<T: TryFrom<Answer>>(&self, command: Command) -> Result<T, Failure> {
        answer_of(uncontained(pin!(self.catalog.write(command))).await)
    }

    /// Writes, first finishing any change of the bucket that is in the way, or replacing chunks that
    /// have lost too many holders.
    async fn write_in<T: TryFrom<Answer>>(
        &self,
        warrant: Warrant,
        bucket: &BucketName,
        mut command: Command,
    ) -> Result<T, Failure> {
        let mut may_store_again = true;
        for _ in 0..BUCKET_RETRIES {
            let write = self.catalog.write_under(Some(warrant.clone()), command.clone());
            let reply = uncontained(pin!(write)).await;
            if let Err(CatalogError::CopiesLost(lacking)) = &reply
                && std::mem::take(&mut may_store_again)
                && Box::pin(upload::store_again(self, &mut command, lacking)).await.is_some()
            {
                continue;
            }
            if let (Err(CatalogError::WriteClosed), Warrant::AccessKey(id)) = (&reply, &warrant)
                && let Some(refusal) = Box::pin(self.why_key_has_ended(id)).await
            {
                return Err(Failure::Unknown(refusal));
            }
            match answer_of(reply) {
                Err(Failure::Refused(Refusal::BucketChanging)) => {
                    match Box::pin(self.home(bucket)).await {
                        Ok(_) | Err(Failure::Refused(_)) => {}
                        Err(unknown) => return Err(unknown),
                    }
                }
                Err(Failure::Refused(Refusal::Announced(epoch))) => {
                    Box::pin(self.follow_announcement(bucket, epoch, &mut command)).await?;
                }
                Err(Failure::Refused(Refusal::NoSuchBucket))
                    if matches!(command, Command::Object(..)) =>
                {
                    Box::pin(self.home(bucket)).await?;
                }
                outcome => return outcome,
            }
        }
        Err(Failure::Refused(Refusal::BucketChanging))
    }

    /// The range that refused a write may have a newer view than this node.
    async fn why_key_has_ended(&self, id: &str) -> Option<S3Error> {
        let view = self.member.view_showing_or_current(|view| view.usable_access_key(id).is_none());
        match view.await.ok()? {
            view if view.known_access_key(id).is_none() => Some(unknown_key()),
            view => view.usable_access_key(id).is_none().then(suspended),
        }
    }

    pub async fn change(
        &self,
        warrant: Warrant,
        name: ObjectName,
        mut change: ObjectChange,
    ) -> Result<Changed, Failure> {
        // The range's leader looks again, but its view may be older than this one.
        change.note_exposure(self.member.view().exposure_to_note(name.tenant));
        let unreported = self.report_later(name.tenant, || activity::of_object(&name, &change));
        let tells_freed = change.tells_freed();
        let changed: Result<Changed, _> =
            self.write_in(warrant, &BucketName::of(&name), Command::Object(name, change)).await;
        match (unreported, &changed) {
            (None, _) | (_, Err(Failure::Unknown(_))) => {}
            (Some(it), changed) if tells_freed => {
                it.settle_with(changed.as_ref().map(|it| it.freed).unwrap_or_default());
            }
            (Some(it), _) => it.settle(),
        }
        changed
    }

    /// Up to `listing.limit` entries, from as many ranges as that takes.
    pub async fn list(&self, listing: Listing) -> S3Result<Vec<Entry>> {
        self.gather(listing.from.clone(), listing.limit, |from, limit| {
            let after_id = listing.after_id.filter(|_| from == listing.from);
            Query::List(Listing { from, after_id, limit, ..listing.clone() })
        })
        .await
    }

    async fn gather(
        &self,
        from: Position,
        limit: u32,
        query: impl Fn(Position, u32) -> Query,
    ) -> S3Result<Vec<Entry>> {
        let (mut entries, mut next) = (Vec::new(), Some(from));
        while let Some(from) = next {
            let mut page: Page = self.read(query(from, limit - entries.len() as u32)).await?;
            entries.append(&mut page.entries);
            next = page.next;
        }
        Ok(entries)
    }
}
