//! `keyfall pki attest`: keeping the CA's list of true certificates and former voters beside `ca.pem`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use keyfall_admin::bodies::AuditEntries;
use keyfall_evidence::attestation::{Attestation, Verdict};
use keyfall_evidence::certificate::{Verified, verify};
use keyfall_evidence::receipt::{self, EXPORT_ACTION, Receipt};
use keyfall_evidence::saved::{self, attestation_beside, load_attestation, load_attestation_for};
use keyfall_net::pki::{Authority, Trust};
use keyfall_proto::operator::{CertificateSummary, NodeInfo, NodeState};
use keyfall_proto::view::NodeKind;
use keyfall_types::{NodeId, Timestamp};
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{ClusterDir, DirArg};
use crate::client::{Api, escaped};
use crate::operate::{Session, certificate};
use crate::output;

const RETIRED_PREFIX: &str = "ca-until-";
const FETCHES_AT_ONCE: usize = 16;
/// A key node may not have heard yet that a voter has left, and have that one sign.
const FETCH_TRIES: u32 = 5;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Attest {
    #[command(flatten)]
    at: DirArg,
    /// A saved certificate, addendum or receipt that you know to be true, and that the cluster no longer has in this form
    #[arg(long, value_name = "FILE")]
    also: Vec<PathBuf>,
}

/// The key nodes that have left, as the folder's attestation has them.
pub(super) fn former_key_nodes(cluster: &ClusterDir) -> Result<BTreeSet<NodeId>> {
    let ca = cluster.trust_path();
    Ok(load_attestation_for(&ca, None, &Trust::load(&ca)?)?.unwrap_or_default().former_key_nodes())
}

