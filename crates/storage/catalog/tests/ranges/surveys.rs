use std::sync::Arc;
use std::time::Duration;

use keyfall_catalog::CatalogError;
use keyfall_net::Request;
use keyfall_proto::catalog::Span;
use keyfall_proto::control::SurveyFinding;
use keyfall_proto::settings::Settings;
use keyfall_proto::store::ConfirmCopies;
use keyfall_proto::view::{Code, Group, GroupMember, Seats, Survey};
use keyfall_types::{ChunkId, GroupId, NodeId, RangeId, SurveyId, TenantId};
use tokio::time::sleep;

use crate::cluster::{Cluster, eventually};
use crate::traffic::{TENANT, delete, put_command, put_command_in, put_many};

fn survey_of(tenant: TenantId) -> Arc<Survey> {
    let span = Span::of_tenant(tenant);
    Arc::new(Survey::new(span, 2, false))
}

/// The findings of survey 1, once they cover the tenant without overlap.
fn findings(cluster: &Cluster) -> Option<Vec<SurveyFinding>> {
    let mut findings: Vec<_> = cluster.world.lock().findings.values().cloned().collect();
    findings.sort_by_key(|finding| finding.span.start.clone());
    let whole = Span::of_tenant(TENANT);
    let covers = findings.first()?.span.start == whole.start
        && findings.last()?.span.end == whole.end
        && findings.windows(2).all(|pair| pair[0].span.end.as_ref() == Some(&pair[1].span.start));
    covers.then_some(findings)
}

