//! Looking after the key nodes: root keys, backups and archives of the audit.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use keyfall_proto::audit::{
    ChainHead, CloseChain, HashChains, OperatorAction, RecordActions, VerifyAudit,
};
use keyfall_proto::keys::{KeyError, RotateRootKey};
use keyfall_proto::operator::*;
use keyfall_proto::store::VersionsInUse;
use keyfall_proto::view::{Node, NodeKind};
use keyfall_types::Timestamp;

use super::bodies::{
    self, ApiError, ArchivedChain, BeginBackup, ClosedAudit, ControlBackup, Done, EndBackup,
    ErrorCode, RootKeyRotation,
};
use super::caller::Caller;
use super::error::Answer;
use super::evidence::VERIFY_TIMEOUT;

const ROTATE_TIMEOUT: Duration = Duration::from_mins(10);
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);

/// In a task of its own: a handler is dropped when its client hangs up, but the keys rotate anyway.
pub async fn rotate_root_keys(caller: Caller) -> Answer<Vec<RootKeyRotation>> {
    let rotated = tokio::spawn(rotate_and_record(caller)).await;
    rotated.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?
}

async fn rotate_and_record(caller: Caller) -> Answer<Vec<RootKeyRotation>> {
    let view = caller.member()?.view();
    // First, since a node that crashes finishes by itself.
    let up = view.key_nodes().filter(|(_, node)| node.up).map(|(_, node)| node.name.as_str());
    note(&caller, "begin-root-key-rotation", Vec::from_iter(up).join(", ")).await?;
    let net = &caller.node.net;
    let rotate = async |id, node: Node| {
        let rotated = match node.up {
            true => net
                .call(id, RotateRootKey, ROTATE_TIMEOUT)
                .await
                .map_err(KeyError::unavailable)
                .flatten(),
            false => Err(KeyError::unavailable("the node is down")),
        };
        let error = rotated.as_ref().err().map(|error| match error {
            KeyError::Unavailable(cause) => cause.clone(),
            other => other.to_string(),
        });
        RootKeyRotation { node: node.name, rotated: rotated.ok(), error }
    };
    let calls: Vec<_> = view.key_nodes().map(|(id, node)| rotate(id, node.clone())).collect();
    let rotations = join_all(calls).await;
    let detail = |rotation: &RootKeyRotation| {
        Some(format!("{}, now {}", rotation.node, rotation.rotated.as_ref()?.fingerprint))
    };
    record(&caller, "rotate-root-key", rotations.iter().filter_map(detail).collect()).await?;
    Ok(Json(rotations))
}

/// A caller that sends no body, or `null`, is not registered.
pub async fn back_up_control(caller: Caller, body: axum::body::Bytes) -> Answer<ControlBackup> {
    let body = if body.is_empty() {
        Ok(None)
    } else {
        serde_json::from_slice::<Option<BeginBackup>>(&body)
    };
    let body = body.map_err(|cause| ApiError::new(ErrorCode::Invalid, cause))?;
    let (place, key) = body.map(|body| (body.place, body.key)).unzip();
    let key = key.flatten().as_deref().map(parse_fingerprint).transpose()?;
    if let Some(place) = place.clone() {
        let begin = RecordBackup { order: caller.order(), place, step: BackupStep::Begin, key };
        let Json(()) = caller.control(begin).await?;
    }
    let state = caller.member()?.read_control_state().await?;
    let registered = place.is_some();
    note(&caller, "backup", place.unwrap_or_default()).await?;
    Ok(Json(ControlBackup { control: BASE64_STANDARD.encode(state), registered }))
}

pub async fn backups(caller: Caller) -> Answer<Vec<BackupInfo>> {
    caller.control(ListBackups).await
}

pub async fn end_backup(caller: Caller, Json(body): Json<EndBackup>) -> Answer<Done> {
    let finish = match (body.lacks_lost_keys, body.copy_on_write) {
        (true, _) => BackupStep::FinishWithoutLostKeys,
        (false, true) => BackupStep::FinishCopyOnWrite,
        (false, false) => BackupStep::Finish,
    };
    let step = body.finished_at_revision.map_or(BackupStep::Forget, finish);
    let Json(()) = caller
        .control(RecordBackup { order: caller.order(), place: body.place, step, key: None })
        .await?;
    Ok(Json(Done {}))
}

