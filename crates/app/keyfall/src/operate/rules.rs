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

/// Adds the audit's words for each bucket in which this key has enabled rules, and returns whether the
/// key nodes have the whole audit. The audit tells buckets only by their dates, so a later change may
/// have been another bucket's, and does not count.
async fn find_set_by(
    api: &Api,
    tenant: &str,
    access_key: &str,
    found: &mut String,
) -> Result<bool> {
    let text = escaped(&format!("set-lifecycle {access_key}"));
    let search = format!("/audit/newest?orders=true&tenant={}&text={text}", escaped(tenant));
    let (mut buckets, mut cursor) = (BTreeSet::new(), String::new());
    loop {
        let page: AuditEntries = api.get(&format!("{search}&cursor={}", escaped(&cursor))).await?;
        for it in page.entries.iter().filter(|it| !it.detail.ends_with("enabled rules: 0")) {
            if buckets.insert(it.detail.split([',', ';']).next().map(String::from)) {
                *found += &format!("\n  {}: {}", it.time, output::plain(&it.detail));
            }
        }
        match page.next {
            Some(next) => cursor = next,
            None => return Ok(!page.was_restored && !page.has_archives),
        }
    }
}

/// For the end of a revocation. It leaves the exit code alone.
pub async fn warn_of_those_set_by(api: &Api, tenant: &str, access_key: &str) {
    let name = quoted(tenant);
    let next = format!(
        "If a thief had it, run `keyfall tenant pause-rules {name}`. `keyfall access-log {name} --access-key \
         {}` names the buckets.",
        quoted(access_key)
    );
    let mut found = String::new();
    let search = timeout(SEARCH_PATIENCE, find_set_by(api, tenant, access_key, &mut found)).await;
    let doubt = match search {
        Ok(Ok(true)) => None,
        Ok(Ok(false)) => {
            Some("Entries that were archived, or lost in a restore, were not searched.")
        }
        _ => Some("The search of the audit did not end."),
    };
    if !found.is_empty() {
        eprintln!(
            "This key has set LIFECYCLE RULES, which go on deleting unless they were changed since:{found}"
        );
    }
    if let Some(doubt) = doubt {
        eprintln!("{doubt} So this key may have set lifecycle rules that are not named here.");
    }
    if !found.is_empty() || doubt.is_some() {
        eprintln!("{next}");
    }
}
