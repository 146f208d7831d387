//! Reads all of a version's bytes, for `--verify`.

use keyfall_s3_client::{Client, Entry, Error, Method};
use parking_lot::Mutex;

use crate::bucket::{Bucket, Side};
use crate::checksum;
use crate::copy::for_download;
use crate::description::{Description, text};
use crate::listing::Store;
use crate::retry::Failure;

/// What the tries so far have read.
#[derive(Default)]
struct Reading {
    hasher: blake3::Hasher,
    /// A store that ignores ranges begins anew in each try, which is no progress.
    furthest: u64,
    etag: Option<String>,
    description: Option<Description>,
}

/// With the digest of its bytes, if they are to be verified. A read that breaks off goes on from there.
pub(crate) async fn read(
    bucket: &Bucket,
    store: Store,
    version: &Entry,
) -> Result<(Description, Option<blake3::Hash>), Failure> {
    let (import, reading) = (&bucket.import, &Mutex::new(Reading::default()));
    let attempt = |target: Client| async move {
        let (side, blame) = (bucket.side(store, &target), |error| store.blame(error));
        match import.options.verifies {
            true => read_rest(side, version, reading).await.map_err(blame),
            false => Description::read(side, version).await.map_err(blame),
        }
    };
    let description = import.while_progressing(|| reading.lock().furthest, attempt).await?;
    Ok((description, import.options.verifies.then(|| reading.lock().hasher.finalize())))
}

async fn read_rest(
    side: Side<'_>,
    version: &Entry,
    reading: &Mutex<Reading>,
) -> Result<Description, Error> {
    let (mut get, start) = (side.request(Method::GET, version), reading.lock().hasher.count());
    get = match (1..version.size).contains(&start) {
        true => get.header("range", format!("bytes={start}-")),
        false => checksum::ask_for(get),
    };
    let mut download = for_download(side.store, version.size).download(get).await?;
    let etag = text(&download.headers, "etag").map(str::to_owned);
    if download.status != 206 {
        let description = Some(Description::of_answer(side, version, &download.headers).await?);
        let mut reading = reading.lock();
        *reading = Reading { etag, description, furthest: reading.furthest, ..Reading::default() };
    } else if etag != reading.lock().etag {
        return Err(Error::BadAnswer("it changed while it was read".into()));
    }
    while let Some(piece) = download.next().await? {
        let mut reading = reading.lock();
        reading.furthest = reading.furthest.max(reading.hasher.update(&piece).count());
    }
    let description = reading.lock().description.take();
    description.ok_or_else(|| Error::BadAnswer("a part came in place of the whole".into()))
}
