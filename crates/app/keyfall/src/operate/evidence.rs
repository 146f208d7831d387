//! `keyfall evidence`: saving all that an incident's report needs in one folder. `keyfall-evidence` checks it.

mod lists;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use keyfall_admin::bodies::{AuditEntries, ErrorCode, NewReceipt};
use keyfall_admin::printable;
use keyfall_evidence::attestation::Attestation;
use keyfall_evidence::export::{self, CAVEATS, Folder, RECEIPT, SUMS, sha256, sums_of};
use keyfall_evidence::receipt::Receipt;
use keyfall_evidence::saved;
use keyfall_net::pki::Trust;
use keyfall_proto::audit::ChainHead;
use keyfall_proto::certificate::Certificate;
use keyfall_proto::operator::{CertificateSummary, KeyInfo};
use keyfall_proto::view::KeyState;
use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::access_log::{self, Line};
use super::{Session, audit, certificate, keys, parse_past_time, status, tenant_name};
use crate::client::{Api, Refused, escaped};
use crate::output::{self, Output};

/// Even a small tenant's export is a dozen requests in a row, so several tenants are exported at once.
const TENANTS_AT_ONCE: usize = 8;
const RESTORED: &str = "The key nodes have been restored to an earlier state. Audit entries, \
                        certificates and addenda from between that state and the restore may be missing.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save tenants' certificates, addenda, exposure lists, audit entries and access logs
    Export {
        #[arg(value_name = "TENANT", value_parser = tenant_name(), required = true)]
        tenants: Vec<String>,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Leave out the access log and earlier jobs' lists from before this RFC 3339 time, or this long ago
        #[arg(long, value_name = "TIME", value_parser = parse_past_time)]
        since: Option<Timestamp>,
    },
    /// Check, offline, that no file of such a folder was changed, and each list against its certificate
    Verify {
        dir: PathBuf,
        /// The cluster's ca.pem
        #[arg(long, value_name = "FILE")]
        ca: PathBuf,
        /// From `pki attest`. Default: ca.attestation.json beside ca.pem, if it is there
        #[arg(long, value_name = "FILE")]
        attestation: Option<PathBuf>,
    },
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    match command {
        Command::Export { tenants, out, since } => export(session, tenants, &out, since).await,
        Command::Verify { dir, ca, attestation } => {
            let trust = Trust::load(&ca)?;
            let attestation = saved::load_attestation_for(&ca, attestation.as_deref(), &trust)?;
            let folder = export::verify(&dir, &trust, attestation.as_ref())
                .with_context(|| format!("{} is NOT valid evidence", dir.display()))?;
            report(&folder, attestation.as_ref(), session.out)
        }
    }
}

async fn export(
    session: &Session,
    tenants: Vec<String>,
    dir: &Path,
    since: Option<Timestamp>,
) -> Result<()> {
    let (api, tenants) = (session.api()?, Vec::from_iter(BTreeSet::from_iter(tenants)));
    // A mistyped name must leave no folder behind.
    for_each(&api, &tenants, async |api, _, tenant| status::of(api, tenant).await.map(drop))
        .await?;
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    ensure!(
        fs::read_dir(dir)?.next().is_none(),
        "{} is not empty; name a new folder",
        dir.display()
    );
    let mut caveats =
        Vec::from_iter(since.map(|time| format!("The access log before {time} is left out.")));
    let save = async |api: &Api, number: usize, tenant: &str| {
        let is_plain =
            tenant.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-');
        let folder =
            dir.join(if is_plain { tenant.into() } else { format!("tenant_{}", number + 1) });
        let lacks = export_tenant(api, tenant, &folder, since).await?;
        Ok(Vec::from_iter(lacks.iter().map(|lack| format!("{tenant}: {lack}"))))
    };
    let lacks = (for_each(&api, &tenants, save).await)
        .with_context(|| format!("{} is incomplete; remove it, and try again", dir.display()))?;
    caveats.extend(lacks.concat());
    caveats.extend(super::incident::export(&api, dir).await?);
    if !api.get::<Vec<ChainHead>>("/audit/archived").await?.is_empty() {
        caveats.push("Audit entries that were archived are left out.".into());
    }
    fs::write(
        dir.join(CAVEATS),
        caveats.iter().fold(String::new(), |all, line| all + line + "\n"),
    )?;
    let sums = sums_of(dir)?;
    let asked = NewReceipt { tenants, sha256: sha256(sums.as_bytes())? };
    let receipt: Receipt = api.post("/evidence/receipts", &asked).await?;
    keyfall_disk::replace(&dir.join(SUMS), sums.as_bytes())?;
    keyfall_disk::replace(&dir.join(RECEIPT), &serde_json::to_vec_pretty(&receipt)?)?;
    rustix::fs::syncfs(File::open(dir)?)?;
    let files = sums.lines().count();
    session.out.report(&json!({ "dir": dir, "files": files, "caveats": caveats }), || {
        let saved = format!("Saved {files} files in {}.", dir.display());
        Vec::from_iter([&saved].into_iter().chain(&caveats).map(|line| output::plain(line)))
            .join("\n")
    })
}

