//! Power cuts, flipped bits, full disks and failed syncs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Access, Disk, MemoryDisk};
use keyfall_key_client::FakeKeyService;
use keyfall_member::Member;
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::keys::FindFingerprints;
use keyfall_proto::standing::Work;
use keyfall_proto::store::StoreError;
use keyfall_store::{Admission, Phase, SegmentKey, Store};
use keyfall_types::{Fingerprint, KeyVersion, NodeId, Start};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn acknowledged_records_outlast_power_cuts_and_only_a_torn_write_is_suspect() {
    for seed in 0..150 {
        let (mut node, mut acknowledged) = (Node::new().await, Vec::new());
        let mut interrupted = Vec::new();
        for life in 0..3 {
            node.disk.stop_after((seed * 7 + u64::from(life) * 31) % 200);
            let mut first_failed = None;
            for number in life * 1000..life * 1000 + 100 {
                // Some are large enough to be written direct.
                let max_len = if number % 8 == 0 { 60_000 } else { 6000 };
                let record = record(number, 1, (number as usize * 977 + seed as usize) % max_len);
                match node.put(&record).await {
                    Ok(()) => acknowledged.push(record),
                    Err(_) => _ = first_failed.get_or_insert((GROUP, id(number))),
                }
            }
            interrupted.extend(first_failed);
            node = Node::start(node.disk.power_loss(seed), view(1)).await;
            node.assert_holds(&acknowledged).await;
            for torn in node.store.damaged() {
                assert!(interrupted.contains(&torn), "seed {seed}");
                assert_eq!(node.store.check(GROUP, torn.1).await, Err(StoreError::Damaged));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_start_finds_in_the_page_cache_it_makes_durable() {
    for seed in 0..60 {
        let node = Node::new().await;
        node.disk.stop_after(seed % 5);
        let record = record(0, 1, 5000);
        node.put(&record).await.ok();
        let node = Node::start(node.disk.crash(), view(1)).await;
        let seen = node.get(&record).await;
        let node = Node::start(node.disk.power_loss(seed), view(1)).await;
        assert!(seen.is_err() || node.get(&record).await == seen, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_queue_up_share_one_sync() {
    let node = Node::start(MemoryDisk::new(1 << 32), view(1)).await;
    node.disk.hold_jobs();
    // Enough for: create, write, sync, sync the directory.
    node.disk.stop_after(5);
    let records: Vec<_> = (0..200).map(|number| record(number, 1, 999)).collect();
    let release = async {
        let_others_run().await;
        node.disk.release_jobs();
    };
    let (outcomes, ()) = tokio::join!(join_all(records.iter().map(|r| node.put(r))), release);
    assert!(outcomes.iter().all(Result::is_ok));
    Node::start(node.disk.power_loss(1), view(1)).await.assert_holds(&records).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_marks_a_damaged_body_and_finds_its_way_past_a_damaged_head() {
    let node = Node::new().await;
    let records = node.fill(6, 3000).await;
    node.damage(&records[1], 100);
    node.damage(&records[3], -150);
    let mut node = node;
    // The second start reads the footer that the first wrote.
    for _ in 0..2 {
        node = Node::start(node.disk.crash(), view(1)).await;
        assert_eq!(node.store.damaged(), [(GROUP, id(1))]);
        node.store.damage_found().await;
        assert_eq!(node.get(&records[3]).await, Err(StoreError::NotHere));
        node.assert_holds(&[0, 2, 4, 5].map(|at| records[at].clone())).await;
    }
    assert_eq!(node.store.headers(GROUP, &[id(1), id(3)]).await, [records[1].header.clone()]);
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_damage_and_a_repair_replaces_it_for_good() {
    let node = Node::new().await;
    let records = node.fill(100, 9000).await;
    let summary = node.store.summary(GROUP);
    node.damage(&records[2], 17);
    node.damage(&records[40], -20);
    let mut headers = Vec::new();
    for segment in node.store.segments() {
        headers.extend(node.store.scrub(segment).await);
    }
    assert_eq!(headers.len(), 99);
    assert_eq!(node.store.damaged().len(), 2);
    assert!(!node.store.has(GROUP, id(2)) && node.store.entry(GROUP, id(2)).unwrap().is_damaged());
    assert_ne!(node.store.summary(GROUP), summary);
    for at in [2, 40] {
        node.store.admit(records[at].clone(), Admission::Repair).await.unwrap();
    }
    assert_eq!(node.store.summary(GROUP), summary);
    Node::start(node.disk.power_loss(0), view(1)).await.assert_holds(&records).await;
}

#[tokio::test(start_paused = true)]
async fn of_two_records_of_a_chunk_a_start_keeps_the_sound_one_and_then_the_unfenced() {
    for new_is_damaged in [false, true] {
        let node = Node::new().await;
        let old = node.fill(1, 500).await.remove(0);
        node.control.set_view(view(2)).await.unwrap();
        let mut new = record(0, 2, 500);
        new.ciphertext = vec![9; 516].into();
        node.put(&new).await.unwrap();
        node.store.seal(SegmentKey::of(&new.header));
        if new_is_damaged {
            node.damage(&new, 3);
        }
        let node = Node::start(node.disk.crash(), view(2)).await;
        assert_eq!(node.get(&old).await, Ok(if new_is_damaged { old } else { new }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_is_an_error_and_loses_nothing_else() {
    let node = Node::new().await;
    let mut records = node.fill(3, 700).await;
    node.disk.fail_syncs(1);
    assert!(matches!(node.put(&record(3, 1, 700)).await, Err(StoreError::Io(_))));
    assert!(!node.store.has(GROUP, id(3)));
    records.push(record(4, 1, 700));
    node.put(&records[3]).await.unwrap();
    let node = Node::start(node.disk.power_loss(0), view(1)).await;
    node.assert_holds(&records).await;
    assert_eq!(node.store.damaged(), []);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_records_but_keeps_space_for_the_node_and_its_fences() {
    let (node, mut records) = (Node::new().await, Vec::new());
    let refusal = loop {
        let record = record(records.len() as u32, 1, 100_000);
        match node.put(&record).await {
            Ok(()) => records.push(record),
            Err(error) => break error,
        }
    };
    assert_eq!(refusal, StoreError::DiskFull);
    let free_bytes = node.disk.space().unwrap().free_bytes;
    assert!(free_bytes > 3 * node.store.segment_bytes());
    node.disk.set_capacity(DISK_BYTES - free_bytes);
    node.control.set_view(view(2)).await.unwrap();
    Node::start(node.disk.power_loss(0), view(2)).await.assert_holds(&records).await;
}

#[tokio::test(start_paused = true)]
async fn rule_2_the_reserves_grow_with_the_disk() {
    let node = Node::start(MemoryDisk::new(DISK_BYTES / 64), view(1)).await;
    node.disk.set_capacity(DISK_BYTES);
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut count = 0;
    while node.put(&record(count, 1, 20_000)).await.is_ok() {
        count += 1;
    }
    let node = Node::start(node.disk.power_loss(0), view(2)).await;
    assert!(node.disk.space().unwrap().free_bytes > 3 * node.store.segment_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_store_opens_with_no_space_for_its_fences_but_does_not_call_them_stored() {
    let node = Node::new().await;
    let records = node.fill(1, 500).await;
    node.disk.remove("fences.reserve").unwrap();
    node.disk.set_capacity(0);
    let node = Node::start(node.disk.crash(), view(2)).await;
    node.assert_holds(&records).await;
    assert!(node.control.set_view(view(2)).await.is_err());
    assert!(node.store.fenced_view().borrow().tenants.is_empty());
    node.disk.set_capacity(DISK_BYTES);
    node.control.set_view(view(2)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_start_writes_no_footer_into_the_reserves() {
    let node = Node::new().await;
    let records = node.fill(10, 500).await;
    let used_bytes = DISK_BYTES - node.disk.space().unwrap().free_bytes;
    node.disk.set_capacity(used_bytes + 5000);
    let node = Node::start(node.disk.crash(), view(1)).await;
    assert_eq!(node.disk.space().unwrap().free_bytes, 5000);
    node.assert_holds(&records).await;
}

#[tokio::test(start_paused = true)]
async fn empty_segments_make_space_for_the_fences_that_their_sweep_waits_for() {
    let node = Node::new().await;
    node.fill(30, 500).await;
    node.store.drop_group(GROUP).await;
    ["ballast", "fences.reserve"].iter().for_each(|name| node.disk.remove(name).unwrap());
    node.disk.set_capacity(DISK_BYTES - node.disk.space().unwrap().free_bytes);
    let node = Node::start(node.disk.crash(), view(2)).await;
    node.control.set_view(view(2)).await.unwrap();
    assert_eq!(node.store.segments(), []);
}

#[tokio::test(start_paused = true)]
async fn rule_6_a_read_whose_segment_is_unlinked_in_flight_starts_again() {
    let node = Node::new().await;
    let old = node.fill(1, 500).await.remove(0);
    node.control.set_view(view(2)).await.unwrap();
    let (old_segment, new) = (node.store.segments()[0], record(0, 2, 500));
    node.disk.hold_jobs();
    let store = node.store.clone();
    let read = tokio::spawn(async move { store.read(GROUP, old.header.chunk.id).await });
    let_others_run().await;
    let held = node.disk.take_held_jobs();
    node.put(&new).await.unwrap();
    assert!(node.store.claim(old_segment).unwrap().unlink_if_empty().await.unwrap());
    held.into_iter().for_each(|job| job());
    assert_eq!(read.await.unwrap(), Ok(new));
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_segment_has_one_owner_and_is_not_unlinked_while_a_copy_is_live() {
    let node = Node::new().await;
    let records = node.fill(1, 500).await;
    let segment = node.store.segments()[0];
    assert!(node.store.claim(segment).is_none(), "the appender owns it");
    node.store.seal(SegmentKey::of(&records[0].header));
    let claim = node.store.claim(segment).unwrap();
    assert!(node.store.claim(segment).is_none());
    assert!(!claim.unlink_if_empty().await.unwrap());
    node.assert_holds(&records).await;
    let open_files = node.disk.open_files();
    node.store.drop_group(GROUP).await;
    assert!(claim.unlink_if_empty().await.unwrap());
    // One descriptor is closed, and that of the log of drops is opened.
    assert_eq!(node.disk.open_files(), open_files);
}

#[tokio::test(start_paused = true)]
async fn rule_4_a_walk_sees_unreadable_and_misnamed_files() {
    let node = Node::new().await;
    node.fill(1, 500).await;
    let disk = node.disk.crash();
    disk.fail_reads(true);
    let node = Node::start(disk, view(2)).await;
    let segment = node.store.segment_infos()[0];
    assert_eq!(segment.phase, Phase::Unread);
    assert!(node.store.claim(segment.name.id).is_none());
    assert!(node.store.walk().await.unwrap().contains_key(&segment.name.key));
    node.disk.fail_reads(false);
    node.store.reload(segment.name.id).await.unwrap();
    assert!(node.store.has(GROUP, id(0)));
    node.disk.rename(&segment.name.file_name(), "backup").unwrap();
    assert_eq!(node.store.walk().await.unwrap()[&segment.name.key], "backup");
}

#[tokio::test(start_paused = true)]
async fn a_start_that_stores_no_fence_still_erases_for_good() {
    let node = Node::new().await;
    node.fill(3, 500).await;
    let fenced = Node::start(node.disk.crash(), view(2)).await;
    let node = start_after_destruction(fenced.disk.crash()).await;
    assert!(!node.disk.synced_image().files().keys().any(|name| name.ends_with(".seg")));
}

/// Control has destroyed the first version.
async fn start_after_destruction(disk: MemoryDisk) -> Node {
    let (network, leader, mut view) = (Network::new(0), NodeId(9), view(2));
    let key = Arc::make_mut(&mut view.tenants[&TENANT]).live_keys.remove(&KeyVersion(1));
    let (net, recorded) = (network.join(leader, Role::Key), key.map(|key| key.fingerprint));
    net.handle(move |_, _: FindFingerprints| std::future::ready(Ok(vec![recorded])));
    let (member, control) = Member::fake_calling(network.join(ME, Role::Storage), leader, view);
    let store = Store::open(Arc::new(disk.clone()), member).await.unwrap();
    Node { disk, store, control }
}

#[tokio::test]
async fn an_old_disk_loses_its_segments_under_destroyed_keys() {
    let node = Node::new().await;
    node.fill(3, 500).await;
    let node = start_after_destruction(node.disk.image()).await;
    assert!(node.store.groups().is_empty());
    assert!(!node.disk.power_loss(0).files().keys().any(|name| name.ends_with(".seg")));
}

#[tokio::test(start_paused = true)]
async fn a_start_erases_only_what_is_under_the_very_key_that_was_destroyed() {
    let node = Node::start(MemoryDisk::new(DISK_BYTES), view(1)).await;
    let records = node.fill(3, 500).await;
    let own = node.store.segment_infos()[0].name.fingerprint;
    let mut destroyed = view(2);
    Arc::make_mut(&mut destroyed.tenants[&TENANT]).live_keys.remove(&KeyVersion(1));
    for recorded in [Some(Fingerprint([9; 16])), None, own] {
        let (network, control, disk) = (Network::new(0), NodeId(9), node.disk.image());
        let (member, _control) =
            Member::fake_calling(network.join(ME, Role::Storage), control, destroyed.clone());
        let start = tokio::spawn(Store::open(Arc::new(disk.clone()), member));
        tokio::time::sleep(Duration::from_secs(60)).await;
        let net = network.join(control, Role::Key);
        net.handle(move |_, _: FindFingerprints| std::future::ready(Ok(vec![recorded])));
        let store = start.await.unwrap().unwrap();
        assert!(store.groups().is_empty());
        store.admit(record(9, 2, 500), WRITE).await.unwrap();
        let with_the_right_backup = Node::start(disk.power_loss(0), view(2)).await;
        if recorded == own {
            assert_eq!(with_the_right_backup.store.segments().len(), 1);
        } else {
            with_the_right_backup.assert_holds(&records).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_of_a_later_format_stops_the_start() {
    let node = Node::new().await;
    node.fill(1, 500).await;
    let name = node.store.segment_infos()[0].name.file_name();
    let mut header = b"KFSG\x02\x00".to_vec();
    header.extend(crc_fast::crc32_iscsi(&header).to_le_bytes());
    let disk = node.disk.crash();
    let framed = [&10u32.to_le_bytes()[..], &header].concat();
    disk.open(&name, Access::Cached).unwrap().write_at(&framed, 0).unwrap();
    let refusal = Store::open(Arc::new(disk), Member::fake(ME, view(1)).0).await.err().unwrap();
    assert!(refusal.to_string().contains("upgrade Keyfall"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_last_record_does_not_pass_for_a_torn_write() {
    let node = Node::new().await;
    let records = node.fill(3, 500).await;
    node.damage(&records[2], 3);
    let node = Node::start(node.disk.power_loss(0), view(1)).await;
    assert_eq!(node.store.damaged(), [(GROUP, id(2))]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_counts_again_once_the_disk_gives_it_again() {
    let node = Node::new().await;
    let records = node.fill(1, 500).await;
    node.disk.fail_reads(true);
    assert_eq!(node.get(&records[0]).await, Err(StoreError::Damaged));
    node.disk.fail_reads(false);
    node.assert_holds(&records).await;
    assert!(!node.store.has(GROUP, id(0)), "that read may have come from the page cache");
    node.store.check(GROUP, id(0)).await.unwrap();
    assert!(node.store.has(GROUP, id(0)));
}

#[tokio::test(start_paused = true)]
async fn a_bad_block_costs_a_start_only_the_copies_on_it() {
    for is_sealed in [false, true] {
        let node = Node::new().await;
        let records = node.fill(8, 20_000).await;
        if is_sealed {
            node.store.seal(SegmentKey::of(&records[0].header));
        }
        node.disk.spoil_block(&node.store.segment_infos()[0].name.file_name(), 0);
        let node = Node::start(node.disk.power_loss(0), view(1)).await;
        assert!(!node.store.has_unread_segments());
        node.assert_holds(&records[1..]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_an_io_error_leaves_unread_still_gives_its_other_copies() {
    let node = Node::new().await;
    let records = node.fill(8, 20_000).await;
    node.store.drop_copies(&[(GROUP, id(7))]).await;
    let file_name = node.store.segment_infos()[0].name.file_name();
    node.disk.spoil_block_with(&file_name, 0, rustix::io::Errno::IO);
    let mut disk = node.disk.crash();
    for _ in 0..2 {
        let node = Node::start(disk, view(1)).await;
        tokio::time::sleep(Duration::from_mins(1)).await;
        assert!(node.store.has_unread_segments(), "what the block holds is unknown");
        node.assert_holds(&records[1..7]).await;
        assert!(node.store.entry(GROUP, id(7)).is_none());
        disk = node.disk.crash();
    }
}

#[tokio::test(start_paused = true)]
async fn a_claim_on_an_unread_segment_frees_none_of_its_bytes() {
    let node = Node::new().await;
    node.fill(8, 20_000).await;
    let name = node.store.segment_infos()[0].name;
    node.disk.spoil_block_with(&name.file_name(), 0, rustix::io::Errno::IO);
    let node = Node::start(node.disk.crash(), view(1)).await;
    node.store.reload(name.id).await.unwrap_err();
    let before = node.disk.files()[&name.file_name()].clone();
    assert!(node.store.claim(name.id).is_none());

    let claim = node.store.claim_even_if_unread(name.id).unwrap();
    for group in node.store.groups() {
        node.store.drop_group(group).await;
    }
    claim.punch_holes().await;
    assert!(!claim.unlink_if_empty().await.unwrap());
    drop(claim);

    assert!(node.store.has_unread_segments() && node.disk.files()[&name.file_name()] == before);
}

#[tokio::test(start_paused = true)]
async fn fences_are_stored_on_a_disk_that_stays_completely_full() {
    let node = Node::new().await;
    let records = node.fill(1, 500).await;
    node.disk.set_capacity(0);
    for active in 2..5 {
        node.control.set_view(view(active)).await.unwrap();
        let node = Node::start(node.disk.image().power_loss(active.into()), view(1)).await;
        node.assert_holds(&records).await;
        let key = |version| SegmentKey { tenant: TENANT, version: KeyVersion(version) };
        assert!((1..active).all(|version| node.store.fenced()(key(version))));
    }
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_fence_that_was_stored_outlasts_a_power_cut_at_any_step_of_the_next() {
    for (steps, seed) in (0..4).flat_map(|steps| (0..16).map(move |seed| (steps, seed))) {
        let node = Node::new().await;
        node.control.set_view(view(2)).await.unwrap();
        node.disk.stop_after(steps);
        node.control.set_view(view(3)).await.ok();
        // What this start finds in the page cache it takes for stored.
        let node = Node::start(node.disk.crash(), view(3)).await;
        let node = Node::start(node.disk.power_loss(seed), view(1)).await;
        assert!(node.store.fenced()(SegmentKey { tenant: TENANT, version: KeyVersion(2) }));
    }
}

#[tokio::test(start_paused = true)]
async fn rule_4_a_walk_goes_through_subfolders() {
    let node = Node::new().await;
    node.fill(1, 500).await;
    let name = node.store.segment_infos()[0].name;
    node.disk.folder("old").unwrap().folder("older").unwrap();
    node.disk.rename(&name.file_name(), "old/older/copy").unwrap();
    assert_eq!(node.store.walk().await.unwrap()[&name.key], "old/older/copy");
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_witness_that_has_lost_only_its_segments_does_not_start_as_one() {
    let mut later = FakeKeyService::view(&[ME], TENANT, 1);
    later.nodes[&ME].start = Start(2);
    later.groups = view(1).groups;
    let open = async |disk| Store::open(Arc::new(disk), Member::fake(ME, later.clone()).0).await;
    assert!(open(Node::new().await.disk.power_loss(0)).await.is_ok(), "it had no copies");
    let refusal = open(MemoryDisk::new(DISK_BYTES)).await.err().unwrap();
    assert_eq!(refusal.kind(), std::io::ErrorKind::Interrupted);
    let begun = MemoryDisk::new(DISK_BYTES);
    Store::begin_folder(&(Arc::new(begun.clone()) as _)).await.unwrap();
    assert!(open(begun.synced_image()).await.is_ok(), "its first start ended early");
}

#[tokio::test(start_paused = true)]
async fn the_store_says_what_it_cannot_do_and_finds_out_when_it_can_again() {
    let (disk, (member, _control)) = (MemoryDisk::new(DISK_BYTES), Member::fake(ME, view(1)));
    let store = Store::open(Arc::new(disk.clone()), member.clone()).await.unwrap();
    let troubles = async || {
        tokio::time::sleep(Duration::from_secs(5)).await;
        Vec::from_iter(member.troubles().into_keys())
    };
    store.admit(record(0, 1, 500), WRITE).await.unwrap();
    disk.fail_syncs(1000);
    store.admit(record(1, 1, 500), WRITE).await.unwrap_err();
    assert_eq!(troubles().await, [Work::Store]);
    disk.fail_syncs(0);
    assert_eq!(troubles().await, []);
    disk.fail_reads(true);
    store.read(GROUP, id(0)).await.unwrap_err();
    assert_eq!(troubles().await, [Work::Store]);
    disk.fail_reads(false);
    disk.set_capacity(0);
    assert_eq!(troubles().await, [Work::Space]);
    disk.set_capacity(DISK_BYTES);
    assert_eq!(troubles().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_start_on_a_full_disk_first_gives_up_the_ballast() {
    let disk = Node::new().await.disk.crash();
    let (shared, free_bytes) = (Arc::new(disk.clone()) as _, || disk.space().unwrap().free_bytes);
    keyfall_disk::Ballast::open(&shared).unwrap();
    assert!(disk.files().contains_key("ballast"));
    disk.set_capacity(DISK_BYTES - free_bytes());
    keyfall_disk::Ballast::open(&shared).unwrap();
    assert!(free_bytes() > 0);
}

#[tokio::test(start_paused = true)]
async fn a_start_makes_a_hollow_ballast_afresh() {
    let disk = Node::new().await.disk.crash();
    let free_bytes = || disk.space().unwrap().free_bytes;
    let (before, ballast) = (free_bytes(), disk.open("ballast", Access::Cached).unwrap());
    ballast.punch_hole(0..ballast.size().unwrap()).unwrap();
    assert!(free_bytes() > before);
    let _node = Node::start(disk.clone(), view(1)).await;
    assert!(free_bytes() <= before);
}

#[tokio::test(start_paused = true)]
async fn a_bad_block_in_the_log_of_drops_stops_no_start_and_the_log_cannot_come_back() {
    let node = Node::new().await;
    let records = node.fill(3, 500).await;
    node.store.drop_copies(&[(GROUP, id(0))]).await;
    node.disk.spoil_block("drops", 0);
    let node = Node::start(node.disk.power_loss(0), view(1)).await;
    node.assert_holds(&records[1..]).await;
    assert!(!node.disk.synced_image().files().contains_key("drops"));
    node.store.drop_copies(&[(GROUP, id(0))]).await;
    let node = Node::start(node.disk.crash(), view(1)).await;
    assert_eq!(node.get(&records[0]).await, Err(StoreError::NotHere));
}

#[tokio::test(start_paused = true)]
async fn a_bad_block_in_the_fences_stops_no_start_and_keeps_the_other_slot() {
    for offset in [0, keyfall_disk::BLOCK_BYTES] {
        let node = Node::new().await;
        for active in [2, 3] {
            node.control.set_view(view(active)).await.unwrap();
        }
        node.disk.spoil_block("fences", offset);
        let node = Node::start(node.disk.power_loss(0), view(1)).await;
        assert!(matches!(node.put(&record(0, 1, 500)).await, Err(StoreError::Fenced(_))));
        node.control.set_view(view(4)).await.unwrap();
        let node = Node::start(node.disk.power_loss(0), view(3)).await;
        assert!(matches!(node.put(&record(0, 3, 500)).await, Err(StoreError::Fenced(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_restarts_once_a_segments_file_is_deleted_under_it() {
    let (disk, (member, control)) = (MemoryDisk::new(DISK_BYTES), Member::fake(ME, view(1)));
    let store = Store::open(Arc::new(disk.clone()), member.clone()).await.unwrap();
    let node = Node { disk, store, control };
    node.fill(3, 100).await;
    let restart = || tokio::time::timeout(Duration::from_mins(1), member.superseded());
    assert!(restart().await.is_err());

    node.disk.remove(&node.store.segment_infos()[0].name.file_name()).unwrap();
    restart().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn holes_do_not_come_back_as_sound_copies_when_the_drops_cannot_be_saved() {
    for seed in 0..200 {
        let node = Node::new().await;
        let records = node.fill(6, 20_000).await;
        // A start gives the segment its footer.
        let node = Node::start(node.disk.crash(), view(1)).await;
        let segment = node.store.segment_infos()[0].name;
        node.disk.open(&segment.file_name(), Access::Cached).unwrap().sync().unwrap();
        node.disk.set_capacity(0);
        node.store.drop_copies(&[1, 2, 3].map(|number| (GROUP, id(number)))).await;
        node.store.claim(segment.id).unwrap().punch_holes().await;
        assert!(node.store.segment(segment.id).unwrap().hole_bytes > 0, "nothing was freed");

        let disk = node.disk.power_loss(seed);
        disk.set_capacity(DISK_BYTES);
        let node = Node::start(disk, view(1)).await;
        let mut listed = records.clone();
        listed.retain(|record| node.store.has(GROUP, record.header.chunk.id));
        node.assert_holds(&listed).await;
        node.assert_holds(&[0, 4, 5].map(|at| records[at].clone())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_volume_that_fills_ends_the_credit_at_a_failed_append_or_within_a_second() {
    for fails_an_append in [false, true] {
        let node = Node::start(MemoryDisk::new(2 << 30), view(1)).await;
        // A volume's headroom follows its size.
        node.disk.create("other", Access::Cached).unwrap().allocate(128 << 20).unwrap();
        let mut records = node.fill(1, 40_000).await;
        tokio::time::sleep(Duration::from_millis(1500)).await;
        let space = node.disk.space().unwrap();
        node.disk.set_capacity(space.total_bytes - space.free_bytes + 200_000);
        records.push(record(1, 1, 40_000));
        node.put(&records[1]).await.expect("it is on credit");
        if fails_an_append {
            assert_eq!(node.put(&record(2, 1, 400_000)).await, Err(StoreError::DiskFull));
        } else {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(node.put(&record(3, 1, 500)).await, Err(StoreError::DiskFull));
        node.assert_holds(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_appends_notice_within_a_second_that_their_file_was_deleted() {
    let node = Node::new().await;
    node.fill(2, 40_000).await;
    let file = node.disk.files().into_keys().find(|name| name.ends_with(".seg")).unwrap();
    node.disk.remove(&file).unwrap();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(node.put(&record(2, 1, 40_000)).await.is_err());
}
