//! Moving the audit's closed chains off the key nodes, and reading them where they went.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use keyfall_admin::bodies::{ArchiveAudit, ArchivedChain, ClosedAudit, Done};
use keyfall_audit::{ARCHIVE_NAMES_FILE, Archive, update_chains};
use keyfall_evidence::archive::{Unrecorded, absent, is_only_short, misnamed};
use keyfall_node::backup::place;
use keyfall_proto::audit::{AuditLine, AuditReport, ChainHead};
use keyfall_proto::operator::Names;
use serde_json::json;

use super::Session;
use super::backup::{check_apart_from_nodes, voter_config};
use crate::client::Api;
use crate::output;

/// Keeps a request well under the API's limit.
const HASHES_PER_CALL: usize = 2000;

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
    let _turn = await_turn(&dir).with_context(|| format!("cannot write in {shown}"))?;
    let ClosedAudit { open_chains, mut names } = api.post("/audit/close", &()).await?;
    // The check also makes every voter fetch the entries that it lacks.
    let mut problems = super::audit::verify(&api, false).await?.problems;
    // Open chains are left out, since a copy of a chain's start would look damaged once the whole is archived.
    let copied = update_chains(&config.data_dir, &dir, &open_chains)?;
    problems.extend(copied.problems);
    let earlier = load_names(&dir)?;
    names.tenants = earlier.tenants.into_iter().chain(names.tenants).collect();
    keyfall_disk::replace(&dir.join(ARCHIVE_NAMES_FILE), &serde_json::to_vec(&names)?)?;

    let (archive, own_heads) = (Archive::open(&dir)?, heads_in(&config.data_dir));
    let recorded: Vec<ChainHead> = api.get("/audit/archived").await?;
    if let Some(problem) = archive.check(&recorded).first() {
        bail!("{problem}; nothing was erased, so give another folder");
    }
    let mut heads = archive.heads();
    for head in &mut heads {
        // A restore can leave the voters only the start of a chain. The folder keeps all of it.
        if !recorded.contains(head)
            && let Some(own) = own_heads.iter().find(|it| it.chain == head.chain)
            && (1..head.entries).contains(&own.entries)
        {
            head.clone_from(own);
        }
    }
    heads.retain(|ChainHead { chain, .. }| {
        // A damaged chain stays on the key nodes as evidence. The others go, since the disk may be filling.
        let is_sound = problems.iter().all(|problem| problem.chain != *chain);
        is_sound && copied.entries.contains_key(chain)
    });
    let order = async |heads: &[ChainHead], exports: &[String]| {
        let with_hash = |head: &ChainHead| {
            Ok(ArchivedChain { head: head.clone(), file_sha256: Some(archive.sha256(head)?) })
        };
        let heads = heads.iter().map(with_hash).collect::<Result<_>>()?;
        let (place, exports) = (place(&config, &dir), exports.into());
        api.post::<Done>("/audit/archived", &ArchiveAudit { place, heads, exports }).await
    };
    // The cluster keeps the hashes of the archived exports, which `pki attest` must still list.
    let exports = Vec::from_iter(archive.exports(&[&recorded[..], &heads].concat())?);
    for exports in exports.chunks(HASHES_PER_CALL) {
        order(&[], exports).await?;
    }
    for heads in heads.chunks(HASHES_PER_CALL) {
        order(heads, &[]).await?;
    }
    let (chains, entries) = (heads.len(), heads.iter().map(|head| head.entries).sum::<u64>());
    if let Some(problem) = problems.first() {
        bail!(
            "the audit is damaged: {problem}; see `keyfall audit verify`. Damaged chains stay on the \
             key nodes, and {chains} others are now in {shown}"
        );
    }
    session.out.report(&json!({ "chains": chains, "entries": entries }), || {
        format!(
            "{entries} entries in {chains} chains are now in {shown}, and the key nodes erase \
             them. Keep a second copy of that folder."
        )
    })
}

