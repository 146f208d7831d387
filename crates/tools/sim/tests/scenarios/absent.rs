//! A job ends without a dead node whose groups are still moving, and that node may return at any time.

use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::{Stage, Step};
use keyfall_disk::{Access, Disk};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::{Excuse, Membership};
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, until};
use keyfall_sim::runbook::{abandon, order_to_abandon};
use keyfall_sim::{operator, simulate};
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, has, lose, name, tenant};

struct Story {
    scene: Scene,
    away: Arc<Node>,
    /// The leaked tenant's chunks on that node, and another tenant's.
    leaked: Vec<ChunkRef>,
    others: Vec<ChunkRef>,
}

impl Story {
    async fn begin() -> Self {
        let scene = Scene::of(6).await;
        let (away, other) = (scene.nodes[5].clone(), scene.cluster.tenants()[1].id);
        let (mut leaked, mut others) = (Vec::new(), Vec::new());
        for key in 0..20 {
            let object = name(PLAIN_BUCKET, &key.to_string());
            leaked.push(scene.put(&object).await);
            others.push(scene.put(&ObjectName { tenant: other, ..object }).await);
        }
        [&mut leaked, &mut others].into_iter().for_each(|it| it.retain(|it| has(&away, it)));
        assert!(!leaked.is_empty() && !others.is_empty());
        Self { scene, away, leaked, others }
    }

    /// No move ends, as if the other tenants had terabytes. Nor do these calls, whoever makes them.
    fn hold_up(&self, methods: &'static [&str]) {
        let away = self.away.id;
        self.scene.cluster.network.watch(move |message| {
            let ends_a_move = message.method == "control.group-filled" && message.from != away;
            let is_held = !message.is_reply && (ends_a_move || methods.contains(&message.method));
            LONG * 100 * u32::from(is_held)
        });
    }

    fn let_all_pass(&self) {
        self.scene.cluster.network.watch(|_| Duration::ZERO);
    }

    fn deputy_of(&self, chunk: &ChunkRef) -> Option<Arc<Node>> {
        let view = self.scene.cluster.control.view();
        Some(self.scene.cluster.node(view.group_of(chunk)?.deputy_for(self.away.id)?.node))
    }

    fn excuse(&self) -> Option<Excuse> {
        let state = self.scene.cluster.state();
        state.evidence.last_destruction(tenant())?.excused.get(&self.away.id).copied()
    }

    async fn await_survey_without_it(&self) {
        let has_begun = || {
            let state = self.scene.cluster.state();
            state.jobs.get(&tenant()).is_some_and(|job| job.excused.contains_key(&self.away.id))
        };
        eventually("the survey", has_begun).await;
    }

    /// Where the other tenant's copies lie in the node's files.
    fn places(&self) -> Vec<Option<(keyfall_store::SegmentId, u32)>> {
        let store = self.away.storage().unwrap().store;
        let entries = self.others.iter().map(|chunk| store.entry(chunk.group, chunk.id));
        entries.map(|entry| entry.map(|it| (it.segment, it.offset))).collect()
    }

    /// Another program's file leaves each other node its headroom, and no more.
    fn fill_other_disks(&self) {
        for node in self.scene.nodes.iter().filter(|node| node.id != self.away.id) {
            let files = node.drive.lock().files.clone();
            let space = files.space().unwrap();
            let file = files.create("stranger", Access::Cached).unwrap();
            file.allocate(space.free_bytes - space.headroom_bytes()).unwrap();
        }
    }
}

#[test]
fn rule_4_a_job_ends_once_deputies_have_a_dead_nodes_share_and_no_aborted_move_drops_it() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, leaked, .. } = &story;
        let cluster = &scene.cluster;
        story.hold_up(&[]);
        away.crash(cluster, Crash::PowerLoss);
        operator::change_node(cluster, away.id, NodeChange::Evict).await.unwrap();
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        assert_eq!(story.excuse(), Some(Excuse::AllCopies));
        assert_eq!(cluster.control.view().nodes[&away.id].membership, Membership::Leaving);

        let is_whole = |chunk| story.deputy_of(chunk).is_some_and(|node| has(&node, chunk));
        for _ in 0..10 {
            let groups = cluster.control.view().groups.clone().into_iter();
            let moving = groups.filter(|(_, group)| group.moving.is_some());
            scene.take_steps(moving.map(|(id, it)| Step::AbortMove(id, it.epoch)).collect()).await;
            assert!(!until(LONG / 10, || !leaked.iter().all(is_whole)).await);
        }
        story.let_all_pass();
        eventually("the eviction", || cluster.control.view().is_evicted(away.id)).await;
        operator::change_node(cluster, away.id, NodeChange::Resume).await.unwrap();
        away.start(cluster);
        scene.come_to_rest().await;
    });
}

