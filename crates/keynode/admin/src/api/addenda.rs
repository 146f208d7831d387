//! The addenda to certificates. Only an admin may attest that a disk is destroyed.

use axum::Json;
use axum::extract::{Path, Query};
use futures::future::try_join_all;
use keyfall_proto::operator::{DestroyedDisk, ListAddenda, RecordDestroyedDisk, SignAddendum};
use serde_json::Value;

use super::bodies::{self, ApiError};
use super::caller::Caller;
use super::error::Answer;
use super::evidence::{Serial, cosigned};

const SIGNED_AT_ONCE: usize = 8;

pub async fn list(
    caller: Caller,
    Path(tenant): Path<String>,
    Query(Serial { serial }): Query<Serial>,
) -> Answer<Vec<Value>> {
    signed(&caller, tenant, serial).await.map(Json)
}

pub async fn signed(
    caller: &Caller,
    tenant: String,
    serial: Option<u64>,
) -> Result<Vec<Value>, ApiError> {
    let mut signed = Vec::new();
    for some in caller.control(ListAddenda { tenant, serial }).await?.chunks(SIGNED_AT_ONCE) {
        let signing = some.iter().map(|it| {
            let request = SignAddendum { serial: it.certificate_serial, addendum: it.addendum };
            cosigned(caller, it, request)
        });
        signed.extend(try_join_all(signing).await?);
    }
    Ok(signed)
}

pub async fn destroyed_disk(
    caller: Caller,
    Json(body): Json<bodies::DestroyedDisk>,
) -> Answer<Vec<u64>> {
    let bodies::DestroyedDisk { tenants, serial, node, former, statement, dry_run, stolen } = body;
    let word = DestroyedDisk {
        tenants: tenants.into(),
        serial,
        node,
        is_former: former,
        statement,
        is_stolen: stolen,
    };
    caller.control(RecordDestroyedDisk((!dry_run).then(|| caller.order()), word)).await
}
