//! The signed word on what became of a certificate's outstanding disks.

use anyhow::Result;
use keyfall_admin::bodies::DestroyedDisk;
use keyfall_admin::printable;
use keyfall_proto::operator::{Addendum, CertificateSummary};
use serde_json::{Value, json};

use crate::client::{Api, escaped, tenant_path};
use crate::operate::TenantsArg;
use crate::output::{self, Output};

const SERIALS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct DestroyedArgs {
    #[command(flatten)]
    tenants: TenantsArg,
    /// Whose disk it was, as the certificate names it
    #[arg(long, value_name = "NAME")]
    node: String,
    /// What became of it and when, in up to 256 bytes. Each of those tenants can read this
    #[arg(long, value_name = "TEXT")]
    statement: String,
    /// You mean every disk that the node ran on earlier, which is listed as "ran on another disk"
    #[arg(long)]
    former: bool,
    /// Only this certificate, if the node's name has stood for several disks
    #[arg(long, value_name = "N")]
    serial: Option<u64>,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn attest(api: &Api, args: DestroyedArgs, stolen: bool, out: Output) -> Result<()> {
    let DestroyedArgs { tenants, node, statement, former, serial, yes } = args;
    let mut body = DestroyedDisk {
        tenants: tenants.which(),
        serial,
        node,
        former,
        statement,
        dry_run: true,
        stolen,
    };
    let serials: Vec<u64> = api.post("/destroyed-disks", &body).await?;
    let fate = if stolen { "stolen" } else { "destroyed" };
    let claim = match (former, stolen) {
        (false, _) => format!("the outstanding disk of {} is {fate}", body.node),
        (true, false) => format!("EVERY disk that {} ran on earlier is {fate}", body.node),
        (true, true) => format!("a disk that {} ran on earlier is {fate}", body.node),
    };
    let consequence = format!(
        "You attest that {claim}, in {}, and in later ones that list it.",
        in_words(&serials)
    );
    output::confirm(yes, &consequence)?;
    body.dry_run = false;
    let serials: Vec<u64> = api.post("/destroyed-disks", &body).await?;
    out.report(&json!({ "serials": serials }), || {
        let again = if serials.is_empty() { "" } else { " Export the evidence again." };
        format!("The disk has an addendum in {}.{again}", in_words(&serials))
    })
}

fn in_words(serials: &[u64]) -> String {
    match serials.len() {
        0 => "no certificate so far".into(),
        1..=SERIALS_SHOWN => format!("certificate(s) {}", output::list(serials)),
        count => format!("{count} certificates, from {} to {}", serials[0], serials[count - 1]),
    }
}

/// Asks only if there are any, as the previous release has no such route.
pub async fn fetch(api: &Api, of: &CertificateSummary) -> Result<Vec<Value>> {
    if of.disks_accounted_for == 0 {
        return Ok(Vec::new());
    }
    api.get(&tenant_path(&of.tenant, &format!("/addenda?serial={}", of.serial))).await
}

pub async fn of_certificate(api: &Api, tenant: &str, signed: &Value) -> Result<Vec<Value>> {
    let all: Vec<CertificateSummary> =
        api.get(&format!("/certificates?tenant={}", escaped(tenant))).await?;
    match all.iter().find(|summary| signed["serial"] == summary.serial) {
        Some(summary) => fetch(api, summary).await,
        None => Ok(Vec::new()),
    }
}

pub fn text(contents: &Addendum) -> String {
    let Addendum { addendum, certificate_serial, tenant, .. } = contents;
    let title =
        format!("Addendum {addendum} to certificate no. {certificate_serial}, of tenant {tenant}");
    [title, printable::addendum(contents)].map(|line| output::plain(&line)).join("\n")
}
