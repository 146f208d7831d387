//! How repeated orders were told in formats up to 4. It goes when a release no longer reads those.
//!
//! A cluster of format 4 must apply each command as the release before does. And an order that it
//! has seen stays under these rules after the rise, so that a repeat still applies once. The memories
//! are the fields `obeyed`, `keys_used` and `by_tenant`, and the orders that made a
//! tenant's latest versions or deleted it. Nothing outside this file reads the first three.

use imbl::Vector;
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::Administration::{Abandon, GiveUpDisks};
use keyfall_proto::operator::{Administer, BackupStep, Destruction, Order, RecordBackup};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, TenantId, to_marked};
use serde::{Deserialize, Serialize};

use super::{KEY_REUSED, OVERTAKEN, Orders, Subject};
use crate::state::{
    Command, DeletionStep, KeyCommand, Keys, TenantRecord, VersionRecord, access, invalid,
};

/// Control remembers far more orders than operators give while a connection can stay stuck.
const REMEMBERED: usize = 4096;
const REMEMBERED_PER_TENANT: usize = 64;

/// The latest orders that were carried out, of the kinds that another order can undo.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct Obeyed(Vector<OrderDigest>);

/// The latest idempotency keys, each with the id of the one order that it stands for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct KeysUsed(Vector<(u64, u64)>);

/// A hash of an order together with what it ordered, since one order may take several commands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct OrderDigest([u8; 16]);

impl OrderDigest {
    fn of(command: &Command, format: FormatVersion) -> Option<Self> {
        let is_v3 = format >= FormatVersion::V3;
        // An admin may repeat an order with a later token, or after the rise.
        let mut bare = command.order().map(|_| command.clone());
        if let Some(order) = bare.as_mut().and_then(Command::order_mut) {
            (order.token_hash, order.taken_at, order.part) = (None, None, 0);
        }
        let command = bare.as_ref().unwrap_or(command);
        let bytes = match command {
            // Each copy finds its own lost ranges, or its own tenants for "all".
            Command::Administer(Administer { order, change: GiveUpDisks { .. } }) if is_v3 => {
                to_marked(order)
            }
            // Each copy finds its own members of a zone.
            Command::Administer(Administer { order, change: Abandon(_) }) => {
                to_marked(&(3_u8, order))
            }
            Command::ScheduleRotation { order, every_s, .. } if is_v3 => {
                to_marked(&(0_u8, order, every_s))
            }
            Command::Steer { order, steer, .. } if is_v3 => to_marked(&(1_u8, order, steer)),
            // Each copy may have its own reading of the caller's clock.
            Command::Destroy { order, tenant, versions, when: Destruction::After(wait) } => {
                let (order, versions) = (order.clone(), versions.clone());
                let when = Destruction::At(wait.until);
                to_marked(&Command::Destroy { order, tenant: *tenant, versions, when })
            }
            // Each repeat of a backup's beginning must apply, since its run goes on to write keys.
            Command::Keys(KeyCommand::Backup(RecordBackup { order, place, step, .. }))
                if format >= FormatVersion::V4 && *step != BackupStep::Begin =>
            {
                to_marked(&(2_u8, &order.actor, order.id, place, step))
            }
            // Each copy has its own salt.
            Command::AddAccessKey { access_key, .. } => to_marked(access_key),
            Command::ScheduleRotation { .. }
            | Command::Steer { .. }
            | Command::Destroy { .. }
            | Command::DeleteTenant(DeletionStep::Begin(..))
            | Command::Administer(_)
            | Command::ChangeNode { .. } => to_marked(command),
            _ => return None,
        };
        let hash = blake3::hash(&bytes);
        hash.as_bytes().first_chunk().copied().map(Self)
    }
}

fn remember<T: Clone>(latest: &mut Vector<T>, item: Option<T>) {
    latest.extend(item);
    if latest.len() > REMEMBERED {
        latest.pop_front();
    }
}

impl TenantRecord {
    /// The version that `order` made, if it is among the latest.
    pub fn lately_made_by(&self, order: &Order) -> Option<&VersionRecord> {
        self.versions.values().rev().take(REMEMBERED_PER_TENANT).find(|key| key.order == order.id)
    }
}

/// What to remember of a command once it has run.
pub(in crate::state) struct Ticket {
    digest: Option<OrderDigest>,
    new_key: Option<(u64, u64)>,
    order: Option<u64>,
    tenants: Vec<TenantId>,
    destroys: bool,
}

impl Orders {
    pub fn obeyed_in_format_4(&self, view: &ClusterView, command: &Command) -> bool {
        let digest = OrderDigest::of(command, view.format);
        digest.is_some_and(|digest| self.obeyed.0.contains(&digest))
    }

    pub(in crate::state) fn is_from_format_4(&self, view: &ClusterView, command: &Command) -> bool {
        let has_seen = |order: &Order| {
            let names_it = |id| self.has_come_in_format_4(id, order.id);
            self.keys_used.0.iter().any(|(key, _)| Some(*key) == order.key)
                || command.tenants().into_iter().any(names_it)
        };
        command.order().is_some_and(has_seen) || self.obeyed_in_format_4(view, command)
    }

