//! `keyfall certificate`: the signed record of a destruction.

pub mod addenda;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keyfall_admin::printable;
use keyfall_evidence::saved::{self, check_attested, check_signatures};
use keyfall_net::pki::Trust;
use keyfall_proto::certificate::Certificate;
use keyfall_proto::operator::{Addendum, CertificateSummary};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Session, tenant_name};
use crate::client::{Api, escaped, tenant_path};
use crate::output::{self, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a tenant's newest certificate and its addenda. With --json, only the certificate, as it can be verified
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
    /// Attest that an outstanding disk is destroyed. The certificates that list it get a signed addendum
    DiskDestroyed(addenda::DestroyedArgs),
    /// Attest that an outstanding disk was stolen. For a whole node, see `keyfall incident open`
    DiskStolen(addenda::DestroyedArgs),
    /// Check a saved certificate or addendum, offline
    Verify {
        /// From `certificate show --json` or `evidence export`
        file: PathBuf,
        /// The cluster's ca.pem
        #[arg(long, value_name = "FILE")]
        ca: PathBuf,
        /// From `pki attest`. Default: ca.attestation.json beside ca.pem, if it is there
        #[arg(long, value_name = "FILE")]
        attestation: Option<PathBuf>,
    },
}

pub async fn fetch(api: &Api, tenant: &str, serial: Option<u64>) -> Result<Value> {
    let query = serial.map(|serial| format!("?serial={serial}")).unwrap_or_default();
    api.get(&tenant_path(tenant, &format!("/certificate{query}"))).await
}

pub fn report(signed: &Value, out: Output) -> Result<()> {
    let text = text(signed)?;
    if out.json {
        // The notes go to standard error, since the saved output must verify.
        for note in printable::unsigned_notes(&Certificate::deserialize(signed)?) {
            eprintln!("{note}");
        }
    }
    out.report(signed, || text)
}

pub fn text(contents: &Value) -> Result<String> {
    text_with(contents, &[])
}

fn text_with(contents: &Value, addenda: &[Value]) -> Result<String> {
    let lines =
        printable::lines(contents, addenda).context("this release cannot read that certificate")?;
    Ok(Vec::from_iter(lines.iter().map(|line| output::plain(line))).join("\n"))
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    match command {
        Command::Show { tenant, serial, html } => {
            let api = session.api()?;
            let signed = fetch(&api, &tenant, serial).await?;
            if out.json {
                return report(&signed, out);
            }
            let later = addenda::of_certificate(&api, &tenant, &signed).await?;
            output::print(if html {
                printable::html(&signed, &later)?
            } else {
                text_with(&signed, &later)?
            })
        }
        Command::DiskDestroyed(args) => addenda::attest(&session.api()?, args, false, out).await,
        Command::DiskStolen(args) => addenda::attest(&session.api()?, args, true, out).await,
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
                    c.disks_accounted_for.to_string(),
                    c.disks_stolen.to_string(),
                ]
            };
            let head = [
                "SERIAL",
                "TENANT",
                "VERSIONS",
                "DESTROYED",
                "DISKS OUTSTANDING",
                "WITH AN ADDENDUM",
                "STOLEN",
            ];
            out.report(&all, || output::table(head, all.iter().map(row)))
        }
        Command::Verify { file, ca, attestation } => verify(&file, &ca, attestation, out),
    }
}

fn verify(file: &Path, ca: &Path, named: Option<PathBuf>, out: Output) -> Result<()> {
    let trust = Trust::load(ca)?;
    let verified = check_signatures(file, &trust)?;
    let attestation = saved::load_attestation_for(ca, named.as_deref(), &trust)?;
    let attested_at = attestation.as_ref().map(|it| it.attested_at);
    let is_listed = attestation.map(|it| check_attested(file, &verified, &it)).transpose()?;
    let (attested, further) = match is_listed.zip(attested_at) {
        Some((true, at)) => ("Attested", format!("The CA's attestation of {at} lists it.")),
        Some((false, at)) => (
            "NOT ATTESTED",
            format!(
                "The CA's attestation of {at} does not list it. Enough of its signers were voters then, but \
                 this cannot tell who has their identities now. For proof, ask for a newer attestation."
            ),
        ),
        None => (
            "NOT ATTESTED",
            format!(
                "There is no {}, so this cannot tell whether they were still voters when they signed: former \
                 voters' identities can sign anything. For proof, ask for the file from `keyfall pki attest`.",
                saved::attestation_beside(ca).display()
            ),
        ),
    };
    let text = match Addendum::deserialize(&verified.contents) {
        Ok(addendum) => addenda::text(&addendum),
        Err(_) => text(&verified.contents)?,
    };
    let (signer, signers) = (verified.signer.node, &verified.signers);
    let by = match signers.len() {
        1 => format!(
            "ONE SIGNER only, the identity of the key node with id {}",
            output::list(signers)
        ),
        _ => format!("the identities of the key nodes with ids {}", output::list(signers)),
    };
    let certificate = Certificate::deserialize(&verified.contents).ok();
    let caveat = certificate.as_ref().and_then(Certificate::unsigned_caveat);
    let report = json!({
        "valid": true, "attested": is_listed == Some(true), "attestation_of": attested_at,
        "signer": signer, "signers": signers, "certificate": verified.contents, "unsigned_caveat": caveat,
        "swept_at_caveat": certificate.as_ref().and_then(printable::swept_at_caveat),
    });
    out.report(&report, || {
        format!(
            "Valid: signed by {by}, under a CA in {}. {attested}.\n{further}\n\n{text}",
            ca.display()
        )
    })
}
