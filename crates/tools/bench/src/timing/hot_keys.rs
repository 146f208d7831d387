//! Bursts of overwrites and deletes on a few keys, in each of the ways in which a key can be deleted.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use keyfall_histogram::Histogram;
use keyfall_s3_client::{Content, Meta, Method, Request};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::{SEED, Step, Timer};

const KEYS: u64 = 4;
const BURST_EVERY: Duration = Duration::from_millis(50);
const VERSIONING: &str =
    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

#[derive(Clone, Copy, PartialEq)]
enum Deletes {
    /// Without versioning, which also makes each PUT replace an object.
    Objects,
    AddMarkers,
    OldestVersions,
    NewestVersions,
}

impl Timer<'_> {
    pub(super) async fn hot_keys(&self) -> Result<Vec<Step>> {
        let unversioned = self.bursts("no versioning", Deletes::Objects).await?;
        let request = Request::new(Method::PUT, &self.bucket, "").query("versioning", "");
        self.client().send(request.digested_body(VERSIONING)).await?;
        Ok(vec![
            unversioned,
            self.bursts("delete markers", Deletes::AddMarkers).await?,
            self.bursts("oldest deleted", Deletes::OldestVersions).await?,
            self.bursts("newest deleted", Deletes::NewestVersions).await?,
        ])
    }

    /// Every third request is a delete. At the end, the listing must have just the versions that are left.
    async fn bursts(&self, name: &'static str, deletes: Deletes) -> Result<Step> {
        let (started, mut latency, mut bytes) = (Instant::now(), Histogram::default(), 0);
        let (prefix, mut ticks) = (format!("{name}/"), interval(BURST_EVERY));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut versions = vec![VecDeque::<String>::new(); KEYS as usize];
        for first in (0..self.objects).step_by(self.args.parallel as usize) {
            ticks.tick().await;
            let began = Instant::now();
            let send = |nth: u64| {
                let (number, is_delete) = ((nth % KEYS) as usize, nth % 3 == 2);
                let key = format!("{prefix}{number}");
                let doomed = match deletes {
                    Deletes::OldestVersions if is_delete => versions[number].pop_front(),
                    Deletes::NewestVersions if is_delete => versions[number].pop_back(),
                    _ => None,
                };
                let request = if is_delete {
                    Request::new(Method::DELETE, &self.bucket, &key).version(doomed.as_deref())
                } else {
                    bytes += self.size;
                    let content = Content::new(SEED, &key, nth, self.size);
                    Request::new(Method::PUT, &self.bucket, &key).content(content, 0..self.size)
                };
                async move {
                    let Meta { version_id, .. } = self.client().send(request).await?.meta();
                    anyhow::Ok((number, version_id.filter(|_| doomed.is_none()), began.elapsed()))
                }
            };
            let burst = (first..self.objects.min(first + self.args.parallel)).map(send);
            for (number, added, took) in try_join_all(burst).await.context(name)? {
                versions[number].extend(added);
                latency.record(took);
            }
        }
        let step = Step::new(name, started, &latency, bytes);
        if deletes != Deletes::Objects {
            let listed = self.client().versions(&self.bucket, &prefix).await?;
            let mut listed = Vec::from_iter(listed.into_iter().filter_map(|it| it.version_id));
            let mut left = Vec::from_iter(versions.into_iter().flatten());
            listed.sort_unstable();
            left.sort_unstable();
            ensure!(listed == left, "{name}: the listed versions are not those that were left");
        }
        Ok(step)
    }
}