    pub(super) fn tenant_meant_in_format_4(
        &self,
        view: &ClusterView,
        keys: &Keys,
        order: &Order,
        name: &str,
    ) -> Option<TenantId> {
        keys.namesakes(view, name).find(|id| {
            self.has_come_in_format_4(*id, order.id)
                || keys.tenants()[id].deleted_by.as_ref().is_some_and(|it| it.id == order.id)
        })
    }

    /// Whether `order` made or found a tenant of this name that may be gone.
    pub(super) fn lost_tenant_of_format_4(
        &self,
        view: &ClusterView,
        keys: &Keys,
        order: &Order,
        name: &str,
    ) -> bool {
        let maker = |id: TenantId| keys.tenants()[&id].first().order;
        let place_of = |order: u64| self.keys_used.0.iter().position(|(_, id)| *id == order);
        let holder = keys.tenant_names().get(name).copied();
        let holder = holder.filter(|id| !view.tenants[id].is_emptied());
        match (keys.namesakes(view, name).find(|id| maker(*id) == order.id), place_of(order.id)) {
            (Some(made), _) => holder != Some(made),
            // No record says which of several namesakes it found, but a later one came after it.
            (None, Some(place)) => holder.is_none_or(|holder| {
                keys.namesakes(view, name).any(|id| id != holder)
                    && place_of(maker(holder)).is_none_or(|made| made > place)
            }),
            (None, None) => false,
        }
    }

    /// Refuses a command that must not run. Returns `None` for a repeat of one that has.
    pub(in crate::state) fn admit_as_format_4(
        &self,
        view: &ClusterView,
        command: &Command,
    ) -> ControlResult<Option<Ticket>> {
        let key = command.order().and_then(|order| Some((order.key?, order.id)));
        let earlier = key.and_then(|(key, _)| self.keys_used.0.iter().find(|used| used.0 == key));
        if earlier.is_some() && earlier != key.as_ref() {
            return invalid(KEY_REUSED);
        }
        if self.obeyed_in_format_4(view, command) {
            return Ok(None);
        }
        let (format, new_key) = (view.format, key.filter(|_| earlier.is_none()));
        if let Some(order) = command.order().filter(|_| format >= FormatVersion::V4) {
            access::check_token(view, order)?;
        }
        let (digest, tenants) = (OrderDigest::of(command, format), command.tenants());
        let order = command.order().map(|order| order.id).filter(|_| format >= FormatVersion::V3);
        let destroys = format >= FormatVersion::V4 && matches!(command, Command::Destroy { .. });
        // Every order in the table is later, and the table is empty until the rise.
        let is_overtaken = |tenant: &TenantId| {
            order.is_some_and(|order| self.is_overtaken_in_format_4(*tenant, order))
                || self.table.any_from(0, Subject::Tenant(*tenant))
        };
        if destroys && tenants.iter().any(is_overtaken) {
            return invalid(OVERTAKEN);
        }
        Ok(Some(Ticket { digest, new_key, order, tenants, destroys }))
    }

    pub(in crate::state) fn remember_as_format_4(
        &mut self,
        view: &ClusterView,
        ticket: Ticket,
        was_obeyed: bool,
    ) {
        // A copy of a refused destruction may arrive when nothing else would refuse it.
        if let Some(order) = ticket.order.filter(|_| was_obeyed || ticket.destroys) {
            for tenant in ticket.tenants.into_iter().filter(|id| view.tenants.contains_key(id)) {
                let orders = self.by_tenant.entry(tenant).or_default();
                orders.push(order);
                orders.drain(..orders.len().saturating_sub(REMEMBERED_PER_TENANT));
            }
        }
        if was_obeyed {
            remember(&mut self.obeyed.0, ticket.digest);
            remember(&mut self.keys_used.0, ticket.new_key);
        }
    }

    fn has_come_in_format_4(&self, tenant: TenantId, order: u64) -> bool {
        self.by_tenant.get(&tenant).is_some_and(|orders| orders.contains(&order))
    }

    /// Whether the order with this id has come before, and another for the tenant since.
    fn is_overtaken_in_format_4(&self, tenant: TenantId, order: u64) -> bool {
        self.has_come_in_format_4(tenant, order) && self.by_tenant[&tenant].last() != Some(&order)
    }
}

/// "All" leaves out the tenants that are newer than the first key version that `order` made.
pub(super) fn all_meant_in_format_4(keys: &Keys, order: &Order) -> impl Fn(TenantId) -> bool {
    let made = keys.tenants().values().filter_map(|record| record.lately_made_by(order));
    let since = made.map(|version| version.created_revision).min();
    move |id| since.is_none_or(|it| keys.tenants()[&id].first().made_no_earlier() <= it)
}
