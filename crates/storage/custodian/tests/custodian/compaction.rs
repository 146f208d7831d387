//! Disk use under overwrites, and the number of files under restarts.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::fixture::*;

fn file_bytes(node: &Node) -> usize {
    let files = node.disk.files().into_iter();
    files.filter(|(name, _)| name != "ballast").map(|(_, bytes)| bytes.len()).sum()
}

#[tokio::test(start_paused = true)]
async fn disk_use_levels_off_under_endless_overwrites() {
    let (node, mut rng) = (Node::new().await, SmallRng::seed_from_u64(1));
    let mut chunks = node.fill(300, 16_000).await;
    let at_first = file_bytes(&node);
    // Three times what the disk holds.
    for number in 1000..7000 {
        let chunk = Chunk::new(number, 8000);
        node.put(chunk.sealed(1)).await.unwrap();
        let old = std::mem::replace(&mut chunks[rng.random_range(0..300)], chunk);
        node.store.drop_copies(&[(GROUP, old.id)]).await;
        sleep(Duration::from_millis(40)).await;
        assert!(number % 100 > 0 || file_bytes(&node) < 2 * at_first, "at {number}");
    }
    let node = Node::start(node.disk.power_loss(0), view(1)).await;
    node.assert_holds(&chunks).await;
    node.store.drop_group(GROUP).await;
    until(|| node.store.segments().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn small_segments_are_merged_and_then_left_alone() {
    let mut node = Node::new().await;
    let chunks: Vec<_> = (0..40).map(|number| Chunk::new(number, 300)).collect();
    for chunk in &chunks {
        node.put(chunk.sealed(1)).await.unwrap();
        node = Node::start(node.disk.crash(), view(1)).await;
    }
    sleep(Duration::from_secs(30)).await;
    let merged = node.store.segments();
    assert_eq!(merged.len(), 1);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.store.segments(), merged);
    node.assert_holds(&chunks).await;
}
