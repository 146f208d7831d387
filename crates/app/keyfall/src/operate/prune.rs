//! `keyfall key prune`: destroying the retired versions that nothing is under.
//!
//! The storage nodes' word only picks the versions. They go by the usual revocation and proof, so a
//! copy that turns up under one is rewritten first.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_admin::bodies::{Destroy, Revoke, UnusedKeys, When, Which};
use keyfall_proto::operator::{KeyChange, KeyInfo};
use keyfall_types::Timestamp;

use super::{TenantsArg, status, versions};
use crate::client::{Api, tenant_path};
use crate::output::{self, Output};

const TENANTS_AT_ONCE: usize = 4;

pub async fn run(api: &Api, tenants: &TenantsArg, yes: bool, out: Output) -> Result<()> {
    let chosen = tenants.summaries(api).await?;
    let chosen: std::collections::BTreeSet<_> = chosen.iter().map(|each| &each.tenant).collect();
    let mut unused: Vec<UnusedKeys> = api.get("/unused-keys").await?;
    unused.retain(|keys| chosen.contains(&keys.tenant));
    let count: usize = unused.iter().map(|keys| keys.versions.len()).sum();
    if count > 0 {
        let whose = tenants.describe();
        output::confirm(yes, &format!("This destroys {count} unused key versions of {whose}."))?;
    }
    // A job may have opened since, with a time of its own for these versions.
    let order = async |keys: UnusedKeys| {
        let UnusedKeys { tenant, versions } = &keys;
        if !status::of(api, tenant).await?.revoked_versions.is_empty() {
            return Ok(None);
        }
        let tenants = Which::Named(vec![tenant.clone()]);
        let revoke = Revoke { tenants, versions: versions.clone() };
        let changes: Vec<KeyChange> = api.post("/revoke", &revoke).await?;
        if changes.iter().any(|change| change.attached) {
            return Ok(None);
        }
        let destroy = Destroy { versions: versions.clone(), when: When::At(Timestamp(0)) };
        api.post::<Vec<KeyInfo>>(&tenant_path(tenant, "/destroy"), &destroy).await?;
        anyhow::Ok(Some(keys))
    };
    let ordered = stream::iter(unused).map(order).buffered(TENANTS_AT_ONCE);
    let unused: Vec<_> = ordered.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    out.report(&unused, || {
        let line = |keys: &UnusedKeys| {
            format!("{}: revoked {}\n", output::plain(&keys.tenant), versions(&keys.versions))
        };
        match unused.len() {
            0 => "No retired version is unused, among tenants with no open job.".into(),
            _ => format!(
                "{}The cluster destroys them on proof; follow it with `keyfall status`.",
                unused.iter().map(line).collect::<String>()
            ),
        }
    })
}
