//! `keyfall sweep`: steering the rewrite.

use anyhow::Result;
use bytesize::ByteSize;
use keyfall_admin::bodies::{Done, Sweep, SweepAction, Which};

use super::{Session, TenantsArg, tenant_name};
use crate::client::Api;
use crate::output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Stop rewriting. May be set before revoking
    Pause(TenantsArg),
    /// Go on rewriting
    Resume {
        #[command(flatten)]
        tenants: TenantsArg,
        /// Even if no backup has the new key. Losing every key node then loses the rewritten data
        #[arg(long)]
        without_backup: bool,
    },
    /// Cap the rate on each disk
    Limit {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        /// Bytes a second, such as 50MB or 50MiB/s; `none` lifts the limit
        #[arg(value_parser = parse_rate)]
        rate: Rate,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rate(Option<u64>);

fn parse_rate(text: &str) -> Result<Rate, String> {
    if ["none", "off", "unlimited"].contains(&text) {
        return Ok(Rate(None));
    }
    match text.trim_end_matches("/s").parse::<ByteSize>() {
        Ok(ByteSize(0)) => Err("use `sweep pause` to stop, or `none` to lift the limit".into()),
        Ok(ByteSize(rate)) => Ok(Rate(Some(rate))),
        Err(_) => Err("give bytes a second, such as 50MB, or `none`".into()),
    }
}

pub(super) async fn waive_backup(api: &Api, tenants: Which) -> Result<()> {
    let waiver = Sweep { tenants, action: SweepAction::WithoutBackup, bytes_per_s: None };
    api.post::<Done>("/sweep", &waiver).await.map(drop)
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let (tenants, action, bytes_per_s, effect) = match command {
        Command::Pause(of) => {
            (of.which(), SweepAction::Pause, None, "paused until `keyfall sweep resume`".into())
        }
        Command::Resume { tenants, without_backup } => {
            if without_backup {
                waive_backup(&session.api()?, tenants.which()).await?;
            }
            (tenants.which(), SweepAction::Resume, None, "no longer paused".into())
        }
        Command::Limit { tenant, rate: Rate(rate) } => {
            let limited = |rate| format!("limited to {}/s on each node", output::bytes(rate));
            (
                Which::Named(vec![tenant]),
                SweepAction::Limit,
                rate,
                rate.map_or("not limited".into(), limited),
            )
        }
    };
    let done: Done = session.api()?.post("/sweep", &Sweep { tenants, action, bytes_per_s }).await?;
    session.out.report(&done, || format!("The sweep is {effect}."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_take_units_and_refuse_what_is_ambiguous() {
        for (text, rate) in
            [("50MB", 50_000_000), ("2MiB/s", 2 << 20), ("1.5 kB/s", 1500), ("700", 700)]
        {
            assert_eq!(parse_rate(text), Ok(Rate(Some(rate))));
        }
        assert_eq!(parse_rate("none"), Ok(Rate(None)));
        assert!(["0", "fast", "-1", "1,5MB"].iter().all(|text| parse_rate(text).is_err()));
    }
}
