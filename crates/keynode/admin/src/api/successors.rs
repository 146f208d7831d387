//! The rotation of access keys. No S3 credential fetches a successor, since a thief may have that.

use std::time::Duration;

use axum::Json;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::keys::AccessSecret;
use keyfall_proto::operator::{
    ListOverlaps, Overlap, RotateAccessKeys, ShowSuccessors, Successor, Tenants,
};

use super::bodies::{self, ApiError, SomeTenants, SuccessorCredentials};
use super::caller::Caller;
use super::error::Answer;
use super::tenants::{SECRET_TIMEOUT, SECRETS_AT_ONCE};

pub async fn rotate(
    caller: Caller,
    Json(body): Json<bodies::RotateAccessKeys>,
) -> Answer<Vec<SuccessorCredentials>> {
    let order = RotateAccessKeys {
        order: caller.order(),
        tenants: body.tenants.into(),
        overlap: Duration::from_secs(body.overlap_s),
        is_for_tenant: body.tenant_fetches,
    };
    with_secrets(&caller, caller.control(order).await?.0).await
}

pub async fn show(
    caller: Caller,
    Json(body): Json<SomeTenants>,
) -> Answer<Vec<SuccessorCredentials>> {
    caller.check_tenants(&body.tenants)?;
    let asked = ShowSuccessors { order: caller.order(), tenants: body.tenants.into() };
    with_secrets(&caller, caller.control(asked).await?.0).await
}

pub async fn overlaps(caller: Caller) -> Answer<Vec<Overlap>> {
    caller.control(ListOverlaps(caller.own_tenant()?.map_or(Tenants::All, Tenants::one))).await
}

async fn with_secrets(
    caller: &Caller,
    successors: Vec<Successor>,
) -> Answer<Vec<SuccessorCredentials>> {
    let with_secret = async |successor: Successor| {
        let asked =
            AccessSecret { access_key: successor.access_key.clone(), revision: successor.revision };
        let secret_key = caller.keys(asked, SECRET_TIMEOUT).await?.0.clone();
        Ok::<_, ApiError>(SuccessorCredentials { successor, secret_key })
    };
    stream::iter(successors)
        .map(with_secret)
        .buffered(SECRETS_AT_ONCE)
        .try_collect()
        .await
        .map(Json)
}
