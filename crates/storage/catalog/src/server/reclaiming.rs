//! Lets deletes free space on a disk that metadata has filled.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Server;
use crate::disk::LocalReplicas;

const PERIOD: Duration = Duration::from_secs(2);
/// A try writes every row again.
const REST_PER_TRY: u32 = 10;

pub async fn run(server: Arc<Server>, replicas: Arc<LocalReplicas>) {
    let mut rest = PERIOD;
    loop {
        sleep(rest).await;
        let began = Instant::now();
        let hosted = server.all_hosted().into_iter().map(|hosted| hosted.replica.clone()).collect();
        // A failure has failed the node.
        _ = replicas.reclaim(hosted).await;
        rest = PERIOD.max(began.elapsed() * REST_PER_TRY);
    }
}
