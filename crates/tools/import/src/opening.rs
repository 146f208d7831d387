//! Opens buckets to clients without a last run, as when the source is lost.

use anyhow::{Context, Result};
use futures::future::select_ok;
use keyfall_s3_client::Client;

use crate::bucket::set_moving;

/// Opens these buckets, or with none all of the tenant's, and returns their names. `targets` must
/// not be empty.
pub async fn open_buckets(targets: &[Client], buckets: Vec<String>) -> Result<Vec<String>> {
    let list = targets
        .iter()
        .map(|it| Box::pin(async move { it.bucket_names().await.map(|all| (it, all)) }));
    let ((target, all), _) = select_ok(list).await.context("cannot list the buckets")?;
    let buckets = if buckets.is_empty() { all } else { buckets };
    for name in &buckets {
        let opened = set_moving(target.clone(), name, false).await;
        opened.with_context(|| format!("cannot open the bucket {name:?}"))?;
    }
    Ok(buckets)
}
