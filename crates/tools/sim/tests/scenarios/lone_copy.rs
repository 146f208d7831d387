//! One copy under the old key, or one chunk with no copy, blocks destruction wherever it is.

use std::time::Duration;

use keyfall_control::state::Gap;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::{Destruction, Steer};
use keyfall_s3_client::{Method, Request};
use keyfall_sim::clients::{OpenPut, Piece, elements, random_body, request};
use keyfall_sim::cluster::{Crash, LOCKED_BUCKET, PLAIN_BUCKET};
use keyfall_sim::{operator, oracle, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, first_key, has, lose, name, rot, tenant};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    NewestVersion,
    SecondBucket,
    OldVersion,
    HeldVersion,
    BehindDeleteMarker,
    OpenUpload,
    UncommittedWrite,
    DeadSpace,
    RepairedCopy,
    FormerMember,
}

use Place::*;

const REFERRED_TO: [Place; 6] =
    [NewestVersion, SecondBucket, OldVersion, HeldVersion, BehindDeleteMarker, OpenUpload];
const KNOWN_ONLY_TO_THE_DISK: [Place; 4] =
    [UncommittedWrite, DeadSpace, RepairedCopy, FormerMember];

/// What keeps a chunk that no version refers to.
enum Open {
    Put(OpenPut),
    Upload(Request),
}

/// Stores the tenant's only chunk there.
async fn plant(scene: &Scene, place: Place) -> (ObjectName, ChunkRef, Option<Open>) {
    let is_locked = [SecondBucket, OldVersion, HeldVersion, BehindDeleteMarker].contains(&place);
    let name = name(if is_locked { LOCKED_BUCKET } else { PLAIN_BUCKET }, "0");
    let (clients, gateway) = (&scene.clients, &scene.gateway());
    if place == UncommittedWrite {
        let (chunk, put) = scene.begin_put(&name).await;
        return (name, chunk, Some(Open::Put(put)));
    } else if place == OpenUpload {
        let start = request(Method::POST, &name).query("uploads", "");
        let started = clients.send(gateway, name.tenant, start).await.unwrap();
        let (id, body) = (elements(&started.body, "UploadId").concat(), random_body(1));
        let to_upload = |method| request(method, &name).query("uploadId", &id);
        let part = to_upload(Method::PUT).query("partNumber", "1").body(body.clone());
        clients.send(gateway, name.tenant, part).await.unwrap();
        let abort = Open::Upload(to_upload(Method::DELETE));
        return (name, scene.chunk_with(Piece::of(&body)).await, Some(abort));
    }
    clients.put(gateway, &name, 1, place == HeldVersion).await.unwrap();
    let chunk = scene.chunks_of(&name).await[0];
    match place {
        OldVersion => drop(clients.put(gateway, &name, 0, false).await.unwrap()),
        BehindDeleteMarker | DeadSpace => clients.delete(gateway, &name).await.unwrap(),
        _ => {}
    }
    (name, chunk, None)
}

async fn assert_refused(scene: &Scene, place: Place) {
    sleep(LONG).await;
    let refusal = operator::destroy(&scene.cluster, tenant(), Destruction::Now).await;
    assert!(refusal.is_err() && !scene.is_destroyed(), "{place:?} did not block");
}

#[test]
fn rule_4_one_lone_old_key_copy_blocks_destruction_wherever_it_is() {
    simulate(async {
        for place in REFERRED_TO.into_iter().chain(KNOWN_ONLY_TO_THE_DISK) {
            let scene = Scene::of(4).await;
            let (cluster, (_, chunk, open)) = (&scene.cluster, plant(&scene, place).await);
            let holder = scene.placement(chunk.group).0.pop().unwrap();
            eventually("the last copy", || has(&holder, &chunk)).await;
            if let DeadSpace | RepairedCopy = place {
                holder.storage().unwrap().store.drop_copies(&[(chunk.group, chunk.id)]).await;
            }
            if place == RepairedCopy {
                eventually("the repair", || has(&holder, &chunk)).await;
            }
            // It misses the sweep, and comes back while that is paused.
            holder.crash(cluster, Crash::Kill);
            scene.reprotect().await;
            eventually("the others' sweeps", || scene.holders_of_first_key() == [holder.id]).await;
            operator::steer(cluster, Steer::Pause).await.unwrap();
            holder.start(cluster);
            if place == FormerMember {
                // A drain would erase the disk.
                scene.put_off_evictions().await;
                eventually("its start", || holder.serving().is_some()).await;
                // Or the planner would move the group back.
                let others = scene.nodes.iter().filter(|node| node.id != holder.id);
                others.for_each(|other| cluster.network.cut(holder.id, other.id));
                let target = scene.placement(chunk.group).1[0].id;
                scene.take_steps(vec![scene.step_to_move(chunk.group, holder.id, target)]).await;
                let has_left =
                    || !cluster.control.view().groups[&chunk.group].has_member(holder.id);
                eventually("the move", has_left).await;
            }

            assert_refused(&scene, place).await;
            assert!(holder.serving().is_some());
            let is_member = cluster.control.view().groups[&chunk.group].has_member(holder.id);
            assert!(place != FormerMember || !is_member);
            assert!(oracle::chunks_under(&holder, &[first_key()]).contains(&chunk.id));
            assert_eq!(
                cluster.state().destruction_gaps(tenant()),
                [Gap::DiskUnreported(holder.id)]
            );

            cluster.network.heal();
            operator::steer(cluster, Steer::Resume).await.unwrap();
            eventually("the destruction", || scene.is_destroyed()).await;
            match open {
                Some(Open::Put(put)) => drop(put),
                Some(Open::Upload(abort)) => {
                    drop(scene.clients.send(&scene.gateway(), tenant(), abort).await.unwrap())
                }
                None => {}
            }
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn rule_4_a_chunk_that_no_disk_has_blocks_destruction_and_is_named_wherever_it_is() {
    simulate(async {
        for place in REFERRED_TO {
            let scene = Scene::of(3).await;
            let (name, chunk, _open) = plant(&scene, place).await;
            sleep(Duration::from_millis(50)).await;
            for node in &scene.nodes {
                lose(node, &chunk).await;
            }
            scene.reprotect().await;
            assert_refused(&scene, place).await;
            let state = scene.cluster.state();
            let named = state.surveys.values().flat_map(|survey| survey.lacking());
            assert_eq!(named.map(|lacking| &lacking.object).collect::<Vec<_>>(), [&name]);
        }
    });
}

#[test]
fn rule_3_a_chunk_with_no_good_copy_blocks_destruction_until_it_is_deleted() {
    simulate(async {
        for in_head in [false, true] {
            let scene = Scene::of(3).await;
            let (lost, sound) = (name(PLAIN_BUCKET, "0"), name(PLAIN_BUCKET, "1"));
            let (chunk, other) = (scene.put(&lost).await, scene.put(&sound).await);
            scene.nodes.iter().for_each(|node| rot(node, &chunk, in_head));
            scene.reprotect().await;
            assert_refused(&scene, NewestVersion).await;
            for node in &scene.nodes {
                assert_eq!(node.storage().unwrap().store.confirm(&[other], false), [true]);
            }
            scene.clients.delete(&scene.gateway(), &lost).await.unwrap();
            eventually("the destruction", || scene.is_destroyed()).await;
            scene.come_to_rest().await;
        }
    });
}
