//! Nodes that are up, but cannot do their work.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::ControlError;
use keyfall_proto::keys::Mint;
use keyfall_proto::operator::{
    GetClusterStatus, GetTenantStatus, ListNodes, NodeChange, NodeInfo, Steer,
};
use keyfall_proto::standing::Work;
use keyfall_proto::store::{ReadChunk, RelayChunk};
use keyfall_proto::view::{Membership, NodeKind};
use keyfall_sim::cluster::{CAPACITY_BYTES, Crash, Node, PLAIN_BUCKET, until};
use keyfall_sim::{operator, simulate};
use keyfall_store::Reader;
use keyfall_types::{ChunkId, KeyVersion, Revision};
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, has, name, tenant};

/// Waits until `keyfall node list` shows `node` so.
async fn listed(scene: &Scene, node: &Node, what: &str, shows: impl Fn(&NodeInfo) -> bool) {
    let give_up_at = Instant::now() + LONG;
    loop {
        let nodes = operator::ask(&scene.cluster, ListNodes).await.unwrap();
        let info = nodes.iter().find(|info| info.id == node.id).unwrap();
        if shows(info) {
            return;
        }
        assert!(Instant::now() < give_up_at, "never {what}: {info:?}");
        sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn copies_that_a_full_disk_missed_are_counted_until_it_has_them() {
    simulate(async {
        let scene = Scene::of(3).await;
        let full = &scene.nodes[2];
        listed(&scene, full, "settled", |info| info.settled).await;
        full.drive.lock().files.set_capacity(0);
        let mut chunks = Vec::new();
        for key in 0..20 {
            chunks.push(scene.put(&name(PLAIN_BUCKET, &key.to_string())).await);
        }
        let missing = chunks.iter().filter(|chunk| !has(full, chunk)).count() as u64;
        assert!(missing > 0);
        listed(&scene, full, "short", |info| !info.settled && info.copies_missing == missing).await;
        assert!(operator::ask(&scene.cluster, GetClusterStatus).await.unwrap().groups_degraded > 0);
        full.drive.lock().files.set_capacity(CAPACITY_BYTES);
        listed(&scene, full, "settled again", |info| info.settled).await;
        assert!(chunks.iter().all(|chunk| has(full, chunk)));
    });
}

#[test]
fn a_node_that_was_cut_off_is_settled_only_once_it_has_what_it_missed() {
    simulate(async {
        let scene = Scene::of(3).await;
        let away = &scene.nodes[2];
        listed(&scene, away, "settled", |info| info.settled).await;
        scene.cluster.network.isolate(away.id);
        listed(&scene, away, "down", |info| !info.up).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        scene.cluster.network.heal();
        listed(&scene, away, "settled again", |info| info.settled).await;
        assert!(has(away, &chunk));
    });
}

#[test]
fn a_renewal_from_before_its_lease_ended_does_not_make_a_node_settled() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (away, lease) = (&scene.nodes[2], scene.cluster.control.view().settings.lease);
        // Some of these outages end while a renewal from their first seconds could still be tried.
        for step in 0..12 {
            listed(&scene, away, "settled", |info| info.settled).await;
            sleep(lease / 13 * step).await;
            scene.cluster.network.isolate(away.id);
            listed(&scene, away, "down", |info| !info.up).await;
            let chunk = scene.put(&name(PLAIN_BUCKET, &step.to_string())).await;
            sleep(lease / 24 * step).await;
            scene.cluster.network.heal();
            listed(&scene, away, "settled again", |info| info.settled).await;
            assert!(has(away, &chunk), "step {step}");
        }
    });
}

