//! Has each rebuilt range that this node leads learn the present state of its buckets.
//!
//! A rebuilt home adopts the newest state that any range has, and a rebuilt copy takes the home's.
//! Every step can be repeated.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_objects::{
    BucketName, BucketState, Command, HomeChange, Installed, Phase, has_versions,
};
use keyfall_proto::catalog::Span;
use keyfall_types::TenantId;
use tokio::time::sleep;

use super::{Hosted, Ranges};
use crate::Catalog;
use crate::disk::Reader;
use crate::machine::RangeOrder;
use crate::machine::unreconciled::Unreconciled;
use crate::wire::{Submission, decode};

const PERIOD: Duration = Duration::from_millis(250);
const BUCKETS_AT_ONCE: usize = 64;

type Failure = Box<dyn Error + Send + Sync>;

impl Ranges {
    /// Goes on until the ranges stop.
    pub fn start_reconciling(&self, catalog: Catalog) {
        let server = self.server.clone();
        self.server.spawn(async move {
            loop {
                sleep(PERIOD).await;
                let led = server.all_hosted().into_iter().filter(|it| it.group.is_leader());
                let due = led.filter_map(|hosted| Some((unreconciled(&hosted)?, hosted)));
                join_all(due.map(|(due, hosted)| reconcile(&catalog, hosted, due))).await;
            }
        });
    }
}

fn unreconciled(hosted: &Hosted) -> Option<Unreconciled> {
    let header = hosted.replica.header()?;
    Some(&header.shape.unreconciled).filter(|it| !it.tenants.is_empty()).cloned()
}

/// Takes out the commits that must wait, and says of each whether it was kept.
pub fn keep_reconciled(hosted: &Hosted, submissions: &mut [Submission]) -> Option<Vec<bool>> {
    let (due, mut kept) = (unreconciled(hosted)?, Vec::new());
    for Submission { commits, .. } in submissions {
        commits.retain(|commit| {
            let waits = decode(&commit.command).is_ok_and(|command| due.holds_back(&command));
            kept.push(!waits);
            !waits
        });
    }
    Some(kept)
}

async fn reconcile(catalog: &Catalog, hosted: Arc<Hosted>, due: Unreconciled) {
    let (hosted, round) = (&hosted, due.round);
    let attempts = due.tenants.into_iter().map(|tenant| async move {
        if let Err(error) = reconcile_tenant(catalog, hosted, tenant, round).await {
            let range = hosted.replica.id();
            tracing::warn!(%range, %tenant, %error, "a rebuilt range cannot check this tenant's buckets yet");
        }
    });
    join_all(attempts).await;
}

async fn reconcile_tenant(
    catalog: &Catalog,
    hosted: &Hosted,
    tenant: TenantId,
    round: u64,
) -> Result<(), Failure> {
    let (whole, homes) =
        (Span::of_tenant(tenant), BucketName { tenant, name: String::new() }.span(""));
    let own = hosted.current().await?.span().clone();
    let has_homes = own.intersect(&homes).is_some();
    // A range that is lost for good must not hold up those that can do without it.
    let sources =
        if has_homes { [Some(whole), None] } else { [Some(homes), whole.intersect(&own)] };
    let newest = catalog.newest_bucket_states(sources.into_iter().flatten().collect()).await?;
    let reader = &hosted.current().await?;
    let one = |(name, state)| async move {
        let bucket = BucketName { tenant, name };
        if bucket.span("").intersect(reader.span()).is_none()
            && !reader.span().contains(&bucket.home())
        {
            return Ok(());
        }
        if !has_homes {
            // This changes nothing, but a home that was rebuilt too holds it back until it is reconciled.
            _ = catalog
                .write(Command::Home(bucket.clone(), HomeChange::Installed { epoch: 0 }))
                .await?;
        }
        reconcile_bucket(catalog, reader, bucket, state).await
    };
    stream::iter(newest).map(Ok).try_for_each_concurrent(BUCKETS_AT_ONCE, one).await?;
    hosted.commit(&RangeOrder::Reconciled((tenant, round))).await?;
    Ok(())
}

async fn reconcile_bucket(
    catalog: &Catalog,
    reader: &Reader,
    bucket: BucketName,
    newest: BucketState,
) -> Result<(), Failure> {
    let mut state = catalog.raise_home(&bucket, newest).await?;
    let Some(part) = bucket.span("").intersect(reader.span()) else { return Ok(()) };
    let at = part.start.clone();
    // The deletes that emptied the bucket were lost. Without it, nobody could read or delete those versions.
    if state.phase != Phase::Open && reader.scan(move |rows| has_versions(rows, &part)).await? {
        while state.phase != Phase::Open {
            let reopened = BucketState { epoch: state.epoch + 1, phase: Phase::Open, ..state };
            state = catalog.raise_home(&bucket, reopened).await?;
        }
    }
    let install = Command::Install { bucket, at: at.clone(), state };
    // A deleted bucket's uploads go some at a time.
    let is_unfinished = Ok(Installed::ContinueAt(at).into());
    while catalog.write(install.clone()).await? == is_unfinished {}
    Ok(())
}
