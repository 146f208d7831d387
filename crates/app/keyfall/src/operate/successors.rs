//! `keyfall access-key rotate`, and following it.

use std::time::Duration;

use anyhow::{Result, ensure};
use keyfall_admin::bodies::{RotateAccessKeys, SomeTenants, SuccessorCredentials};
use keyfall_proto::operator::Overlap;

use super::{Session, TenantsArg};
use crate::client::Api;
use crate::output::{self, Output};

#[derive(clap::Args)]
pub struct RotateArgs {
    #[command(flatten)]
    tenants: TenantsArg,
    /// How long the old keys go on working, such as 72h. With 0 they are revoked at once
    #[arg(long, value_name = "TIME", value_parser = keyfall_types::duration::parse)]
    overlap: Duration,
    /// Let a responder's token that is limited to a tenant fetch that tenant's successors
    #[arg(long)]
    tenant_fetches: bool,
}

pub async fn rotate(api: &Api, args: RotateArgs, session: &Session) -> Result<()> {
    let RotateArgs { tenants, overlap, tenant_fetches } = args;
    let order =
        RotateAccessKeys { tenants: tenants.which(), overlap_s: overlap.as_secs(), tenant_fetches };
    let rotated = api.post::<Vec<_>>("/access-keys/rotate", &order).await;
    report(&session.naming_blockers("the rotation", rotated)?, session.out)?;
    eprintln!(
        "`keyfall access-key successors` shows these again, and `keyfall access-key overlaps` which old \
         keys are still in use."
    );
    api.check_lasting()
}

pub async fn show(api: &Api, tenants: &TenantsArg, out: Output) -> Result<()> {
    let shown: Vec<_> =
        api.post("/access-keys/successors", &SomeTenants { tenants: tenants.which() }).await?;
    ensure!(
        !shown.is_empty(),
        "there is no successor that this token may have; a tenant's own token needs a rotation with \
         --tenant-fetches"
    );
    report(&shown, out)
}

fn report(all: &[SuccessorCredentials], out: Output) -> Result<()> {
    let row = |SuccessorCredentials { successor: it, secret_key }: &SuccessorCredentials| {
        let (end, label) = (it.ends_at.to_string(), output::list(&it.label));
        [
            it.tenant.clone(),
            it.replaces.clone(),
            end,
            it.access_key.clone(),
            secret_key.clone(),
            label,
        ]
    };
    let head = ["TENANT", "REPLACES", "WHICH ENDS", "ACCESS KEY", "SECRET KEY", "LABEL"];
    out.report(&all, || output::table(head, all.iter().map(row)))
}

pub async fn overlaps(api: &Api, out: Output) -> Result<()> {
    let all: Vec<Overlap> = api.get("/access-keys/overlaps").await?;
    let row = |it: &Overlap| {
        let used = it.last_used_at.filter(|_| it.in_use).map_or("no".into(), |at| at.to_string());
        [
            it.tenant.clone(),
            it.replaces.clone(),
            it.ends_at.to_string(),
            used,
            output::list(&it.label),
        ]
    };
    let head = ["TENANT", "OLD ACCESS KEY", "ENDS", "USED SINCE THE ROTATION", "LABEL"];
    out.report(&all, || output::table(head, all.iter().map(row)))
}
