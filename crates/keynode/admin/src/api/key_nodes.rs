//! Looking after the key nodes: root keys and backups.

use std::time::Duration;

use axum::Json;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use keyfall_proto::audit::{OperatorAction, RecordActions};
use keyfall_proto::keys::{KeyError, RotateRootKey};
use keyfall_proto::operator::BackUpControl;
use keyfall_proto::view::Node;
use keyfall_types::Timestamp;

use super::bodies::{ApiError, ControlBackup, ErrorCode, RootKeyRotation};
use super::caller::Caller;
use super::error::Answer;

const ROTATE_TIMEOUT: Duration = Duration::from_mins(1);
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);

/// In a task of its own: a handler is dropped when its client hangs up, but the keys rotate anyway.
pub async fn rotate_root_keys(caller: Caller) -> Answer<Vec<RootKeyRotation>> {
    let rotated = tokio::spawn(rotate_and_record(caller)).await;
    rotated.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?
}

async fn rotate_and_record(caller: Caller) -> Answer<Vec<RootKeyRotation>> {
    let view = caller.member()?.view();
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

pub async fn back_up_control(caller: Caller) -> Answer<ControlBackup> {
    let Json(state) = caller.control(BackUpControl).await?;
    record(&caller, "backup", vec![String::new()]).await?;
    Ok(Json(ControlBackup { control: BASE64_STANDARD.encode(state) }))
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
