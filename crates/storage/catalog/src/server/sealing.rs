//! Seals the catalog's rows and its Raft log, once the node has its sealing key.

use std::sync::Arc;
use std::time::Duration;

use keyfall_crypto::SealingKey;
use keyfall_disk::Queue;
use keyfall_raft::LogKey;
use tokio::time::sleep;

use super::Server;
use crate::store::{Moving, Sealing};

const READERS_END_IN: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(30);

struct ForLog(Arc<SealingKey>);

impl LogKey for ForLog {
    fn seal(&self, salt: u64, offset: u64, bytes: &mut Vec<u8>, from: usize) {
        self.0.seal_block(salt, offset, bytes, from);
    }

    fn open(&self, salt: u64, offset: u64, bytes: &mut Vec<u8>) -> bool {
        self.0.open_block(salt, offset, bytes).is_ok()
    }
}

pub fn log_key(key: Arc<SealingKey>) -> Arc<dyn LogKey> {
    Arc::new(ForLog(key))
}

pub async fn seal_all(server: Arc<Server>, rows: Moving) {
    let key = server.member.wait_for_sealing_key().await;
    // A log that fails stops the node by itself.
    _ = tokio::join!(server.host.seal_log(log_key(key.clone())), seal_rows(&server, rows, key));
}

async fn seal_rows(server: &Server, rows: Moving, key: Arc<SealingKey>) {
    loop {
        let (rows, key, under_way) = (rows.clone(), key.clone(), server.tasks.token());
        let step = move || {
            let step = rows.seal_some(&key);
            drop((rows, under_way));
            step
        };
        match server.data_dir.run(Queue::Writes, step).await {
            Ok(Sealing::GoesOn) => {}
            Ok(Sealing::WaitsForReaders) => sleep(READERS_END_IN).await,
            Ok(Sealing::Done) => return,
            Err(error) => {
                tracing::warn!(%error, "cannot seal the catalog's rows yet; trying again");
                sleep(RETRY_AFTER).await;
            }
        }
    }
}
