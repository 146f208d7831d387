//! Puts each refused order into the audit, whichever route it took and whoever refused it.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequestParts, MatchedPath, RawPathParams};
use axum::http::request::Parts;
use axum::http::response;
use keyfall_member::Member;
use keyfall_proto::operator::RecordRefusal;
use serde::Deserialize;
use tokio::time::timeout;

use super::bodies::Which;
use super::caller::Caller;

/// The refusal is given ahead of its entry after this, as while control has no leader.
const PATIENCE: Duration = Duration::from_secs(2);
const CAUSES_NAMED: usize = 5;

/// The kinds of a refusal's blockers, which its response carries along.
#[derive(Clone)]
pub(super) struct Causes(pub BTreeSet<String>);

/// An order as the audit may show it. A mistyped one may have a secret in any part, so this keeps
/// only its route, and the names that are a tenant's or a node's.
pub(super) struct Asked {
    route: String,
    tenants: Option<Which>,
    node: Option<String>,
}

impl Asked {
    /// `None` for a question, and for a path that is no route.
    pub async fn of(head: &mut Parts) -> Option<Self> {
        let path = head.extensions.get::<MatchedPath>().filter(|_| !head.method.is_safe())?;
        let route = format!("{} {}", head.method, path.as_str());
        let names = RawPathParams::from_request_parts(head, &()).await;
        let named =
            |part| names.iter().flatten().find(|(name, _)| *name == part).map(|it| it.1.to_owned());
        Some(Self {
            route,
            tenants: named("tenant").map(|it| Which::Named(vec![it])),
            node: named("node"),
        })
    }

    pub fn note_body(&mut self, body: &Bytes) {
        #[derive(Deserialize)]
        struct Named {
            tenants: Which,
        }
        if let Ok(Named { tenants }) = serde_json::from_slice(body) {
            self.tenants.get_or_insert(tenants);
        }
    }
}

impl Caller {
    pub(super) async fn record_if_refused(&self, asked: Asked, response: &response::Parts) {
        // A restored control does not know yet whether the token is valid.
        let is_ready = |it: &&Member| it.has_lease() && !it.view().restoration.awaits_disks;
        let member = self.node.member.get().filter(is_ready);
        let Some(member) = member.filter(|_| response.status.is_client_error()) else { return };
        let (view, Asked { route: mut detail, tenants, node }) = (member.view(), asked);
        let mut tenant = self.grant.tenant;
        match tenants.filter(|_| tenant.is_none()) {
            Some(Which::All) => detail += " for all tenants",
            Some(Which::Named(names)) if names.len() == 1 => {
                let named = view.tenants.iter().filter(|(_, it)| it.name == names[0]);
                tenant = named.min_by_key(|(_, it)| it.is_name_taken).map(|(id, _)| *id);
            }
            Some(Which::Named(names)) => detail += &format!(" for {} tenants", names.len()),
            None => {}
        }
        detail.extend(node.filter(|it| view.node_named(it).is_ok()).map(|it| format!(" for {it}")));
        detail += &format!(": {}", response.status);
        let causes = response.extensions.get::<Causes>().into_iter().flat_map(|it| &it.0);
        detail.extend(causes.take(CAUSES_NAMED).map(|kind| format!(", {kind}")));
        let refusal = RecordRefusal { actor: self.order.actor.clone(), tenant, detail };
        let (member, what) = (member.clone(), refusal.detail.clone());
        // In a task of its own, since a handler is dropped when its client hangs up.
        let recorded = tokio::spawn(async move {
            if let Err(error) = member.call_control(refusal).await {
                tracing::debug!(what, %error, "a refused order is not in the audit");
            }
        });
        _ = timeout(PATIENCE, recorded).await;
    }
}
