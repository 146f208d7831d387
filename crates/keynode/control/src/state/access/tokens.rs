//! Adding and removing the admins' tokens.

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::Order;
use keyfall_proto::view::ClusterView;
use keyfall_types::FormatVersion;

use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, check_name, invalid};

/// The name, and the role and other limits that follow the hash in a token's entry.
fn with_limits(name: &str, entry: &str) -> String {
    format!("{name}{}", entry.find(' ').map_or("", |end| &entry[end..]))
}

pub(super) fn set_admin(view: &mut ClusterView, name: &str, token_hash: Option<String>) {
    view.restoration.later_admins.remove(name);
    view.admins.insert(name.into(), token_hash);
}

/// Refuses an order whose token has been removed. An order may wait for minutes after a key node
/// has checked its token.
pub(in crate::state) fn check_token(
    view: &ClusterView,
    Order { actor, token_hash, .. }: &Order,
) -> ControlResult<()> {
    let is_another =
        |now: &Option<String>| now.is_none() || token_hash.is_some() && now != token_hash;
    if actor != CLUSTER_ACTOR && view.admins.get(actor).is_some_and(is_another) {
        return invalid(format!("the token of {actor} was removed before this took effect"));
    }
    Ok(())
}

/// Takes over a token from a key node's file, unless control knows its name already.
pub(in crate::state) fn adopt_token(
    cx: &mut Context,
    actor: &str,
    name: &str,
    token_hash: String,
) -> ControlResult<()> {
    if cx.view.admins.contains_key(name) {
        return Ok(());
    } else if cx.view.restoration.rules_out_token(name, &token_hash) {
        return invalid(format!("that token of {name} has been replaced"));
    }
    // Releases before format 5 audit only the name.
    let entry = if cx.view.format >= FormatVersion::V5 { &*token_hash } else { "" };
    let detail = with_limits(name, entry);
    set_admin(cx.view, name, Some(token_hash));
    cx.audit(actor, "adopt-admin-token", About::Cluster, detail);
    Ok(())
}

/// Adds or replaces the token of this name, or removes it.
pub(in crate::state) fn change_token(
    cx: &mut Context,
    actor: &str,
    name: &str,
    token_hash: Option<String>,
) -> ControlResult<()> {
    check_name("token", name)?;
    let action = if token_hash.is_some() { "add-admin-token" } else { "remove-admin-token" };
    let detail = with_limits(name, token_hash.as_deref().unwrap_or_default());
    set_admin(cx.view, name, token_hash);
    cx.audit(actor, action, About::Cluster, detail);
    Ok(())
}