fn save(attestation: &Attestation, authority: &Authority, path: &Path) -> Result<()> {
    keyfall_disk::replace(path, attestation.to_signed_json(authority).as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

pub async fn run(args: &Attest, session: &Session) -> Result<()> {
    let cluster = ClusterDir::open_to_change(&args.at.dir)?;
    let attestation = attest(&cluster, &args.also, session).await?;
    let (path, certificates) =
        (attestation_beside(&cluster.trust_path()), attestation.certificate_count());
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

/// Call this once an order has made a key node leave. The order stands whatever happens here.
pub async fn attest_departure(session: &Session) {
    let attested = async {
        let folder = session.cluster_folder();
        let folder = folder.context("the admin config is not in the cluster's folder")?;
        let cluster = ClusterDir::open_to_change(&folder)?;
        attest(&cluster, &[], session).await.map(|_| attestation_beside(&cluster.trust_path()))
    };
    match attested.await {
        Ok(path) => eprintln!(
            "A former key node's identity can still sign. {} now says who has left: give it to \
             whoever verifies evidence. The admin configs in that folder no longer name the node.",
            path.display()
        ),
        Err(why) => eprintln!(
            "A FORMER KEY NODE'S IDENTITY CAN STILL SIGN EVIDENCE. Run `keyfall pki attest --dir D` \
             with the cluster's folder. That was not done now, since {why:#}"
        ),
    }
    eprintln!(
        "Have every operator remove its address from `endpoints` in their admin config. Until then \
         its host can collect their tokens while no other key node answers them."
    );
}

/// Where the CAs in `ca.pem` go before all but the newest are dropped.
pub(super) fn new_retired_path(cluster: &ClusterDir) -> Result<PathBuf> {
    let (taken, now) = (retired_paths(cluster)?, Timestamp::now().0 / 1000);
    let path = |second| cluster.path().join(format!("{RETIRED_PREFIX}{second}.pem"));
    Ok((now..=u64::MAX).map(path).find(|path| !taken.contains(path)).expect("few are taken"))
}

pub(super) fn retired_paths(cluster: &ClusterDir) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for file in std::fs::read_dir(cluster.path())? {
        let file = file?;
        let is_retired = file.file_name().to_string_lossy().starts_with(RETIRED_PREFIX)
            && file.path().extension().is_some_and(|it| it == "pem");
        paths.extend(is_retired.then(|| file.path()));
    }
    Ok(paths)
}

/// Beside `ca.pem`, and beside each retired file of CAs, which must trust the signer for that.
fn publish(attestation: &Attestation, authority: &Authority, cluster: &ClusterDir) -> Result<()> {
    save(attestation, authority, &attestation_beside(&cluster.trust_path()))?;
    for retired in retired_paths(cluster)? {
        let (mut trust, signer) = (Trust::load(&retired)?, authority.trust().to_pem());
        if !trust.to_pem().contains(&signer) {
            trust = Trust::from_pem(&(trust.to_pem() + &signer))?;
            trust.save(&retired)?;
        }
        let (path, mut merged) = (attestation_beside(&retired), attestation.clone());
        merged.merge(load_attestation(&path, &trust)?.unwrap_or_default());
        save(&merged, authority, &path)?;
    }
    Ok(())
}

/// Call this once the old CAs are retired, and before `ca.pem` loses them.
pub(super) fn carry_over(cluster: &ClusterDir, newest: &Authority) -> Result<()> {
    let (path, trust) =
        (attestation_beside(&cluster.trust_path()), Trust::load(&cluster.trust_path())?);
    load_attestation(&path, &trust)?
        .map_or(Ok(()), |attestation| publish(&attestation, newest, cluster))
}

/// Every CA that the cluster has had.
fn trust_of_all_times(cluster: &ClusterDir) -> Result<Trust> {
    let mut bundle = Trust::load(&cluster.trust_path())?.to_pem();
    for retired in retired_paths(cluster)? {
        bundle += &Trust::load(&retired)?.to_pem();
    }
    Ok(Trust::from_pem(&bundle)?)
}

/// Only adds to the earlier attestation, since control drops old certificates, and a restore forgets.
async fn attest(cluster: &ClusterDir, also: &[PathBuf], session: &Session) -> Result<Attestation> {
    let (authority, trust) = (cluster.newest_authority()?, Trust::load(&cluster.trust_path())?);
    let mut attestation =
        load_attestation(&attestation_beside(&cluster.trust_path()), &trust)?.unwrap_or_default();
    for file in also {
        add_saved(&mut attestation, file, &trust_of_all_times(cluster)?)?;
    }
    attestation.attested_at = Timestamp::now();
    let (api, _) = cluster.api(session).await?;
    let nodes: Vec<NodeInfo> = api.get("/nodes").await?;
    let former = |kind| {
        let left = nodes.iter().filter(|it| it.kind == kind && it.state == NodeState::Evicted);
        BTreeSet::from_iter(left.map(|node| node.id))
    };
    // What they signed may be worded differently from what is listed under the same serial.
    let has_news = !former(NodeKind::KeyVoter).is_subset(&attestation.former_voters);
    attestation.former_voters.extend(former(NodeKind::KeyVoter));
    for node in &attestation.former_voters | &former(NodeKind::KeyLearner) {
        attestation.void_receipts_of(node);
    }
    // They are named in any case. That can refuse a true certificate, but never passes a false one.
    publish(&attestation, &authority, cluster)?;
    cluster.drop_former_endpoints()?;
    let (api, _) = cluster.api(session).await?;

    let added = add_certificates(&mut attestation, has_news, &api, &trust).await;
    let exports = add_exports(&mut attestation, &api).await;
    publish(&attestation, &authority, cluster)?;
    added.context("the attestation names the former voters, but lacks some certificates")?;
    exports.context(
        "the attestation has the former voters and the certificates, but lacks some exports, so \
         `keyfall evidence verify` may refuse a true folder",
    )?;
    Ok(attestation)
}

fn add_saved(attestation: &mut Attestation, file: &Path, trust: &Trust) -> Result<()> {
    let json =
        keyfall_disk::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
    if let Ok(receipt) = serde_json::from_str::<Receipt>(&json) {
        receipt
            .verify(trust)
            .with_context(|| format!("{} is NOT a valid receipt", file.display()))?;
        attestation.add_export(&receipt.export.sha256);
    } else {
        attestation.add(&saved::check_signatures(file, trust)?);
    }
    Ok(())
}

/// Control records each export before its receipt is signed, and takes no entry from a former key node.
async fn add_exports(attestation: &mut Attestation, api: &Api) -> Result<()> {
    let mut next = Some(String::new());
    while let Some(cursor) = next {
        let query = format!("orders=true&text={EXPORT_ACTION}&cursor={}", escaped(&cursor));
        let page: AuditEntries = api.get(&format!("/audit/newest?{query}")).await?;
        page.entries.iter().flat_map(receipt::exports_in).for_each(|it| attestation.add_export(it));
        next = page.next;
    }
    Ok(())
}

async fn add_certificates(
    attestation: &mut Attestation,
    repeats_known: bool,
    api: &Api,
    trust: &Trust,
) -> Result<()> {
    let mut wanted: Vec<CertificateSummary> = api.get("/certificates").await?;
    wanted.retain(|summary| {
        repeats_known || summary.disks_accounted_for > 0 || !attestation.has_serial(summary.serial)
    });
    let before = &attestation.clone();
    let fetches = stream::iter(&wanted).map(|summary| fetch(api, summary, before, trust));
    let mut fetches = fetches.buffer_unordered(FETCHES_AT_ONCE);
    while let Some(documents) = fetches.next().await {
        documents?.iter().for_each(|document| attestation.add(document));
    }
    Ok(())
}

/// A certificate and its addenda.
///
/// The CA vouches only for what enough of the present voters have signed, and not for one key node's word.
async fn fetch(
    api: &Api,
    summary: &CertificateSummary,
    attestation: &Attestation,
    trust: &Trust,
) -> Result<Vec<Verified>> {
    let mut tries = 1;
    loop {
        let mut signed = certificate::addenda::fetch(api, summary).await?;
        signed.push(certificate::fetch(api, &summary.tenant, Some(summary.serial)).await?);
        // The signatures of thousands of certificates would otherwise all be checked on one core.
        let trust = trust.clone();
        let check = move || signed.iter().map(|it| verify(&it.to_string(), &trust)).collect();
        let verified: Result<Vec<_>, _> = spawn_blocking(check).await?;
        let verified = verified?;
        let former = verified.iter().find_map(|document| match attestation.judge(document) {
            Verdict::SignedByFormerVoters(former) => Some(former),
            _ => None,
        });
        let Some(former) = former else { return Ok(verified) };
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
