//! What an order's token allows, judged on the state that the order changes.
//!
//! The key node that took the order has checked it too, but on a view that may lag, and with no
//! knowledge of what other key nodes take at the same moment.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::grant::{Role, check_token_change};
use keyfall_proto::operator::{Administer, Administration, Order, TenantChange};
use keyfall_types::{FormatVersion, KeyVersion, TenantId};

use super::{Command, KeyOrder, State};

fn least_role(command: &Command) -> Role {
    match command {
        // An export of evidence leaves one.
        Command::Administer(Administer { change: Administration::Note { .. }, .. }) => Role::Viewer,
        Command::ChangeKeys {
            change: KeyOrder::Revoke(_) | KeyOrder::Reprotect { .. }, ..
        }
        | Command::ChangeTenants((_, _, TenantChange::Suspend))
        | Command::RevokeAccessKey { .. } => Role::Responder,
        _ => Role::Admin,
    }
}

impl State {
    fn judges_rights(&self) -> bool {
        self.format() >= FormatVersion::V6
    }

    pub(super) fn check_rights(&self, command: &Command) -> ControlResult<()> {
        let Some(order) = command.order().filter(|_| self.judges_rights()) else { return Ok(()) };
        let Some(entry) = &order.token_hash else { return Ok(()) };
        self.view.restoration.check_restorer(entry)?;
        let grant = order.grant();
        let names_another = |own| command.tenants().iter().any(|id| *id != own);
        if grant.role < least_role(command) || grant.tenant.is_some_and(names_another) {
            let why = format!("the token of {} does not allow this order", order.actor);
            return Err(ControlError::Forbidden(why));
        }
        if let Command::Administer(Administer { change, .. }) = command
            && let Administration::SetAdmin { name, token_hash } = change
        {
            let admins = self.view.admins.iter();
            let tokens = admins.filter_map(|(name, entry)| Some((&**name, entry.as_deref()?)));
            check_token_change(tokens, name, token_hash.as_deref())
                .map_err(ControlError::Invalid)?;
        }
        Ok(())
    }

    pub(super) fn check_revocation_count(&self, order: &Order, id: TenantId) -> ControlResult<()> {
        if !self.judges_rights() {
            return Ok(());
        }
        let acts = self.tenants[&id].versions.values().filter_map(|it| it.revoked.as_ref());
        let own = acts.filter(|act| act.actor == order.actor).map(|act| act.time);
        order.grant().check_revocation(own, self.now).map_err(ControlError::Forbidden)
    }

    pub(super) fn is_from_responder(&self, order: &Order) -> bool {
        self.judges_rights() && order.grant().role < Role::Admin
    }

    /// A responder destroys no revoked version that an admin may have chosen to keep. After a restore
    /// that choice may be unknown.
    pub(super) fn may_destroy(&self, order: &Order, id: TenantId, version: KeyVersion) -> bool {
        let is_undecided = self.recall.iter().any(|it| it.undecided.contains(&(id, version)));
        !self.is_from_responder(order)
            || self.tenants[&id].versions[&version].is_left_to_responders && !is_undecided
    }
}
