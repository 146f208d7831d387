//! Credentials that are still accepted though they should be replaced: access keys, and CAs.

use std::collections::BTreeSet;

use keyfall_proto::control::TrustedCas;
use keyfall_proto::operator::Blocker;
use keyfall_proto::view::{Tenant, TheftStep};

use super::Reporter;

const NAMES_SHOWN: usize = 5;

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

    pub(super) fn paused_rules(&self) -> Option<Blocker> {
        let advice = format!(
            "The lifecycle rules of {} remove nothing. Once every bucket has the right rules, run \
             `keyfall tenant resume-rules`.",
            self.tenants_that(|it| it.are_rules_paused)?
        );
        Some(Blocker::new("rules-paused", advice))
    }

    pub(super) fn access_keys_at_risk(&self) -> Option<Blocker> {
        let at_risk =
            self.state.access.access_keys_at_risk(&self.state.view, &self.state.clock, self.now);
        let keys = format!(
            "the secrets of {} access key(s) that still work, of {}. `keyfall access-key at-risk` lists \
             them. Replace them with `keyfall access-key rotate --all --overlap 72h`",
            at_risk.values().map(Vec::len).sum::<usize>(),
            first_few(at_risk.keys().map(|id| &*self.state.view.tenants[id].name).collect()),
        );
        let theft = self.state.view.open_thefts().find(|(_, it)| it.awaits(TheftStep::AccessKeys));
        let advice = match theft {
            Some((number, theft)) => format!(
                "Whoever stole {} may have {keys}, in the order that `keyfall incident show {number}` gives.",
                self.state.view.name_of_stolen(theft.stolen())
            ),
            None => format!(
                "Every tenant's key was revoked, so a key node may have been read. Its files yield \
                 {keys}. If no key node or backup was read, run `keyfall access-key waive --all --reason TEXT`."
            ),
        };
        (!at_risk.is_empty()).then(|| Blocker::new("access-keys-at-risk", advice))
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
