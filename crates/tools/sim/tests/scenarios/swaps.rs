//! A client's change lands at every point of a slow sweep, and always stands.

use std::time::Duration;

use keyfall_objects::{Amendment, Commit, ObjectChange, Refusal};
use keyfall_sim::clients::change;
use keyfall_sim::cluster::{LOCKED_BUCKET, PLAIN_BUCKET};
use tokio::time::sleep;

use crate::scene::{Scene, eventually, name};

#[tokio::test(start_paused = true)]
async fn a_swap_undoes_no_overwrite_delete_or_hold() {
    let mut met_the_sweep = 0;
    for wait_ms in (0..600).step_by(40) {
        let scene = Scene::of(3).await;
        let (clients, gateway) = (&scene.clients, &scene.gateway());
        let [overwritten, deleted] = ["0", "1"].map(|key| name(PLAIN_BUCKET, key));
        let held = name(LOCKED_BUCKET, "0");
        let old = scene.put(&overwritten).await;
        scene.put(&deleted).await;
        let version = clients.put(gateway, &held, 1, false).await.unwrap();
        scene.nodes.iter().for_each(|node| *node.slowest_job_ms.lock() = 100);
        scene.reprotect().await;
        sleep(Duration::from_millis(wait_ms)).await;

        met_the_sweep += usize::from(!scene.holders_of_first_key().is_empty());
        let hold = ObjectChange::Amend { version, amendment: Amendment::LegalHold(true) };
        let changes = tokio::try_join!(
            clients.put(gateway, &overwritten, 1, false),
            clients.delete(gateway, &deleted, None),
            change(gateway, &held, hold),
        );
        changes.unwrap().2.unwrap();
        let new = scene.chunks_of(&overwritten);

        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
        assert!(new != [old] && scene.chunks_of(&overwritten) == new);
        assert_eq!(scene.chunks_of(&deleted), []);
        let delete =
            ObjectChange::Delete { version, bypass_governance: true, commit: Commit::default() };
        assert_eq!(change(gateway, &held, delete).await.unwrap(), Err(Refusal::Locked));
    }
    assert!(met_the_sweep >= 3, "the sweep was over too soon to race with");
}
