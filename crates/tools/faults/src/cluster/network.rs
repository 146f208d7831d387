//! Partitions, with nftables, inside the round's own network namespace.
//!
//! All nodes share one address, so each connection is marked with the numbers of the node that opened
//! it (low byte) and the node that accepted it (next byte). S3 and admin clients have no number, and
//! are never cut off: a node in a minority must refuse them by itself.

use anyhow::Result;
use tokio::process::Command;

use super::execute;

/// The connections that `caller` opened to `callee`, and which of their packets are lost.
#[derive(Clone, Copy)]
pub struct Cut {
    pub caller: u32,
    pub callee: u32,
    pub calls: bool,
    pub replies: bool,
}

#[derive(Clone, Copy)]
pub enum Packets {
    All,
    OneInFive,
    /// As where jumbo frames meet a switch that is not set up for them. Handshakes still pass.
    Large,
}

pub async fn set_up() -> Result<()> {
    execute(Command::new("ip").args(["link", "set", "lo", "up"])).await?.success()?;
    nft("table ip nodes { chain label { type filter hook output priority 0; }; }".into()).await
}

pub async fn watch_group(group_id: u32, number: u32) -> Result<()> {
    let rule = |direction, mark| {
        format!(
            "add rule ip nodes label meta skgid {group_id} ct direction {direction} ct mark set ct mark or {mark};"
        )
    };
    nft(rule("original", number) + &rule("reply", number << 8)).await
}

pub async fn partition(name: &str, cuts: &[Cut]) -> Result<()> {
    lose(name, cuts, Packets::All).await
}

/// Packets are dropped as they arrive, so that their sender notices nothing.
pub async fn lose(name: &str, cuts: &[Cut], packets: Packets) -> Result<()> {
    let condition = match packets {
        Packets::All => "",
        Packets::OneInFive => "numgen random mod 5 0",
        Packets::Large => "meta length > 4000",
    };
    let mut rules = String::new();
    for cut in cuts {
        for (direction, _) in
            [("original", cut.calls), ("reply", cut.replies)].iter().filter(|(_, lost)| *lost)
        {
            rules += &format!(
                "ct direction {direction} ct mark {} {condition} drop; ",
                cut.caller | cut.callee << 8
            );
        }
    }
    nft(format!(
        "table ip cut_{name} {{ chain cut {{ type filter hook input priority 0; {rules}}}; }}"
    ))
    .await
}

pub async fn heal(name: &str) -> Result<()> {
    nft(format!("delete table ip cut_{name}")).await
}

async fn nft(script: String) -> Result<()> {
    execute(Command::new("nft").arg(script)).await?.success().map(drop)
}
