//! Whole jobs: what they leave on the disk, what holds them up, and how they are steered.

use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, MemoryDisk};
use keyfall_key_client::FakeKeyService;
use keyfall_proto::keys::{Bulk, Keys, Mint, Purpose};
use keyfall_proto::view::ClusterView;
use keyfall_store::{Admission, all_records};
use keyfall_types::{KeyVersion, NodeId, TenantId};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const A_WHILE: Duration = Duration::from_secs(30);

#[tokio::test(start_paused = true)]
async fn a_sweep_leaves_nothing_that_the_old_keys_open_and_no_plaintext() {
    let node = Node::start(MemoryDisk::new(256 << 20), view(1)).await;
    let mut chunks = node.fill(1500, 12_000).await;
    chunks.push(Chunk::new(9999, 1 << 20));
    node.put(chunks[1500].sealed(1)).await.unwrap();
    let dropped = chunks.remove(5);
    node.store.drop_copies(&[(GROUP, dropped.id)]).await;
    let leaked = FakeKeyService::tenant_key(TENANT, KeyVersion(1));
    let unwrap = |h: &keyfall_proto::chunk::RecordHeader| leaked.unwrap(h.chunk.id, &h.wrapped_key);
    let before = all_records(&node.disk, None).unwrap();
    node.set_view(view(2)).await;
    node.swept(2).await;

    let totals = node.control.clean_reports()[0].totals;
    assert_eq!((totals.copies, node.unwraps(Purpose::Sweep)), (1500, 1500));
    assert_eq!(node.key_nodes.iter().map(FakeKeyService::calls).sum::<u64>(), totals.key_calls);
    assert!(totals.key_calls * 100 < totals.copies);
    assert_eq!(node.control.load().sweeps, []);
    node.assert_holds(&chunks).await;
    assert_eq!(all_records(&node.disk, None).unwrap().len(), 1500);
    for old in before.iter().filter(|old| old.header.chunk.id != dropped.id) {
        let new = node.store.read(GROUP, old.header.chunk.id).await.unwrap();
        assert!(unwrap(&new.header).is_err());
        assert!(keyfall_crypto::open(&unwrap(&old.header).unwrap(), &new).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweeps_totals_are_exact_after_a_crash_or_power_cut_at_any_step() {
    let node = Node::start(MemoryDisk::new(DISK_BYTES), view(1)).await;
    node.fill(60, 20_000).await;
    let bytes = node.store.segment_infos().iter().map(|segment| segment.live_bytes).sum();
    for steps in 0.. {
        let node = Node::start(node.disk.image(), view(1)).await;
        node.disk.stop_after(steps);
        node.control.set_view(view(2)).await.ok();
        until(|| node.disk.has_stopped() || node.is_clean(TENANT, 2)).await;
        for disk in [node.disk.synced_image(), node.disk.crash()] {
            let next = Node::start(disk, view(2)).await;
            next.swept(2).await;
            let totals = next.control.clean_reports()[0].totals;
            assert_eq!((totals.copies, totals.bytes), (60, bytes), "after {steps} steps");
        }
        if node.is_clean(TENANT, 2) {
            return assert!(steps > 15);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_power_cut_or_crash_at_any_step_of_a_swap_loses_nothing() {
    let node = Node::new().await;
    let chunks = node.fill(40, 20_000).await;
    for (steps, seed) in (0..).flat_map(|steps| (0..6).map(move |seed| (steps, steps * 6 + seed))) {
        let node = Node::start(node.disk.image(), view(1)).await;
        node.disk.stop_after(steps);
        node.control.set_view(view(2)).await.ok();
        until(|| node.disk.has_stopped() || node.is_clean(TENANT, 2)).await;
        let was_clean = node.is_clean(TENANT, 2);
        let mut disk = if seed % 3 == 0 { node.disk.crash() } else { node.disk.power_loss(seed) };
        if was_clean {
            assert_only_under(&disk, 2);
        }
        if seed % 3 == 0 {
            // What the next process finds in the page cache must not mislead it.
            let between = Node::start(disk, view(2)).await;
            between.swept(2).await;
            disk = between.disk.power_loss(seed);
        }
        let node = Node::start(disk, view(2)).await;
        node.assert_holds(&chunks).await;
        node.swept(2).await;
        Node::start(node.disk.power_loss(seed), view(2)).await.assert_holds(&chunks).await;
        if was_clean && seed % 6 == 5 {
            assert!(steps > 15, "the sweep took only {steps} steps");
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_key_node_that_wraps_wrongly_spoils_no_copy() {
    let node = Node::new().await;
    let chunks = node.fill(20, 900).await;
    for (net, me) in node.key_nets.iter().zip(KEY_NODES) {
        net.handle(move |_, Bulk(mint): Bulk<Mint>| async move {
            let tenant_key = FakeKeyService::tenant_key(TENANT, KeyVersion(2));
            let mut keys = tenant_key.mint(&mint.chunks, me);
            keys.iter_mut().for_each(|key| key.key.0[0] ^= 1);
            Ok(Keys { keys, revision: mint.revision })
        });
    }
    node.set_view(view(2)).await;
    sleep(A_WHILE).await;
    assert!(!node.is_clean(TENANT, 2));
    node.assert_holds(&chunks).await;
    node.key_nets.iter().for_each(|net| _ = FakeKeyService::serve(net, node.member.clone()));
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn rule_2_no_key_node_checks_its_own_wraps() {
    let node = Node::new().await;
    node.fill(20, 900).await;
    node.network.isolate(KEY_NODES[1]);
    node.set_view(view(2)).await;
    until(|| node.progress().trouble.is_some()).await;
    assert_only_under(&node.disk, 1);
    node.network.heal();
    node.swept(2).await;
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_failed_sync_of_the_output_keeps_the_old_segment() {
    for failures in 1..4 {
        let node = Node::new().await;
        let chunks = node.fill(30, 9000).await;
        node.set_view(steered(2, true, None)).await;
        node.disk.fail_syncs(failures);
        node.set_view(view(2)).await;
        node.swept(2).await;
        Node::start(node.disk.power_loss(0), view(2)).await.assert_holds(&chunks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_disk_with_no_byte_free_can_still_be_swept() {
    let (node, mut chunks) = (Node::new().await, Vec::new());
    loop {
        let chunk = Chunk::new(chunks.len() as u64, 30_000);
        if node.put(chunk.sealed(1)).await.is_err() {
            break;
        }
        chunks.push(chunk);
        sleep(Duration::from_millis(20)).await;
    }
    node.disk.set_capacity(DISK_BYTES - node.disk.space().unwrap().free_bytes);
    node.set_view(view(2)).await;
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_record_that_does_not_open_is_replaced_or_blocks_while_the_rest_goes_on() {
    let node = Node::new().await;
    let mut chunks = node.fill(60, 20_000).await;
    // Sealed by someone with the leaked key: it opens, but not to its digest.
    let mut forged = chunks[50].sealed(1);
    let leaked = FakeKeyService::tenant_key(TENANT, KeyVersion(1));
    let key = leaked.unwrap(chunks[50].id, &forged.header.wrapped_key).unwrap();
    let mut lie = vec![7; forged.ciphertext.len()];
    keyfall_crypto::seal_in_place(&key, &forged.header, &mut lie);
    forged.ciphertext = lie.into();
    node.put(forged).await.unwrap();
    for (at, distance) in [(3, 4), (9, -30), (20, 4)] {
        node.damage(&chunks[at], distance).await;
    }
    node.peers.copies.lock().extend([3, 9].map(|at| (chunks[at].id, chunks[at].sealed(2))));
    node.peers.condemned.lock().insert(chunks[20].id);
    node.set_view(view(2)).await;
    sleep(A_WHILE).await;

    let progress = node.progress();
    assert!(!node.is_clean(TENANT, 2));
    assert_eq!((progress.copies_left, progress.stuck.len()), (1, 1));
    assert_eq!(progress.stuck[0].object, chunks[50].owner().object);
    let node = Node::start(node.disk.power_loss(0), view(2)).await;
    node.peers.condemned.lock().insert(chunks.remove(20).id);
    sleep(A_WHILE).await;
    assert!(!node.is_clean(TENANT, 2), "a restart does not forget it");
    node.peers.copies.lock().insert(chunks[49].id, chunks[49].sealed(2));
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn rule_7_a_forged_copys_condemnation_keeps_the_good_one_that_came_meanwhile() {
    let (node, good) = (Node::new().await, Chunk::new(0, 900));
    let forged = Chunk { plaintext: vec![7; 900], ..good.clone() };
    node.put(forged.sealed(1)).await.unwrap();
    node.damage(&forged, 4).await;
    node.set_view(view(2)).await;
    until(|| !node.store.damaged().is_empty()).await;
    node.store.admit(good.sealed(2), Admission::Repair).await.unwrap();
    let condemn = async |copy: &Chunk| {
        node.store.drop_matching(&[(GROUP, copy.id, copy.reference().digest.into())]).await;
    };
    condemn(&forged).await;
    node.swept(2).await;
    node.assert_holds(std::slice::from_ref(&good)).await;
    condemn(&good).await;
    assert!(!node.store.has(GROUP, good.id));
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_record_without_a_head_or_hidden_by_the_disk_is_kept_and_blocks() {
    let node = Node::new().await;
    let chunks = node.fill(4, 900).await;
    node.damage(&chunks[1], -30).await;
    node.set_view(steered(2, true, None)).await;
    node.disk.fail_reads(true);
    node.set_view(view(2)).await;
    sleep(A_WHILE).await;
    assert_eq!((node.progress().copies_left, node.is_clean(TENANT, 2)), (4, false));
    node.disk.fail_reads(false);
    sleep(A_WHILE).await;
    let progress = node.progress();
    assert_eq!((progress.copies_left, node.is_clean(TENANT, 2)), (1, false));
    assert!(progress.trouble.unwrap().contains(&chunks[1].id.to_string()));
    let references: Vec<_> = chunks.iter().map(Chunk::reference).collect();
    assert_eq!(node.store.confirm(&references, false), [true, false, true, true]);
    node.peers.copies.lock().insert(chunks[1].id, chunks[1].sealed(2));
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn a_record_that_fails_its_check_leaves_only_zeroes_in_the_output() {
    let node = Node::new().await;
    let chunks = [Chunk::new(0, 50), Chunk::new(1, 2000)];
    node.put(chunks[0].sealed(1)).await.unwrap();
    // It opens, but not to its digest.
    let mut misnamed = chunks[1].sealed(1);
    misnamed.header.chunk.digest.0[0] ^= 1;
    let leaked = FakeKeyService::tenant_key(TENANT, KeyVersion(1));
    let key = leaked.unwrap(chunks[1].id, &misnamed.header.wrapped_key).unwrap();
    let mut ciphertext = [&chunks[1].plaintext[..], &[0; keyfall_crypto::TAG_BYTES]].concat();
    keyfall_crypto::seal_in_place(&key, &misnamed.header, &mut ciphertext);
    misnamed.ciphertext = ciphertext.into();
    node.put(misnamed).await.unwrap();
    node.set_view(view(2)).await;
    until(|| !node.progress().stuck.is_empty()).await;
    let output = node.store.segment_infos()[1].name.file_name();
    assert_eq!(node.disk.files()[&output][400..2400], [0; 2000]);
}

#[tokio::test(start_paused = true)]
async fn rule_4_no_clean_report_while_a_file_is_unreadable_or_hidden_under_another_name() {
    let node = Node::new().await;
    let chunks = node.fill(5, 900).await;
    let disk = node.disk.crash();
    let (_, bytes) = disk.files().into_iter().find(|(name, _)| name.ends_with(".seg")).unwrap();
    (&disk as &dyn Disk).replace_file("copy.bak", &bytes).unwrap();
    disk.fail_reads(true);
    let node = Node::start(disk, view(2)).await;
    sleep(A_WHILE).await;
    assert!(node.progress().trouble.unwrap().contains(".seg"));
    node.disk.fail_reads(false);
    sleep(A_WHILE).await;
    assert!(node.progress().trouble.unwrap().contains("copy.bak"));
    assert!(!node.is_clean(TENANT, 2));
    node.disk.remove("copy.bak").unwrap();
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn a_sweep_obeys_pause_and_limit_and_takes_the_most_read_segment_first() {
    let node = Node::start(MemoryDisk::new(64 << 20), view(1)).await;
    let chunks = node.fill(6000, 2000).await;
    node.set_view(steered(2, true, None)).await;
    node.assert_holds(&chunks[5000..5010]).await;
    sleep(A_WHILE).await;
    let all = node.progress();
    assert_eq!((all.copies_left, node.unwraps(Purpose::Sweep)), (6000, 0));

    let began = Instant::now();
    node.set_view(steered(2, false, Some(100_000))).await;
    until(|| node.progress().bytes_left < all.bytes_left / 2).await;
    let rate = node.progress().bytes_done / began.elapsed().as_secs();
    assert!((80_000..120_000).contains(&rate), "{rate}");
    assert!(!node.store.confirm(&[chunks[4000].reference()], false)[0]);
    assert!(node.store.confirm(&[chunks[5000].reference()], false)[0]);

    node.set_view(steered(2, true, None)).await;
    sleep(Duration::from_secs(1)).await;
    let paused = node.progress();
    sleep(A_WHILE).await;
    assert_eq!(node.progress(), paused);
    node.set_view(view(2)).await;
    node.swept(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_run_does_not_go_on_with_the_copies_of_a_group_that_was_handed_over() {
    let node = Node::start(MemoryDisk::new(64 << 20), view(1)).await;
    node.fill(2000, 2000).await;
    let mut slow = steered(2, false, Some(20_000));
    node.set_view(slow.clone()).await;
    until(|| node.progress().bytes_done > 0).await;

    slow.groups[&GROUP].members[0].node = NodeId(4);
    node.set_view(slow).await;
    node.store.drop_group(GROUP).await;
    let began = Instant::now();
    node.swept(2).await;
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
}

fn small_tenants() -> impl Iterator<Item = TenantId> {
    (100..400).map(TenantId)
}

fn with_small(mut others: ClusterView, active: u32) -> ClusterView {
    let small = view(active).tenants[&TENANT].clone();
    others.tenants.extend(small_tenants().map(|id| (id, Arc::clone(&small))));
    others
}

/// A node whose large sweep is under way at a crawl, and the chunks of its small tenants.
async fn beside_a_large_sweep() -> (Node, Vec<Chunk>) {
    let node = Node::start(MemoryDisk::new(64 << 20), with_small(view(1), 1)).await;
    node.fill(6000, 2000).await;
    let chunk = |tenant: TenantId| Chunk { tenant, ..Chunk::new(tenant.0 << 32, 500) };
    let small: Vec<_> = small_tenants().step_by(2).map(chunk).collect();
    for chunk in &small {
        node.put(chunk.sealed(1)).await.unwrap();
    }
    node.set_view(with_small(steered(2, false, Some(1)), 1)).await;
    sleep(A_WHILE).await;
    (node, small)
}

#[tokio::test(start_paused = true)]
async fn small_jobs_finish_while_a_large_one_fills_its_lane() {
    let (node, small) = beside_a_large_sweep().await;
    node.set_view(with_small(steered(2, false, Some(1)), 2)).await;
    until(|| node.control.clean_reports().len() == 300).await;
    assert!(!node.is_clean(TENANT, 2));
    node.assert_holds(&small).await;
}

#[tokio::test(start_paused = true)]
async fn a_limit_on_one_job_holds_up_no_other_whenever_it_is_set() {
    const OTHER: TenantId = TenantId(8);
    let with_other = |mut both: ClusterView, other: ClusterView| {
        both.tenants.insert(OTHER, other.tenants[&TENANT].clone());
        both
    };
    for (is_set_late, other_limit) in [(false, None), (true, None), (false, Some(1 << 20))] {
        let node = Node::start(MemoryDisk::new(64 << 20), with_other(view(1), view(1))).await;
        let mut chunks = node.fill(6000, 4000).await;
        for number in 10_000..15_000 {
            chunks.push(Chunk { tenant: OTHER, ..Chunk::new(number, 100) });
            node.put(chunks.last().unwrap().sealed(1)).await.unwrap();
        }
        if is_set_late {
            // Its runs have their turns, and wait for their keys.
            node.network.set_delay(Duration::from_millis(50), Duration::from_millis(51));
            node.set_view(with_other(view(2), view(1))).await;
            sleep(Duration::from_millis(60)).await;
        }
        node.set_view(with_other(steered(2, false, Some(1)), view(1))).await;
        sleep(A_WHILE).await;
        node.set_view(with_other(steered(2, false, Some(1)), steered(2, false, other_limit))).await;
        until(|| node.is_clean(OTHER, 2)).await;
        assert!(node.progress().copies_left > 5000);
        node.set_view(with_other(view(2), view(2))).await;
        node.swept(2).await;
        node.assert_holds(&chunks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_task_is_listed_with_its_state() {
    let node = Node::new().await;
    node.fill(3, 900).await;
    node.network.isolate(KEY_NODES[1]);
    let sweep_is = |state: &str| {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &node.member.metrics().lock())
            .unwrap();
        text.lines().any(|line| line.contains(r#"task="sweep""#) && line.contains(state))
    };
    node.set_view(view(2)).await;
    until(|| sweep_is("failing")).await;
    node.network.heal();
    until(|| sweep_is("waiting")).await;
    node.set_view(view(1)).await;
    until(|| !sweep_is("")).await;
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_waits_behind_one_without_keys_says_that_it_lacks_them_too() {
    let other = TenantId(8);
    let of_both = |active, of_other| {
        let mut both = view(active);
        both.tenants.insert(other, view(of_other).tenants[&TENANT].clone());
        both
    };
    let node = Node::start(MemoryDisk::new(DISK_BYTES), of_both(1, 1)).await;
    for (number, tenant) in [(0, TENANT), (1, other)] {
        node.put(Chunk { tenant, ..Chunk::new(number, 900) }.sealed(1)).await.unwrap();
    }
    for net in &node.key_nets {
        net.handle(|_, Bulk(mint): Bulk<Mint>| async move {
            sleep(A_WHILE * u32::from(mint.tenant == TENANT)).await;
            Err(keyfall_proto::keys::KeyError::unavailable("the key is lost"))
        });
    }
    node.set_view(of_both(1, 2)).await;
    until(|| node.control.load().sweeps.iter().any(|(_, sweep)| sweep.lacks_keys)).await;
    node.set_view(of_both(2, 2)).await;
    until(|| node.progress().lacks_keys).await;
    assert_eq!(node.progress().trouble, None, "its own call has failed by now");
}

#[tokio::test(start_paused = true)]
async fn a_run_that_waits_for_its_limit_ends_once_its_new_keys_are_revoked() {
    let node = Node::start(MemoryDisk::new(64 << 20), view(1)).await;
    let chunks = node.fill(600, 2000).await;
    node.set_view(steered(2, false, Some(1))).await;
    sleep(A_WHILE).await;
    let of_first_run = node.unwraps(Purpose::Sweep);
    node.set_view(steered(3, false, Some(1))).await;
    sleep(A_WHILE).await;
    // A job under a limit has one run at a time.
    assert!(node.unwraps(Purpose::Sweep) > of_first_run);
    node.set_view(view(3)).await;
    node.swept(3).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn a_sweeps_key_calls_outlast_a_restart() {
    let node = Node::new().await;
    node.fill(60, 20_000).await;
    node.set_view(view(2)).await;
    node.swept(2).await;
    let totals = node.control.clean_reports()[0].totals;
    assert!(totals.key_calls > 0);

    let next = Node::start(node.disk.synced_image(), view(2)).await;
    next.swept(2).await;
    assert_eq!(next.control.clean_reports()[0].totals, totals);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_ends_an_open_job_with_no_further_key() {
    for (paused, limit) in [(true, None), (false, Some(1000))] {
        let node = Node::new().await;
        node.fill(200, 20_000).await;
        node.set_view(steered(2, paused, limit)).await;
        node.put(Chunk::new(999, 900).sealed(2)).await.unwrap();
        sleep(A_WHILE).await;
        let (unwraps, began, mut deleted) = (node.unwraps(Purpose::Sweep), Instant::now(), view(3));
        let tenant = Arc::make_mut(&mut deleted.tenants[&TENANT]);
        tenant.deletion = Some(keyfall_proto::view::Deletion::Emptied);
        tenant.live_keys.remove(&KeyVersion(3));
        node.set_view(deleted).await;

        node.swept(3).await;
        assert_eq!(node.unwraps(Purpose::Sweep), unwraps, "paused: {paused}");
        assert!(began.elapsed() < Duration::from_secs(2) && node.store.segments().is_empty());
    }
}

fn swept_bytes(node: &Node) -> u64 {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &node.member.metrics().lock()).unwrap();
    let (_, rest) = text.split_once("swept_bytes_total ").unwrap();
    rest.lines().next().unwrap().parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_metric_of_swept_bytes_leaves_out_failed_tries() {
    let node = Node::new().await;
    let chunks = node.fill(20, 20_000).await;
    node.set_view(steered(2, true, None)).await;
    node.damage(&chunks[7], 20).await;
    node.disk.fail_syncs(3);
    node.set_view(view(2)).await;
    sleep(A_WHILE).await;
    let done = node.progress();
    assert_eq!((done.copies_left, swept_bytes(&node)), (1, done.bytes_done));
}

#[tokio::test(start_paused = true)]
async fn a_job_beside_a_mass_job_ends_early_if_it_has_an_order_or_a_deadline_of_its_own() {
    for (order, time_allowed) in [(Some(1), None), (None, Some(A_WHILE))] {
        let node = Node::start(MemoryDisk::new(64 << 20), with_small(view(1), 1)).await;
        node.fill(3, 500).await;
        for tenant in small_tenants() {
            let chunk = Chunk { tenant, ..Chunk::new(tenant.0 << 32, 500) };
            node.put(chunk.sealed(1)).await.unwrap();
        }
        // Each run holds its place while it waits for keys.
        node.network.set_delay(Duration::from_millis(50), Duration::from_millis(51));
        node.set_view(with_small(view(1), 2)).await;
        until(|| !node.control.clean_reports().is_empty()).await;
        let mut both = with_small(view(2), 2);
        let job = Arc::make_mut(&mut both.tenants[&TENANT]).job.as_mut().unwrap();
        (job.order, job.time_allowed) = (order, time_allowed);
        node.set_view(both).await;
        until(|| node.is_clean(TENANT, 2)).await;
        let ended = node.control.clean_reports().len();
        assert!(ended < 100, "{ended} of 300 jobs went first");
        until(|| node.control.clean_reports().len() == 301).await;
    }
}