fn parse_fingerprint(text: &str) -> Result<keyfall_types::Fingerprint, ApiError> {
    let invalid = |_| ApiError::new(ErrorCode::Invalid, "a fingerprint has 32 hexadecimal digits");
    text.parse().map_err(invalid)
}

pub async fn find_root_key(caller: Caller, Path(key): Path<String>) -> Answer<bodies::RootKeyUse> {
    Ok(Json(
        crate::root_key_use(&caller.node.net, caller.member()?, parse_fingerprint(&key)?).await,
    ))
}

pub async fn find_key(caller: Caller, Path(fingerprint): Path<String>) -> Answer<FoundKey> {
    let found = caller.control(FindKey { fingerprint: parse_fingerprint(&fingerprint)? }).await;
    let is_hidden = match &found {
        Ok(found) => caller.check_tenant(&found.tenant).is_err(),
        Err(error) => caller.grant.tenant.is_some() && error.code != ErrorCode::Unavailable,
    };
    if is_hidden {
        let why = "that key is none of this token's tenant; show it to an operator of the cluster";
        return Err(ApiError::new(ErrorCode::NotFound, why));
    }
    found
}

/// Leaves out tenants with an open job, whose proof a revocation would start again.
pub async fn unused_keys(caller: Caller) -> Answer<Vec<bodies::UnusedKeys>> {
    let (view, mut in_use) = (caller.member()?.view(), BTreeSet::new());
    let stores = view
        .nodes
        .iter()
        .filter(|(id, node)| node.kind == NodeKind::Storage && !view.is_evicted(**id));
    let ask = async |id, name: String| {
        caller.node.net.call(id, VersionsInUse, RECORD_TIMEOUT).await.map_err(|error| {
            ApiError::new(
                ErrorCode::Unavailable,
                format!("{name} cannot say which keys it uses: {error}"),
            )
        })
    };
    let calls: Vec<_> = stores.map(|(id, node)| ask(*id, node.name.clone())).collect();
    for versions in join_all(calls).await {
        in_use.extend(versions?);
    }
    let unused =
        view.tenants.iter().filter(|(_, tenant)| tenant.job.is_none()).map(|(id, tenant)| {
            let retired = tenant.live_keys.range(..tenant.active).map(|(version, _)| *version);
            let versions = retired.filter(|version| !in_use.contains(&(*id, *version))).collect();
            bodies::UnusedKeys { tenant: tenant.name.clone(), versions }
        });
    Ok(Json(unused.filter(|keys| !keys.versions.is_empty()).collect()))
}

pub async fn close_audit(caller: Caller) -> Answer<ClosedAudit> {
    let view = caller.member()?.view();
    let up = view.key_nodes().filter(|(_, node)| node.up);
    let calls: Vec<_> =
        up.map(|(id, _)| caller.node.net.call(id, CloseChain, RECORD_TIMEOUT)).collect();
    // A node that does not answer begins a new chain once it finds its own archived.
    let open_chains = join_all(calls).await.into_iter().flatten().flatten().collect();
    Ok(Json(ClosedAudit { open_chains, names: current_names(&caller).await? }))
}

pub async fn audit_names(caller: Caller) -> Answer<Names> {
    current_names(&caller).await.map(Json)
}

/// This node's view may lack a tenant that the audit has already. If control does not confirm the
/// view, it serves as it is, since an archive may be what frees control's disks.
async fn current_names(caller: &Caller) -> Result<Names, ApiError> {
    let member = caller.member()?;
    let view = member.view_showing_or_current(|_| false).await;
    Ok(Names::of(&view.unwrap_or_else(|_| member.view())))
}

pub async fn archived_chains(caller: Caller) -> Answer<Vec<ChainHead>> {
    caller.control(ListArchived).await
}

