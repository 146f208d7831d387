//! The cluster's settings, its admins, and entries in the audit for what is done to its files.

use axum::Json;
use axum::extract::Path;
use keyfall_proto::audit::check_admin_name;
use keyfall_proto::control::ControlError;
use keyfall_proto::grant::check_token_change;
use keyfall_proto::operator::{Administer, Administration, Blocker, Names};
use keyfall_proto::settings::{Settings, SettingsChange};
use keyfall_types::FormatVersion;

use super::bodies::{AdminInfo, ApiError, Done, ErrorCode, Grant, NewAdmin, PkiStep};
use super::caller::Caller;
use super::error::Answer;

impl Caller {
    /// For what only format 8 has.
    pub(super) fn refuse_during_upgrade(&self) -> Result<(), ApiError> {
        if self.member()?.view().format < FormatVersion::V8 {
            let advice =
                "Some nodes run an older release. Upgrade them, or evict those that are gone.";
            let refusal = ApiError::new(ErrorCode::NotSafeYet, "not possible during the upgrade");
            return Err(ApiError { blockers: vec![Blocker::new("upgrading", advice)], ..refusal });
        }
        Ok(())
    }

    /// Control judges this too, but does not know the tokens that only this node's file has.
    async fn set_admin(&self, name: String, token_hash: Option<String>) -> Answer<Done> {
        check_token_change(self.admins.entries(), &name, token_hash.as_deref())
            .map_err(ControlError::Invalid)?;
        self.administer(Administration::SetAdmin { name, token_hash }).await
    }

    pub(super) async fn administer(&self, change: Administration) -> Answer<Done> {
        self.control(Administer { order: self.order(), change }).await.map(|_| Json(Done {}))
    }
}

pub async fn settings(caller: Caller) -> Answer<Settings> {
    Ok(Json(caller.member()?.view().settings.clone()))
}

pub async fn change_settings(
    caller: Caller,
    Json(change): Json<SettingsChange>,
) -> Answer<Settings> {
    Settings::default().with(&change).check().map_err(ControlError::Invalid)?;
    let _done = caller.administer(Administration::Settings(change.clone())).await?;
    // A repeated order is not obeyed again, so its values may never show.
    let member = caller.member()?;
    let view = member.view_showing_or_current(|it| it.settings == it.settings.with(&change)).await;
    let view = view.map_err(|error| {
        ApiError::new(ErrorCode::Unavailable, format!("the order was taken, but {error}"))
    })?;
    Ok(Json(view.settings.clone()))
}

pub async fn confirm_clocks(caller: Caller) -> Answer<Done> {
    caller.refuse_during_upgrade()?;
    caller.administer(Administration::ConfirmClocks(())).await
}

pub async fn admins(caller: Caller) -> Json<Vec<String>> {
    Json(caller.admins.names().map(String::from).collect())
}

pub async fn admin(caller: Caller, Path(name): Path<String>) -> Answer<AdminInfo> {
    let unknown = || ApiError::new(ErrorCode::NotFound, format!("no token is named {name:?}"));
    let Grant { role, tenant, expires_at } = caller.admins.grant_of(&name).ok_or_else(unknown)?;
    let mut names = Names::of(&caller.member()?.view()).tenants;
    let tenant = tenant.map(|id| names.remove(&id).unwrap_or_else(|| id.to_string()));
    Ok(Json(AdminInfo { name, role, tenant, expires_at }))
}

pub async fn add_admin(
    caller: Caller,
    Json(NewAdmin { name, sha256, role, tenant, expires_at }): Json<NewAdmin>,
) -> Answer<Done> {
    check_admin_name(&name).map_err(ControlError::Invalid)?;
    let sha256 = sha256.to_ascii_lowercase();
    let tenant = match tenant {
        Some(name) => Some(super::evidence::tenant_id(&caller, name).await?),
        None => None,
    };
    let grant = Grant { role: role.unwrap_or_default(), tenant, expires_at };
    grant.check().map_err(|why| ApiError::new(ErrorCode::Invalid, why))?;
    if hex::decode_to_slice(&sha256, &mut [0; 32]).is_err() {
        let why = "`sha256` must be the token's SHA-256, in hexadecimal";
        return Err(ApiError::new(ErrorCode::Invalid, why));
    }
    if caller.admins.was_removed(&sha256) {
        let why = "that token was removed for good; make a new one";
        return Err(ApiError::new(ErrorCode::Invalid, why));
    }
    caller.set_admin(name, Some(grant.entry(&sha256))).await
}

pub async fn remove_admin(caller: Caller, Path(name): Path<String>) -> Answer<Done> {
    // A typing error must not pass for a withdrawal. But an unconfirmed restore has forgotten later
    // names, which another key node's file may still have.
    let view = caller.member()?.view();
    let is_known =
        view.admins.contains_key(&name) || view.restoration.later_admins.contains_key(&name);
    if caller.admins.hash_of(&name).is_none() && !is_known && !caller.node.is_unconfirmed() {
        return Err(ApiError::new(ErrorCode::NotFound, format!("no token is named {name:?}")));
    }
    // Control counts on no token that only a key node's file has.
    let unlimited = caller.admins.entries().filter(|(_, entry)| Grant::is_unlimited(entry));
    let remaining =
        Vec::from_iter(unlimited.map(|(other, _)| other).filter(|other| *other != name));
    if let Some(other) = remaining.iter().max_by_key(|other| view.admins.contains_key(**other)) {
        caller.have_token_adopted(other).await?;
    }
    caller.set_admin(name, None).await
}

pub async fn record_pki_step(
    caller: Caller,
    Json(PkiStep { step, trust }): Json<PkiStep>,
) -> Answer<Done> {
    if !["new-ca", "renew", "drop-old-ca"].contains(&&*step)
        || hex::decode_to_slice(&trust, &mut [0; 8]).is_err()
    {
        let why = "give a `step` of `keyfall pki`, and `trust` as /healthz shows it";
        return Err(ApiError::new(ErrorCode::Invalid, why));
    }
    caller.administer(Administration::PkiStep((step, trust))).await
}
