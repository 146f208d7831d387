//! Checking a folder from `keyfall evidence export`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use keyfall_net::pki::Trust;
use keyfall_proto::certificate::{Certificate, OutstandingDisk};
use keyfall_proto::operator::{Addendum, DiskOutcome};
use keyfall_types::NodeId;
use serde::Deserialize;

use crate::attestation::{Attestation, ReceiptVerdict};
use crate::certificate::Verified;
use crate::receipt::{Export, Receipt};
use crate::{exposure, list, saved};

/// This file has the hash of every other file but the receipt, in the form that `sha256sum` writes.
pub const SUMS: &str = "SHA256SUMS";
pub const RECEIPT: &str = "receipt.json";
/// This file says what the folder lacks, with one sentence on each line.
pub const CAVEATS: &str = "caveats.txt";

pub fn certificate_name(serial: u64) -> String {
    format!("certificate-{serial}.json")
}

pub fn list_name(serial: u64) -> String {
    format!("exposure-{serial}.jsonl")
}

/// What a valid folder has.
pub struct Folder {
    pub export: Export,
    /// The key node that signed the receipt.
    pub signer: NodeId,
    pub files: usize,
    pub certificates: usize,
    pub addenda: usize,
    /// How many lists were found, and match their certificates.
    pub exposure_lists: usize,
    /// The certificates and addenda that no attestation lists.
    pub unattested: Vec<String>,
    /// What the folder does not cover, as its export noted and as this check has found.
    pub caveats: Vec<String>,
}

/// Fails at the first check that does not hold. The [crate's comment](crate) lists them.
pub fn verify(dir: &Path, trust: &Trust, attestation: Option<&Attestation>) -> Result<Folder> {
    let (export, signer, verdict) = check_receipt(dir, trust, attestation)?;
    let files = check_sums(dir, &export)?;
    let mut unattested = Vec::new();
    let mut check_signed = |name: &str| {
        let path = dir.join(name);
        let verified = saved::check_signatures(&path, trust)?;
        let is_listed = attestation.map(|it| saved::check_attested(&path, &verified, it));
        if is_listed.transpose()? != Some(true) {
            unattested.push(name.to_owned());
        }
        anyhow::Ok(verified)
    };
    let json_files = |prefix: &'static str| {
        let is_json = |name: &&String| Path::new(name).extension().is_some_and(|it| it == "json");
        files.iter().filter(move |name| name.contains(prefix)).filter(is_json)
    };
    let mut addenda = Vec::new();
    for name in json_files("/addendum-") {
        let contents = check_signed(name)?.contents;
        addenda.push((name, Addendum::deserialize(contents).with_context(|| name.clone())?));
    }
    let (mut exposure_lists, mut found, mut digests) = (0, Vec::new(), BTreeSet::new());
    for name in json_files("/certificate-") {
        let Verified { contents, digest, .. } = check_signed(name)?;
        let certificate = Certificate::deserialize(contents).with_context(|| name.clone())?;
        let own = addenda.iter().map(|(_, it)| it).filter(|it| it.certificate_digest == digest);
        let disks = certificate.disks_outstanding.iter();
        found.extend(disks.filter_map(|disk| caveat_of_disk(name, disk, own.clone())));
        digests.insert(digest);
        match check_list(&dir.join(name), certificate)? {
            List::Matching => exposure_lists += 1,
            List::Absent => found.push(format!("The list of {name} is not in the folder.")),
            List::Unhashed => {}
        }
    }
    for (name, addendum) in &addenda {
        ensure!(digests.contains(&addendum.certificate_digest), "{name} is of no certificate here");
    }
    found.extend((verdict == Some(ReceiptVerdict::Unknown)).then(|| {
        format!(
            "{RECEIPT} is NOT ATTESTED: its signer has left, and the attestation is from a release \
             that lists no exports. Get a new one from `keyfall pki attest`."
        )
    }));
    Ok(Folder {
        export,
        signer,
        files: files.len(),
        certificates: json_files("/certificate-").count(),
        addenda: addenda.len(),
        exposure_lists,
        unattested,
        caveats: read(dir, CAVEATS)?.lines().map(String::from).chain(found).collect(),
    })
}

fn read(dir: &Path, name: &str) -> Result<String> {
    keyfall_disk::read_text(&dir.join(name)).with_context(|| format!("cannot read {name}"))
}

