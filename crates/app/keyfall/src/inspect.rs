//! `keyfall inspect`: what a storage node's files hold.

use std::path::Path;

use anyhow::{Context, Result};
use keyfall_store::Holding;

use crate::output::{self, Output};

pub fn holdings(data_dir: &Path) -> Result<Vec<Holding>> {
    keyfall_store::inspect(data_dir).with_context(|| {
        format!(
            "cannot inspect {}, which should be a storage node's data_dir or disk",
            data_dir.display()
        )
    })
}

pub fn run(data_dir: &Path, out: Output) -> Result<()> {
    let holdings = holdings(data_dir)?;
    let row = |h: &Holding| {
        [h.tenant.clone(), h.key_version.to_string(), h.copies.to_string(), output::bytes(h.bytes)]
    };
    out.report(&holdings, || {
        output::table(["TENANT", "KEY VERSION", "COPIES", "SIZE"], holdings.iter().map(row))
    })
}
