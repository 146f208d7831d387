//! Reads that several voters have each recorded in their own chain.

use std::collections::BTreeSet;

use keyfall_audit::{Archive, Share};
use keyfall_proto::keys::ReadId;
use keyfall_types::Timestamp;

use super::*;

impl Rig {
    async fn share(&self, node: usize, shares: impl IntoIterator<Item = Share>) {
        let shares = shares.into_iter().map(|share| ((TENANT, KeyVersion(1)), share));
        self.nodes[&node].1.record_shares(shares.collect()).await.unwrap();
    }

    /// Each voter misses another quarter of the reads, and gets the rest at another time.
    /// Returns their chunks, in order.
    async fn share_unevenly(&self, count: u64) -> Vec<String> {
        let reads = reads(count);
        for node in 0..3 {
            let got = reads.iter().enumerate().filter(|(nth, _)| nth % 4 != node);
            self.share(node, got.map(|(_, share)| *share)).await;
        }
        let mut chunks = Vec::from_iter(reads.iter().map(|read| read.chunk.to_string()));
        chunks.sort_unstable();
        chunks
    }
}

/// Every tenth is of one hot chunk.
fn reads(count: u64) -> Vec<Share> {
    let hot = ChunkId::random();
    let read = |nth: u64| Share {
        custodian: NodeId(10 + nth as u32 % 7),
        chunk: if nth.is_multiple_of(10) { hot } else { ChunkId::random() },
        read: ReadId(nth.to_le_bytes()),
    };
    (0..count).map(read).collect()
}

#[track_caller]
fn assert_lists(lines: Vec<AuditLine>, expected: &[String]) {
    assert_eq!(lines.iter().map(|line| line.count).sum::<u64>(), expected.len() as u64);
    let mut chunks = Vec::from_iter(lines.into_iter().flat_map(|line| line.chunks));
    chunks.sort_unstable();
    assert!(chunks == expected);
}

#[tokio::test(start_paused = true)]
async fn each_read_is_listed_once_whatever_the_pages_and_whoever_gives_them() {
    // The last has chains of more than one stretch.
    for (count, limit) in [(300, 1), (300, 100), (60_000, 1500)] {
        let rig = Rig::new().await;
        let chunks = rig.share_unevenly(count).await;
        assert_lists(rig.list(0, Some(TENANT), limit).await, &chunks);
        let (mut lines, mut next, mut turn) = (Vec::new(), Some(AuditCursor::default()), 0);
        while let Some(cursor) = next {
            let page = rig.ask(turn % 3, ListAudit { tenant: Some(TENANT), cursor, limit }).await;
            lines.extend(page.lines);
            (next, turn) = (page.next, turn + 1);
        }
        assert!(turn > 1);
        assert_lists(lines, &chunks);
        assert_eq!(rig.problems(&[]).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn the_chunks_that_were_read_are_those_of_the_listing_over_several_pages() {
    let rig = Rig::new().await;
    let mut expected = rig.share_unevenly(240_000).await;
    let [read, swept] = [(); 2].map(|()| ChunkId::random());
    for (chunk, purpose) in [(read, Purpose::Read), (swept, Purpose::Sweep)] {
        let release = Release { tenant: TENANT, version: KeyVersion(1), chunks: vec![chunk] };
        rig.nodes[&0].1.record_releases(NodeId(10), purpose, vec![release]).await.unwrap();
    }
    expected.push(read.to_string());
    let find = async |tenant, since| {
        let (mut found, mut next, mut pages) = (BTreeSet::new(), Some(AuditCursor::default()), 0);
        while let Some(cursor) = next {
            let since = Timestamp(since);
            let page = rig.ask(pages % 3, ListReadChunks { tenant, since, cursor }).await;
            found.extend(page.chunks.iter().map(ChunkId::to_string));
            (next, pages) = (page.next, pages + 1);
        }
        (found, pages)
    };
    assert!(find(TENANT, 0).await == (BTreeSet::from_iter(expected), 2));
    assert!(find(TENANT, u64::MAX).await.0.is_empty());
    assert!(find(TENANT.next(), 0).await.0.is_empty());
}

#[tokio::test(start_paused = true)]
async fn each_read_is_listed_once_from_the_newest_back() {
    let rig = Rig::new().await;
    let chunks = rig.share_unevenly(500).await;
    for limit in [1, 10, 500] {
        let mut lines: Vec<AuditLine> = Vec::new();
        loop {
            let filter =
                AuditFilter { before: lines.last().map(AuditLine::rank), ..Default::default() };
            let page = rig.ask(1, NewestAudit { tenant: Some(TENANT), limit, filter }).await;
            let is_last = page.len() < limit as usize;
            lines.extend(page);
            if is_last {
                break;
            }
        }
        assert_lists(lines, &chunks);
    }
}

#[tokio::test(start_paused = true)]
async fn every_voter_soon_has_every_share_and_an_archive_lists_each_read_once() {
    let (rig, dir) = (Rig::new().await, tempfile::tempdir().unwrap());
    let chunks = rig.share_unevenly(300).await;
    sleep(A_WHILE / 4).await;
    assert!(rig.disks.iter().all(|disk| disk.synced_image().files() == rig.disks[0].files()));
    std::fs::create_dir(dir.path().join("audit")).unwrap();
    for (name, bytes) in rig.disks[0].files() {
        std::fs::write(dir.path().join(name), bytes).unwrap();
    }
    let (archive, names) = (Archive::open(dir.path()).unwrap(), Default::default());
    assert_lists(archive.lines(&names, Some(TENANT)).flat_map(Result::unwrap).collect(), &chunks);
}

#[tokio::test(start_paused = true)]
async fn a_certificates_heads_cover_a_read_whose_other_voter_has_just_died() {
    let (rig, read) = (Rig::new().await, reads(1));
    tokio::join!(rig.share(0, read.clone()), rig.share(1, read));
    rig.network.crash(IDS[0]);
    let heads = rig.ask(2, AuditHeads).await;
    let head = heads.iter().find(|head| head.chain.starts_with("n2-")).unwrap();
    assert_eq!(head.entries, 2, "the start and the share");
}

#[tokio::test(start_paused = true)]
async fn shares_cost_few_calls_and_delay_no_other_entry() {
    let rig = Rig::new().await;
    let appends = || rig.nodes[&0].0.calls_sent()["audit.append"];
    let before = appends();
    for read in reads(1000) {
        rig.share(0, [read]).await;
        sleep(Duration::from_millis(1)).await;
    }
    assert!(appends() - before <= 22, "{} appends", appends() - before);
    timeout(Duration::from_millis(10), rig.release(0, TENANT, 1)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn shares_go_on_in_a_new_chain_when_the_voters_own_copy_is_damaged() {
    let (rig, read) = (Rig::new().await, reads(1)[0]);
    let (name, frames) = rig.ten_entries().await;
    rig.rewrite(0, &name, &frames[..9]);
    rig.network.isolate(IDS[0]);
    rig.share(0, [read]).await;
    let files = rig.disks[0].synced_image().files();
    assert!(files.values().any(|bytes| bytes.windows(16).any(|it| it == read.chunk.0)));
}
