//! Control must know of every vote on a node before it lets that node go.

use std::sync::Arc;

use keyfall_proto::catalog::Span;
use keyfall_proto::settings::Settings;
use keyfall_proto::view::{Membership, Survey};
use keyfall_types::{NodeId, RangeId, SurveyId};

use crate::cluster::{Cluster, eventually, nodes};

const NEWCOMER: NodeId = NodeId(4);

/// Returns the leader, whose next placement adds the newcomer.
async fn about_to_move() -> (Cluster, NodeId) {
    let cluster = Cluster::in_memory(4, 3, Settings::default()).await;
    let leader = cluster.a_leader().await;
    cluster.world.lock().placement = nodes([leader.0, leader.0 % 3 + 1, NEWCOMER.0]);
    (cluster, leader)
}

fn is_listed(cluster: &Cluster) -> bool {
    cluster.world.lock().ranges.get(&RangeId(1)).is_some_and(|r| r.voters.contains(&NEWCOMER))
}

fn votes(cluster: &Cluster, leader: NodeId) -> bool {
    cluster.status_on(leader).voters.iter().any(|voter| voter.node == NEWCOMER)
}

/// The range has moved, and its report is lost.
async fn moved_unheard() -> Cluster {
    let (cluster, leader) = about_to_move().await;
    cluster.network.isolate(NEWCOMER);
    eventually("a learner", || !cluster.status_on(leader).learners.is_empty()).await;
    cluster.world.lock().reports_to_lose = 1;
    cluster.network.heal();
    eventually("the loss", || cluster.world.lock().reports_to_lose == 0).await;
    assert!(votes(&cluster, leader) && !is_listed(&cluster));
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_learner_whose_node_begins_to_leave_gets_no_vote() {
    let (mut cluster, leader) = about_to_move().await;
    cluster.network.isolate(NEWCOMER);
    eventually("a learner", || !cluster.status_on(leader).learners.is_empty()).await;
    cluster.change_view(|view| view.nodes[&NEWCOMER].membership = Membership::Leaving);
    cluster.world.lock().placement = nodes(1..=3);
    cluster.network.heal();
    eventually("no learner", || cluster.status_on(leader).learners.is_empty()).await;
    assert!(!votes(&cluster, leader));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn control_hears_of_a_vote_on_a_leaving_node_before_its_survey_is_answered() {
    let mut cluster = moved_unheard().await;
    let (span, groups) = (Span::everything(), Some(Default::default()));
    let survey = Survey { span, groups, copies_needed: 2, accepts_revoked: true };
    cluster.change_view(|view| {
        view.nodes[&NEWCOMER].membership = Membership::Leaving;
        view.surveys.insert(SurveyId(1), Arc::new(survey));
    });
    eventually("a finding", || !cluster.world.lock().findings.is_empty()).await;
    assert!(is_listed(&cluster));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_report_is_sent_again() {
    let cluster = moved_unheard().await;
    eventually("the report", || is_listed(&cluster)).await;
    cluster.stop().await;
}
