//! Keys that no key node has, and the backup that would bring them back.

use keyfall_proto::operator::quoted;
use keyfall_types::{KeyVersion, TenantId};

use super::Reporter;

impl Reporter {
    /// Advice, if the tenant has a live key that every voter that is up has looked for in vain.
    pub(super) fn lost_key(&self, tenant: TenantId) -> Option<String> {
        let state = &self.state;
        let voters = state.view.key_voters().filter(|voter| state.is_up(*voter));
        let reports: Vec<_> = voters.map(|voter| &state.nodes[&voter].keys).collect();
        let is_lost = |version: &&KeyVersion| {
            !reports.is_empty() && reports.iter().all(|report| report.lacks(tenant, **version))
        };
        let facts = &state.view.tenants[&tenant];
        let version = facts.live_keys.keys().rfind(is_lost)?;
        let (name, fingerprint) = (quoted(&facts.name), facts.live_keys[version].fingerprint);
        Some(format!(
            "No key node that is up has version {version} of the key of {name}, so data under it \
             cannot be read. Start any key node that is down. Otherwise find the backup that has \
             {fingerprint} in the name of a file in its `keys` folder, stop one voter, and run \
             `keyfall backup restore` there, without --control."
        ))
    }
}
