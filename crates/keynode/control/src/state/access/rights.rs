//! What an order's token allows, judged on the state that the order changes.
//!
//! The key node that took the order has checked it too, but on a view that may lag, and with no
//! knowledge of what other key nodes take at the same moment.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::grant::{Role, check_token_change};
use keyfall_proto::operator::{Administer, Administration, Order, TenantChange};
use keyfall_proto::view::ClusterView;
use keyfall_types::FormatVersion;

use crate::state::{CLUSTER_ACTOR, Command, KeyOrder};

fn least_role(command: &Command) -> Role {
    match command {
        // A viewer's export of evidence leaves a note.
        Command::Administer(Administer { change: Administration::Note { .. }, .. }) => Role::Viewer,
        Command::ChangeKeys {
            change: KeyOrder::Revoke(_) | KeyOrder::Reprotect { .. }, ..
        }
        | Command::ChangeTenants((_, _, TenantChange::Suspend))
        | Command::RevokeAccessKey { .. } => Role::Responder,
        _ => Role::Admin,
    }
}

pub(in crate::state) fn judges_rights(view: &ClusterView) -> bool {
    view.format >= FormatVersion::V6
}

pub(in crate::state) fn check_rights(view: &ClusterView, command: &Command) -> ControlResult<()> {
    let Some(order) = command.order().filter(|_| judges_rights(view)) else { return Ok(()) };
    let Some(entry) = &order.token_hash else { return Ok(()) };
    view.restoration.check_restorer(entry)?;
    let grant = order.grant();
    let names_another = |own| command.tenants().iter().any(|id| *id != own);
    if grant.role < least_role(command) || grant.tenant.is_some_and(names_another) {
        let why = format!("the token of {} does not allow this order", order.actor);
        return Err(ControlError::Forbidden(why));
    }
    if let Command::Administer(Administer { change, .. }) = command
        && let Administration::SetAdmin { name, token_hash } = change
    {
        let admins = view.admins.iter();
        let tokens = admins.filter_map(|(name, entry)| Some((&**name, entry.as_deref()?)));
        check_token_change(tokens, name, token_hash.as_deref()).map_err(ControlError::Invalid)?;
    }
    Ok(())
}

/// Whether the order must leave a destruction as an admin has left it. That holds for a responder's
/// orders and for the cluster's own.
pub(in crate::state) fn defers_to_admins(view: &ClusterView, order: &Order) -> bool {
    judges_rights(view) && order.grant().role < Role::Admin
        || view.format >= FormatVersion::V8 && order.actor == CLUSTER_ACTOR
}
