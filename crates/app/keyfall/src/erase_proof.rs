//! `keyfall erase-proof`: takes from a machine's memory what a power cut would.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;

use crate::output::Output;

pub fn run(data_dirs: &[PathBuf], out: Output) -> Result<()> {
    for data_dir in data_dirs {
        let path = data_dir.display().to_string();
        let erased = keyfall_node::erase_restart_proof(data_dir)
            .with_context(|| format!("cannot erase the restart proof for {path}"))?;
        out.report(&json!({"data_dir": path, "erased": erased}), || match erased {
            true => format!("Erased the restart proof for {path}."),
            false => format!("This user sees no restart proof for {path}."),
        })?;
    }
    Ok(())
}
