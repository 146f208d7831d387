//! How repeated orders were told in formats up to 4. It goes when a release no longer reads those.
//!
//! A cluster of format 4 must apply each command as the release before does. And an order that it
//! has seen stays under these rules after the rise, so that a repeat still applies once. The memories
//! are `State::obeyed`, `State::keys_used`, `TenantRecord::orders`, and the orders that made a
//! tenant's latest versions or deleted it. Nothing outside this file reads the first three.

use std::sync::Arc;

use imbl::Vector;
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::Administration::{Abandon, GiveUpDisks};
use keyfall_proto::operator::{Administer, BackupStep, Destruction, Order, RecordBackup};
use keyfall_types::{FormatVersion, TenantId, to_marked};
use serde::{Deserialize, Serialize};

use super::orders::{KEY_REUSED, OVERTAKEN, Subject};
use super::{Command, KeyCommand, Outcome, State, TenantRecord, VersionRecord, invalid};

/// Far more than operators give while a connection can stay stuck.
const REMEMBERED: usize = 4096;
const REMEMBERED_PER_TENANT: usize = 64;

/// The latest orders that were carried out, of the kinds that another order can undo.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Obeyed(Vector<OrderDigest>);

/// The latest idempotency keys, each with the id of the one order that it stands for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KeysUsed(Vector<(u64, u64)>);

/// Covers what was ordered too, since one order may take several commands.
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
            // A repeated beginning must count, since its run goes on to write keys.
            Command::Keys(KeyCommand::Backup(RecordBackup { order, place, step }))
                if format >= FormatVersion::V4 && *step != BackupStep::Begin =>
            {
                to_marked(&(2_u8, &order.actor, order.id, place, step))
            }
            // Each copy has its own salt.
            Command::AddAccessKey { access_key, .. } => to_marked(access_key),
            Command::ScheduleRotation { .. }
            | Command::Steer { .. }
            | Command::Destroy { .. }
            | Command::DeleteTenant(super::DeletionStep::Begin(..))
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
    /// Whether the order with this id has come before, and another since.
    fn is_overtaken(&self, order: u64) -> bool {
        self.orders.contains(&order) && self.orders.last() != Some(&order)
    }

    /// The version that `order` made, if it is among the latest.
    pub fn lately_made_by(&self, order: &Order) -> Option<&VersionRecord> {
        self.versions.values().rev().take(REMEMBERED_PER_TENANT).find(|key| key.order == order.id)
    }
}

impl State {
    pub fn obeyed_in_format_4(&self, command: &Command) -> bool {
        let digest = OrderDigest::of(command, self.format());
        digest.is_some_and(|digest| self.obeyed.0.contains(&digest))
    }

    pub(super) fn is_from_format_4(&self, command: &Command) -> bool {
        let has_seen = |order: &Order| {
            let names_it =
                |id| self.tenants.get(&id).is_some_and(|it| it.orders.contains(&order.id));
            self.keys_used.0.iter().any(|(key, _)| Some(*key) == order.key)
                || command.tenants().into_iter().any(names_it)
        };
        command.order().is_some_and(has_seen) || self.obeyed_in_format_4(command)
    }

    pub(super) fn dispatch_as_format_4(&mut self, command: Command) -> ControlResult<Outcome> {
        let key = command.order().and_then(|order| Some((order.key?, order.id)));
        let earlier = key.and_then(|(key, _)| self.keys_used.0.iter().find(|used| used.0 == key));
        if earlier.is_some() && earlier != key.as_ref() {
            return invalid(KEY_REUSED);
        }
        if self.obeyed_in_format_4(&command) {
            return Ok(Outcome::Done);
        }
        let (format, new_key) = (self.format(), key.filter(|_| earlier.is_none()));
        if let Some(order) = command.order().filter(|_| format >= FormatVersion::V4) {
            self.check_token(order)?;
        }
        let (digest, tenants) = (OrderDigest::of(&command, format), command.tenants());
        let order = command.order().map(|order| order.id).filter(|_| format >= FormatVersion::V3);
        let destroys = format >= FormatVersion::V4 && matches!(command, Command::Destroy { .. });
        // Every order in the table is later, and the table is empty until the rise.
        let is_overtaken = |tenant: &TenantId| {
            self.tenants.get(tenant).zip(order).is_some_and(|(it, id)| it.is_overtaken(id))
                || self.orders.any_from(0, Subject::Tenant(*tenant))
        };
        if destroys && tenants.iter().any(is_overtaken) {
            return invalid(OVERTAKEN);
        }
        let outcome = self.dispatch(command);
        // A copy of a refused destruction may arrive when nothing else would refuse it.
        if let Some(order) = order.filter(|_| outcome.is_ok() || destroys) {
            tenants.into_iter().for_each(|tenant| self.note_order(tenant, order));
        }
        let outcome = outcome?;
        remember(&mut self.obeyed.0, digest);
        remember(&mut self.keys_used.0, new_key);
        Ok(outcome)
    }

    fn note_order(&mut self, id: TenantId, order: u64) {
        if let Some(TenantRecord { orders, .. }) = self.tenants.get_mut(&id).map(Arc::make_mut) {
            orders.push(order);
            orders.drain(..orders.len().saturating_sub(REMEMBERED_PER_TENANT));
        }
    }

    pub(super) fn tenant_meant_in_format_4(&self, order: &Order, name: &str) -> Option<TenantId> {
        self.namesakes(name).find(|id| {
            let TenantRecord { orders, deleted_by, .. } = &*self.tenants[id];
            orders.contains(&order.id) || deleted_by.as_ref().is_some_and(|it| it.id == order.id)
        })
    }

    /// "All" leaves out the tenants that are newer than the first key version that `order` made.
    pub(super) fn all_meant_in_format_4(&self, order: &Order) -> impl Fn(TenantId) -> bool {
        let made = self.tenants.values().filter_map(|record| record.lately_made_by(order));
        let since = made.map(|version| version.created_revision).min();
        move |id| since.is_none_or(|it| self.tenants[&id].first().made_no_earlier() <= it)
    }

    /// Whether `order` made or found a tenant of this name that may be gone.
    pub(super) fn lost_tenant_of_format_4(&self, order: &Order, name: &str) -> bool {
        let maker = |id: TenantId| self.tenants[&id].first().order;
        let place_of = |order: u64| self.keys_used.0.iter().position(|(_, id)| *id == order);
        let holder = self.tenant_names.get(name).copied();
        let holder = holder.filter(|id| !self.view.tenants[id].is_emptied());
        match (self.namesakes(name).find(|id| maker(*id) == order.id), place_of(order.id)) {
            (Some(made), _) => holder != Some(made),
            // No record says which of several namesakes it found, but a later one came after it.
            (None, Some(place)) => holder.is_none_or(|holder| {
                self.namesakes(name).any(|id| id != holder)
                    && place_of(maker(holder)).is_none_or(|made| made > place)
            }),
            (None, None) => false,
        }
    }
}