#[test]
fn a_renewal_that_waited_for_the_disk_beyond_its_lease_does_not_make_a_node_settled() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, away) = (&scene.cluster, &scene.nodes[2]);
        let lease = cluster.control.view().settings.lease;
        scene.put_off_evictions().await;
        listed(&scene, away, "settled", |info| info.settled).await;
        *away.other_jobs_wait.lock() = lease * 4;
        let has_lapsed = |info: &NodeInfo| info.troubles.contains_key(&Work::Lease);
        listed(&scene, away, "without its store's lease", has_lapsed).await;
        *away.other_jobs_wait.lock() = Duration::ZERO;
        scene.nodes[..2].iter().for_each(|peer| cluster.network.cut(away.id, peer.id));
        let chunk = scene.put(&name(PLAIN_BUCKET, "missed")).await;
        // Renewals are late, so that none hides what the one before it says.
        let id = away.id;
        cluster.network.watch(move |message| {
            lease / 3 * u32::from(message.from == id && message.method == "control.renew")
        });
        listed(&scene, away, "with that lease again", |info| {
            assert!(!info.settled, "it lacks a chunk");
            !has_lapsed(info) && away.has_lease()
        })
        .await;
        assert!(!has(away, &chunk));
        cluster.network.heal();
        listed(&scene, away, "settled again", |info| info.settled).await;
        assert!(has(away, &chunk));
    });
}

#[test]
fn slow_syncs_alone_keep_no_node_from_settling() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (node, lease) = (&scene.nodes[2], scene.cluster.control.view().settings.lease);
        scene.put_off_evictions().await;
        *node.other_jobs_wait.lock() = lease / 4;
        sleep(LONG).await;
        let until = Instant::now() + lease * 2;
        listed(&scene, node, "through", |info| {
            assert!(info.settled, "its store has kept its lease: {info:?}");
            Instant::now() > until
        })
        .await;
    });
}

#[test]
fn a_job_ends_beside_a_disk_that_has_no_free_block_and_fails_its_reads() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let node = scene.placement(chunk.group).0.remove(0);
        node.drive.lock().files.set_capacity(0);
        listed(&scene, &node, "full", |info| info.troubles.contains_key(&Work::Space)).await;
        node.drive.lock().files.fail_reads(true);
        scene.reprotect().await;
        listed(&scene, &node, "sick", |info| info.troubles.contains_key(&Work::Store)).await;
        assert!(until(LONG * 3, || scene.is_destroyed()).await);
    });
}

#[test]
fn a_gateway_serves_through_a_revocation_while_its_disk_hangs() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (node, lease) = (&scene.nodes[0], scene.cluster.control.view().settings.lease);
        scene.put_off_evictions().await;
        let old = name(PLAIN_BUCKET, "old");
        scene.put(&old).await;
        *node.stalled_until.lock() = Instant::now() + lease * 4;
        *node.other_jobs_wait.lock() = lease * 4;
        let clients = async {
            for key in 0..60 {
                let (gateway, began) = (node.taking_clients().unwrap(), Instant::now());
                let new = name(PLAIN_BUCKET, &key.to_string());
                scene.clients.put(&gateway, &new, 1, false).await.unwrap();
                assert!(scene.clients.get(&gateway, &new).await.unwrap());
                assert!(scene.clients.get(&gateway, &old).await.unwrap());
                assert!(began.elapsed() < Duration::from_secs(1), "{key}: {:?}", began.elapsed());
                sleep(lease / 20).await;
            }
        };
        let revocation = async {
            sleep(lease * 3 / 2).await;
            scene.reprotect().await;
        };
        tokio::join!(clients, revocation);
        assert!(!node.has_lease() && !scene.is_destroyed());
        *node.other_jobs_wait.lock() = Duration::ZERO;
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}

