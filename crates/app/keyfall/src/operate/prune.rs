//! `keyfall key prune`: destroying the retired versions that nothing is under.
//!
//! The storage nodes' word only picks the versions. They go by the usual revocation and proof, so a
//! copy that turns up under one is rewritten first.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_admin::bodies::{Prune, UnusedKeys};
use keyfall_proto::operator::KeyChange;

use super::{TenantsArg, versions};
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
    // Control passes over a tenant whose job has opened since.
    let order = async |keys: UnusedKeys| {
        let prune = Prune { versions: keys.versions.clone() };
        let changes: Vec<KeyChange> =
            api.post(&tenant_path(&keys.tenant, "/prune"), &prune).await?;
        anyhow::Ok(changes.iter().all(|change| !change.attached).then_some(keys))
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
