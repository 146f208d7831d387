//! Finds the changes of buckets that are not finished, in the ranges that this node leads.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use keyfall_objects::{BucketName, unfinished_buckets};
use keyfall_raft::Machine;
use tokio::time::{Instant, sleep};

use super::{Hosted, Ranges};
use crate::jittered;

const PERIOD: Duration = Duration::from_secs(2);
/// For a node that leads the homes of very many buckets.
const REST_PER_WORK: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(30);

impl Ranges {
    /// Names each such bucket every few seconds, until its change is finished.
    pub fn unfinished_buckets(&self) -> impl Stream<Item = BucketName> + use<> {
        let rounds = stream::unfold(
            (self.server.clone(), BTreeMap::new(), PERIOD),
            |(server, finished_before, rest)| async move {
                sleep(jittered(rest)).await;
                let (began, mut found, mut finished) =
                    (Instant::now(), Vec::new(), BTreeMap::new());
                for hosted in server.all_hosted().iter().filter(|it| it.group.is_leader()) {
                    let (range, applied) = (hosted.replica.id(), hosted.replica.applied().index());
                    if finished_before.get(&range) != Some(&applied) {
                        let Some(buckets) = look_in(hosted).await else { continue };
                        if !buckets.is_empty() {
                            found.extend(buckets);
                            continue;
                        }
                    }
                    finished.insert(range, applied);
                }
                let rest = (began.elapsed() * REST_PER_WORK).clamp(PERIOD, LONGEST_REST);
                Some((stream::iter(found), (server, finished, rest)))
            },
        );
        rounds.flatten()
    }
}

async fn look_in(hosted: &Hosted) -> Option<Vec<BucketName>> {
    let reader = hosted.replica.reader()?;
    let bounds = reader.span().clone();
    reader.scan_in_background(move |rows| unfinished_buckets(rows, &bounds)).await.ok()
}
