//! Checking a saved certificate or addendum against the CA and its attestation.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use keyfall_net::pki::Trust;

use crate::attestation::{Attestation, Verdict};
use crate::certificate::{self, Verified};
use crate::list;

/// Fails unless enough voters under the CA have signed the file as it is.
pub fn check_signatures(file: &Path, trust: &Trust) -> Result<Verified> {
    let json =
        keyfall_disk::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
    certificate::verify(&json, trust).map_err(|cause| {
        anyhow!(
            "{} is NOT a valid certificate: {cause}. Check --ca, and use the file just as `keyfall \
             certificate show --json` printed it",
            file.display()
        )
    })
}

/// Whether the attestation lists what `file` holds. Fails if former voters may have made that up.
pub fn check_attested(file: &Path, verified: &Verified, attestation: &Attestation) -> Result<bool> {
    match attestation.judge(verified) {
        Verdict::SignedByFormerVoters(former) => bail!(
            "{} is NOT a valid certificate: it rests on the signatures of voters that have left (ids {}), \
             and the CA's attestation of {} does not list it. If it is true, get it again with `keyfall \
             certificate show`, or have it listed with `keyfall pki attest --also`",
            file.display(),
            list(former),
            attestation.attested_at
        ),
        verdict => Ok(verdict == Verdict::Listed),
    }
}

/// The attestation that goes with a file of CAs: `ca.attestation.json` for `ca.pem`.
pub fn attestation_beside(ca: &Path) -> PathBuf {
    ca.with_extension("attestation.json")
}

/// Fails unless the CA has signed it. Returns `None` if there is no such file.
pub fn load_attestation(path: &Path, trust: &Trust) -> Result<Option<Attestation>> {
    let json = match keyfall_disk::read_text(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let attestation = Attestation::from_signed_json(&json, trust).with_context(|| {
        format!("cannot use {}; copy it and the CA's file again from the cluster's folder, or its backup", path.display())
    })?;
    Ok(Some(attestation))
}

/// Loads the file that the user has `named`, which must exist, or else the one beside `ca`, if any.
pub fn load_attestation_for(
    ca: &Path,
    named: Option<&Path>,
    trust: &Trust,
) -> Result<Option<Attestation>> {
    let Some(path) = named else { return load_attestation(&attestation_beside(ca), trust) };
    load_attestation(path, trust)?
        .with_context(|| format!("there is no file {}", path.display()))
        .map(Some)
}