#[test]
fn renewals_that_the_network_delivers_after_their_lease_do_not_make_a_node_settled() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, away) = (&scene.cluster, &scene.nodes[2]);
        let (id, lease) = (away.id, cluster.control.view().settings.lease);
        scene.put_off_evictions().await;
        listed(&scene, away, "settled", |info| info.settled).await;
        // Each that the node tries within its lease arrives by itself, long after.
        cluster.network.watch(move |message| {
            lease * 2 * u32::from(message.from == id && message.method.contains("renew"))
        });
        listed(&scene, away, "down", |info| !info.up).await;
        scene.nodes[..2].iter().for_each(|peer| cluster.network.cut(id, peer.id));
        let chunk = scene.put(&name(PLAIN_BUCKET, "missed")).await;
        listed(&scene, away, "up again", |info| info.up).await;
        let until = Instant::now() + lease * 2;
        listed(&scene, away, "through", |info| {
            assert!(!info.settled, "it lacks a chunk");
            Instant::now() > until
        })
        .await;
        assert!(!has(away, &chunk));
        cluster.network.watch(|_| Duration::ZERO);
        cluster.network.heal();
        listed(&scene, away, "settled again", |info| info.settled).await;
        assert!(has(away, &chunk));
    });
}

#[test]
fn a_job_names_a_node_whose_syncs_fail_and_then_finishes_without_it() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let sick = scene.placement(chunk.group).0.pop().unwrap();
        sick.drive.lock().files.fail_syncs(u32::MAX);
        scene.reprotect().await;
        listed(&scene, &sick, "in trouble", |info| !info.up || !info.troubles.is_empty()).await;
        let status = GetTenantStatus { tenant: scene.cluster.tenant(tenant()).name.clone() };
        let blockers = operator::ask(&scene.cluster, status).await.unwrap().blockers;
        let names_it = |kind: &str, node| kind == "node-trouble" && node == Some(sick.name());
        assert!(blockers.iter().any(|b| names_it(&b.kind, b.node.clone())), "{blockers:?}");
        eventually("the destruction", || scene.is_destroyed()).await;
        assert!(scene.cluster.control.view().is_evicted(sick.id));
    });
}

#[test]
fn a_job_finishes_unaided_beside_a_node_whose_reads_fail_for_good() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let sick = scene.placement(chunk.group).0.pop().unwrap();
        sick.drive.lock().files.fail_reads(true);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}

#[test]
fn a_job_is_certified_beside_any_one_sick_key_node_which_stays_a_member() {
    for (which, folder) in
        (0..3).flat_map(|which| ["keys", "audit", ""].map(|folder| (which, folder)))
    {
        simulate(async {
            let scene = Scene::of(3).await;
            scene.put(&name(PLAIN_BUCKET, "0")).await;
            let sick = &scene.cluster.key_nodes()[which];
            sick.drive.lock().whole().at(folder).fail_syncs(u32::MAX);
            // As the command does, if it was talking to that node.
            if operator::reprotect(&scene.cluster, tenant()).await.is_err() {
                scene.reprotect().await;
            }
            listed(&scene, sick, "in trouble", |info| !info.up || !info.troubles.is_empty()).await;
            let issued = || {
                scene
                    .cluster
                    .state()
                    .evidence
                    .destructions()
                    .values()
                    .find_map(|it| it.issued.clone())
            };
            eventually("the certificate", || issued().is_some()).await;
            assert_eq!(
                issued().unwrap().unconfirmed.contains(&sick.id),
                folder != "audit",
                "{folder}"
            );
            assert!(!scene.cluster.control.view().is_evicted(sick.id));
        });
    }
}

#[test]
fn a_job_finishes_without_a_node_that_reaches_only_the_key_nodes() {
    simulate(async {
        let scene = Scene::of(4).await;
        scene.put(&name(PLAIN_BUCKET, "0")).await;
        let (cut_off, others) = scene.nodes.split_last().unwrap();
        others.iter().for_each(|other| scene.cluster.network.cut(cut_off.id, other.id));
        listed(&scene, cut_off, "in trouble", |info| !info.troubles.is_empty()).await;
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        eventually("the eviction", || scene.cluster.control.view().is_evicted(cut_off.id)).await;
    });
}

