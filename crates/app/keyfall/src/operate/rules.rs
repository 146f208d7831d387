//! Lifecycle rules that a thief may have set. They outlast the access key that set them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use keyfall_admin::bodies::{AuditEntries, Done, SomeTenants};
use keyfall_proto::operator::quoted;
use tokio::time::timeout;

use super::{Session, TenantsArg};
use crate::client::{Api, escaped};
use crate::output;

/// The revocation is in force by then, and a slow audit must not hold its command up.
const SEARCH_PATIENCE: Duration = Duration::from_secs(2);

pub async fn pause(tenants: &TenantsArg, pauses: bool, session: &Session) -> Result<()> {
    let (route, effect) = match pauses {
        true => ("/pause-rules", "remove nothing, until `keyfall tenant resume-rules`"),
        false => ("/resume-rules", "act again, unless a suspension holds them"),
    };
    let api = session.api()?;
    let answer = api.post(route, &SomeTenants { tenants: tenants.which() }).await;
    let done: Done = session.naming_blockers("the order", answer)?;
    session
        .out
        .report(&done, || format!("The lifecycle rules of {} {effect}.", tenants.describe()))?;
    api.check_lasting()
}

/// The audit's words for each bucket in which this key has enabled rules. The audit tells buckets
/// only by their dates, so a later change may have been another bucket's, and does not count.
async fn set_by(api: &Api, tenant: &str, access_key: &str) -> Result<Vec<String>> {
    let text = escaped(&format!("set-lifecycle {access_key}"));
    let search = format!("/audit/newest?orders=true&tenant={}&text={text}", escaped(tenant));
    let mut entries = api.get::<AuditEntries>(&search).await?.entries;
    let mut buckets = BTreeSet::new();
    entries.retain(|it| {
        !it.detail.ends_with("enabled rules: 0")
            && buckets.insert(it.detail.split([',', ';']).next().map(String::from))
    });
    Ok(entries.iter().map(|it| format!("\n  {}: {}", it.time, output::plain(&it.detail))).collect())
}

/// For the end of a revocation. It leaves the exit code alone.
pub async fn warn_of_those_set_by(api: &Api, tenant: &str, access_key: &str) {
    let name = quoted(tenant);
    let next = format!(
        "If a thief had it, run `keyfall tenant pause-rules {name}`. `keyfall access-log {name} --access-key \
         {}` names the buckets.",
        quoted(access_key)
    );
    match timeout(SEARCH_PATIENCE, set_by(api, tenant, access_key)).await {
        Ok(Ok(changes)) if changes.is_empty() => {}
        Ok(Ok(changes)) => eprintln!(
            "This key has set LIFECYCLE RULES, which go on deleting unless they were changed since:{}\n{next}",
            changes.concat()
        ),
        _ => eprintln!(
            "The audit did not say whether this key has set lifecycle rules, which would go on deleting. {next}"
        ),
    }
}
