//! The `keyfall` command: the server, the operator's tools, and a cluster for one machine.

// The standard ones panic on a closed pipe or a full disk, which would lose the result and the exit code.
macro_rules! eprint {
    ($($text:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut anstream::stderr(), format_args!($($text)*));
    }};
}
macro_rules! eprintln {
    () => { eprint!("\n") };
    ($($text:tt)*) => { eprint!("{}\n", format_args!($($text)*)) };
}

mod allocator;
mod client;
mod demo;
mod dev;
mod erase_proof;
mod exit;
mod inspect;
mod migrate;
mod operate;
mod output;
mod pid_file;
mod server;
mod setup;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

use crate::operate::Session;
use crate::output::Output;

const AFTER_HELP: &str = "\
After a leak:  keyfall reprotect TENANT --dry-run, then the same without --dry-run
After a theft: keyfall incident open --help
Exit codes:    0 done, 1 failed, 2 wrong usage, 3 refused because it is not safe yet,
               4 this key node has left the cluster (only from `server`)";

/// An S3-compatible object store that re-protects a tenant's data after its key leaks
#[derive(Parser)]
#[command(name = "keyfall", version, after_help = AFTER_HELP)]
struct Cli {
    /// The cluster's admin.toml; for `server`, the node's keyfall.toml
    #[arg(long, global = true, env = "KEYFALL_CONFIG", value_name = "FILE", display_order = 100)]
    config: Option<PathBuf>,
    /// Report as JSON
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// After a leak: revoke the keys, rewrite the data, destroy the keys, print the certificate
    Reprotect(operate::reprotect::Args),
    /// After the theft of a key node, a storage node or a backup: the whole answer, step by step
    #[command(subcommand)]
    Incident(operate::incident::Command),
    /// How the cluster stands, or one tenant's job and what is in its way
    Status {
        #[arg(value_parser = operate::tenant_name())]
        tenant: Option<String>,
    },
    /// Create, list, limit, suspend and delete tenants
    #[command(subcommand)]
    Tenant(operate::tenant::Command),
    /// Copy buckets from another S3 store, with their versions, dates and locks
    Import(operate::import::Args),
    /// A tenant's S3 credentials
    #[command(subcommand)]
    AccessKey(operate::tenant::AccessCommand),
    /// List, rotate, revoke and destroy a tenant's storage keys
    #[command(subcommand)]
    Key(operate::key::Command),
    /// Pause, resume or limit the rewriting of a tenant's data
    #[command(subcommand)]
    Sweep(operate::sweep::Command),
    /// Show and verify certificates of destruction
    #[command(subcommand)]
    Certificate(operate::certificate::Command),
    /// List and verify the audit trail
    #[command(subcommand)]
    Audit(operate::audit::Command),
    /// List the object versions that a tenant's newest job found under a revoked key
    Exposure(operate::exposure::Args),
    /// List a tenant's S3 requests: who read or changed what, when and from where
    AccessLog(operate::access_log::Args),
    /// Save an incident's evidence in one folder, and verify such a folder
    #[command(subcommand)]
    Evidence(operate::evidence::Command),
    /// Count what a storage node's files hold under each key version, from the files alone
    Inspect { data_dir: PathBuf },
    /// List, add, drain and evict nodes
    #[command(subcommand)]
    Node(operate::node::Command),
    /// Show and change the cluster's settings
    #[command(subcommand)]
    Settings(operate::settings::Command),
    /// Have the cluster tell a server of yours when a job is revoked, blocked, overdue or certified
    #[command(subcommand)]
    Webhook(operate::webhook::Command),
    /// Tell the whole story on a throwaway cluster, checking each step
    Demo(demo::Args),
    /// Run a cluster on this machine
    #[command(subcommand)]
    Dev(dev::Command),
    /// Make a CA, and the config and identity of each node, for a list of hosts
    Init(setup::hosts::Init),
    /// Install a node's config and identity on this host, from its token
    Join(setup::hosts::Join),
    /// Run one node. Logs are JSON on standard error; SIGTERM stops it cleanly
    Server(server::Args),
    /// Bring stopped nodes' data from an old release to a format that this one runs
    Migrate(migrate::Args),
    /// For tests: erase stopped nodes' restart proofs, so that their next start is as after a power cut
    EraseProof {
        #[arg(required = true, value_name = "DATA_DIR")]
        data_dirs: Vec<PathBuf>,
    },
    /// Renew node certificates, or replace the CA
    #[command(subcommand)]
    Pki(setup::pki::Command),
    /// Replace the keys that seal the key nodes' files
    #[command(subcommand)]
    RootKey(operate::root_key::Command),
    /// Back up and restore the key nodes
    #[command(subcommand)]
    Backup(operate::backup::Command),
    /// Who may use the admin API
    #[command(subcommand)]
    AdminToken(setup::tokens::Command),
    /// Put checked load on any S3 endpoint, and time a job under it
    Bench(Box<keyfall_bench::Args>),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    keyfall_node::abort_on_panics_outside_requests();
    let Cli { config, json, command } = Cli::parse();
    exit::report(run(command, &Session { config, out: Output { json } }))
}