#[test]
fn a_job_ends_without_a_hung_disk_once_its_eviction_has_begun() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, .. } = &story;
        story.hold_up(&[]);
        *away.stalled_until.lock() = Instant::now() + LONG * 100;
        *away.other_jobs_wait.lock() = LONG * 100;
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        assert_eq!(story.excuse(), Some(Excuse::AllCopies));
        assert_eq!(scene.cluster.control.view().nodes[&away.id].membership, Membership::Leaving);
    });
}

#[test]
fn rule_4_a_dead_node_with_a_chunks_only_copy_keeps_the_key_until_it_returns() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, leaked, .. } = &story;
        story.hold_up(&[]);
        away.crash(&scene.cluster, Crash::PowerLoss);
        for node in scene.nodes.iter().filter(|node| has(node, &leaked[0])) {
            lose(node, &leaked[0]).await;
        }
        scene.reprotect().await;
        story.await_survey_without_it().await;
        assert!(!until(LONG, || scene.is_destroyed()).await);
        away.start(&scene.cluster);
        eventually("the destruction", || scene.is_destroyed()).await;
        story.let_all_pass();
        assert_eq!(story.excuse(), None);
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_4_the_survey_waits_for_the_deputys_copy() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, leaked, .. } = &story;
        story.hold_up(&["store.confirm"]);
        away.crash(&scene.cluster, Crash::PowerLoss);
        scene.reprotect().await;
        story.await_survey_without_it().await;
        story.hold_up(&["repair.fetch"]);
        sleep(LONG / 40).await;
        // No network holds up a leader's call to itself, so it has confirmed its own copies already.
        let position = name(PLAIN_BUCKET, "0").position();
        let surveys = |node: &Node| {
            let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
            hosted.iter().any(|(range, it)| it.is_leader && range.span.contains(&position))
        };
        let mut copies = leaked.iter().map(|chunk| (story.deputy_of(chunk).unwrap(), chunk));
        let (deputy, chunk) = copies.find(|(deputy, _)| !surveys(deputy)).unwrap();
        lose(&deputy, chunk).await;
        assert!(!until(LONG, || scene.is_destroyed()).await);
        story.hold_up(&[]);
        assert!(until(LONG * 3, || scene.is_destroyed()).await);
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    BeforeTheJob,
    DuringTheSurvey,
    AfterTheDestruction,
}

async fn return_at(moment: Return, keeps_running: bool) {
    let story = Story::begin().await;
    let Story { scene, away, .. } = &story;
    let (cluster, places) = (&scene.cluster, story.places());
    let groups = || Vec::from_iter(cluster.state().view.groups_kept_on(away.id).map(|it| it.0));
    let (groups_before, incarnation) =
        (groups(), cluster.control.view().nodes[&away.id].incarnation);
    story.hold_up(if moment == Return::DuringTheSurvey { &["store.confirm"] } else { &[] });
    match keeps_running {
        true => cluster.network.isolate(away.id),
        false => away.crash(cluster, Crash::Kill),
    }
    let membership = || cluster.control.view().nodes[&away.id].membership;
    eventually("its eviction to begin", || membership() == Membership::Leaving).await;
    scene.put(&name(PLAIN_BUCKET, "missed")).await;
    match moment {
        Return::BeforeTheJob => {}
        Return::DuringTheSurvey => {
            scene.reprotect().await;
            story.await_survey_without_it().await;
        }
        Return::AfterTheDestruction => {
            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
        }
    }
    if keeps_running {
        cluster.network.heal()
    } else {
        away.start(cluster)
    }
    eventually("its return", || membership() == Membership::Member).await;
    story.hold_up(&[]);
    match moment {
        Return::BeforeTheJob => scene.reprotect().await,
        Return::DuringTheSurvey => {
            let stage = cluster.state().jobs.get(&tenant()).map(|job| job.stage);
            assert!(!matches!(stage, Some(Stage::Proven(_))), "{stage:?}");
        }
        Return::AfterTheDestruction => {}
    }
    assert!(until(LONG * 3, || scene.is_destroyed()).await);
    assert_eq!(story.excuse().is_some(), moment == Return::AfterTheDestruction);
    let is_filled = || cluster.control.view().degraded_groups().next().is_none();
    eventually("its refill", is_filled).await;
    assert_eq!(groups(), groups_before, "{moment:?}");
    assert_eq!(cluster.control.view().nodes[&away.id].incarnation, incarnation);
    if moment == Return::AfterTheDestruction {
        let serial =
            *cluster.state().evidence.destructions().get_max().map(|(serial, _)| serial).unwrap();
        eventually("the addendum", || cluster.state().evidence.addenda_of(serial).len() == 1).await;
    }
    assert_eq!(story.places(), places, "copies were dropped and fetched again");
    story.let_all_pass();
    scene.come_to_rest().await;
}

