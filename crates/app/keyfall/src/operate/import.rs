//! `keyfall import`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::PossibleValuesParser;
use keyfall_admin::bodies::{Done, NewAccessKey, TenantCredentials};
use keyfall_import::{Counts, Import, Options, Problem, dispensable, follow_profile};
use keyfall_proto::operator::quoted;
use keyfall_proto::view::KeyTerms;
use keyfall_s3_client::{Client, Credentials, Endpoint};
use tokio::signal::unix::{SignalKind, signal};

use super::progress::ProgressDisplay;
use super::{Session, date_after, tenant_name};
use crate::client::{Api, escaped, tenant_path};
use crate::exit;
use crate::output::{self, Output};

/// For an access key that a killed import leaves behind. Its secret was only in that process.
const KEY_LIFE: Duration = Duration::from_hours(30 * 24);

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = tenant_name())]
    tenant: String,
    /// The other store, such as https://s3.eu-west-1.amazonaws.com. Its credentials come from the
    /// AWS_ variables, or from the profile that AWS_PROFILE names
    #[arg(long, value_name = "URL", required_unless_present = "open")]
    from: Option<String>,
    /// [default: every bucket]
    #[arg(long = "bucket", value_name = "BUCKET", value_parser = bucket_name)]
    buckets: Vec<String>,
    /// Also read every version from both stores, and compare its bytes and locks
    #[arg(long)]
    verify: bool,
    /// The source is no longer in use: open each bucket that has no problem to clients, and copy its
    /// lifecycle rules, which then begin to delete
    #[arg(long = "final")]
    is_final: bool,
    /// Copy nothing, and open the buckets to clients as they are, as after a trial or the source's loss
    #[arg(long, conflicts_with_all = ["from", "verify", "is_final", "undelete", "without"])]
    open: bool,
    /// Also copy into buckets that are open to clients, though that brings back what they have deleted
    #[arg(long)]
    undelete: bool,
    /// A setting of the buckets or versions that need not be in Keyfall as it is in the source
    #[arg(long, value_name = "SETTING", value_delimiter = ',', value_parser = PossibleValuesParser::new(dispensable()))]
    without: Vec<String>,
    /// How many keys are copied at once
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=1024))]
    parallel: u16,
    /// Keyfall's S3 endpoint [default: the storage nodes themselves]
    #[arg(long, value_name = "URL")]
    to: Vec<String>,
}

/// A name with a slash addresses an object, which a request for the bucket would overwrite.
fn bucket_name(text: &str) -> Result<String> {
    ensure!(!text.is_empty() && !text.contains('/'), "give a bucket's name, with no slash");
    Ok(text.into())
}

#[derive(serde::Serialize)]
struct Opened {
    open: Vec<String>,
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let Args { tenant, from, buckets, verify, is_final, undelete, without, parallel, to, open: _ } =
        args;
    let source = from.as_deref().map(keyfall_import::source_client).transpose();
    let source = source.map_err(|why| exit::usage(format!("{why:#}")))?;
    let (api, out) = (session.api()?, session.out);
    let endpoints = endpoints(&api, to).await?;
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (access_key, credentials) = add_access_key(&api, &tenant).await?;
    let targets: Vec<_> =
        endpoints.into_iter().map(|it| Client::new(it, credentials.clone())).collect();
    let Some(source) = source else {
        let opened = keyfall_import::open_buckets(&targets, buckets).await;
        revoke_access_key(&api, &tenant, &access_key).await;
        let opened = Opened { open: opened? };
        return out.report(&opened, || format!("Buckets open to clients: {}.", opened.open.len()));
    };
    let options = Options {
        verifies: verify,
        is_final,
        undeletes: undelete,
        left_out: without,
        parallel: parallel.into(),
    };
    let import = Import::new(source, targets, options, move |it| name(&it, out));
    let outcome = tokio::select! {
        outcome = import.run(buckets) => outcome,
        never = follow_profile(&import) => match never {},
        never = show_progress(&import) => match never {},
        _ = interrupt.recv() => Err(anyhow!("it was interrupted")),
        _ = terminate.recv() => Err(anyhow!("it was told to stop")),
    };
    revoke_access_key(&api, &tenant, &access_key).await;
    let counts = import.counts();
    out.report(&counts, || summary(&counts) + &waiting_rules(&counts) + &closed_buckets(&counts))?;
    outcome.context("the import is not finished; the same command carries it on")?;
    ensure!(counts.problems == 0, "what is named above is not in Keyfall as it is in the source");
    Ok(())
}