pub async fn archive_audit(caller: Caller, Json(body): Json<bodies::ArchiveAudit>) -> Answer<Done> {
    let bodies::ArchiveAudit { place, heads: copies, exports } = body;
    let heads = Vec::from_iter(copies.iter().map(|copy| copy.head.clone()));
    if !heads.is_empty() {
        check_heads(&caller, &heads).await?;
        check_copies(&caller, copies).await?;
    }
    super::evidence::keep_exports(&caller, &exports).await?;
    let Json(()) = caller.control(ArchiveAudit { order: caller.order(), place, heads }).await?;
    Ok(Json(Done {}))
}

/// The key nodes erase a chain up to its archived head, and then check it against no certificate. So
/// their copies must bear each head out first.
async fn check_heads(caller: &Caller, heads: &[ChainHead]) -> Result<(), ApiError> {
    let verify = VerifyAudit { heads: heads.to_vec(), repair: false };
    let report = caller.keys(verify, VERIFY_TIMEOUT).await?;
    let is_named = |chain: &str| heads.iter().any(|head| head.chain == chain);
    if let Some(problem) = report.problems.iter().find(|it| is_named(&it.chain)) {
        let why = format!("a head does not match its chain, so nothing was archived: {problem}");
        Err(ApiError::new(ErrorCode::Invalid, why))
    } else if report.checked.is_empty() {
        let why = "no voter could compare the heads with its chains, so nothing was archived";
        Err(ApiError::new(ErrorCode::Unavailable, why))
    } else {
        Ok(())
    }
}

/// Certificates publish true heads, so the caller must also show that it has each chain's file.
async fn check_copies(caller: &Caller, mut copies: Vec<ArchivedChain>) -> Result<(), ApiError> {
    let member = caller.member()?;
    let is_archived = |head: &ChainHead| member.view().has_archived(&head.chain, head.entries);
    copies.retain(|copy| !is_archived(&copy.head));
    let refusal = |code, why| ApiError::new(code, format!("nothing was archived, since {why}"));
    if let Some(copy) = copies.iter().find(|copy| copy.file_sha256.is_none()) {
        let why = format!(
            "the head of {} has no `file_sha256`; use this release's `keyfall audit archive`",
            copy.head.chain
        );
        return Err(refusal(ErrorCode::Invalid, why));
    }
    let asked = HashChains { heads: copies.iter().map(|copy| copy.head.clone()).collect() };
    let ask = |voter| caller.node.net.call(voter, asked.clone(), VERIFY_TIMEOUT);
    let mut answers: FuturesUnordered<_> = member.view().key_voters().map(ask).collect();
    let mut hashed = BTreeSet::new();
    while !copies.is_empty()
        && let Some(answer) = answers.next().await
    {
        let hashes = answer.unwrap_or_default();
        copies.retain(|ArchivedChain { head, file_sha256 }| {
            hashes.get(head) != file_sha256.as_ref() && !is_archived(head)
        });
        hashed.extend(hashes.into_keys());
    }
    match copies.first().map(|copy| &copy.head) {
        None => Ok(()),
        Some(head @ ChainHead { chain, .. }) if hashed.contains(head) => {
            Err(refusal(ErrorCode::Invalid, format!("the copy of {chain} is not the voters'")))
        }
        Some(ChainHead { chain, .. }) => {
            let why = format!("no voter of this release could compare {chain} with its copy");
            Err(refusal(ErrorCode::Unavailable, why))
        }
    }
}

/// Through control, so that a full audit disk does not stand in the way.
async fn note(caller: &Caller, action: &str, detail: String) -> Result<(), ApiError> {
    let change = Administration::Note { action: action.into(), detail };
    caller.control(Administer { order: caller.order(), change }).await.map(drop)
}

async fn record(caller: &Caller, action: &str, details: Vec<String>) -> Result<(), ApiError> {
    let entry = |detail| OperatorAction {
        time: Timestamp::now(),
        actor: caller.order.actor.clone(),
        action: action.into(),
        tenant: None,
        version: None,
        detail,
    };
    caller
        .keys(RecordActions { actions: details.into_iter().map(entry).collect() }, RECORD_TIMEOUT)
        .await
}
