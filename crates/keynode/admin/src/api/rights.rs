//! Which token may use which route. A route that is not listed here is for admins alone.

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::request::Parts;
use keyfall_proto::operator::Names;
use keyfall_proto::view::ClusterView;

use super::bodies::{ApiError, ErrorCode, Role, Which};
use super::caller::Caller;

/// What a route shows or changes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    /// No token that is limited to a tenant may use it.
    Cluster,
    TenantInPath,
    /// Its handler keeps a limited token to that token's tenant.
    ChosenTenants,
    /// It says nothing of any tenant.
    NoTenant,
}

/// The least role for a route, and its reach.
fn rule(method: &str, path: &str) -> (Role, Reach) {
    use {Reach::*, Role::*};
    match (method, &Vec::from_iter(path.split('/').skip(1))[..]) {
        ("GET", ["status" | "nodes" | "settings" | "backups" | "unused-keys" | "access-log"])
        | ("GET", ["audit", "names"])
        | ("POST", ["audit", "verify"]) => (Viewer, Cluster),
        ("GET", ["audit", "archived"]) => (Viewer, NoTenant),
        // Only `attach` is for viewers.
        ("GET", ["tenants" | "certificates" | "audit"] | ["audit", "newest"] | ["keys", _])
        | ("GET", ["access-keys", "at-risk" | "overlaps"] | ["usage" | "incidents"])
        | ("POST", ["reprotect"] | ["evidence", "receipts"]) => (Viewer, ChosenTenants),
        ("GET", ["tenants", _] | ["tenants", _, "timeline"])
        | ("GET", ["tenants", _, "keys" | "access-keys" | "usage" | "dry-run" | "exposure"])
        | ("GET", ["tenants", _, "reads", "logged" | "audited"])
        | ("GET", ["tenants", _, "certificate" | "certificate.html" | "addenda" | "access-log"]) => {
            (Viewer, TenantInPath)
        }
        ("POST", ["revoke" | "suspend"] | ["access-keys", "successors"]) => {
            (Responder, ChosenTenants)
        }
        ("DELETE", ["tenants", _, "access-keys", _]) => (Responder, TenantInPath),
        _ => (Admin, Cluster),
    }
}

impl Caller {
    pub(super) async fn check_route(&self, head: &mut Parts) -> Result<(), ApiError> {
        let (role, reach) = rule(head.method.as_str(), head.uri.path());
        self.require(role)?;
        if let Some((member, entry)) = self.node.member.get().zip(self.order.token_hash.as_ref()) {
            member.view().restoration.check_restorer(entry)?;
        }
        match reach {
            _ if self.grant.tenant.is_none() => Ok(()),
            Reach::ChosenTenants | Reach::NoTenant => Ok(()),
            Reach::Cluster => Err(self.out_of_reach()),
            Reach::TenantInPath => {
                // The handler gets the same decoding.
                let names = RawPathParams::from_request_parts(head, &()).await;
                let tenant = names.iter().flatten().find(|(name, _)| *name == "tenant");
                self.check_tenant(tenant.map_or("", |(_, tenant)| tenant))
            }
        }
    }

    pub(super) fn require(&self, role: Role) -> Result<(), ApiError> {
        if self.grant.role >= role {
            return Ok(());
        }
        let (name, own) = (&self.order.actor, self.grant.role);
        let why = format!("the token of {name} has the role {own}, and this needs the role {role}");
        Err(ApiError::new(ErrorCode::Forbidden, why))
    }

    fn out_of_reach(&self) -> ApiError {
        let why = format!("the token of {} is limited to one tenant; name that", self.order.actor);
        ApiError::new(ErrorCode::Forbidden, why)
    }

    /// The present name of the tenant that the token is limited to, if it is.
    pub(super) fn own_tenant(&self) -> Result<Option<String>, ApiError> {
        let Some(id) = self.grant.tenant else { return Ok(None) };
        let name = Names::of(&self.member()?.view()).tenants.remove(&id);
        name.map(Some).ok_or_else(|| self.out_of_reach())
    }

    /// The answer is the same whether or not another tenant has that name.
    pub(super) fn check_tenant(&self, name: &str) -> Result<(), ApiError> {
        match self.own_tenant()?.zip(self.grant.tenant) {
            Some((own, id)) if own != name && Names::once_taken(&own, id) != name => {
                Err(self.out_of_reach())
            }
            _ => Ok(()),
        }
    }

    /// The tenant to filter a list by. A limited token need not name its own.
    pub(super) fn narrow(&self, asked: Option<String>) -> Result<Option<String>, ApiError> {
        match asked {
            Some(name) => self.check_tenant(&name).map(|()| Some(name)),
            None => self.own_tenant(),
        }
    }

    /// An order for all tenants also replaces the cluster's credential key, so it is not narrowed.
    pub(super) fn check_tenants(&self, which: &Which) -> Result<(), ApiError> {
        match (which, self.own_tenant()?) {
            (_, None) => Ok(()),
            (Which::Named(names), Some(own)) if names.iter().all(|name| *name == own) => Ok(()),
            _ => Err(self.out_of_reach()),
        }
    }

    /// Questions name their tenant, and a deleted tenant's name may pass to a new one, though never
    /// back. So an answer is about the token's own tenant if that still has the name afterwards.
    pub(super) async fn unless_name_passes<T>(
        &self,
        answer: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let Some(id) = self.grant.tenant else { return Ok(answer.await) };
        let (name, member) = (self.own_tenant()?, self.member()?);
        let answer = answer.await;
        // No deletion ends until every node has heard of it, or has lost its lease.
        let has_lease = member.has_lease();
        let keeps_name = |view: &ClusterView| {
            has_lease && view.tenants.get(&id).is_some_and(|it| !it.is_emptied())
        };
        let current = member.view_showing_or_current(keeps_name).await;
        current.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?;
        if self.own_tenant()? == name { Ok(answer) } else { Err(self.out_of_reach()) }
    }

    pub(super) fn admit_revocation(&self, which: &Which) -> Result<(), ApiError> {
        self.require(Role::Responder)?;
        self.check_tenants(which)
    }

    pub(super) fn admit_deadline(&self) -> Result<(), ApiError> {
        if self.grant.tenant.is_none() {
            return Ok(());
        }
        let why = format!(
            "the token of {} is limited to one tenant, and a deadline holds other tenants' jobs \
             back, so leave it out; nothing was revoked",
            self.order.actor
        );
        Err(ApiError::new(ErrorCode::Forbidden, why))
    }
}
