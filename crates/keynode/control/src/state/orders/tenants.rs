//! Which tenants an order means. A repeat means those that the first copy did.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::view::ClusterView;
use keyfall_types::TenantId;

use super::format_4::all_meant_in_format_4;
use super::{Orders, Refusal};
use crate::state::{Keys, invalid};

impl Orders {
    /// The answer to an order that was overtaken after it had revoked the keys of only some `tenants`.
    pub fn refusal_of_the_rest(
        &self,
        view: &ClusterView,
        keys: &Keys,
        order: &Order,
        tenants: &[TenantId],
    ) -> Option<ControlError> {
        let (number, record) = self.table.get(order)?;
        if record.refusal != Some(Refusal::Blocked)
            || !self.is_overtaken(view, number, record.subject)
        {
            return None;
        }
        let rest = keys.left_out_by(order, tenants);
        let names = Vec::from_iter(rest.iter().map(|id| &view.tenants[id].name));
        let revoked = tenants.len() - rest.len();
        (revoked > 0).then(|| {
            ControlError::Invalid(format!(
                "this order was given before, and revoked the keys of {revoked} tenant(s), but not \
                 those of {names:?}; a later order has overtaken it, so give it anew for those \
                 alone if it still stands"
            ))
        })
    }

    /// The tenant that `order` means by `name`. For a repeat that is the one that it meant at first,
    /// even if the name has passed to another since.
    pub(in crate::state) fn tenant_meant(
        &self,
        view: &ClusterView,
        keys: &Keys,
        order: &Order,
        name: &str,
    ) -> ControlResult<TenantId> {
        // The key node saw that this is the name of the token's own tenant. The name may have
        // passed to another since.
        if let Some(own) = order.grant().tenant.filter(|own| keys.tenants().contains_key(own)) {
            return Ok(own);
        }
        let holder = keys.tenant_named(view, name)?;
        let Some((_, record)) = self.table.get(order) else {
            return Ok(self.tenant_meant_in_format_4(view, keys, order, name).unwrap_or(holder));
        };
        let earlier = keys.namesakes(view, name).filter(|id| keys.made_at(*id) <= record.revision);
        // A restore gives several namesakes one revision.
        Ok(earlier.max_by_key(|id| (keys.made_at(*id), *id == holder)).unwrap_or(holder))
    }

    /// The tenants that `order` means by "all", by name. A repeat leaves out those that were made since.
    pub fn all_tenants_meant(
        &self,
        view: &ClusterView,
        keys: &Keys,
        order: &Order,
    ) -> Vec<TenantId> {
        let made_by = self.table.get(order).map(|(_, record)| record.revision);
        let in_format_4 = made_by.is_none().then(|| all_meant_in_format_4(keys, order));
        let is_meant = |id: &TenantId| {
            !view.tenants[id].is_emptied()
                && made_by.is_none_or(|revision| keys.made_at(*id) <= revision)
                && in_format_4.as_ref().is_none_or(|is_meant| is_meant(*id))
        };
        keys.tenant_names().values().copied().filter(is_meant).collect()
    }

    /// Refuses the repeat of an order to create tenants, if one that it made or found is gone.
    /// It would make that tenant again, or show the secret of a later one.
    pub fn check_repeated_creation(
        &self,
        view: &ClusterView,
        keys: &Keys,
        order: &Order,
        names: &[String],
    ) -> ControlResult<()> {
        let is_gone = |name: &&String| match self.is_done(order) {
            true => self
                .tenant_meant(view, keys, order, name)
                .is_ok_and(|id| view.tenants[&id].is_emptied()),
            false => self.lost_tenant_of_format_4(view, keys, order, name),
        };
        names.iter().find(is_gone).map_or(Ok(()), |name| {
            invalid(format!(
                "that order was carried out before, and a tenant named {name:?} has been deleted; \
                 nothing was done, so give it with a new Idempotency-Key if it still stands"
            ))
        })
    }
}