async fn endpoints(api: &Api, mut urls: Vec<String>) -> Result<Vec<Endpoint>> {
    if urls.is_empty() {
        urls = api.get("/s3-endpoints").await?;
        ensure!(!urls.is_empty(), "no storage node of this release is up; see `keyfall node list`");
    }
    let roots = [api.ca_pem().into(), keyfall_import::public_roots()].concat();
    let endpoint = |url: &String| {
        Endpoint::with_ca(url, Some(&roots)).map_err(|why| exit::usage(why.to_string()))
    };
    urls.iter().map(endpoint).collect()
}

async fn add_access_key(api: &Api, tenant: &str) -> Result<(String, Credentials)> {
    let (label, expires_at) = (Some("keyfall import".into()), Some(date_after(KEY_LIFE)?));
    let terms = KeyTerms { label, expires_at, imports: true, ..KeyTerms::default() };
    let asked = NewAccessKey { write: true, release_locks: false, terms: Some(terms) };
    let added: TenantCredentials = api.post(&tenant_path(tenant, "/access-keys"), &asked).await?;
    let (id, secret) = added.access_key.zip(added.secret_key).context("no access key was made")?;
    let credentials = Credentials::new(&id, &secret);
    Ok((id, credentials))
}

async fn revoke_access_key(api: &Api, tenant: &str, access_key: &str) {
    let path = tenant_path(tenant, &format!("/access-keys/{}", escaped(access_key)));
    if let Err(cause) = api.delete::<Done>(&path).await {
        let command = format!("keyfall access-key revoke {} {access_key}", quoted(tenant));
        eprintln!("The import's access key is not revoked ({cause}). Run `{command}`.");
    }
}

fn name(problem: &Problem, out: Output) {
    let Problem { bucket, key, version_id, problem: what } = problem;
    let version = key.as_ref().zip(version_id.as_ref());
    let version = version.map(|(key, id)| format!("/{key} (version {id})")).unwrap_or_default();
    // The summary's report fails likewise.
    _ = out.report(problem, || output::plain(&format!("{bucket}{version}: {what}")));
}

fn summary(counts: &Counts) -> String {
    let Counts {
        buckets,
        versions_seen,
        versions_copied,
        bytes_copied,
        versions_updated,
        versions_verified,
        problems,
        ..
    } = *counts;
    format!(
        "Buckets: {buckets}. Versions: {versions_seen} seen, {versions_copied} copied ({}), \
         {versions_updated} updated, {versions_verified} verified. Problems: {problems}.",
        output::bytes(bytes_copied)
    )
}

fn waiting_rules(counts: &Counts) -> String {
    let line = |bucket: &String| {
        format!(
            "\n{}: its lifecycle rules are waiting. Once the source is no longer in use, copy them with `--final`.",
            output::plain(bucket)
        )
    };
    counts.rules_waiting.iter().map(line).collect()
}

fn closed_buckets(counts: &Counts) -> String {
    match counts.closed.len() {
        0 => String::new(),
        count => format!(
            "\nBuckets closed to clients' writes: {count}. `--final` opens each that has no problem."
        ),
    }
}

/// The source's size is not known until all of it is listed.
async fn show_progress(import: &Import) -> Infallible {
    let mut display = ProgressDisplay::without_bar();
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        display.show("Importing", (0, 0), &[summary(&import.counts())], String::new());
    }
}
