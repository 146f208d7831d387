//! A voter may have an entry before its view has the tenant or the node that the entry names.

use super::*;

const CUSTODIAN: NodeId = NodeId(9);

fn whole_view() -> ClusterView {
    let mut view = FakeKeyService::view(&IDS, TENANT, 2);
    Arc::make_mut(&mut view.tenants[&TENANT]).name = "acme".into();
    let mut custodian = view.nodes[&IDS[0]].clone();
    (custodian.name, custodian.kind) = ("shelf".into(), NodeKind::Storage);
    view.nodes.insert(CUSTODIAN, custodian);
    view
}

/// The tenant and the actor of a release, from a voter whose view is whole only after `lag`.
async fn names_listed(stale: ClusterView, lag: Duration, is_newest: bool) -> (String, String) {
    let mut rig = Rig::new().await;
    let member = rig.restart_with(1, MemoryDisk::crash, stale).await;
    sleep(A_WHILE).await;
    rig.release(0, TENANT, 1).await.unwrap();
    tokio::spawn(async move {
        sleep(lag).await;
        member.set_view(whole_view()).await.unwrap();
    });
    let lines = if is_newest {
        rig.ask(1, NewestAudit { tenant: None, limit: 100, filter: AuditFilter::default() }).await
    } else {
        rig.list(1, None, 100).await
    };
    let line = lines.into_iter().find(|line| line.action == "custodian-unwrap").unwrap();
    (line.tenant.unwrap(), line.actor)
}

#[tokio::test(start_paused = true)]
async fn a_listing_waits_for_the_name_of_a_new_tenant_or_node() {
    let (mut lacks_tenant, mut lacks_node) = (whole_view(), whole_view());
    lacks_tenant.tenants.remove(&TENANT);
    lacks_node.nodes.remove(&CUSTODIAN);
    for stale in [lacks_tenant, lacks_node] {
        for is_newest in [false, true] {
            let names = names_listed(stale.clone(), A_WHILE, is_newest).await;
            assert_eq!(names, ("acme".into(), "custodian:shelf".into()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_whose_tenant_stays_unknown_is_listed_under_its_id() {
    let mut stale = whole_view();
    stale.tenants.remove(&TENANT);
    let names = names_listed(stale, Duration::from_hours(1), false).await;
    assert_eq!(names, (TENANT.to_string(), "custodian:shelf".into()));
}
