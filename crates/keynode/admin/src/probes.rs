//! Health, readiness and metrics. They need no token, and name no tenant.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use keyfall_member::Member;
use keyfall_proto::operator::{FindSilentWitnesses, NoVote, WhyNoVote, abandon_command, quoted};
use keyfall_proto::standing::Work;
use keyfall_types::{FormatVersion, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Admins, Node};

pub const FORMER_KEY_NODES_PATH: &str = "/former-key-nodes";
const OWN_CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A machine that is off keeps it waiting for most of a second.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(2);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The answer to `/healthz`.
#[derive(Serialize, Deserialize)]
pub struct Health {
    pub name: String,
    pub version: String,
    pub ready: bool,
    pub evicted: bool,
    pub certificate_expires: Timestamp,
    /// Names the bundle of CAs that the node trusts now.
    pub trust: String,
    /// Why it is not ready, and the next step.
    #[serde(default)]
    pub trouble: Option<String>,
    /// The cluster's, as far as this node knows.
    #[serde(default)]
    pub format: FormatVersion,
    /// Control's leader does not answer this node, so another may serve an order sooner.
    #[serde(default)]
    pub leader_silent: bool,
    /// A line for each further disk that cannot do all its work.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disk_troubles: Vec<String>,
}

pub(crate) fn routes(node: Arc<Node>) -> Router {
    Router::new()
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route(FORMER_KEY_NODES_PATH, get(former_key_nodes))
        .route("/metrics", get(metrics))
        .with_state(node)
}

impl Node {
    pub(crate) async fn trouble(&self) -> Option<String> {
        let reason = self.readiness().err().or_else(|| self.wrong_clock());
        let reason = if reason.is_none() { self.unreadable_admins().await } else { reason };
        // A voter may get its lease before its vote, and a rolling restart must wait for both.
        if reason.is_none() && !self.member.get().is_some_and(Member::is_key_voter) {
            return None;
        }
        let wait = self.net.call(self.net.me(), WhyNoVote, OWN_CALL_TIMEOUT).await;
        let skip = format!("`keyfall node skip-recovery {}`", quoted(&self.name));
        Some(match wait {
            Ok(Some(NoVote::Restarted)) => String::from(
                "it was restarted, and cannot vote until it hears from the other voting key nodes. Start \
                 them. A lost one can be given up once most of them run",
            ),
            Ok(Some(NoVote::Awaits { names, can_abandon })) => format!(
                "it was restarted, and cannot vote until it hears from {}. Start what is down, even \
                 on an empty disk. If that cannot be done, {}",
                names.join(", "),
                match can_abandon {
                    true => self.how_to_abandon(&names).await,
                    false => format!("and this node's disk is not an old copy, run {skip}"),
                }
            ),
            Ok(Some(NoVote::Unfounded { awaited, is_restored: false })) => {
                format!(
                    "the cluster is founded once all its voters run. Start {}",
                    awaited.join(", ")
                )
            }
            Ok(Some(NoVote::Unfounded { awaited, is_restored: true })) => format!(
                "it has a restored backup, whose voters include {}. Restore those too, with the same admin token, and start them. If they \
                 have left the cluster since, or are lost with their disks, run {skip}",
                awaited.join(", ")
            ),
            Ok(Some(NoVote::BackupsDiffer)) => "the voters have different backups, which are too \
                old to show which is the newest. Stop the voters, and run `keyfall backup restore \
                --control` on each with the same one"
                .into(),
            Ok(None) | Err(_) => reason?,
        })
    }

    /// Without a leader, the order must name each storage node that is silent.
    async fn how_to_abandon(&self, voters: &[String]) -> String {
        let silent = self.net.call(self.net.me(), FindSilentWitnesses, ROLL_CALL_TIMEOUT).await;
        let silent = silent.unwrap_or_default();
        let command =
            |also: &[String]| abandon_command(voters.iter().chain(also).map(String::as_str));
        if silent.is_empty() {
            return format!("run `{}`", command(&[]));
        }
        format!(
            "start at least {}, and then run `{}`. If no storage node that is down can be started, \
             run `{}`",
            silent.join(", "),
            command(&[]),
            command(&silent)
        )
    }

    /// A key node would refuse every admin, and would not start again.
    async fn unreadable_admins(&self) -> Option<String> {
        let path = self.tokens.clone()?;
        // The cause may quote the file, and no token is needed to ask.
        Admins::load_in_time(path).await.err()?;
        Some("it cannot read its file of admins; mend that, or bring it with `keyfall join`".into())
    }

