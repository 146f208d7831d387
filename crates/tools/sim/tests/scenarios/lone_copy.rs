//! One copy under the old key, or one chunk with no copy, blocks destruction wherever it is.

use std::time::Duration;

use keyfall_catalog::WriteTicket;
use keyfall_control::state::Gap;
use keyfall_objects::{Attributes, ObjectChange};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::{Destruction, NodeChange, Steer};
use keyfall_sim::clients::change;
use keyfall_sim::cluster::{Crash, LOCKED_BUCKET, PLAIN_BUCKET};
use keyfall_sim::{operator, oracle};
use keyfall_types::UploadId;
use tokio::time::sleep;

use crate::scene::{FIRST_KEY, LONG, Scene, TENANT, eventually, has, name, rot};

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

/// Stores the tenant's only chunk there.
async fn plant(scene: &Scene, place: Place) -> (ObjectName, ChunkRef, Option<WriteTicket>) {
    let is_locked = [SecondBucket, OldVersion, HeldVersion, BehindDeleteMarker].contains(&place);
    let name = name(if is_locked { LOCKED_BUCKET } else { PLAIN_BUCKET }, "0");
    let (clients, gateway) = (&scene.clients, &scene.gateway());
    if let OpenUpload | UncommittedWrite = place {
        let (body, ticket) = clients.upload(gateway, &name, 1).await.unwrap();
        let (chunk, upload) = (body.written.chunks[0], UploadId([1; 16]));
        if place == OpenUpload {
            let attributes = Attributes::default();
            let start = ObjectChange::StartUpload { upload, checksum: None, attributes };
            for step in [start, ObjectChange::PutPart { upload, number: 1, body }] {
                change(gateway, &name, step).await.unwrap().unwrap();
            }
        }
        return (name, chunk, Some(ticket));
    }
    clients.put(gateway, &name, 1, place == HeldVersion).await.unwrap();
    let chunk = scene.chunks_of(&name)[0];
    match place {
        OldVersion => drop(clients.put(gateway, &name, 0, false).await.unwrap()),
        BehindDeleteMarker | DeadSpace => clients.delete(gateway, &name, None).await.unwrap(),
        _ => {}
    }
    (name, chunk, None)
}

async fn assert_refused(scene: &Scene, place: Place) {
    sleep(LONG).await;
    let refusal = operator::destroy(&scene.cluster, TENANT, Destruction::Now).await;
    assert!(refusal.is_err() && !scene.is_destroyed(), "{place:?} did not block");
}

#[tokio::test(start_paused = true)]
async fn rule_4_one_lone_old_key_copy_blocks_destruction_wherever_it_is() {
    for place in REFERRED_TO.into_iter().chain(KNOWN_ONLY_TO_THE_DISK) {
        let scene = Scene::of(4).await;
        let (cluster, (_, chunk, ticket)) = (&scene.cluster, plant(&scene, place).await);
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
            operator::change_node(cluster, holder.id, NodeChange::Drain).await.unwrap();
            let is_empty = || cluster.state().groups_kept_on(holder.id).next().is_none();
            eventually("the drain", is_empty).await;
        }

        assert_refused(&scene, place).await;
        assert!(holder.serving().is_some());
        assert!(oracle::chunks_under(&holder, &[FIRST_KEY]).contains(&chunk.id));
        assert_eq!(cluster.state().destruction_gaps(TENANT), [Gap::DiskUnreported(holder.id)]);

        operator::steer(cluster, Steer::Resume).await.unwrap();
        eventually("the destruction", || scene.is_destroyed()).await;
        operator::change_node(cluster, holder.id, NodeChange::Resume).await.unwrap();
        drop(ticket);
        scene.come_to_rest().await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_4_a_chunk_that_no_disk_has_blocks_destruction_and_is_named_wherever_it_is() {
    for place in REFERRED_TO {
        let scene = Scene::of(3).await;
        let (name, chunk, _ticket) = plant(&scene, place).await;
        sleep(Duration::from_millis(50)).await;
        for node in &scene.nodes {
            node.storage().unwrap().store.drop_copies(&[(chunk.group, chunk.id)]).await;
        }
        scene.reprotect().await;
        assert_refused(&scene, place).await;
        let state = scene.cluster.state();
        let named = state.surveys.values().flat_map(|survey| survey.lacking());
        assert_eq!(named.map(|lacking| &lacking.object).collect::<Vec<_>>(), [&name]);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_chunk_with_no_good_copy_blocks_destruction_until_it_is_deleted() {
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
        scene.clients.delete(&scene.gateway(), &lost, None).await.unwrap();
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    }
}
