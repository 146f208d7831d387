//! Ends a bucket's move: aborts the uploads that runs have left, and opens it to clients.

use anyhow::{Context, Result};
use futures::TryFutureExt;
use futures::future::select_ok;
use keyfall_proto::import::{MOVING, UPLOAD_ID_END};
use keyfall_s3_client::{Client, Method, Request};

use crate::retry::Failure::{self, Target};
use crate::retry::repeat;

/// A run that was killed leaves them, and their parts are billed. Another run that is under way
/// begins its object anew.
pub(crate) async fn abort_uploads(target: Client, bucket: &str) -> Result<(), Failure> {
    let (end, mut from) = (hex::encode(UPLOAD_ID_END), None);
    loop {
        let (uploads, next) = target.uploads_page(bucket, from.as_ref()).await.map_err(Target)?;
        for upload in uploads.iter().filter(|it| it.id.ends_with(&end)) {
            match target.send(upload.request(Method::DELETE)).await {
                Err(error) if error.code() != "NoSuchUpload" => return Err(Target(error)),
                _ => {}
            }
        }
        from = next;
        if from.is_none() {
            return Ok(());
        }
    }
}

pub(crate) async fn open(target: Client, bucket: &str) -> Result<(), Failure> {
    abort_uploads(target.clone(), bucket).await?;
    let request = Request::new(Method::PUT, bucket, "").header(MOVING, "false");
    target.send(request).await.map(drop).map_err(Target)
}

/// Opens these buckets, or with none all of the tenant's, and returns their names. `targets` must
/// not be empty.
pub async fn open_buckets(targets: &[Client], buckets: Vec<String>) -> Result<Vec<String>> {
    let ask = |nth: usize| Box::pin(targets[nth].bucket_names().map_ok(move |all| (nth, all)));
    let list = |_| select_ok((0..targets.len()).map(ask)).map_ok(|it| it.0).map_err(Target);
    let (quickest, all) = repeat(|| 0, list).await.context("cannot list the buckets")?;
    let buckets = if buckets.is_empty() { all } else { buckets };
    for name in &buckets {
        let attempt = |nth: usize| open(targets[(quickest + nth) % targets.len()].clone(), name);
        repeat(|| 0, attempt).await.with_context(|| format!("cannot open the bucket {name:?}"))?;
    }
    Ok(buckets)
}
