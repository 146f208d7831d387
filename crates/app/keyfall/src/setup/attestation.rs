//! `keyfall pki attest`: keeping the CA's list of true certificates and former voters beside `ca.pem`.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use keyfall_audit::attestation::{Attestation, Verdict};
use keyfall_audit::certificate::{Verified, verify};
use keyfall_net::pki::{Authority, Trust};
use keyfall_proto::operator::{CertificateSummary, NodeInfo, NodeState};
use keyfall_proto::view::NodeKind;
use keyfall_types::Timestamp;
use serde_json::json;
use tokio::time::sleep;

use super::{ClusterDir, DirArg};
use crate::client::Api;
use crate::operate::{Session, certificate};
use crate::output;

const FETCHES_AT_ONCE: usize = 8;
/// A key node may not have heard yet that a voter has left, and have that one sign.
const FETCH_TRIES: u32 = 5;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Attest {
    #[command(flatten)]
    at: DirArg,
    /// A saved certificate that you know to be true, and that the cluster no longer has in this form
    #[arg(long, value_name = "FILE")]
    also: Vec<PathBuf>,
}

/// The attestation that goes with a file of CAs: `ca.attestation.json` for `ca.pem`.
pub fn path_beside(ca: &Path) -> PathBuf {
    ca.with_extension("attestation.json")
}

/// `None` if there is no such file.
pub fn load(path: &Path, trust: &Trust) -> Result<Option<Attestation>> {
    let json = match keyfall_disk::read_text(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let attestation = Attestation::from_signed_json(&json, trust).with_context(|| {
        format!("cannot use {}; copy it and the CA's file again from the cluster's folder, or its backup", path.display())
    })?;
    Ok(Some(attestation))
}

fn save(attestation: &Attestation, authority: &Authority, path: &Path) -> Result<()> {
    keyfall_disk::replace(path, attestation.to_signed_json(authority).as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

pub async fn run(args: &Attest, session: &Session) -> Result<()> {
    let cluster = ClusterDir::open_to_change(&args.at.dir)?;
    let attestation = attest(&cluster, &args.also, session).await?;
    let (path, certificates) =
        (path_beside(&cluster.trust_path()), attestation.certificate_count());
    let former = &attestation.former_voters;
    let report = json!({ "file": path, "certificates": certificates, "former_voters": former });
    session.out.report(&report, || {
        format!(
            "Wrote {}, with {certificates} certificate(s) and {} former voter(s). Hand it out with ca.pem.",
            path.display(),
            former.len()
        )
    })
}

/// Call this once an order has made a voter leave. The order stands whatever happens here.
pub async fn attest_departure(session: &Session) {
    let attested = async {
        let folder = session.cluster_folder();
        let folder = folder.context("the admin config is not in the cluster's folder")?;
        let cluster = ClusterDir::open_to_change(&folder)?;
        attest(&cluster, &[], session).await.map(|_| path_beside(&cluster.trust_path()))
    };
    match attested.await {
        Ok(path) => eprintln!(
            "A former voter's identity can still sign. {} now says who has left: give it to whoever \
             verifies certificates.",
            path.display()
        ),
        Err(why) => eprintln!(
            "A FORMER VOTER'S IDENTITY CAN STILL SIGN CERTIFICATES. Run `keyfall pki attest --dir D` \
             with the cluster's folder. That was not done now, since {why:#}"
        ),
    }
}

/// Call this before `ca.pem` loses its old CAs, which go to `retired`. Both files keep an attestation.
pub(super) fn carry_over(cluster: &ClusterDir, newest: &Authority, retired: &Path) -> Result<()> {
    let (path, trust) = (path_beside(&cluster.trust_path()), Trust::load(&cluster.trust_path())?);
    let Some(attestation) = load(&path, &trust)? else { return Ok(()) };
    save(&attestation, newest, &path_beside(retired))?;
    save(&attestation, newest, &path)
}

/// Only adds to the earlier attestation, since control drops old certificates, and a restore forgets.
async fn attest(cluster: &ClusterDir, also: &[PathBuf], session: &Session) -> Result<Attestation> {
    let (authority, trust) = (cluster.newest_authority()?, Trust::load(&cluster.trust_path())?);
    let path = path_beside(&cluster.trust_path());
    let mut attestation = load(&path, &trust)?.unwrap_or_default();
    for file in also {
        attestation.add(&certificate::check_signatures(file, &trust)?);
    }
    attestation.attested_at = Timestamp::now();
    let (api, _) = cluster.api(session).await?;
    let nodes: Vec<NodeInfo> = api.get("/nodes").await?;
    let has_left =
        |node: &&NodeInfo| node.kind == NodeKind::KeyVoter && node.state == NodeState::Evicted;
    let former: BTreeSet<_> = nodes.iter().filter(has_left).map(|node| node.id).collect();
    // What they signed may be worded differently from what is listed under the same serial.
    let has_news = !former.is_subset(&attestation.former_voters);
    attestation.former_voters.extend(former);

    let added = add_certificates(&mut attestation, has_news, &api, &trust).await;
    // The former voters are named in any case. That can refuse a true certificate, but never passes a false one.
    save(&attestation, &authority, &path)?;
    added.context("the attestation names the former voters, but lacks some certificates")?;
    Ok(attestation)
}

async fn add_certificates(
    attestation: &mut Attestation,
    repeats_known: bool,
    api: &Api,
    trust: &Trust,
) -> Result<()> {
    let mut wanted: Vec<CertificateSummary> = api.get("/certificates").await?;
    wanted.retain(|summary| repeats_known || !attestation.has_serial(summary.serial));
    let before = &attestation.clone();
    let fetches = stream::iter(&wanted).map(|summary| fetch(api, summary, before, trust));
    let mut fetches = fetches.buffer_unordered(FETCHES_AT_ONCE);
    while let Some(certificate) = fetches.next().await {
        attestation.add(&certificate?);
    }
    Ok(())
}

/// The CA vouches only for what enough of the present voters have signed, and not for one key node's word.
async fn fetch(
    api: &Api,
    summary: &CertificateSummary,
    attestation: &Attestation,
    trust: &Trust,
) -> Result<Verified> {
    let mut tries = 1;
    loop {
        let signed = certificate::fetch(api, &summary.tenant, Some(summary.serial)).await?;
        let verified = verify(&signed.to_string(), trust)?;
        let Verdict::SignedByFormerVoters(former) = attestation.judge(&verified) else {
            return Ok(verified);
        };
        ensure!(
            tries < FETCH_TRIES,
            "certificate {} was signed by the former voters with ids {}; if a restore has brought \
             them back, evict them again",
            summary.serial,
            output::list(former)
        );
        tries += 1;
        sleep(RETRY_PAUSE).await;
    }
}
