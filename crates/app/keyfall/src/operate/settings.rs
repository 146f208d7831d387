//! `keyfall settings`: those on which the whole cluster agrees.

use anyhow::Result;
use keyfall_proto::settings::{Settings, SettingsChange};
use keyfall_types::FormatVersion;

use super::Session;
use crate::exit::usage;
use crate::setup::parse_settings;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster's settings
    List,
    /// Change settings while the cluster runs. Only `lease` is fixed
    Set {
        /// Such as evict_after=30m, or code=3+3, code=4+2 or code=copies for new large chunks
        #[arg(value_name = "NAME=VALUE", required = true)]
        pairs: Vec<String>,
    },
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let settings: Settings = match command {
        Command::List => session.api()?.get("/settings").await?,
        Command::Set { pairs } => {
            if parse_settings::<toml::Table>(&pairs)?.contains_key("lease") {
                let why = "`lease` is fixed when the cluster is founded; only the other settings, \
                           such as `evict_after`, can change";
                return Err(usage(why));
            }
            let change: SettingsChange = parse_settings(&pairs)?;
            let changed = session.api()?.post("/settings", &change).await;
            session.naming_blockers("the change", changed)?
        }
    };
    // Only the newest format names every default.
    FormatVersion::NEWEST.coding(|| {
        let text = toml::to_string(&settings)?;
        session.out.report(&settings, || text.trim_end())
    })
}
