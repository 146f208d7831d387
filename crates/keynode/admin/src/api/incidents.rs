//! The answer to the theft of a node or a backup.

use axum::Json;
use axum::http::HeaderMap;
use keyfall_proto::operator::{
    Administration, Incident, IncidentReport, ListIncidents, OpenIncident, StepWaiver,
};

use super::bodies::{ApiError, Done, ErrorCode, NewIncident, WaiveSteps};
use super::caller::Caller;
use super::error::Answer;
use super::keys::{callers_clock, date_incident};

/// Every theft concerns every tenant, but the advice may name other tenants and the admins.
pub async fn list(caller: Caller) -> Answer<Vec<IncidentReport>> {
    let mut incidents = caller.control(ListIncidents).await?;
    if caller.grant.tenant.is_some() {
        incidents.iter_mut().flat_map(|it| &mut it.steps).for_each(|step| step.advice.clear());
    }
    Ok(incidents)
}

pub async fn open(
    caller: Caller,
    headers: HeaderMap,
    Json(body): Json<NewIncident>,
) -> Answer<IncidentReport> {
    let NewIncident { stolen, name, reason, leaked_at } = body;
    let (member, mut cause) =
        (caller.member()?, Incident { reason, leaked_at, cluster_behind: None });
    date_incident(&mut cause, callers_clock(&headers), member.common_clock())
        .map_err(|why| ApiError::new(ErrorCode::Invalid, format!("{why}; nothing was done")))?;
    let mut order = caller.order();
    order.incident = Some(cause.into());
    caller.control(OpenIncident { order, kind: stolen, name }).await
}

pub async fn waive(caller: Caller, Json(body): Json<WaiveSteps>) -> Answer<Done> {
    let WaiveSteps { incident, steps, reason } = body;
    super::tenants::check_reason(&reason)?;
    caller.administer(Administration::WaiveSteps(StepWaiver { incident, steps, reason })).await
}
