//! `keyfall webhook`: where the cluster tells of its jobs.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keyfall_admin::bodies::Done;
use keyfall_admin::{NewWebhook, WebhookCredentials, WebhookInfo};

use super::Session;
use crate::client::Api;

const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send events to this address from now on, and print the new secret that signs them
    Set {
        /// Such as https://alerts.example.com/keyfall
        url: String,
        /// Trust only this CA for the receiver [default: the CAs of the key nodes' machines]
        #[arg(long, value_name = "FILE")]
        ca: Option<PathBuf>,
    },
    /// Show the address, how many events wait, and why
    Show,
    /// Send a test event, and wait until the receiver has accepted it
    Test,
    /// Send no more events, and drop those that wait
    Remove,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    session.naming_blockers("the webhook", obey(command, session).await)
}

async fn obey(command: Command, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    match command {
        Command::Set { url, ca } => {
            let read = |path: PathBuf| {
                keyfall_disk::read_text(&path)
                    .with_context(|| format!("cannot read {}", path.display()))
            };
            let webhook = NewWebhook { url, ca_pem: ca.map(read).transpose()? };
            let made: WebhookCredentials = api.post("/webhook", &webhook).await?;
            out.report(&made, || format!("URL     {}\nSecret  {}", made.url, made.secret))?;
            eprintln!(
                "The secret is shown only now. Give it to the receiver, then run: keyfall webhook test"
            );
            Ok(())
        }
        Command::Show => {
            let info: WebhookInfo = api.get("/webhook").await?;
            out.report(&info, || describe(&info))
        }
        Command::Test => {
            let done: Done = api.post("/webhook/test", &()).await?;
            await_delivery(&api).await?;
            out.report(&done, || "The receiver has accepted the test event.")
        }
        Command::Remove => {
            let done: Done = api.delete("/webhook").await?;
            out.report(&done, || "No webhook is set now.")
        }
    }
}

async fn await_delivery(api: &Api) -> Result<()> {
    loop {
        match api.get("/webhook").await? {
            WebhookInfo { url: None, .. } => bail!("the webhook was removed meanwhile"),
            WebhookInfo { waiting: 0, .. } => return Ok(()),
            WebhookInfo { failure: Some(why), .. } => bail!("{why}; the cluster goes on trying"),
            _ => tokio::time::sleep(ASK_EVERY).await,
        }
    }
}

fn describe(WebhookInfo { url, waiting, dropped, failure }: &WebhookInfo) -> String {
    let Some(url) = url else { return "No webhook is set. Run: keyfall webhook set URL".into() };
    let mut lines = vec![format!("URL      {url}"), format!("Waiting  {waiting} event(s)")];
    lines
        .extend((*dropped > 0).then(|| format!("Dropped  {dropped} event(s), as too many waited")));
    lines.extend(failure.iter().map(|why| format!("Failure  {why}")));
    lines.join("\n")
}
