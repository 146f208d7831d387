//! The untimed passes over this machine's objects: preload and read-back.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::dataset::{Dataset, Place};
use super::sender::Plan;
use super::transfer::{self, Failure};
use crate::args::DataArgs;
use crate::results::Checks;
use crate::target::Target;

const ATTEMPTS: u32 = 7;
const PRELOADED_GENERATION: u64 = 0;
/// A preload finishes so many objects before it begins the next, so at most one block is half done.
const BLOCK_OBJECTS: u64 = 16_384;
/// So that a dead cluster ends the read-back soon.
const MAX_READ_BACK_FAILURES: u64 = 100;

pub async fn preload(target: &Target, dataset: &Dataset, args: &DataArgs) -> Result<()> {
    let (started, parallel) = (Instant::now(), args.parallel as usize);
    let buckets: Vec<_> = dataset
        .own_tenants()
        .flat_map(|tenant| dataset.buckets(tenant).map(move |bucket| (tenant, bucket)))
        .collect();
    let created = stream::iter(buckets)
        .map(|(tenant, (bucket, held))| create_bucket(target, tenant, bucket, held));
    created.buffer_unordered(parallel).try_collect::<()>().await?;

    let (attempts, mut objects, mut bytes) = (&Cell::new(0), 0, 0);
    let count = dataset.own_object_count();
    let resumed_at =
        if args.resume { Some(last_begun_block(target, dataset).await?) } else { None };
    for block in resumed_at.unwrap_or(0)..count.div_ceil(BLOCK_OBJECTS) {
        // The next block may have begun too, though its first object is missing.
        let may_exist = resumed_at.is_some_and(|first| block <= first + 1);
        let write_object = async |object| {
            if may_exist && exists(target, dataset.place(object)).await? {
                return Ok(None);
            }
            write(target, dataset.place(object), dataset.preloaded_size(object), attempts)
                .await
                .map(Some)
        };
        let in_block = block * BLOCK_OBJECTS..count.min((block + 1) * BLOCK_OBJECTS);
        let in_block = dataset.own_objects_by_name(in_block);
        let mut written = stream::iter(in_block).map(write_object).buffer_unordered(parallel);
        while let Some(size) = written.try_next().await? {
            objects += u64::from(size.is_some());
            bytes += size.unwrap_or(0);
        }
    }
    let seconds = started.elapsed().as_secs_f64();
    let (bytes, retries) = (ByteSize(bytes).display().si(), attempts.get() - objects);
    eprintln!("preloaded {objects} objects, {bytes}, in {seconds:.1} s, with {retries} retries");
    Ok(())
}

/// The last block whose first object exists, or else the first block.
async fn last_begun_block(target: &Target, dataset: &Dataset) -> Result<u64> {
    let (mut begun, mut not_begun) = (0, dataset.own_object_count().div_ceil(BLOCK_OBJECTS));
    while begun + 1 < not_begun {
        let middle = u64::midpoint(begun, not_begun);
        match exists(target, dataset.place(dataset.own_object(middle * BLOCK_OBJECTS))).await? {
            true => begun = middle,
            false => not_begun = middle,
        }
    }
    Ok(begun)
}

async fn exists(target: &Target, Place { tenant, bucket, key, .. }: Place) -> Result<bool> {
    let look = || async {
        match target.client(tenant).head(&bucket, &key, None).await {
            Err(error) if error.status() == Some(404) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    };
    with_retries(look).await.with_context(|| format!("cannot tell whether {bucket}/{key} exists"))
}

async fn create_bucket(target: &Target, tenant: u64, bucket: String, held: bool) -> Result<()> {
    let create = || async {
        let client = target.client(tenant);
        Ok(if held {
            client.create_locked_bucket(&bucket).await
        } else {
            client.create_bucket(&bucket).await
        }?)
    };
    with_retries(create).await.with_context(|| format!("cannot create the bucket {bucket}"))
}

async fn write(target: &Target, place: Place, size: u64, attempts: &Cell<u64>) -> Result<u64> {
    let write = || async {
        attempts.update(|attempts| attempts + 1);
        Ok(transfer::write(&target.client(place.tenant), &place, PRELOADED_GENERATION, size)
            .await?)
    };
    with_retries(write)
        .await
        .with_context(|| format!("cannot write {}/{}", place.bucket, place.key))?;
    Ok(size)
}

/// Tells a forgotten preload apart from lost data, before the run.
pub async fn confirm_preloaded(target: &Target, dataset: &Dataset) -> Result<()> {
    let place = dataset.place(dataset.own_objects().next_back().unwrap_or_default());
    let read =
        || async { transfer::read(&target.client(place.tenant), &place, None, 0..=u64::MAX).await };
    with_retries(read).await.context(
        "cannot read a preloaded object; run `bench preload` with the same data options",
    )?;
    Ok(())
}

pub async fn read_back(target: &Target, plan: &Plan) -> Checks {
    let Plan { args, dataset, known_writes, .. } = plan;
    let was_used = |&object: &u64| {
        args.preload || args.reads > 0.0 || known_writes.newest(object) > PRELOADED_GENERATION
    };
    let latest = dataset
        .own_objects()
        .filter(was_used)
        .map(|object| (dataset.place(object), None, known_writes.newest(object)..=u64::MAX));
    let lasting = known_writes
        .take_lasting()
        .into_iter()
        .map(|write| (write.place, write.version_id, write.generation..=write.generation));
    let mut outcomes =
        stream::iter(latest.chain(lasting).filter(|_| rand::random_bool(args.read_back)))
            .map(|(place, version_id, generations)| verify(target, place, version_id, generations))
            .buffer_unordered(args.data.parallel as usize);
    let mut checks = Checks::default();
    while let Some(outcome) =
        outcomes.next().await.filter(|_| checks.read_back_failed < MAX_READ_BACK_FAILURES)
    {
        checks.read_back += 1;
        if let Err(problem) = outcome {
            checks.read_back_failed += 1;
            checks.note(format!("{problem:#}"));
        }
    }
    checks
}

async fn verify(
    target: &Target,
    place: Place,
    version: Option<String>,
    generations: RangeInclusive<u64>,
) -> Result<()> {
    let verify = || async {
        let client = target.client(place.tenant);
        transfer::read(&client, &place, version.as_deref(), generations.clone()).await?;
        if place.held && !client.hold(&place.bucket, &place.key, version.as_deref()).await? {
            return Err(Failure::Wrong("its legal hold is gone".into()));
        }
        Ok(())
    };
    with_retries(verify)
        .await
        .with_context(|| format!("reading back {}/{}", place.bucket, place.key))
}

/// Rides out overload and failover. A wrong answer or a plain refusal is final.
async fn with_retries<T, F: Future<Output = Result<T, Failure>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Failure> {
    for round in 1..ATTEMPTS {
        match attempt().await {
            Err(Failure::Error(error))
                if matches!(error.status(), None | Some(409 | 429 | 500 | 502..)) =>
            {
                sleep(Duration::from_millis(50 << round)).await;
            }
            outcome => return outcome,
        }
    }
    attempt().await
}