    /// A storage node would refuse every signature.
    fn wrong_clock(&self) -> Option<String> {
        let member = self.member.get().filter(|member| member.is_storage())?;
        member.troubles().get(&Work::Clock).map(|why| format!("{}: {why}", Work::Clock.name()))
    }

    pub(crate) fn readiness(&self) -> Result<(), String> {
        if self.is_stopping.load(Ordering::Relaxed) {
            return Err("stopping".into());
        }
        self.failure_of_first_disk().map_or(Ok(()), Err)?;
        let member =
            self.member.get().ok_or("starting: waiting for a majority of the key nodes")?;
        let troubles = member.troubles().into_iter().filter(|(work, _)| work.turns_clients_away());
        let causes: Vec<_> =
            troubles.map(|(work, why)| format!("{}: {why}", work.name())).collect();
        if !causes.is_empty() {
            Err(causes.join("; "))
        } else if !member.has_lease() {
            Err("no lease: control cannot be reached".into())
        } else if member.is_denied_keys() {
            Err("evicted: see `keyfall node list`".into())
        } else if let Some(limp) = member.view().condition(member.me()).limp {
            let starved =
                |share: f32| format!("; it gets no core {:.0}% of the time", share * 100.0);
            let detail = member.starvation().map(starved).unwrap_or_default();
            Err(format!("limping: {}{detail}", limp.symptom.cause()))
        } else {
            Ok(())
        }
    }
}

async fn health(State(node): State<Arc<Node>>) -> Json<Health> {
    let identity = node.identity();
    Json(Health {
        name: node.name.clone(),
        version: env!("CARGO_PKG_VERSION").into(),
        ready: node.readiness().is_ok(),
        // An evicted node that is refused its sealing key never gets as far as having a member.
        evicted: node.net.is_evicted(node.net.me()),
        certificate_expires: identity.expires().into(),
        trust: identity.trust().fingerprint(),
        trouble: node.trouble().await,
        disk_troubles: node.disk_troubles(),
        format: node.member.get().map(|member| member.view().format).unwrap_or_default(),
        leader_silent: node.member.get().is_some_and(|member| member.is_leader_silent()),
    })
}

/// Their certificates stay valid, so a client asks this before it sends its token anywhere.
async fn former_key_nodes(State(node): State<Arc<Node>>) -> Result<Json<Vec<NodeId>>, StatusCode> {
    let view = node.member.get().ok_or(StatusCode::SERVICE_UNAVAILABLE)?.view();
    Ok(Json(view.nodes.keys().copied().filter(|id| view.is_former_key_node(*id)).collect()))
}

async fn readiness(State(node): State<Arc<Node>>) -> (StatusCode, String) {
    match node.trouble().await {
        None => {
            *node.said_ready.lock() = Some(tokio::time::Instant::now());
            let troubles = node.member.get().into_iter().flat_map(|member| member.troubles());
            let lines = troubles.map(|(work, why)| format!("{}: {why}\n", work.name()));
            let lines = lines.chain(node.disk_troubles().into_iter().map(|line| line + "\n"));
            (StatusCode::OK, format!("ready\n{}", lines.collect::<String>()))
        }
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

async fn metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let text = crate::metrics::encode(&node).await.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR);
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
}

#[cfg(test)]
mod tests {
    use keyfall_key_client::FakeKeyService;
    use keyfall_net::Role;
    use keyfall_net::memory::Network;
    use keyfall_types::{NodeId, TenantId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_voter_with_a_lease_is_ready_only_once_it_can_vote() {
        let me = NodeId(1);
        let view = FakeKeyService::view(&[me], TenantId(1), 1);
        for (wait, status) in [(Some(NoVote::Restarted), 503), (None, 200)] {
            let network = Network::new(0);
            let net = network.join(me, Role::Key);
            net.handle(move |_, WhyNoVote| std::future::ready(wait.clone()));
            let member = Member::fake(me, view.clone()).0.into();
            let (name, tokens, disks, is_stopping, said_ready, s3_certificate_expires) =
                Default::default();
            let node = Node {
                places: Default::default(),
                name,
                net,
                tokens,
                member,
                disks,
                is_stopping,
                said_ready,
                s3_certificate_expires,
            };
            assert_eq!(node.readiness(), Ok(()));
            assert_eq!(readiness(State(node.into())).await.0, status);
        }
    }
}