/// `work` gets each tenant with its number, several at once. The results are in the tenants' order.
async fn for_each<T>(
    api: &Api,
    tenants: &[String],
    work: impl AsyncFn(&Api, usize, &str) -> Result<T>,
) -> Result<Vec<T>> {
    let next = Cell::new(0);
    let take_turns = async |stream| {
        let (api, mut results) = (api.for_stream(stream), Vec::new());
        while let Some(tenant) = tenants.get(next.get()) {
            let number = next.replace(next.get() + 1);
            results.push((number, work(&api, number, tenant).await?));
        }
        anyhow::Ok(results)
    };
    let results = try_join_all((0..TENANTS_AT_ONCE).map(take_turns)).await?;
    Ok(BTreeMap::from_iter(results.into_iter().flatten()).into_values().collect())
}

/// Returns what the tenant's folder lacks.
async fn export_tenant(
    api: &Api,
    tenant: &str,
    folder: &Path,
    since: Option<Timestamp>,
) -> Result<Vec<String>> {
    fs::create_dir(folder)?;
    let (mut lacks, status) = (Vec::new(), status::of(api, tenant).await?);
    let has_open_job = !status.revoked_versions.is_empty();
    lacks.extend(has_open_job.then(|| "A job is still open.".into()));
    let keys = keys(api, tenant).await?;
    let versions = json!({ "tenant": tenant, "keys": keys });
    fs::write(folder.join("keys.json"), serde_json::to_vec_pretty(&versions)?)?;
    let issued: Vec<CertificateSummary> =
        api.get(&format!("/certificates?tenant={}", escaped(tenant))).await?;
    lacks.extend(missing_certificates(&keys, &issued));
    let mut certificates = Vec::new();
    for summary @ CertificateSummary { serial, .. } in &issued {
        let signed = certificate::fetch(api, tenant, Some(*serial)).await?;
        fs::write(
            folder.join(export::certificate_name(*serial)),
            serde_json::to_vec_pretty(&signed)?,
        )?;
        let addenda = certificate::addenda::fetch(api, summary).await?;
        for (number, addendum) in (1..).zip(&addenda) {
            fs::write(
                folder.join(format!("addendum-{serial}-{number}.json")),
                serde_json::to_vec_pretty(addendum)?,
            )?;
        }
        fs::write(
            folder.join(format!("certificate-{serial}.html")),
            printable::html(&signed, &addenda)?,
        )?;
        certificates.push(Certificate::deserialize(signed)?);
    }
    lacks.extend(certificates.iter().flat_map(printable::unsigned_notes));
    lacks.extend(lists::export(api, tenant, &certificates, has_open_job, folder, since).await?);

    let mut lines = Lines::create(&folder.join("audit.jsonl"))?;
    let mut gap = None;
    let add = |entry| {
        gap = audit::gap_in(&entry).or(gap.take());
        lines.add(&entry)
    };
    audit::each_entry(api, Some(tenant), add).await?;
    lacks.extend(gap);
    lines.finish()?;
    let first: AuditEntries =
        api.get(&format!("/audit?limit=1&tenant={}", escaped(tenant))).await?;
    lacks.extend(first.was_restored.then(|| RESTORED.into()));

    let (mut lines, mut gaps) = (Lines::create(&folder.join("access-log.jsonl"))?, 0);
    let search = access_log::Args { tenant: Some(tenant.into()), since, ..Default::default() };
    let add = |line: Line<'_>| {
        gaps += u64::from(matches!(line, Line::Gap { .. }));
        lines.add(&line)
    };
    if !exists(access_log::each_line(api, &search, add).await)? {
        lacks.push("The access log was deleted with the tenant.".into());
    }
    lacks.extend(
        (gaps > 0).then(|| format!("The access log has {gaps} gap(s), each on a line of its own.")),
    );
    lines.finish().map(|()| lacks)
}

