//! Shares one walk of the files among all the jobs that are waiting for one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use keyfall_store::{SegmentKey, Store};
use tokio::sync::Mutex;

type Found = Arc<BTreeMap<SegmentKey, String>>;

#[derive(Default)]
pub struct Walks {
    begun: AtomicU64,
    /// With its number among those begun.
    latest: Mutex<(u64, Found)>,
}

impl Walks {
    /// What a walk found that began after this call did, and so after the caller's fence (rule 4).
    pub async fn fresh(&self, store: &Store) -> io::Result<Found> {
        let begun_before = self.begun.load(SeqCst);
        let mut latest = self.latest.lock().await;
        if latest.0 <= begun_before {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            *latest = (number, Arc::new(store.walk().await?));
        }
        Ok(latest.1.clone())
    }
}
