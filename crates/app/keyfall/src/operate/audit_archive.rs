//! Moving the audit's closed chains off the key nodes, and reading them where they went.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keyfall_admin::bodies::{ArchiveAudit, ClosedAudit, Done};
use keyfall_audit::{Archive, copy_chains};
use keyfall_proto::audit::{AuditLine, AuditReport, ChainHead};
use keyfall_proto::operator::Names;
use serde_json::json;

use super::Session;
use super::backup::{check_apart_from_nodes, place, voter_config};
use crate::output;

const NAMES_FILE: &str = "names.json";
/// Keeps a request well under the API's limit.
const HEADS_PER_CALL: usize = 2000;

#[derive(clap::Args)]
pub struct Args {
    /// The archive's folder, on another disk. It may hold earlier chains
    dir: PathBuf,
    /// The keyfall.toml of a voting key node on this host
    #[arg(long, value_name = "FILE")]
    node: PathBuf,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (api, config) = (session.api()?, voter_config(&args.node)?);
    let dir = std::path::absolute(&args.dir)?;
    check_apart_from_nodes(&dir, &config)?;
    let shown = dir.display();
    output::confirm(args.yes, &format!("The audit so far will be kept only in {shown}."))?;
    let ClosedAudit { open_chains, mut names } = api.post("/audit/close", &()).await?;
    // This also has every voter fetch what it lacks.
    let report = super::audit::verify(&api, false).await?;
    ensure!(report.problems.is_empty(), "the audit is damaged; see `keyfall audit verify`");
    let copied = copy_chains(&config.data_dir, &dir)?;
    let earlier = load_names(&dir)?;
    names.tenants = earlier.tenants.into_iter().chain(names.tenants).collect();
    keyfall_disk::replace(&dir.join(NAMES_FILE), &serde_json::to_vec(&names)?)?;

    let archive = Archive::open(&dir)?;
    if let Some(problem) = archive.check(&api.get::<Vec<_>>("/audit/archived").await?).first() {
        anyhow::bail!("{problem}; nothing was erased, so give another folder");
    }
    let mut heads = archive.heads();
    heads.retain(|head| copied.contains_key(&head.chain) && !open_chains.contains(&head.chain));
    for heads in heads.chunks(HEADS_PER_CALL) {
        let order = ArchiveAudit { place: place(&config, &dir), heads: heads.into() };
        api.post::<Done>("/audit/archived", &order).await?;
    }
    let (chains, entries) = (heads.len(), heads.iter().map(|head| head.entries).sum::<u64>());
    session.out.report(&json!({ "chains": chains, "entries": entries }), || {
        format!(
            "{entries} entries in {chains} chains are now in {shown}, and the key nodes erase \
             them. Keep a second copy of that folder."
        )
    })
}

fn load_names(dir: &Path) -> Result<Names> {
    let path = dir.join(NAMES_FILE);
    if !path.try_exists()? {
        return Ok(Names::default());
    }
    serde_json::from_slice(&std::fs::read(&path)?)
        .with_context(|| format!("cannot read {}", path.display()))
}

fn open(dir: &Path) -> Result<Archive> {
    Archive::open(dir).with_context(|| format!("{} is no archive of the audit", dir.display()))
}

pub fn each_entry(
    dir: &Path,
    tenant: Option<&str>,
    mut visit: impl FnMut(AuditLine) -> Result<()>,
) -> Result<()> {
    let (archive, names) = (open(dir)?, load_names(dir)?);
    let id_of = |name| {
        let found = names.tenants.iter().find(|(_, known)| *known == name);
        found.map(|(id, _)| *id).with_context(|| format!("the archive has no tenant {name:?}"))
    };
    for page in archive.lines(&names, tenant.map(id_of).transpose()?) {
        page?.into_iter().try_for_each(&mut visit)?;
    }
    Ok(())
}

/// Checks the folder against what the cluster recorded when it archived each chain. Also returns the
/// archived chains that are not in this folder.
pub async fn verify(dir: &Path, session: &Session) -> Result<(AuditReport, Vec<String>)> {
    let archive = open(dir)?;
    let recorded: Vec<ChainHead> = session.api()?.get("/audit/archived").await?;
    let heads = archive.heads();
    let is_absent = |chain: &String| heads.iter().all(|head| head.chain != *chain);
    let absent = recorded.iter().map(|head| head.chain.clone()).filter(is_absent).collect();
    let report = AuditReport {
        chains: heads.len() as u64,
        entries: heads.iter().map(|head| head.entries).sum(),
        checked: vec![dir.display().to_string()],
        problems: archive.check(&recorded),
        ..AuditReport::default()
    };
    Ok((report, absent))
}