fn run(command: Command, session: &Session) -> Result<()> {
    // Also for files that libraries make, such as the catalog's.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    server::raise_open_file_limit()?;
    if matches!(command, Command::Server(_) | Command::Bench(_)) {
        server::grow_file_table()?;
    }
    let out = session.out;
    match command {
        Command::Reprotect(args) => wait(operate::reprotect::run(args, session)),
        Command::Incident(command) => wait(operate::incident::run(command, session)),
        Command::Status { tenant } => wait(operate::status::run(tenant.as_deref(), session)),
        Command::Tenant(command) => wait(operate::tenant::run(command, session)),
        Command::Import(args) => wait_on_all_cores(operate::import::run(args, session)),
        Command::AccessKey(command) => wait(operate::tenant::run_access(command, session)),
        Command::Key(command) => wait(operate::key::run(command, session)),
        Command::Sweep(command) => wait(operate::sweep::run(command, session)),
        Command::Certificate(command) => wait(operate::certificate::run(command, session)),
        Command::AccessLog(args) => wait(operate::access_log::run(args, session)),
        Command::Evidence(command) => wait(operate::evidence::run(command, session)),
        Command::Exposure(args) => wait(operate::exposure::run(args, session)),
        Command::Audit(command) => wait(operate::audit::run(command, session)),
        Command::Inspect { data_dir } => inspect::run(&data_dir, out),
        Command::Node(command) => wait(operate::node::run(command, session)),
        Command::Settings(command) => wait(operate::settings::run(command, session)),
        Command::Webhook(command) => wait(operate::webhook::run(command, session)),
        Command::Demo(args) => wait_on_all_cores(demo::run(args, out)),
        Command::Dev(command) => wait(dev::run(command, out)),
        Command::Init(args) => setup::hosts::init(args, out),
        Command::Join(args) => setup::hosts::join(args, out),
        Command::Server(args) => server::run(session.config.clone(), &args),
        Command::Migrate(args) => migrate::run(args, out),
        Command::EraseProof { data_dirs } => erase_proof::run(&data_dirs, out),
        Command::Pki(command) => wait(setup::pki::run(command, session)),
        Command::RootKey(command) => wait(operate::root_key::run(command, session)),
        Command::Backup(command) => wait(operate::backup::run(command, session)),
        Command::AdminToken(command) => wait(setup::tokens::run(command, session)),
        Command::Bench(args) => wait_on_all_cores(operate::bench::run(*args, session)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "keyfall", &mut script);
            output::print(String::from_utf8(script)?)
        }
    }
}

fn wait(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

fn wait_on_all_cores(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Cli::command().debug_assert();
    }
}
