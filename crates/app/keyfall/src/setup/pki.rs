//! `keyfall pki`: renewing node certificates, and replacing the CA, while the cluster runs.
//!
//! Replacing the CA takes three steps. Each is safe only once every node has the one before, so
//! each asks the running nodes first.

use anyhow::{Result, ensure};
use futures::future::join_all;
use keyfall_admin::bodies::PkiStep;
use keyfall_net::pki::{Authority, IDENTITY_LIFE, Trust};
use keyfall_proto::operator::{IncidentReport, NodeInfo, NodeState};
use keyfall_proto::view::NodeKind;
use keyfall_types::Timestamp;
use serde::Serialize;

use super::{ClusterDir, DirArg, NodeEntry, attestation};
use crate::client::{Api, Https};
use crate::exit;
use crate::operate::{Session, incident};
use crate::output::{self, Output};

/// This file is in the cluster's folder from a drop of the old CA until control has recorded that step.
const DROP_UNRECORDED: &str = "ca.drop-unrecorded";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ask each node which CAs it trusts, and when its certificate expires
    Status(DirArg),
    /// Step 1 of replacing the CA: make a new one, trusted beside the old
    NewCa(DirArg),
    /// Give every node new keys and certificates (step 2 of replacing the CA)
    Renew(Step),
    /// Step 3 of replacing the CA: stop trusting the old one and all that it issued
    DropOldCa(Step),
    /// Make a new CA for S3 clients, after the theft of a storage node. The next `renew` uses it
    NewS3Ca(DirArg),
    /// Have the CA sign a list of the certificates of destruction so far, and of the voters that have left
    Attest(attestation::Attest),
}

#[derive(clap::Args)]
pub struct Step {
    #[command(flatten)]
    at: DirArg,
    /// Go on although some nodes do not answer, or are evicted. They stay out until they get their new files
    #[arg(long)]
    skip_down: bool,
}

#[derive(Serialize)]
struct TrustStatus {
    name: String,
    up: bool,
    /// Whether it trusts exactly the CAs in `ca.pem`.
    trust_is_current: bool,
    issued_by_newest_ca: bool,
    certificate_expires: Option<Timestamp>,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    let step = match command {
        Command::NewCa(_) => "new-ca",
        Command::Renew(_) | Command::Status(_) | Command::Attest(_) | Command::NewS3Ca(_) => {
            "renew"
        }
        Command::DropOldCa(_) => "drop-old-ca",
    };
    let (cluster, done) = match command {
        Command::Status(at) => return status(&ClusterDir::open(&at.dir)?, out).await,
        Command::Attest(args) => return attestation::run(&args, session).await,
        Command::NewS3Ca(at) => return new_s3_ca(&at, out),
        Command::NewCa(at) => {
            (new_ca(&at)?, "Made a new CA. Once every node has it: keyfall pki renew")
        }
        Command::Renew(step) => (
            renew(&step, session).await?,
            "Issued new certificates. A node uses its own once it has been brought its files",
        ),
        Command::DropOldCa(step) => (
            drop_old_ca(&step, session).await?,
            "Dropped the old CA from the files. A node trusts it until it has been brought its files",
        ),
    };
    let trust = Trust::load(&cluster.trust_path())?.fingerprint();
    let body = PkiStep { step: step.into(), trust };
    let record = async |api: &Api| {
        // A new CA counts for an incident once control has recorded it. The folder must know the stolen
        // nodes by then, since control may not answer during the renewal.
        if step == "new-ca" {
            cluster.note_stolen_nodes(&incident::list(api).await?)?;
        }
        api.post("/pki-steps", &body).await
    };
    let told = cluster.tell(session, record).await;
    if let Some(why) = told.unwrap_or_else(|refusal| Some(format!("{refusal:#}"))) {
        eprintln!("This step is NOT in the audit: {why}");
    } else if step != "renew" && cluster.path().join(DROP_UNRECORDED).try_exists()? {
        std::fs::remove_file(cluster.path().join(DROP_UNRECORDED))?;
    }
    let ca_expires = warn_of_expiry(&cluster)?;
    let nodes = cluster.inventory.nodes.len();
    out.report(&serde_json::json!({ "nodes": nodes, "ca_expires": ca_expires }), || done)?;
    let dir = output::quoted_path(cluster.path());
    eprintln!(
        "Now bring each node its files:\n  {}\nFor a dev cluster: keyfall dev reload --dir {dir}",
        cluster.delivery()
    );
    Ok(())
}

