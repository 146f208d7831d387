//! The CLI's way to the admin API.

mod former;
mod https;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use http::{Method, Request, Response, header};
use keyfall_admin::Health;
use keyfall_admin::bodies::{ApiError, ErrorCode, IDEMPOTENCY_HEADER, WARNING_HEADER};
use keyfall_net::pki::Trust;
use keyfall_types::FormatVersion;
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use self::former::{FormerKeyNodes, Heard};
use self::https::Connection;
pub use self::https::Https;
use crate::setup::ClusterDir;
use crate::{exit, output};

const TRY_ANOTHER_AFTER: Duration = Duration::from_millis(200);
/// Long enough to outlast an election.
const RETRY_FOR: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// While an answer is awaited, this often and this quickly the key node must show that it is alive.
const LIVENESS_INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_mins(11);

/// The content of `admin.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The key nodes' admin URLs.
    pub endpoints: Vec<String>,
    pub ca: PathBuf,
    pub token: String,
}

/// The API's own refusal.
#[derive(Debug, thiserror::Error)]
#[error("{}", output::plain(&.0.message))]
pub struct Refused(pub ApiError);

/// No key node could serve the request, which may or may not have taken effect.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}\nCheck that most of the key nodes are running, and that the admin config names them. `keyfall status` asks each."
)]
pub struct Unreachable(String);

pub struct Api {
    https: Https,
    trust: Trust,
    authorization: header::HeaderValue,
    /// Each as `host:port`, in the order to try them.
    addresses: Mutex<Vec<String>>,
    /// Each concurrent call leaves its connection here, since a handshake costs more than most calls.
    idle: Mutex<Vec<Connection>>,
    former: Arc<FormerKeyNodes>,
    /// The config is in the cluster's folder, from which each key node is removed as it leaves.
    is_kept_current: bool,
    /// An answer has said that a restore may undo its order.
    was_warned: AtomicBool,
}

impl Api {
    pub fn open(config: Option<&Path>) -> Result<Self> {
        let path = config.ok_or_else(|| {
            exit::usage("name the cluster's admin.toml with --config FILE or KEYFALL_CONFIG")
        })?;
        let config: ClientConfig = keyfall_node::read_toml(path).context(
            "cannot use the admin config (the admin.toml that `keyfall init` or `keyfall dev up` wrote)",
        )?;
        let address = |url: &String| {
            let address = url
                .trim()
                .strip_prefix("https://")
                .map(|rest| rest.trim_end_matches('/').to_owned());
            address
                .with_context(|| format!("{}: {url:?} should be https://HOST:PORT", path.display()))
        };
        let addresses = config.endpoints.iter().map(address).collect::<Result<Vec<_>>>()?;
        anyhow::ensure!(
            !addresses.is_empty(),
            "{}: list the key nodes in `endpoints`",
            path.display()
        );
        anyhow::ensure!(
            !config.token.trim().is_empty(),
            "{}: `token` is empty; see `keyfall admin-token add`",
            path.display()
        );
        let authorization = format!("Bearer {}", config.token.trim()).try_into();
        let trust = Trust::load(&path.with_file_name("").join(config.ca))?;
        Ok(Self {
            https: Https::new(&trust)?,
            trust,
            authorization: authorization
                .with_context(|| format!("{}: `token` is damaged", path.display()))?,
            addresses: Mutex::new(addresses),
            idle: Mutex::default(),
            former: Arc::default(),
            is_kept_current: ClusterDir::exists(&path.with_file_name("")).unwrap_or(false),
            was_warned: false.into(),
        })
    }

    pub fn endpoint_count(&self) -> usize {
        self.addresses.lock().len()
    }

    /// For one of many streams of requests. It has its own connection, and begins at another key node.
    pub fn for_stream(&self, number: usize) -> Self {
        let mut addresses = self.addresses.lock().clone();
        let first = number % addresses.len();
        addresses.rotate_left(first);
        Self {
            https: self.https.clone(),
            trust: self.trust.clone(),
            authorization: self.authorization.clone(),
            addresses: Mutex::new(addresses),
            idle: Mutex::default(),
            former: self.former.clone(),
            is_kept_current: self.is_kept_current,
            was_warned: false.into(),
        }
    }

    /// From now on talks only to the key node of this name. False if no key node answers to it.
    pub async fn pin_to(&self, name: &str) -> bool {
        let ask = async |address: String| {
            let health = self.https.health(&address).await;
            health.filter(|health| health.name == name).map(|_| address).ok_or(())
        };
        let addresses = self.addresses.lock().clone();
        // Afterwards there is no other to ask.
        self.former.get(&self.https, &addresses).await;
        let found = first_success(addresses, Duration::ZERO, ask).await;
        found
            .map(|address| {
                (*self.addresses.lock(), *self.idle.lock()) = (vec![address], Vec::new())
            })
            .is_ok()
    }