#[test]
fn a_silent_node_keeps_its_groups_whenever_it_returns_and_fetches_only_what_it_missed() {
    simulate(async {
        for moment in [Return::BeforeTheJob, Return::DuringTheSurvey, Return::AfterTheDestruction] {
            return_at(moment, false).await;
        }
    });
}

#[test]
fn rule_4_a_node_that_was_only_cut_off_is_no_witness_of_what_it_has_under_a_destroyed_key() {
    simulate(async {
        return_at(Return::AfterTheDestruction, true).await;
        return_at(Return::DuringTheSurvey, true).await;
    });
}

#[test]
fn a_node_that_an_operator_evicted_stays_out_after_the_job_until_it_is_resumed() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, .. } = &story;
        let cluster = &scene.cluster;
        story.hold_up(&[]);
        away.crash(cluster, Crash::Kill);
        operator::change_node(cluster, away.id, NodeChange::Evict).await.unwrap();
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        away.start(cluster);
        let is_back = || !cluster.control.view().is_denied_keys(away.id);
        assert!(!until(LONG, is_back).await && cluster.control.view().is_up(away.id));
        operator::change_node(cluster, away.id, NodeChange::Resume).await.unwrap();
        story.let_all_pass();
        scene.come_to_rest().await;
    });
}

#[test]
fn a_running_node_that_is_being_evicted_drops_the_tenants_share_and_gives_its_own_walk() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, others, .. } = &story;
        story.hold_up(&[]);
        operator::change_node(&scene.cluster, away.id, NodeChange::Evict).await.unwrap();
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        let state = scene.cluster.state();
        assert_eq!(state.evidence.last_destruction(tenant()).unwrap().outstanding().count(), 0);
        assert!(others.iter().all(|chunk| has(away, chunk)));
        operator::change_node(&scene.cluster, away.id, NodeChange::Resume).await.unwrap();
        story.let_all_pass();
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_10_a_member_keeps_a_copy_that_only_it_and_its_deputy_have() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, leaked, .. } = &story;
        let (cluster, chunk) = (&scene.cluster, &leaked[0]);
        let (members, _) = scene.placement(chunk.group);
        let lacker = members.iter().find(|node| node.id != away.id).unwrap().id;
        let held = move |message: keyfall_net::memory::Message| {
            let refetches = message.from == lacker && message.method == "repair.fetch";
            let is_held =
                !message.is_reply && (refetches || message.method == "control.group-filled");
            LONG * 100 * u32::from(is_held)
        };
        cluster.network.watch(held);
        lose(&cluster.node(lacker), chunk).await;
        operator::change_node(cluster, away.id, NodeChange::Evict).await.unwrap();
        scene.reprotect().await;
        eventually("the deputy's copy", || {
            story.deputy_of(chunk).is_some_and(|it| has(&it, chunk))
        })
        .await;
        assert!(!until(LONG, || !has(away, chunk)).await);
        assert!(leaked.iter().any(|chunk| !has(away, chunk)), "it has dropped the others");
    });
}

#[test]
fn a_job_whose_share_fits_nowhere_says_so_and_ends_once_the_node_is_abandoned() {
    simulate(async {
        let story = Story::begin().await;
        let Story { scene, away, .. } = &story;
        let cluster = &scene.cluster;
        story.fill_other_disks();
        away.crash(cluster, Crash::PowerLoss);
        scene.reprotect().await;
        assert!(!until(LONG, || scene.is_destroyed()).await);
        let status =
            operator::ask(cluster, keyfall_proto::operator::GetClusterStatus).await.unwrap();
        let says_it =
            |it: &keyfall_proto::operator::Blocker| it.advice.contains("no-space-for-share");
        assert!(status.problems.iter().any(says_it), "{:?}", status.problems);

        abandon(cluster, order_to_abandon(cluster, &[away.id])).await.unwrap();
        eventually("the destruction", || scene.is_destroyed()).await;
        assert_eq!(story.excuse(), Some(Excuse::SafeCopies));
        scene.clients.read_everything(&scene.gateway()).await.unwrap();
    });
}
