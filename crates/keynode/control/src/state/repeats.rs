//! An order is sent to several voters, and one copy may sit out a partition. When it does arrive, it
//! must not undo a later order: drain a node that was resumed, or schedule a cancelled destruction.

use imbl::Vector;
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::Administration::{Abandon, GiveUpDisks};
use keyfall_proto::operator::{Administer, BackupStep, Destruction, Order, RecordBackup};
use keyfall_types::{FormatVersion, TenantId, to_marked};
use serde::{Deserialize, Serialize};

use super::{CLUSTER_ACTOR, Command, KeyCommand, Outcome, State, invalid};

/// Far more than operators give while a connection can stay stuck.
const REMEMBERED: usize = 4096;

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
        // An admin may repeat an order with a later token.
        let bare = command.without_token();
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

impl State {
    pub fn has_obeyed(&self, command: &Command) -> bool {
        let digest = OrderDigest::of(command, self.format());
        digest.is_some_and(|digest| self.obeyed.0.contains(&digest))
    }

    /// Where it stands among the latest orders with an idempotency key, oldest first.
    pub(super) fn place_of_order(&self, order: u64) -> Option<usize> {
        self.keys_used.0.iter().position(|(_, id)| *id == order)
    }

    /// An order may wait for minutes after the key node that took it has checked its token.
    fn is_withdrawn(&self, Order { actor, token_hash, .. }: &Order) -> bool {
        let is_another =
            |now: &Option<String>| now.is_none() || token_hash.is_some() && now != token_hash;
        self.format() >= FormatVersion::V4
            && actor != CLUSTER_ACTOR
            && self.view.admins.get(actor).is_some_and(is_another)
    }

    pub(super) fn dispatch_once(&mut self, command: Command) -> ControlResult<Outcome> {
        let key = command.order().and_then(|order| Some((order.key?, order.id)));
        let earlier = key.and_then(|(key, _)| self.keys_used.0.iter().find(|used| used.0 == key));
        if earlier.is_some() && earlier != key.as_ref() {
            return invalid(
                "that Idempotency-Key was used for another request; nothing was done, so send this one with a new key",
            );
        }
        if self.has_obeyed(&command) {
            return Ok(Outcome::Done);
        }
        if let Some(order) = command.order().filter(|order| self.is_withdrawn(order)) {
            let actor = &order.actor;
            return invalid(format!("the token of {actor} was removed before this took effect"));
        }
        let (format, new_key) = (self.format(), key.filter(|_| earlier.is_none()));
        let (digest, tenants) = (OrderDigest::of(&command, format), command.tenants());
        let order = command.order().map(|order| order.id).filter(|_| format >= FormatVersion::V3);
        let destroys = format >= FormatVersion::V4 && matches!(command, Command::Destroy { .. });
        let is_overtaken = |tenant: &TenantId| {
            self.tenants.get(tenant).zip(order).is_some_and(|(it, id)| it.is_overtaken(id))
        };
        if destroys && tenants.iter().any(is_overtaken) {
            return invalid(
                "this order was given before, and a later one about the tenant has overtaken it; nothing was done, so give it anew if it still stands",
            );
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
}