#[test]
fn a_node_gets_no_key_once_the_order_to_evict_it_has_returned() {
    simulate(async {
        let scene = Scene::of(4).await;
        let (cluster, node) = (&scene.cluster, scene.nodes[3].started().unwrap());
        let keys_given = async || {
            let mut given = 0;
            for key_node in cluster.key_nodes() {
                let (chunks, at_least) = (vec![ChunkId::default()], KeyVersion::FIRST);
                let mint = Mint { tenant: tenant(), chunks, at_least, revision: Revision(0) };
                let net = node.net.clone();
                let call = async move { net.call(key_node.id, mint, LONG).await };
                given += usize::from(matches!(node.process.run(call).await, Some(Ok(Ok(_)))));
            }
            given
        };
        assert_eq!(keys_given().await, 3);
        // So that its rebuild is still under way.
        *scene.nodes[0].stalled_until.lock() = Instant::now() + Duration::from_secs(2);
        operator::change_node(cluster, scene.nodes[3].id, NodeChange::Evict).await.unwrap();
        assert_eq!(keys_given().await, 0);
        assert_eq!(
            cluster.control.view().nodes[&scene.nodes[3].id].membership,
            Membership::Leaving
        );
    });
}

/// With no space on the `others`, the groups that have all of `evicted` stay where they are.
async fn begin_evictions(scene: &Scene, evicted: &[Arc<Node>], others: &[Arc<Node>]) {
    for other in others {
        other.drive.lock().files.set_capacity(0);
        listed(scene, other, "full", |info| !info.troubles.is_empty()).await;
    }
    for (earlier, node) in evicted.iter().enumerate() {
        let order = |change| operator::change_node(&scene.cluster, node.id, change);
        match order(NodeChange::Evict).await {
            // The refusal advises this. The node loses its keys all the same.
            Err(ControlError::Blocked(why))
                if earlier > 0 && why.iter().any(|it| it.kind == "ranges-need-it") =>
            {
                order(NodeChange::EvictSharingNames).await.unwrap();
            }
            outcome => outcome.unwrap(),
        }
    }
}

#[test]
fn a_node_that_is_being_evicted_forgets_its_keys_and_gets_no_new_data() {
    simulate(async {
        let scene = Scene::of(4).await;
        let old = scene.put(&name(PLAIN_BUCKET, "old")).await;
        let (mut members, others) = scene.placement(old.group);
        // The range would take no writes if it had both the barred node and the one that is cut off.
        let directory = scene.cluster.state().placement.directory().clone();
        let range = directory.onward_from(&name(PLAIN_BUCKET, "old").position()).next().unwrap();
        members.sort_by_key(|member| range.voters.contains(&member.id));
        let (barred, gateway) = (&members[0], members[1].serving().unwrap());
        let store = barred.storage().unwrap().store;
        let place = store.read_placed(old.group, old.id, Reader::Client).await.unwrap().1;
        assert!(store.data_key(place).is_some());
        begin_evictions(&scene, &members[..1], &others).await;
        assert!(store.data_key(place).is_none());
        // So that its groups are no worse for a write than the rest.
        scene.cluster.network.isolate(others[0].id);
        listed(&scene, &others[0], "down", |info| !info.up).await;

        let names: Vec<_> = (0..20).map(|key| name(PLAIN_BUCKET, &key.to_string())).collect();
        let mut chunks = Vec::new();
        for name in &names {
            let id = scene.clients.put(&gateway, name, 1, false).await.unwrap();
            let piece = scene.cluster.history.lock().change(&id).pieces[0];
            chunks.push(scene.chunk_with(piece).await);
        }
        sleep(LONG).await;
        let view = scene.cluster.control.view();
        assert!(chunks.iter().any(|chunk| view.groups[&chunk.group].has_member(barred.id)));
        assert!(!chunks.iter().any(|chunk| has(barred, chunk)));

        let (started, relay) = (barred.started().unwrap(), members[1].id);
        let (net, read) =
            (started.net.clone(), ReadChunk { tenant: tenant(), chunk: old, fenced_versions: 0 });
        let relayed = async move { net.call(relay, RelayChunk(read), LONG).await };
        assert_eq!(started.process.run(relayed).await, Some(Ok(None)));
    });
}