    /// Sends nothing more to the key node of this name, unless no other is known.
    pub async fn avoid(&self, name: &str) {
        let is_it = |(_, health): &(String, Option<Health>)| {
            health.as_ref().is_some_and(|it| it.name == name)
        };
        let others = self.survey().await.into_iter().filter(|node| !is_it(node));
        let others = Vec::from_iter(others.map(|(address, _)| address));
        if !others.is_empty() {
            self.addresses.lock().retain(|address| others.contains(address));
            self.idle.lock().clear();
        }
    }

    /// For an order that a key node without a lease takes too, though it may only be cut off.
    pub async fn prefer_ready(&self) {
        let ask = async |address: String| {
            self.https
                .health(&address)
                .await
                .filter(|health| health.ready)
                .map(|_| address)
                .ok_or(())
        };
        let addresses = self.addresses.lock().clone();
        let found = timeout(LIVENESS_INTERVAL, first_success(addresses, Duration::ZERO, ask)).await;
        if let Ok(Ok(ready)) = found {
            self.addresses.lock().sort_by_key(|known| *known != ready);
        }
    }

    /// For a request that a key node refuses when it is cut off from the others, who may take it.
    pub async fn post_to_any<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        is_cut_off: impl Fn(&Result<T>) -> bool,
    ) -> Result<T> {
        let mut answer = self.post(path, body).await;
        let addresses = self.addresses.lock().clone();
        for address in addresses.iter().skip(1) {
            if !is_cut_off(&answer) {
                break;
            }
            self.addresses.lock().sort_by_key(|known| known != address);
            self.idle.lock().clear();
            answer = self.post(path, body).await;
        }
        answer
    }

    /// What each key node says of itself, by address. This needs no leader.
    pub async fn survey(&self) -> Vec<(String, Option<Health>)> {
        let addresses = self.addresses.lock().clone();
        let healths = join_all(addresses.iter().map(|address| self.https.health(address))).await;
        let mut nodes: Vec<_> = addresses.into_iter().zip(healths).collect();
        nodes.sort_by(|a, b| a.0.cmp(&b.0));
        nodes
    }

    /// Call this after a revocation, so that no script takes a leak for ended while it may come back.
    pub fn check_lasting(&self) -> Result<()> {
        if self.was_warned.load(Ordering::Relaxed) {
            return Err(exit::not_safe_yet(
                "that is in force, but a restore may undo it; follow the warning, until `keyfall \
                 status` shows no `order-unstored`",
            ));
        }
        Ok(())
    }

    pub fn ca_pem(&self) -> String {
        self.trust.to_pem()
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.request(Method::GET, path, Bytes::new()).await
    }

    pub async fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.request(Method::DELETE, path, Bytes::new()).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.request(Method::POST, path, serde_json::to_vec(body)?.into()).await
    }

    /// Goes from one key node to the next until one serves the request. It stays one order.
    async fn request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T> {
        let request = Request::builder()
            .method(method)
            .uri(format!("/v1{path}"))
            .header(header::AUTHORIZATION, &self.authorization)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, concat!("keyfall/", env!("CARGO_PKG_VERSION")))
            .header(header::DATE, httpdate::fmt_http_date(std::time::SystemTime::now()))
            .header(IDEMPOTENCY_HEADER, rand::random::<u64>())
            .body(body)?;
        decode(&self.send(&request, Instant::now() + RETRY_FOR).await?)
    }

    async fn send(&self, request: &Request<Bytes>, give_up_at: Instant) -> Result<Response<Bytes>> {
        let mut too_old = BTreeSet::new();
        loop {
            let mut connection = self.connect(give_up_at).await?;
            let address = connection.address.clone();
            let pass_over = || {
                self.addresses.lock().sort_by_key(|known| *known == address);
                self.idle.lock().retain(|idle| idle.address != address);
            };
            // Some answers take minutes, so a frozen key node is told from a busy one by asking it.
            // It may only be slow, so its answer still counts.
            let elsewhere = async {
                self.until_of_no_use(&address).await;
                pass_over();
                Box::pin(self.send(request, give_up_at)).await
            };
            let response = tokio::select! {
                response = connection.send(request.clone(), ANSWER_TIMEOUT) => response,
                answer = elsewhere => return answer,
            };
            let trouble = match response {
                Err(cause) => format!("{cause:#}"),
                Ok(response) => match check_status(&response)? {
                    Err(error) if error.code == ErrorCode::Unavailable => error.message,
                    Err(error) if self.is_too_old(&address, &error).await => {
                        too_old.insert(address.clone());
                        if too_old.len() == self.addresses.lock().len()
                            || Instant::now() > give_up_at
                        {
                            return Err(exit::not_safe_yet(
                                "the key nodes that answer run an earlier release, which cannot do this; upgrade them first",
                            ));
                        }
                        error.message
                    }
                    answer => {
                        // The commands show a certificate's warnings beside the lines they are about.
                        if !request.uri().path().ends_with("/certificate")
                            && let Some(Ok(text)) =
                                response.headers().get(WARNING_HEADER).map(|it| it.to_str())
                        {
                            eprintln!("Warning: {text}");
                            self.was_warned.store(true, Ordering::Relaxed);
                        }
                        self.idle.lock().push(connection);
                        answer.map_err(Refused)?;
                        return Ok(response);
                    }
                },
            };
            if Instant::now() > give_up_at {
                bail!(Unreachable(format!("the cluster cannot answer: {address}: {trouble}")));
            }
            pass_over();
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether that key node refused a request only because its release lacks the route.
    async fn is_too_old(&self, address: &str, error: &ApiError) -> bool {
        error.code == ErrorCode::NotFound
            && error.message.starts_with("no such route")
            && self.https.health(address).await.is_none_or(|it| it.format < FormatVersion::NEWEST)
    }

    async fn connect(&self, give_up_at: Instant) -> Result<Connection> {
        if let Some(connection) =
            std::iter::from_fn(|| self.idle.lock().pop()).find(Connection::is_open)
        {
            return Ok(connection);
        }
        let addresses = self.addresses.lock().clone();
        let Heard { former, is_lone } = self.former.get(&self.https, &addresses).await;
        let connect = async |address: String| {
            let cause = match self.https.connect(&address).await {
                Ok(connection) if connection.node.is_some_and(|id| former.contains(&id)) => {
                    "it is said to have left the cluster; remove it from `endpoints`".into()
                }
                Ok(connection) => return Ok(connection),
                Err(cause) => format!("{cause:#}"),
            };
            Err(format!("\n  {address}: {cause}"))
        };
        let connected = first_success(addresses, TRY_ANOTHER_AFTER, connect).await;
        let connection = connected.map_err(|causes| {
            Unreachable(format!("cannot reach any key node:{}", causes.concat()))
        })?;
        if !is_lone || self.is_kept_current {
            return Ok(connection);
        }
        if Instant::now() > give_up_at {
            bail!(Unreachable(format!(
                "only {} answers, and it may have left the cluster, so it was not sent the token. If \
                 you know that it is a member, name it alone in `endpoints`",
                connection.address
            )));
        }
        drop(connection);
        sleep(RETRY_PAUSE).await;
        Box::pin(self.connect(give_up_at)).await
    }

    /// Returns once that key node is silent, not ready, or cut off from the leader.
    async fn until_of_no_use(&self, address: &str) {
        sleep(LIVENESS_INTERVAL).await;
        while let Ok(Some(health)) = timeout(LIVENESS_INTERVAL, self.https.health(address)).await
            && health.ready
            && !health.leader_silent
        {
            sleep(LIVENESS_INTERVAL).await;
        }
    }
}

fn check_status(response: &Response<Bytes>) -> Result<Result<(), ApiError>> {
    if response.status().is_success() { Ok(Ok(())) } else { decode(response).map(Err) }
}

fn decode<T: DeserializeOwned>(response: &Response<Bytes>) -> Result<T> {
    serde_json::from_slice(response.body()).with_context(|| {
        let advice = "check that `endpoints` names key nodes, and that they run this release";
        format!("cannot understand the answer ({}); {advice}", response.status())
    })
}

/// Tries the addresses `gap` apart, without waiting for any. Gives every error if none succeeds.
async fn first_success<T, E, F: Future<Output = Result<T, E>>>(
    addresses: Vec<String>,
    gap: Duration,
    attempt: impl Fn(String) -> F,
) -> Result<T, Vec<E>> {
    let (mut tries, mut errors) = (FuturesUnordered::new(), Vec::new());
    for (nth, attempt) in (0..).zip(addresses.into_iter().map(attempt)) {
        tries.push(async move {
            sleep(gap * nth).await;
            attempt.await
        });
    }
    while let Some(outcome) = tries.next().await {
        match outcome {
            Ok(found) => return Ok(found),
            Err(error) => errors.push(error),
        }
    }
    Err(errors)
}

/// A name, as it goes in a path or a query.
pub fn escaped(name: &str) -> String {
    utf8_percent_encode(name, NON_ALPHANUMERIC).to_string()
}

pub fn tenant_path(tenant: &str, rest: &str) -> String {
    format!("/tenants/{}{rest}", escaped(tenant))
}
