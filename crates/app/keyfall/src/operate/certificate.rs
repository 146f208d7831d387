//! `keyfall certificate`: the signed record of a destruction.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use keyfall_admin::printable;
use keyfall_net::pki::Trust;
use keyfall_proto::certificate::Certificate;
use keyfall_proto::operator::CertificateSummary;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Session, tenant_name};
use crate::client::{Api, escaped, tenant_path};
use crate::output::{self, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a tenant's newest certificate. With --json, in the signed form that can be verified
    Show {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        /// An earlier one, from `certificate list`
        #[arg(long, value_name = "N")]
        serial: Option<u64>,
        /// As a page to print
        #[arg(long, conflicts_with = "json")]
        html: bool,
    },
    /// List certificates, newest first
    List { tenant: Option<String> },
    /// Check a saved certificate, offline
    Verify {
        /// From `certificate show --json`
        file: PathBuf,
        /// The cluster's ca.pem
        #[arg(long, value_name = "FILE")]
        ca: PathBuf,
    },
}

pub async fn fetch(api: &Api, tenant: &str, serial: Option<u64>) -> Result<Value> {
    let query = serial.map(|serial| format!("?serial={serial}")).unwrap_or_default();
    api.get(&tenant_path(tenant, &format!("/certificate{query}"))).await
}

pub fn report(signed: &Value, out: Output) -> Result<()> {
    let text = text(signed)?;
    out.report(signed, || text)
}

pub fn text(contents: &Value) -> Result<String> {
    let certificate =
        Certificate::deserialize(contents).context("this release cannot read that certificate")?;
    Ok(printable::lines(&certificate)
        .iter()
        .map(|line| output::plain(line))
        .collect::<Vec<_>>()
        .join("\n"))
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    match command {
        Command::Show { tenant, serial, html } => {
            let signed = fetch(&session.api()?, &tenant, serial).await?;
            if html { output::print(printable::html(&signed)?) } else { report(&signed, out) }
        }
        Command::List { tenant } => {
            let query =
                tenant.map(|tenant| format!("?tenant={}", escaped(&tenant))).unwrap_or_default();
            let all: Vec<CertificateSummary> =
                session.api()?.get(&format!("/certificates{query}")).await?;
            let row = |c: &CertificateSummary| {
                let (versions, disks) =
                    (output::list(&c.versions), c.disks_outstanding.to_string());
                [
                    c.serial.to_string(),
                    c.tenant.clone(),
                    versions,
                    c.destroyed_at.to_string(),
                    disks,
                ]
            };
            let head = ["SERIAL", "TENANT", "VERSIONS", "DESTROYED", "DISKS OUTSTANDING"];
            out.report(&all, || output::table(head, all.iter().map(row)))
        }
        Command::Verify { file, ca } => verify(&file, &ca, out),
    }
}

fn verify(file: &Path, ca: &Path, out: Output) -> Result<()> {
    let json =
        keyfall_disk::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
    let verified =
        keyfall_audit::certificate::verify(&json, &Trust::load(ca)?)
            .map_err(|cause| anyhow!("{} is NOT a valid certificate: {cause}. Check --ca, and use the file just as `keyfall certificate show --json` printed it", file.display()))?;
    let text = text(&verified.contents)?;
    let (signer, signers) = (verified.signer.node, &verified.signers);
    let by = match signers.len() {
        1 => format!("ONE SIGNER only, the key node with id {}", output::list(signers)),
        _ => format!("the voting key nodes with ids {}", output::list(signers)),
    };
    out.report(
        &json!({ "valid": true, "signer": signer, "signers": signers, "certificate": verified.contents }),
        || {
            format!(
                "Valid: signed by {by}, under a CA in {}.\n\n{text}",
                ca.display()
            )
        },
    )
}