#[test]
fn an_object_is_read_while_all_its_holders_are_being_evicted() {
    simulate(async {
        let (scene, object) = (Scene::of(6).await, name(PLAIN_BUCKET, "0"));
        let chunk = scene.put(&object).await;
        let (members, others) = scene.placement(chunk.group);
        begin_evictions(&scene, &members, &others).await;
        assert!(scene.clients.get(&others[0].serving().unwrap(), &object).await.unwrap());
        scene.reprotect().await;
        assert!(scene.clients.get(&others[1].serving().unwrap(), &object).await.unwrap());
        assert!(!others.iter().any(|other| has(other, &chunk)));
    });
}

#[test]
fn a_node_that_can_no_longer_compare_a_group_is_not_settled() {
    simulate(async {
        let scene = Scene::of(5).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let (members, _) = scene.placement(chunk.group);
        listed(&scene, &members[0], "settled", |info| info.settled).await;
        members[1..].iter().for_each(|other| scene.cluster.network.cut(members[0].id, other.id));
        sleep(LONG).await;
        let is_only_behind = |info: &NodeInfo| info.up && info.troubles.is_empty() && !info.settled;
        listed(&scene, &members[0], "unsettled", is_only_behind).await;
        scene.cluster.network.heal();
        listed(&scene, &members[0], "settled again", |info| info.settled).await;
    });
}

/// Every node then has minutes of sweeping before it.
async fn begin_slow_job() -> Scene {
    let scene = Scene::of(3).await;
    for key in 0..4 {
        let name = name(PLAIN_BUCKET, &key.to_string());
        scene.clients.put(&scene.gateway(), &name, 50, false).await.unwrap();
    }
    operator::steer(&scene.cluster, Steer::Limit(Some(1000))).await.unwrap();
    scene.reprotect().await;
    sleep(Duration::from_secs(3)).await;
    scene
}

async fn assert_none_falls_sick(scene: &Scene) {
    for _ in 0..LONG.as_secs() {
        let nodes = operator::ask(&scene.cluster, ListNodes).await.unwrap();
        assert_eq!(nodes.iter().flat_map(|info| &info.troubles).next(), None);
        sleep(Duration::from_secs(1)).await;
    }
    assert!(!scene.is_destroyed());
}

#[test]
fn a_second_revocation_makes_no_sweeping_node_sick() {
    simulate(async {
        let scene = begin_slow_job().await;
        scene.reprotect().await;
        assert_none_falls_sick(&scene).await;
    });
}

#[test]
fn a_sweep_that_gets_no_keys_blocks_its_job_and_makes_no_storage_node_sick() {
    simulate(async {
        let scene = Scene::of(4).await;
        scene.put(&name(PLAIN_BUCKET, "0")).await;
        operator::steer(&scene.cluster, Steer::Pause).await.unwrap();
        scene.reprotect().await;
        let audits: Vec<_> = scene
            .cluster
            .key_nodes()
            .iter()
            .map(|it| it.drive.lock().whole().at("audit"))
            .collect();
        audits.iter().for_each(|audit| audit.fail_syncs(u32::MAX));
        operator::steer(&scene.cluster, Steer::Resume).await.unwrap();
        for _ in 0..120 {
            let view = scene.cluster.control.view();
            assert!(scene.nodes.iter().all(|node| view.is_fit(node.id)));
            sleep(Duration::from_secs(1)).await;
        }
        let status = GetTenantStatus { tenant: scene.cluster.tenant(tenant()).name.clone() };
        let blockers = operator::ask(&scene.cluster, status).await.unwrap().blockers;
        assert!(blockers.iter().any(|blocker| blocker.kind == "no-keys"), "{blockers:?}");
        audits.iter().for_each(|audit| audit.end_failures());
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}

#[test]
fn a_new_node_that_reaches_only_the_key_nodes_is_in_trouble() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.cluster.join(NodeKind::Storage);
        let new = scene.cluster.storage_nodes().pop().unwrap();
        scene.nodes.iter().for_each(|other| scene.cluster.network.cut(new.id, other.id));
        eventually("its lease", || new.has_lease()).await;
        listed(&scene, &new, "in trouble", |info| !info.troubles.is_empty()).await;
        assert!(scene.nodes.iter().all(|node| scene.cluster.control.view().is_fit(node.id)));
        scene.cluster.network.heal();
        listed(&scene, &new, "well", |info| info.troubles.is_empty() && info.groups > 0).await;
    });
}