/// Returns what the receipt says, who signed it, and what the attestation says of that signature.
fn check_receipt(
    dir: &Path,
    trust: &Trust,
    attestation: Option<&Attestation>,
) -> Result<(Export, NodeId, Option<ReceiptVerdict>)> {
    let text = read(dir, RECEIPT)?;
    let receipt: Receipt =
        serde_json::from_str(&text).with_context(|| format!("{RECEIPT} was changed"))?;
    // No hash covers this file, so it must have exactly the bytes that the export wrote.
    ensure!(serde_json::to_string_pretty(&receipt)? == text, "{RECEIPT} was changed");
    let signer =
        receipt.verify(trust).map_err(|cause| anyhow!("{RECEIPT}: {cause}; check --ca"))?;
    let verdict = attestation.map(|it| it.judge_receipt(signer, &receipt.export));
    if let Some(attestation) = attestation.filter(|_| verdict == Some(ReceiptVerdict::Void)) {
        bail!(
            "{RECEIPT} is signed by a key node that has left (id {signer}), and the CA's attestation \
             of {} does not list this export. If it is true, export it again, or have the receipt \
             listed with `keyfall pki attest --also`",
            attestation.attested_at
        );
    }
    Ok((receipt.export, signer, verdict))
}

/// Returns the names of the folder's files, if they are just those that the receipt covers.
fn check_sums(dir: &Path, export: &Export) -> Result<Vec<String>> {
    let (signed, found) = (read(dir, SUMS)?, sums_of(dir)?);
    ensure!(sha256(signed.as_bytes())? == export.sha256, "{SUMS} was changed");
    let [signed, found] = [&signed, &found]
        .map(|text| BTreeSet::from_iter(text.lines().filter_map(|it| it.split_once("  "))));
    let differing = BTreeSet::from_iter(signed.symmetric_difference(&found).map(|(_, name)| name));
    ensure!(
        differing.is_empty(),
        "these files were changed, removed or added: {}",
        list(differing)
    );
    Ok(signed.iter().map(|(_, name)| (*name).to_owned()).collect())
}

/// An outstanding disk gets a caveat if its certificate has no addendum for it, or one that says it was stolen.
fn caveat_of_disk<'a>(
    name: &str,
    disk: &OutstandingDisk,
    addenda: impl Iterator<Item = &'a Addendum>,
) -> Option<String> {
    let OutstandingDisk { node, reason, .. } = disk;
    let mut own = addenda.filter(|addendum| addendum.disk == *disk).peekable();
    if own.peek().is_none() {
        return Some(format!("{name} has no addendum for a disk of {node}: {reason}."));
    }
    let was_stolen = own.any(|it| matches!(it.outcome, DiskOutcome::Stolen(_)));
    was_stolen.then(|| format!("{name} lists a disk of {node} that was STOLEN."))
}

enum List {
    Matching,
    Absent,
    /// The certificate has no hashes of a list, since its job was routine or ended before format 5.
    Unhashed,
}

/// Checks the list beside the certificate that was read from `path`.
fn check_list(path: &Path, certificate: Certificate) -> Result<List> {
    let serial = certificate.serial;
    ensure!(
        path.ends_with(certificate_name(serial)),
        "{} holds certificate {serial}",
        path.display()
    );
    let Some(parts) = certificate.exposure_list else { return Ok(List::Unhashed) };
    let list = path.with_file_name(list_name(serial));
    if !list.try_exists()? {
        return Ok(List::Absent);
    }
    exposure::check_file(&list, parts).with_context(|| list.display().to_string())?;
    Ok(List::Matching)
}

pub fn sha256(mut source: impl Read) -> Result<String> {
    let (mut hash, mut buffer) = (digest::Context::new(&SHA256), vec![0; 1 << 16]);
    loop {
        match source.read(&mut buffer)? {
            0 => return Ok(hex::encode(hash.finish())),
            count => hash.update(&buffer[..count]),
        }
    }
}

/// What [`SUMS`] should hold.
pub fn sums_of(dir: &Path) -> Result<String> {
    let mut lines = Vec::new();
    for entry in walkdir::WalkDir::new(dir).min_depth(1).sort_by_file_name() {
        let entry = entry?;
        let name = entry.path().strip_prefix(dir)?.to_string_lossy().escape_debug().to_string();
        if !entry.file_type().is_dir() && ![SUMS, RECEIPT].contains(&&*name) {
            ensure!(entry.file_type().is_file(), "{name} is no plain file");
            lines.push(format!("{}  {name}\n", sha256(File::open(entry.path())?)?));
        }
    }
    Ok(lines.concat())
}
