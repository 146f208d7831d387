//! A tenant of its own is suspended and resumed, over and over, while requests go to random gateways.
//!
//! Once a suspension has returned, no gateway serves that tenant. Once a resumption has, none calls it
//! suspended. Either holds only for a node whose clock has never stopped, as with a revocation.

use std::sync::Arc;

use futures::future::{Pending, join_all};
use keyfall_proto::operator::{ChangeTenants, Order, TenantChange, Tenants};
use keyfall_s3_client::{Method, Request};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::clients::{Failure, send};
use crate::cluster::{Cluster, Node};
use crate::operator::{self, Tenant};
use crate::random_ms;

/// More would take much of a large cluster's limit of CPU.
const GATEWAYS_AT_ONCE: usize = 4;

pub(crate) async fn suspend_and_resume(cluster: Arc<Cluster>, tenant: Tenant) {
    for change in [TenantChange::Suspend, TenantChange::Resume].into_iter().cycle() {
        // Each repeat has the same id, so a copy that got no answer cannot apply after the next order.
        let order =
            ChangeTenants { order: Order::by("sim"), tenants: Tenants::one(&tenant.name), change };
        while operator::ask(&cluster, order.clone()).await.is_err() {
            sleep(random_ms(0..=500)).await;
        }
        cluster.trace.note("change-tenant", change);
        let keep_asking = async {
            loop {
                let nodes =
                    cluster.gateways().into_iter().sample(&mut rand::rng(), GATEWAYS_AT_ONCE);
                join_all(nodes.iter().map(|node| ask(&cluster, node, &tenant, change))).await;
                sleep(random_ms(1..=600)).await;
            }
        };
        // Requests that are still open are dropped, since the next order may decide them.
        _ = timeout(random_ms(100..=4000), keep_asking).await;
    }
}

/// The gateway itself must refuse if it has no lease, so this asks any that runs.
async fn ask(cluster: &Cluster, node: &Node, tenant: &Tenant, last: TenantChange) {
    let Some(storage) = node.storage() else { return };
    let list_buckets = Request::new(Method::GET, "", "");
    let answer = send(&storage, &tenant.credentials, list_buckets, None::<Pending<()>>);
    let Ok(answer) = timeout(random_ms(200..=2000), answer).await else { return };
    let is_suspended = last == TenantChange::Suspend;
    let (event, is_right) = match &answer {
        Ok(_) => ("served-after-resumption", !is_suspended),
        Err(Failure::Status(403, _, why)) if why.contains("suspended") => {
            ("refused-as-suspended", is_suspended)
        }
        Err(_) => return,
    };
    assert!(
        is_right || node.runs_steadily_since().is_none(),
        "node {} gave {:?} after {last:?} had returned",
        node.id,
        answer.map(drop)
    );
    cluster.trace.note(event, node.id);
}