/// Empty if the voter erases a chain just as it is read. A repeat of the command then finds them.
fn heads_in(data_dir: &Path) -> Vec<ChainHead> {
    Archive::open(data_dir).map(|own| own.heads()).unwrap_or_default()
}

/// Locks the folder. Otherwise this run would take the unfinished writes of another, or of a backup, for damage.
fn await_turn(dir: &Path) -> std::io::Result<File> {
    keyfall_disk::create_dir(dir)?;
    let folder = File::open(dir)?;
    // On a file system without locks this goes on unlocked, since the audit's disk may be filling.
    if matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) {
        eprintln!("Waiting for another command that is at work in {}.", dir.display());
        folder.lock()?;
    }
    Ok(folder)
}

fn load_names(dir: &Path) -> Result<Names> {
    let path = dir.join(ARCHIVE_NAMES_FILE);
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
    let id_of = |name| match names.tenants_called(name)[..] {
        [] => bail!("the archive has no tenant {name:?}"),
        [id] => Ok(id),
        ref ids => bail!(
            "the archive has several tenants of that name. Run `keyfall audit archive` on it again, \
             or give one of: {}",
            output::list(ids.iter().map(|id| Names::once_taken(name, *id)))
        ),
    };
    for page in archive.lines(&names, tenant.map(id_of).transpose()?) {
        page?.into_iter().try_for_each(&mut visit)?;
    }
    // Only the cluster knows whether a torn chain's last entries had been archived, so the user is told.
    ensure!(
        archive.torn.is_empty(),
        "the list may lack the last entries of {}, whose copy is cut short; run `keyfall audit \
         archive` on this folder again, or use another copy of it",
        output::list(&archive.torn)
    );
    Ok(())
}

fn check_names(archive: &Archive, dir: &Path, real: &Names) -> Result<()> {
    let wrong = misnamed(archive.tenants(), &load_names(dir)?, real);
    ensure!(
        wrong.is_empty(),
        "{} lacks or misnames {}; use another copy of it, or run `keyfall audit archive` on it again",
        dir.join(ARCHIVE_NAMES_FILE).display(),
        output::list(wrong)
    );
    Ok(())
}

async fn check_unrecorded(
    archive: &Archive,
    recorded: &[ChainHead],
    names: &Names,
    api: &Api,
) -> Result<()> {
    let mut unrecorded = Unrecorded::beyond(recorded);
    for page in archive.lines(names, None) {
        page?.into_iter().for_each(|line| unrecorded.add_from_archive(line));
    }
    if !unrecorded.is_empty() {
        let tick_off = |line| {
            unrecorded.match_with_cluster(&line);
            Ok(())
        };
        super::audit::each_entry(api, None, tick_off).await?;
    }
    unrecorded.finish()
}

pub struct Verified {
    pub report: AuditReport,
    /// The archived chains that are not in this folder.
    pub absent: Vec<String>,
    /// See [`is_only_short`].
    pub is_only_short: bool,
}

/// Checks the folder against what the cluster recorded when it archived each chain.
pub async fn verify(dir: &Path, session: &Session) -> Result<Verified> {
    let archive = open(dir)?;
    let recorded: Vec<ChainHead> = session.api()?.get("/audit/archived").await?;
    let names = session.api()?.get("/audit/names").await?;
    check_names(&archive, dir, &names)?;
    let problems = archive.check(&recorded);
    let is_only_short = is_only_short(&problems, &archive.torn);
    if is_only_short {
        check_unrecorded(&archive, &recorded, &names, &session.api()?).await?;
    }
    let heads = archive.heads();
    let absent = absent(&recorded, &heads);
    let report = AuditReport {
        chains: heads.len() as u64,
        entries: heads.iter().map(|head| head.entries).sum(),
        checked: vec![dir.display().to_string()],
        problems,
        ..AuditReport::default()
    };
    Ok(Verified { report, absent, is_only_short })
}