/// Names the destroyed versions that none of the `issued` certificates covers.
fn missing_certificates(keys: &[KeyInfo], issued: &[CertificateSummary]) -> Option<String> {
    let covered = BTreeSet::from_iter(issued.iter().flat_map(|summary| &summary.versions));
    let is_missing =
        |key: &&KeyInfo| key.state == KeyState::Destroyed && !covered.contains(&key.version);
    let missing = Vec::from_iter(keys.iter().filter(is_missing).map(|key| key.version.0));
    let runs = missing.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first} to {last}"),
        _ => run[0].to_string(),
    });
    (!missing.is_empty()).then(|| {
        format!(
            "The folder has no certificate for the destroyed key version(s) {}. Control drops its \
             oldest certificates and their lists, a restore loses the newest, and a new one takes a \
             moment.",
            Vec::from_iter(runs).join(", ")
        )
    })
}

/// False if the cluster answered that there is no such thing.
pub(super) fn exists(outcome: Result<()>) -> Result<bool> {
    let is_absent = |Refused(error): &Refused| error.code == ErrorCode::NotFound;
    match outcome {
        Err(error) if error.downcast_ref().is_some_and(is_absent) => Ok(false),
        other => other.map(|()| true),
    }
}

/// A file with one JSON value a line.
struct Lines(BufWriter<File>);

impl Lines {
    fn create(path: &Path) -> Result<Self> {
        Ok(Self(BufWriter::new(File::create_new(path)?)))
    }

    fn add(&mut self, line: &impl Serialize) -> Result<()> {
        serde_json::to_writer(&mut self.0, line)?;
        Ok(self.0.write_all(b"\n")?)
    }

    fn finish(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

fn report(folder: &Folder, attestation: Option<&Attestation>, out: Output) -> Result<()> {
    let Folder {
        export,
        signer,
        files,
        certificates,
        addenda,
        exposure_lists,
        unattested,
        caveats,
    } = folder;
    let attested_at = attestation.map(|it| it.attested_at);
    let report = json!({
        "valid": true, "export": export, "signer": signer, "files": files,
        "certificates": certificates, "addenda": addenda, "exposure_lists": exposure_lists,
        "caveats": caveats, "attestation_of": attested_at, "unattested": unattested,
    });
    out.report(&report, || {
        let valid = format!(
            "Valid: the {files} files are as {} exported them at {}, says the key node with id {signer}. \
             The {certificates} certificate(s) and {addenda} addenda have their voters' signatures; `keyfall certificate verify` says \
             whether each is attested. {exposure_lists} exposure list(s) match their certificates.",
            export.by, export.at
        );
        let signers = match (attested_at, unattested.first()) {
            (Some(at), None) => format!("The CA's attestation of {at} lists every certificate and addendum here."),
            (Some(at), Some(first)) => format!(
                "The CA's attestation of {at} does NOT list {} of the certificates and addenda, such as {first}. \
                 It cannot tell whether their signers have left since, so get a new one from `keyfall pki attest`.",
                unattested.len()
            ),
            (None, _) => "Without the file from `keyfall pki attest`, this cannot tell whether a signer had left the cluster.".into(),
        };
        Vec::from_iter([&valid, &signers].into_iter().chain(caveats).map(|line| output::plain(line))).join("\n")
    })
}