/// Returns when the CA that issues certificates expires.
fn warn_of_expiry(cluster: &ClusterDir) -> Result<Timestamp> {
    let expires = Timestamp::from(Authority::load(&cluster.authority_path())?.trust().expires());
    if expires.since(Timestamp::now()) < IDENTITY_LIFE {
        eprintln!(
            "THE CA EXPIRES AT {expires}, before a new certificate would. S3 clients and browsers will \
             then refuse every node. Replace it, beginning with `keyfall pki new-ca`."
        );
    }
    Ok(expires)
}

fn new_ca(at: &DirArg) -> Result<ClusterDir> {
    let cluster = ClusterDir::open_to_change(&at.dir)?;
    let authority = Authority::generate()?;
    let bundle = Trust::load(&cluster.trust_path())?.to_pem() + &authority.trust().to_pem();
    Trust::from_pem(&bundle)?.save(&cluster.trust_path())?;
    authority.save(&cluster.authority_path())?;
    if cluster.has_s3_authority()? {
        eprintln!(
            "This ends no S3 certificate. If a storage node's files may have leaked, run `keyfall pki \
             new-s3-ca` BEFORE `keyfall pki renew`, unless you have just done so."
        );
    }
    refresh_all(cluster, None)
}

fn new_s3_ca(at: &DirArg, out: Output) -> Result<()> {
    let cluster = ClusterDir::open_to_change(&at.dir)?;
    ensure!(
        cluster.has_s3_authority()?,
        "this cluster has no CA for S3, so replacing the nodes' CA replaces its S3 certificates too"
    );
    cluster.make_s3_authority()?;
    out.report(&serde_json::json!({ "ca": cluster.path().join("s3-ca.pem") }), || {
        "Made a new s3-ca.pem. Have S3 clients trust it beside the old one, and then run `keyfall pki \
         renew`. Once every node has its files, have them drop the old one. After a leak, first run \
         `keyfall pki new-ca` unless you have just done so, since ca.pem vouches for the old one."
    })
}

async fn renew(step: &Step, session: &Session) -> Result<ClusterDir> {
    let cluster = ClusterDir::open_to_change(&step.at.dir)?;
    let authority = cluster.newest_authority()?;
    let voters = count_voters(&cluster, session).await;
    if voters.is_ok() {
        cluster.note_stolen_nodes(&list_incidents(&cluster, session).await?)?;
    }
    if cluster.is_replacing_ca(&authority)? {
        // Before any node's files change.
        cluster.refuse_to_vouch_for_stolen(&authority)?;
        require(
            &cluster,
            step,
            session,
            |node| node.trust_is_current,
            "do not trust the new CA yet",
        )
        .await?;
    }
    match voters {
        // A lone voter may be about to get company.
        Ok(voters) if voters < 2 || voters / 2 + 1 == cluster.signers()? => {}
        Ok(voters) => cluster.set_signers(voters / 2 + 1)?,
        Err(why) => eprintln!(
            "The cluster did not say how many voters it has, so a certificate of destruction still \
             takes {} signatures: {why:#}",
            cluster.signers()?
        ),
    }
    refresh_all(cluster, Some(&authority))
}

/// Empty if control does not answer. The folder's own list of stolen nodes must then do. But an
/// answer that this release cannot read may tell of a theft.
async fn list_incidents(cluster: &ClusterDir, session: &Session) -> Result<Vec<IncidentReport>> {
    let Ok((api, _)) = cluster.api(session).await else { return Ok(Vec::new()) };
    match incident::list(&api).await {
        Err(error) if !error.is::<serde_json::Error>() => Ok(Vec::new()),
        answer => answer,
    }
}

async fn list_nodes(cluster: &ClusterDir, session: &Session) -> Result<Vec<NodeInfo>> {
    cluster.api(session).await?.0.get("/nodes").await
}

async fn count_voters(cluster: &ClusterDir, session: &Session) -> Result<usize> {
    let nodes = list_nodes(cluster, session).await?;
    let votes =
        |node: &&NodeInfo| node.kind == NodeKind::KeyVoter && node.state != NodeState::Evicted;
    Ok(nodes.iter().filter(votes).count())
}

