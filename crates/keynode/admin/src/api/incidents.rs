//! The answer to the theft of a node or a backup.

use axum::Json;
use axum::http::{HeaderMap, header};
use keyfall_proto::operator::{
    Administration, Incident, IncidentReport, ListIncidents, OpenIncident, StepState, StepWaiver,
    StolenKind,
};
use keyfall_proto::view::TheftStep;

use super::bodies::{ApiError, Done, ErrorCode, NewIncident, WaiveSteps};
use super::caller::Caller;
use super::error::Answer;
use super::keys::{callers_clock, date_incident};

/// The command of 0.4.0, which sends no `User-Agent`, cannot read an incident with a step that it does
/// not know, and would then give the stolen node new certificates. So it is told in another step's advice.
fn as_readable(mut incident: IncidentReport, headers: &HeaderMap) -> IncidentReport {
    let later = incident.steps.iter().position(|step| step.name == TheftStep::DataKeys);
    if let Some(at) = later.filter(|_| !headers.contains_key(header::USER_AGENT)) {
        let step = incident.steps.remove(at);
        let state = match step.state {
            StepState::Done => "done",
            StepState::Waived => "waived",
            StepState::Running | StepState::Waiting => "OPEN",
        };
        incident.steps[at - 1].advice += &format!(
            " The further step {}, which only the command of 0.5.0 or later lists, is {state}. {}",
            step.name, step.advice
        );
    }
    incident
}

/// Every theft concerns every tenant, but the advice may name other tenants and the admins.
pub async fn list(caller: Caller, headers: HeaderMap) -> Answer<Vec<IncidentReport>> {
    let Json(incidents) = caller.control(ListIncidents).await?;
    let mut incidents = Vec::from_iter(incidents.into_iter().map(|it| as_readable(it, &headers)));
    if caller.grant.tenant.is_some() {
        incidents.iter_mut().flat_map(|it| &mut it.steps).for_each(|step| step.advice.clear());
    }
    Ok(Json(incidents))
}

pub async fn open(
    caller: Caller,
    headers: HeaderMap,
    Json(body): Json<NewIncident>,
) -> Answer<IncidentReport> {
    let NewIncident { stolen, name, reason, leaked_at } = body;
    let (member, mut cause) =
        (caller.member()?, Incident { reason, leaked_at, ..Incident::default() });
    date_incident(
        &mut cause,
        callers_clock(&headers),
        member.common_clock(),
        member.steady_estimate(),
    )
    .map_err(|why| ApiError::new(ErrorCode::Invalid, format!("{why}; nothing was done")))?;
    if stolen == StolenKind::KeyNode {
        // A token that came by a delivery may have been sent to the stolen node alone.
        for name in caller.admins.names() {
            caller.have_token_adopted(name).await?;
        }
    }
    let mut order = caller.order();
    order.incident = Some(cause.into());
    let Json(incident) = caller.control(OpenIncident { order, kind: stolen, name }).await?;
    Ok(Json(as_readable(incident, &headers)))
}

pub async fn waive(caller: Caller, Json(body): Json<WaiveSteps>) -> Answer<Done> {
    let WaiveSteps { incident, steps, reason } = body;
    super::tenants::check_reason(&reason)?;
    caller.administer(Administration::WaiveSteps(StepWaiver { incident, steps, reason })).await
}
