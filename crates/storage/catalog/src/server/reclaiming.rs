//! Lets deletes free space on a disk that metadata has filled, and keeps a backlog from taking the rest.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Server;
use super::space::ration_backlogs;
use crate::disk::LocalReplicas;

const PERIOD: Duration = Duration::from_secs(2);
/// A try reads many rows, and may come to nothing.
const REST_PER_TRY: u32 = 10;

pub async fn run(server: Arc<Server>, replicas: Arc<LocalReplicas>) {
    tokio::join!(reclaim(&server, &replicas), ration_backlogs(&server, &replicas));
}

async fn reclaim(server: &Server, replicas: &Arc<LocalReplicas>) {
    let mut rest = PERIOD;
    loop {
        sleep(rest).await;
        let began = Instant::now();
        let hosted = server.all_hosted().into_iter().map(|hosted| hosted.replica.clone()).collect();
        let has_freed = replicas.reclaim(hosted).await.unwrap_or(false);
        rest = if has_freed { PERIOD } else { PERIOD.max(began.elapsed() * REST_PER_TRY) };
    }
}
