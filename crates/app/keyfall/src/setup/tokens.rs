//! `keyfall admin-token`: who may use the admin API. Two tokens can be valid at once, so one can be
//! replaced without a gap.

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::inventory::check_name;
use super::{ClusterDir, DirArg};
use crate::output::{self, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token, and write it to D/admin-NAME.toml. The audit shows NAME as the actor
    Add {
        name: String,
        #[command(flatten)]
        at: DirArg,
    },
    /// Withdraw a token
    Remove {
        name: String,
        #[command(flatten)]
        at: DirArg,
    },
    /// List the names that have a token
    List(DirArg),
}

pub fn run(command: Command, out: Output) -> Result<()> {
    match command {
        Command::Add { name, at } => {
            check_name(&name)?;
            let mut cluster = ClusterDir::open_to_change(&at.dir)?;
            let token = (cluster.inventory.admins.add(&name)).with_context(|| {
                format!("{name} has a token; choose another name, or remove it")
            })?;
            let path = cluster.path().join(format!("admin-{name}.toml"));
            cluster.write_client_config(&path, token)?;
            publish(&cluster)?;
            out.report(&json!({ "name": name, "config": path }), || {
                format!("Wrote {}", path.display())
            })
        }
        Command::Remove { name, at } => {
            let mut cluster = ClusterDir::open_to_change(&at.dir)?;
            let admins = &mut cluster.inventory.admins;
            let known = output::list(admins.names());
            ensure!(
                admins.names().any(|n| n == name),
                "no token is named {name:?}; there are: {known}"
            );
            ensure!(admins.names().count() > 1, "{name} has the only token; add another first");
            admins.remove(&name);
            publish(&cluster)?;
            out.report(&json!({ "name": name }), || format!("Removed the token of {name}"))
        }
        Command::List(at) => {
            let cluster = ClusterDir::open(&at.dir)?;
            let names: Vec<_> = cluster.inventory.admins.names().collect();
            out.report(&names, || names.join("\n"))
        }
    }
}

fn publish(cluster: &ClusterDir) -> Result<()> {
    cluster.inventory.key_nodes().try_for_each(|node| cluster.refresh(node, None))?;
    cluster.save()?;
    eprintln!(
        "A key node that runs from another folder learns this from:\n  \
         keyfall node token NAME --dir {} | ssh HOST keyfall join --dir /etc/keyfall",
        output::quoted_path(cluster.path())
    );
    Ok(())
}
