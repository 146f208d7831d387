//! Credentials that are still accepted though they should be replaced: access keys, and CAs.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::control::TrustedCas;
use keyfall_proto::operator::Blocker;
use keyfall_proto::view::{AccessKey, Tenant, TheftStep};
use keyfall_types::TenantId;

use super::Reporter;
use crate::state::State;

const NAMES_SHOWN: usize = 5;

/// Parts of sentences, for `status` and for an incident's step.
pub(super) struct KeysAtRisk {
    pub which: String,
    pub next: String,
    pub are_all_replaced: bool,
}

pub(super) fn first_few(names: BTreeSet<&str>) -> String {
    let shown = Vec::from_iter(names.iter().copied().take(NAMES_SHOWN)).join(", ");
    match names.len().saturating_sub(NAMES_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

impl Reporter {
    /// Names the tenants that are `such`, if there are any.
    fn tenants_that(&self, such: impl Fn(&Tenant) -> bool) -> Option<String> {
        let found = self.state.view.tenants.values().filter(|it| such(it) && !it.is_emptied());
        let names = BTreeSet::from_iter(found.map(|it| &*it.name));
        (!names.is_empty()).then(|| first_few(names))
    }

    pub(super) fn suspended_tenants(&self) -> Option<Blocker> {
        let advice = format!(
            "Every S3 request of {} is refused. `keyfall tenant resume` ends that. If a thief may have set \
             lifecycle rules, first run `keyfall tenant pause-rules`.",
            self.tenants_that(|it| it.is_suspended)?
        );
        Some(Blocker::new("tenant-suspended", advice))
    }

    pub(super) fn overdue_rekeys(&self) -> Option<Blocker> {
        let overdue = self.state.view.tenants.iter().filter(|(id, tenant)| {
            let most = tenant.rekey_after.filter(|_| tenant.deletion.is_none());
            let age = || Some(self.now.since(self.state.keys.oldest_key_made_at(**id, tenant)?));
            most.is_some() && age() > most
        });
        let names = BTreeSet::from_iter(overdue.map(|(_, tenant)| &*tenant.name));
        (!names.is_empty()).then(|| {
            let advice = format!(
                "A key of {} is older than its standing order allows. `keyfall status TENANT` says what \
                 an open job waits for. No routine job begins beside an open one, even if only its \
                 destruction is put off, nor while backups fail, a theft is open or four are sweeping.",
                first_few(names)
            );
            Blocker::new("rekey-overdue", advice)
        })
    }

    pub(super) fn paused_rules(&self) -> Option<Blocker> {
        let advice = format!(
            "The lifecycle rules of {} remove nothing. Once every bucket has the right rules, run \
             `keyfall tenant resume-rules`.",
            self.tenants_that(|it| it.are_rules_paused)?
        );
        Some(Blocker::new("rules-paused", advice))
    }

    /// What must be done about the access keys that are at risk. `None` if there are none.
    pub(super) fn keys_at_risk(&self) -> Option<KeysAtRisk> {
        let State { view, clock, access, .. } = &self.state;
        let at_risk = access.access_keys_at_risk(view, clock, self.now);
        let end_of = |id: &String| Some(clock.end_of_overlap(view, view.succession_of(id)?));
        let due = at_risk.iter().filter(|(_, keys)| keys.iter().any(|id| end_of(id).is_none()));
        let due = BTreeSet::from_iter(due.map(|(id, _)| *id));
        let names = |ids: Vec<&TenantId>| {
            first_few(ids.iter().map(|id| &*view.tenants[*id].name).collect())
        };
        // A rotation puts an end on every key of its tenants, also on a successor that is safe.
        let has_rotated = |(id, tenant): (&TenantId, &Arc<Tenant>)| {
            let is_safe = |key: &AccessKey| key.credential_version > view.leaked_credential_version;
            let successors = tenant.successions.values().filter_map(|it| it.successor.as_ref());
            !due.contains(id) && successors.filter_map(|it| view.access_keys.get(it)).any(is_safe)
        };
        let next = match at_risk.values().flatten().map(end_of).max()? {
            Some(end) if due.is_empty() => format!(
                "Each is replaced already, and ends by {end}, so do not rotate again. `keyfall access-key \
                 overlaps` shows which are in use, and `keyfall access-key revoke` ends one sooner"
            ),
            _ if view.tenants.iter().any(has_rotated) => format!(
                "Replace those of {} with `keyfall access-key rotate TENANT... --overlap 72h`. With --all, \
                 the other tenants' new keys would end too",
                names(due.iter().collect())
            ),
            _ => "Replace them with `keyfall access-key rotate --all --overlap 72h`".into(),
        };
        let which = format!(
            "the secrets of {} access key(s) that still work, of {}. `keyfall access-key at-risk` lists them",
            at_risk.values().map(Vec::len).sum::<usize>(),
            names(at_risk.keys().collect()),
        );
        Some(KeysAtRisk { which, next, are_all_replaced: due.is_empty() })
    }

    pub(super) fn access_keys_at_risk(&self) -> Option<Blocker> {
        let (KeysAtRisk { which, next, .. }, view) = (self.keys_at_risk()?, &self.state.view);
        let theft = view.thefts.iter().rfind(|(_, it)| it.awaits(TheftStep::AccessKeys));
        let advice = match theft {
            Some((number, theft)) => format!(
                "Whoever stole {} may have {which}. {next}. `keyfall incident show {number}` gives the \
                 order of the steps.",
                view.name_of_stolen(theft.stolen())
            ),
            None => format!(
                "After a theft, or a revocation of every tenant's key, somebody may have {which}. {next}. \
                 If no node or backup was read, run `keyfall access-key waive --all --reason TEXT`."
            ),
        };
        Some(Blocker::new("access-keys-at-risk", advice))
    }

    /// An incident that has the step for it names the webhook itself.
    pub(super) fn webhook_at_risk(&self) -> Option<Blocker> {
        let view = &self.state.view;
        let is_at_risk = view.leaked_credential_version
            >= Some(self.state.webhook.webhook_credential()?)
            && !view.open_thefts().any(|(_, it)| it.awaits(TheftStep::Webhook));
        let advice = "The webhook's secret derives from the same key as the access keys' secrets, and that key \
                      counts as leaked. Run `keyfall webhook set URL` again, and give the receiver the new secret.";
        is_at_risk.then(|| Blocker::new("webhook-at-risk", advice))
    }

    /// Names the running members whose CAs are `such`, if there are any.
    fn nodes_trusting(&self, such: impl Fn(&TrustedCas) -> bool) -> Option<String> {
        let view = &self.state.view;
        let members =
            self.loads.iter().filter(|(id, _)| view.is_up(**id) && !view.is_evicted(**id));
        let found = members.filter(|(_, load)| load.trusted_cas.as_ref().is_some_and(&such));
        let names = BTreeSet::from_iter(found.map(|(id, _)| view.nodes[id].node_name()));
        (!names.is_empty()).then(|| first_few(names))
    }

    pub(super) fn unfinished_ca_replacement(&self) -> Option<Blocker> {
        let latest = self.state.view.ca_bundle.as_ref();
        if let Some(names) = self.nodes_trusting(|it| latest.is_some_and(|cas| *cas != it.bundle)) {
            let advice = format!(
                "The CAs from the last step of `keyfall pki` have not reached {names}. Bring each node \
                 that `keyfall pki status` calls out of date its files. If it names none, control \
                 has missed a step, and `keyfall pki renew` tells it."
            );
            return Some(Blocker::new("ca-undelivered", advice));
        }
        let advice = format!(
            "The CA is being replaced, and the old one's certificates still work on {}. Run `keyfall \
             pki renew`, and then `keyfall pki drop-old-ca`. Bring the nodes their files after each.",
            self.nodes_trusting(|it| it.count > 1)?
        );
        Some(Blocker::new("old-ca-trusted", advice))
    }
}