#[test]
fn a_node_that_was_cut_off_is_not_sick_for_that_though_its_sweep_is_slow_or_paused() {
    for steer in [Steer::Pause, Steer::Resume] {
        simulate(async {
            let scene = begin_slow_job().await;
            let away = &scene.nodes[2];
            scene.cluster.network.isolate(away.id);
            sleep(LONG).await;
            operator::steer(&scene.cluster, steer).await.unwrap();
            scene.cluster.network.heal();
            listed(&scene, away, "well", |info| info.up && info.troubles.is_empty()).await;
            assert_none_falls_sick(&scene).await;
        });
    }
}

#[test]
fn a_machine_that_was_suspended_for_longer_than_its_lease_wakes_without_it() {
    simulate(async {
        let scene = Scene::of(3).await;
        let member = scene.gateway().member;
        let has_lease = async || {
            let (node, member) = (scene.nodes[0].storage().unwrap(), member.clone());
            node.process.run(async move { member.has_lease() }).await.unwrap()
        };
        scene.cluster.network.isolate(member.me());
        assert!(has_lease().await);
        keyfall_sim::world::suspend_all(member.view().settings.lease);
        assert!(!has_lease().await);
        scene.cluster.network.heal();
        sleep(LONG).await;
        assert!(has_lease().await);
    });
}

#[test]
fn the_checks_see_the_lease_of_a_node_that_has_just_thawed_as_the_node_does() {
    // Each has its own cluster, since a thaw starts a renewal that would be under way in the next freeze.
    for (freezes_per_lease, keeps_it) in [(5, true), (1, false)] {
        simulate(async move {
            let scene = Scene::of(3).await;
            let node = &scene.nodes[0];
            let storage = node.storage().unwrap();
            let frozen_for = storage.member.view().settings.lease / freezes_per_lease;
            node.freeze(keyfall_sim::world::State::Frozen);
            sleep(frozen_for).await;
            node.thaw();
            let (seen_by_checks, member) = (node.has_lease(), storage.member.clone());
            let seen_by_node = storage.process.run(async move { member.has_lease() }).await;
            assert_eq!((seen_by_checks, seen_by_node), (keeps_it, Some(keeps_it)));
        });
    }
}

#[test]
fn a_key_node_that_is_evicted_before_its_first_view_erases_its_keys() {
    simulate(async {
        let cluster = &Scene::of(3).await.cluster;
        cluster.join(NodeKind::KeyVoter);
        let node = cluster.key_nodes().pop().unwrap();
        let has_keys = || {
            let files = node.drive.lock().whole().at("keys").files();
            files.keys().any(|file| file.ends_with(".key"))
        };
        eventually("its keys", || node.has_lease() && has_keys()).await;
        sleep(LONG).await;
        let start = || cluster.control.view().nodes[&node.id].start;
        let first = start();
        node.crash(cluster, Crash::Kill);
        // The first answer only names the last start. The next are lost until after the eviction.
        let (id, answers) = (node.id, std::sync::atomic::AtomicU32::new(0));
        cluster.network.watch(move |message| {
            let is_answer = message.is_reply && message.method.ends_with("register");
            let is_later = || answers.fetch_add(1, std::sync::atomic::Ordering::Relaxed) > 0;
            LONG * 10 * u32::from(is_answer && message.to == id && is_later())
        });
        node.start(cluster);
        eventually("its registration", || start() != first).await;
        cluster.network.isolate(node.id);
        operator::change_node(cluster, node.id, NodeChange::Evict).await.unwrap();
        assert!(node.started().is_none());
        cluster.network.watch(|_| Duration::ZERO);
        cluster.network.heal();
        eventually("the erasure", || !has_keys()).await;
    });
}