fn lacking(cluster: &Cluster) -> Option<Vec<(String, u8)>> {
    let chunks = findings(cluster)?.into_iter().flat_map(|finding| finding.lacking);
    Some(chunks.map(|chunk| (chunk.object.key, chunk.good_copies)).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_4_a_survey_names_a_lone_copy_until_it_is_mended_or_deleted() {
    let settings = Settings { range_split_bytes: 300_000, ..Settings::default() };
    let mut cluster = Cluster::start(3, 3, settings).await;
    let stored = put_many(&cluster.catalog, 3000).await;
    {
        let mut world = cluster.world.lock();
        for index in [5, 1500, 2999] {
            world.absent.extend([1, 3].map(|node| (NodeId(node), stored[index].chunk)));
        }
        world.absent.extend(stored.iter().step_by(7).map(|one| (NodeId(1), one.chunk)));
        world.unmendable.extend([stored[5].chunk, stored[2999].chunk]);
    }
    cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), survey_of(TENANT)));
    let both = vec![("many-000005".to_owned(), 1), ("many-002999".to_owned(), 1)];
    let named = || cluster.leaders().len() > 1 && lacking(&cluster) == Some(both.clone());
    eventually("both are named, across splits", named).await;
    let counts =
        || findings(&cluster).map(|all| all.iter().map(|f| f.counts.versions).sum::<u64>());
    eventually("all are counted", || counts() == Some(3000)).await;

    delete(&cluster.catalog, &stored[5]).await;
    eventually("one is left", || lacking(&cluster) == Some(both[1..].to_vec())).await;
    cluster.world.lock().unmendable.clear();
    eventually("none is left", || lacking(&cluster) == Some(Vec::new())).await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_11_an_unfilled_member_is_no_witness() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    put_many(&cluster.catalog, 1).await;
    cluster.change_view(|view| {
        view.groups[&GroupId(1)].members[..2].iter_mut().for_each(|member| member.filled = false);
        view.surveys.insert(SurveyId(1), survey_of(TENANT));
    });
    eventually("a finding", || lacking(&cluster).is_some()).await;
    assert_eq!(lacking(&cluster).unwrap(), [("many-000000".to_owned(), 1)]);
    cluster.change_view(|view| view.groups[&GroupId(1)].members[0].filled = true);
    eventually("a clean finding", || lacking(&cluster) == Some(Vec::new())).await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn rule_4_a_survey_and_an_open_write_need_the_safe_seats_of_a_coded_chunk() {
    for (code, safe) in [(Code::ThreePlusThree, 5), (Code::FourPlusTwo, 6)] {
        let mut cluster = Cluster::in_memory(6, 3, Settings::default()).await;
        let (catalog, group) = (cluster.catalog.clone(), code.group_ids().start);
        let members = [1, 2, 3, 4, 5, 6].map(|id| GroupMember { node: NodeId(id), filled: true });
        let seats = Seats::new(code, &members).unwrap();
        cluster.change_view(|view| _ = view.groups.insert(group, Group::new(seats)));
        let world = cluster.world.clone();
        let begin_on = |seats: u32| {
            let (chunk, mut world) = (ChunkId::random(), world.lock());
            world.absent.extend((seats + 1..=6).map(|node| (NodeId(node), chunk)));
            world.unmendable.insert(chunk);
            (catalog.begin_write(), chunk)
        };
        let commit = async |key, (ticket, chunk): (keyfall_catalog::WriteTicket, _)| {
            catalog.write(put_command_in(group, key, ticket.id(), chunk)).await.map(drop)
        };
        let needed = code.needed() as u32;
        for (key, seats) in [("lost", needed - 1), ("safe", safe), ("short", safe - 1)] {
            commit(key, begin_on(seats)).await.unwrap();
        }
        let [open_and_safe, open_and_short] = [safe, safe - 1].map(begin_on);
        cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), survey_of(TENANT)));
        eventually("a finding", || lacking(&cluster).is_some()).await;
        let named = [("lost".to_owned(), 0), ("short".to_owned(), (safe - needed) as u8)];
        assert_eq!(lacking(&cluster).unwrap(), named);
        assert_eq!(commit("late", open_and_safe).await, Ok(()));
        assert_eq!(commit("later", open_and_short).await, Err(CatalogError::CopiesLost(vec![0])));
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_write_commits_beside_dead_members_while_its_shards_bear_one_more_loss() {
    for (code, least) in [(Code::ThreePlusThree, 4), (Code::FourPlusTwo, 5)] {
        let mut cluster = Cluster::in_memory(6, 3, Settings::default()).await;
        let (catalog, group) = (cluster.catalog.clone(), code.group_ids().start);
        let members = [1, 2, 3, 4, 5, 6].map(|id| GroupMember { node: NodeId(id), filled: true });
        let seats = Seats::new(code, &members).unwrap();
        cluster.change_view(|view| _ = view.groups.insert(group, Group::new(seats)));
        let [first, second] = [(); 2].map(|()| catalog.begin_write());
        let commit = async |ticket: keyfall_catalog::WriteTicket| {
            let command = put_command_in(group, "slow", ticket.id(), ChunkId::random());
            catalog.write(command).await.map(drop)
        };
        cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), survey_of(TENANT)));
        eventually("a clean finding", || lacking(&cluster) == Some(Vec::new())).await;
        for node in least + 1..=6 {
            cluster.kill(NodeId(node)).await;
        }
        assert_eq!(commit(first).await, Ok(()));
        cluster.kill(NodeId(least)).await;
        assert_eq!(commit(second).await, Err(CatalogError::CopiesLost(vec![0])));
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_write_takes_no_detour_to_a_frozen_member_that_it_can_do_without() {
    for code in [Code::ThreePlusThree, Code::FourPlusTwo] {
        let mut cluster = Cluster::in_memory(9, 3, Settings::default()).await;
        let (catalog, group) = (cluster.catalog.clone(), code.group_ids().start);
        let members = [4, 5, 6, 7, 8, 9].map(|id| GroupMember { node: NodeId(id), filled: true });
        let seats = Seats::new(code, &members).unwrap();
        cluster.change_view(|view| _ = view.groups.insert(group, Group::new(seats)));
        let ticket = catalog.begin_write();
        cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), survey_of(TENANT)));
        eventually("a clean finding", || lacking(&cluster) == Some(Vec::new())).await;
        cluster.network.isolate(NodeId(4));
        let began = tokio::time::Instant::now();
        let command = put_command_in(group, "slow", ticket.id(), ChunkId::random());
        catalog.write(command).await.unwrap().unwrap();
        assert!(began.elapsed().as_secs() < 1, "{:?} under {code:?}", began.elapsed());
        cluster.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thousands_of_surveys_are_answered_and_again_by_a_new_leader() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    cluster.change_view(|view| {
        view.surveys.extend((0..3000).map(|n| (SurveyId(n), survey_of(TenantId(n)))));
    });
    eventually("all findings", || cluster.world.lock().findings.len() == 3000).await;
    let leader = cluster.a_leader().await;
    // First, since the next leader may report while this one is still stopping.
    cluster.world.lock().findings.clear();
    cluster.kill(leader).await;
    eventually("all findings again", || cluster.world.lock().findings.len() == 3000).await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_survey_missed_commits_only_with_a_majority_of_copies() {
    let settings = Settings { range_split_bytes: 20_000, ..Settings::default() };
    let mut cluster = Cluster::in_memory(3, 3, settings).await;
    let catalog = cluster.catalog.clone();
    let [lost, mendable] = [(); 2].map(|()| (catalog.begin_write(), ChunkId::random()));
    {
        let mut world = cluster.world.lock();
        world.absent.extend(
            [1, 2].into_iter().flat_map(|n| [lost.1, mendable.1].map(|chunk| (NodeId(n), chunk))),
        );
        world.unmendable.insert(lost.1);
    }
    cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), survey_of(TENANT)));
    eventually("a clean finding", || lacking(&cluster) == Some(Vec::new())).await;
    // The key is destroyed, and the range splits.
    cluster.change_view(|view| view.surveys.clear());
    put_many(&catalog, 300).await;
    eventually("a split", || cluster.leaders().len() > 1).await;

    let commit = async |(ticket, chunk): &(keyfall_catalog::WriteTicket, _)| {
        catalog.write(put_command("slow", ticket.id(), *chunk)).await
    };
    assert_eq!(commit(&lost).await, Err(CatalogError::CopiesLost(vec![0])));
    commit(&mendable).await.unwrap().unwrap();
    assert!(!cluster.world.lock().absent.contains(&(NodeId(1), mendable.1)));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn the_surveys_of_many_departures_share_a_scan_and_each_waits_only_for_its_own_groups() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let stored = put_many(&cluster.catalog, 200).await;
    let halves = GroupId(1).halves().unwrap();
    let lone = stored.iter().find(|it| halves[0].covers(it.chunk)).unwrap().chunk;
    cluster.world.lock().absent.extend([1, 2].map(|node| (NodeId(node), lone)));
    cluster.world.lock().unmendable.insert(lone);
    cluster.change_view(|view| {
        view.surveys.extend((0..50).map(|n| {
            let (span, groups) = (Span::everything(), Some([halves[usize::from(n > 0)]].into()));
            (SurveyId(n), Arc::new(Survey { span, groups, ..(*survey_of(TENANT)).clone() }))
        }));
    });
    eventually("all findings", || cluster.world.lock().findings.len() == 50).await;
    let blocked = || {
        let findings = cluster.world.lock().findings.clone().into_values();
        Vec::from_iter(findings.filter(|it| !it.lacking.is_empty()).map(|it| it.survey))
    };
    assert_eq!(blocked(), [SurveyId(0)]);
    let questions = cluster.world.lock().questions;
    assert!((400..800).contains(&questions), "{questions}");
    cluster.world.lock().unmendable.clear();
    eventually("the chunk is mended", || blocked().is_empty()).await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_outlives_its_lead_unless_its_node_fails() {
    const OBJECTS: usize = 2000;
    let faults: [fn(&Cluster); 3] = [
        |_| {},
        |cluster| cluster.network.isolate(NodeId(1)),
        |cluster| cluster.handle(NodeId(1)).set_lease(false),
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
        put_many(&cluster.catalog, OBJECTS).await;
        assert_eq!(cluster.a_leader().await, NodeId(1));
        // The first leader's questions take so long that the lead goes round meanwhile.
        cluster.network.watch(|it| {
            let is_late =
                it.method == ConfirmCopies::METHOD && it.from == NodeId(1) && !it.is_reply;
            Duration::from_secs(2) * is_late.into()
        });
        cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), survey_of(TENANT)));
        for next in [2, 3, 1, 2].map(NodeId) {
            sleep(Duration::from_millis(200)).await;
            cluster.lead_at(RangeId(1), next).await;
        }
        sleep(Duration::from_millis(200)).await;
        assert_eq!(lacking(&cluster), None, "a later leader has scanned");
        fault(&cluster);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(lacking(&cluster), Some(Vec::new()), "with fault {nth}");
        let questions = std::mem::take(&mut cluster.world.lock().questions);
        assert!(nth > 0 || questions <= 3 * OBJECTS, "{questions} questions");
        // Nor is a finished scan repeated.
        cluster.lead_at(RangeId(1), NodeId(3)).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.world.lock().questions, 0);
        cluster.stop().await;
    }
}
