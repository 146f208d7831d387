//! `keyfall root-key`: the keys that seal each key node's key files.

use anyhow::{Result, ensure};
use keyfall_admin::bodies::RootKeyRotation;

use super::Session;
use crate::output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give every key node a new root key, and erase the old one. Nothing stops meanwhile
    Rotate,
}

pub async fn run(Command::Rotate: Command, session: &Session) -> Result<()> {
    let rotations: Vec<RootKeyRotation> = session.api()?.post("/rotate-root-keys", &()).await?;
    let row = |RootKeyRotation { node, rotated, error }: &RootKeyRotation| match rotated {
        Some(rotated) => [node.clone(), rotated.fingerprint.clone(), rotated.key_files.to_string()],
        None => [node.clone(), format!("NOT ROTATED: {}", output::list(error)), String::new()],
    };
    let head = ["NODE", "NEW ROOT KEY'S FINGERPRINT", "KEY FILES"];
    session.out.report(&rotations, || output::table(head, rotations.iter().map(row)))?;
    let troubles = troubles(&rotations);
    ensure!(troubles.is_empty(), troubles.join("\n"));
    Ok(())
}

/// A repeat would not say again that an old key remains, so no failure may hide that.
fn troubles(rotations: &[RootKeyRotation]) -> Vec<String> {
    let failed = rotations.iter().find(|rotation| rotation.rotated.is_none()).map(|failed| {
        format!(
            "some key nodes may still have their old root key; run this again once the cause is \
             mended. {}: {}",
            failed.node,
            output::list(&failed.error)
        )
    });
    let keeps_key =
        |it: &&RootKeyRotation| it.rotated.as_ref().is_some_and(|it| it.old_key_remains);
    let nodes = Vec::from_iter(rotations.iter().filter(keeps_key).map(|it| &it.node));
    let unerased = (!nodes.is_empty()).then(|| {
        format!(
            "the old root key of {} is replaced but NOT ERASED, since its file was read-only or on a \
             file system that may keep overwritten data; move the root key to XFS, or to ext4 \
             without data=journal and inline_data, rotate again, and wipe that device",
            output::list(nodes)
        )
    });
    failed.into_iter().chain(unerased).collect()
}
