//! The server that a webhook names. No redirect is followed, and no proxy is used.

use std::error::Error;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::{Request, Uri};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use keyfall_proto::operator::Webhook;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_URL_BYTES: usize = 2048;
const MAX_CA_BYTES: usize = 64 << 10;
const MAX_ANSWER_BYTES: usize = 64 << 10;

pub(crate) struct Receiver {
    uri: Uri,
    client: Client<HttpsConnector<HttpConnector>, String>,
}

impl Receiver {
    /// Checks the address and the CAs, and sends nothing.
    pub async fn new(webhook: &Webhook) -> Result<Self, String> {
        let (uri, ca_pem) = (parse_url(&webhook.url)?, webhook.ca_pem.clone());
        let tls = tokio::task::spawn_blocking(move || tls_config(ca_pem.as_deref())).await;
        let connector =
            HttpsConnectorBuilder::new().with_tls_config(tls.map_err(|e| e.to_string())??);
        let connector = connector.https_or_http().enable_http1().build();
        Ok(Self { uri, client: Client::builder(TokioExecutor::new()).build(connector) })
    }

    /// Succeeds if the answer's status is 2xx.
    pub async fn post(&self, mut request: Request<String>) -> Result<(), String> {
        *request.uri_mut() = self.uri.clone();
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        let answer = timeout_at(deadline, self.client.request(request)).await;
        let answer =
            answer.map_err(|_| format!("the receiver gave no answer in {ANSWER_TIMEOUT:?}"))?;
        let (head, body) = answer.map_err(|error| describe(&error))?.into_parts();
        // The connection serves the next event only once this is read.
        _ = timeout_at(deadline, to_bytes(Body::new(body), MAX_ANSWER_BYTES)).await;
        match head.status {
            status if status.is_success() => Ok(()),
            status => Err(format!("the receiver answered {status}")),
        }
    }
}

fn describe(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| format!("cannot reach the receiver: {error}"), describe)
}

fn parse_url(url: &str) -> Result<Uri, String> {
    let malformed =
        || format!("give an address like https://HOST/PATH, of {MAX_URL_BYTES} bytes at most");
    let uri =
        url.parse::<Uri>().ok().filter(|_| url.len() <= MAX_URL_BYTES).ok_or_else(malformed)?;
    let authority = uri.authority().filter(|it| !it.host().is_empty()).ok_or_else(malformed)?;
    let host = authority.host().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match uri.scheme_str() {
        _ if authority.as_str().contains('@') => {
            Err("the address cannot have a user or a password; check the signature instead".into())
        }
        // Otherwise a port that is no number would stand for the usual one.
        _ if authority.port().is_none() && authority.as_str() != authority.host() => {
            Err(malformed())
        }
        Some("http") if !is_loopback => {
            Err("events name tenants, so use https; http is only for a loopback address".into())
        }
        Some("http" | "https") => Ok(uri),
        _ => Err(malformed()),
    }
}

/// Blocks, while it reads the machine's CAs.
fn tls_config(ca_pem: Option<&str>) -> Result<ClientConfig, String> {
    if let Some(pem) = ca_pem {
        let is_fit = pem.len() <= MAX_CA_BYTES && !pem.contains("PRIVATE KEY");
        return keyfall_trust::client_config(pem.as_bytes()).filter(|_| is_fit).ok_or_else(|| {
            format!(
                "the CA must be certificates in PEM, with no key, of {MAX_CA_BYTES} bytes at most"
            )
        });
    }
    let builder =
        ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().map_err(|e| e.to_string())?;
    // A machine that has no CAs can still reach a receiver on loopback.
    let native = builder.clone().with_native_roots();
    let builder = native.unwrap_or_else(|_| builder.with_root_certificates(RootCertStore::empty()));
    Ok(builder.with_no_client_auth())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_https_or_loopback_is_taken() {
        for url in
            ["https://a.example", "https://a.example:8/b?c", "http://[::1]:8/", "http://localhost"]
        {
            assert!(parse_url(url).is_ok(), "{url}");
        }
        let long = format!("https://a.example/{}", "x".repeat(MAX_URL_BYTES));
        for url in [
            "",
            "a.example",
            "https://",
            "https://:8/",
            "https://a.example:99999/",
            "https://a.example/b c",
            "ftp://a.example",
            "http://a.example",
            "http://localhost.a.example",
            "http://localhost@a.example",
            &long,
        ] {
            assert!(parse_url(url).is_err(), "{url}");
        }
    }
}