async fn drop_old_ca(step: &Step, session: &Session) -> Result<ClusterDir> {
    let cluster = ClusterDir::open_to_change(&step.at.dir)?;
    let authority = cluster.newest_authority()?;
    let lacking = "still use the old CA's certificate (see `keyfall pki renew`)";
    require(&cluster, step, session, |node| node.issued_by_newest_ca, lacking).await?;
    for node in &cluster.inventory.nodes {
        ensure!(
            cluster.gets_no_files(node)? || cluster.is_issued_by(&authority, node)?,
            "run `keyfall pki renew` first"
        );
    }
    if !cluster.is_replacing_ca(&authority)? {
        // The operator repeats the step if control has missed it, or a node still trusts the old CA.
        if cluster.path().join(DROP_UNRECORDED).try_exists()?
            || survey(&cluster).await?.iter().any(|node| node.up && !node.trust_is_current)
        {
            return refresh_all(cluster, None);
        }
        let why = "there is only one CA, and what it has issued stays valid; to replace it, begin \
                   with `keyfall pki new-ca`";
        return Err(exit::not_safe_yet(why));
    }
    // Certificates of destruction that were saved earlier verify only against the old CA.
    Trust::load(&cluster.trust_path())?.save(&attestation::new_retired_path(&cluster)?)?;
    attestation::carry_over(&cluster, &authority)?;
    keyfall_disk::replace(&cluster.path().join(DROP_UNRECORDED), b"")?;
    authority.trust().save(&cluster.trust_path())?;
    refresh_all(cluster, None)
}

fn refresh_all(cluster: ClusterDir, authority: Option<&Authority>) -> Result<ClusterDir> {
    cluster.inventory.nodes.iter().try_for_each(|node| cluster.refresh(node, authority))?;
    Ok(cluster)
}

async fn require(
    cluster: &ClusterDir,
    step: &Step,
    session: &Session,
    ready: fn(&TrustStatus) -> bool,
    lack: &str,
) -> Result<()> {
    // A host in the wrong hands may still answer, and must be brought nothing.
    let members = list_nodes(cluster, session).await.unwrap_or_default();
    let stolen = cluster.stolen_nodes()?;
    let is_out = |name: &String| {
        let state = members.iter().rfind(|node| node.name == *name).map(|node| node.state);
        matches!(state, Some(NodeState::Evicting | NodeState::Evicted | NodeState::Drained))
            || cluster.inventory.find(name).is_some_and(|node| stolen.contains(&node.id))
    };
    let counts = |node: &TrustStatus| node.up && (ready(node) || !is_out(&node.name));
    let (up, down): (Vec<_>, Vec<_>) = survey(cluster).await?.into_iter().partition(counts);
    let behind = output::list(up.iter().filter(|node| !ready(node)).map(|node| &node.name));
    if !behind.is_empty() {
        let advice = "bring them their files and reload them, then run this again";
        return Err(exit::not_safe_yet(format!("these nodes {lack}: {behind}; {advice}")));
    }
    if !down.is_empty() && !step.skip_down {
        let down = output::list(down.iter().map(|node| &node.name));
        return Err(exit::not_safe_yet(format!(
            "these nodes do not answer, or are evicted: {down}; start them, or give --skip-down if \
             they were evicted or retired"
        )));
    }
    Ok(())
}

async fn survey(cluster: &ClusterDir) -> Result<Vec<TrustStatus>> {
    let trust = Trust::load(&cluster.trust_path())?;
    let any_ca = Https::new(&trust)?;
    let newest_ca = Https::new(Authority::load(&cluster.authority_path())?.trust())?;
    let ask = async |node: &NodeEntry| {
        let address = node.admin_address();
        let (health, renewed) = tokio::join!(any_ca.health(&address), newest_ca.health(&address));
        TrustStatus {
            name: node.name.clone(),
            up: health.is_some(),
            trust_is_current: health.as_ref().is_some_and(|h| h.trust == trust.fingerprint()),
            issued_by_newest_ca: renewed.is_some(),
            certificate_expires: health.map(|health| health.certificate_expires),
        }
    };
    Ok(join_all(cluster.inventory.nodes.iter().map(ask)).await)
}

async fn status(cluster: &ClusterDir, out: Output) -> Result<()> {
    let nodes = survey(cluster).await?;
    warn_of_expiry(cluster)?;
    let row = |node: &TrustStatus| {
        let say = |holds, yes, no| {
            String::from(if !node.up {
                "no answer"
            } else if holds {
                yes
            } else {
                no
            })
        };
        [
            node.name.clone(),
            say(node.trust_is_current, "current", "out of date"),
            say(node.issued_by_newest_ca, "newest CA", "old CA"),
            output::list(node.certificate_expires),
        ]
    };
    out.report(&nodes, || {
        output::table(["NODE", "TRUST", "ISSUER", "EXPIRES"], nodes.iter().map(row))
    })
}
