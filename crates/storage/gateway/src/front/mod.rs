//! Everything that happens to a request before its operation runs, and to the response after.

mod access;
mod aws_chunked;
mod body;
mod connections;
mod cors;
mod documents;
mod early_answer;
mod form;
mod form_file;
mod form_policy;
mod guards;
mod key_watch;
mod logging;
mod metrics;
mod signature;
mod turnstile;
mod unparsed;
mod write_headers;

use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use http::header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, DATE, EXPECT};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode};
use keyfall_access_log::Recorder;
use keyfall_key_client::KeyClient;
use keyfall_member::Member;
use keyfall_proto::waits::WAIT_OF_A_FAILURE;
use keyfall_types::{TenantId, Timestamp};
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpResponse, S3Error, S3Result, s3_error};
use tokio::time::Instant;

pub(crate) use self::body::Exchange;
pub(crate) use self::connections::{Stop, serve};

use self::body::{ExchangeState, Payload, RequestBody};
use self::documents::Document;
use self::form::Form;
use self::metrics::Metrics;
use self::signature::Claim;
use self::unparsed::BusyConnection;
use crate::admission::Gate;
use crate::api::{self, Late, Operations};
use crate::budget::{Budget, Share, counted};
use crate::checksum::Claims;
use crate::config::{AddressRange, GatewayConfig, Limits, MAX_XML_BYTES};
use crate::data::Backend;
use crate::error::{bug, slow_down};
use crate::panics::contain;
use crate::rates::{PacedBody, Rates, Throttle};

pub(crate) const LEASE_PATIENCE: Duration = Duration::from_secs(3);
/// Requests up to this size are the foreground whose latency paces the sweep (rule 12).
const SMALL_BYTES: u64 = 1 << 20;
const REQUEST_ID: &str = "x-amz-request-id";
/// Little beside what any connection takes.
const UNCOUNTED_ANSWER_BYTES: usize = 16 << 10;

pub(crate) struct Front {
    s3: S3Service,
    domain: Option<guards::Domain>,
    member: Member,
    keys: KeyClient,
    pub backend: Arc<Backend>,
    gate: Arc<Gate>,
    /// Those that are busy with a request or its answer, which cannot make way for a new one.
    connections: OnceLock<Budget>,
    pub rates: Arc<Rates>,
    pub limits: Limits,
    metrics: Metrics,
    recorder: Arc<Recorder>,
    trusted_proxies: Vec<AddressRange>,
    proxy_protocol_from: Vec<AddressRange>,
}

/// Counts the wait of a client that hangs up, since the slowest requests end so.
struct Unanswered<'a> {
    front: &'a Front,
    exchange: &'a Exchange,
    method: &'a Method,
    started: Instant,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        let mut state = self.exchange.lock();
        // The writes that it began may outlast it.
        (state.pass, state.connection) = (None, None);
        // Until its body has come, the wait may be the client's own.
        if !state.body_unread {
            self.front.record_wait(&state, self.method, self.started, Duration::ZERO);
        }
    }
}

impl Front {
    pub fn new(
        config: &GatewayConfig,
        member: Member,
        keys: KeyClient,
        backend: Arc<Backend>,
        gate: Arc<Gate>,
        recorder: Arc<Recorder>,
    ) -> io::Result<Self> {
        let mut limits = S3Config::default();
        limits.xml_max_body_size = MAX_XML_BYTES as usize;
        let rates = Rates::new(member.clone());
        let mut s3 = S3ServiceBuilder::new(Operations);
        s3.set_config(Arc::new(StaticConfigProvider::new(Arc::new(limits))));
        // s3s sees no signature, but checks access only if it has this.
        s3.set_auth(SimpleAuth::new());
        s3.set_access(access::Rights);
        let domain = config.domain.as_deref().map(guards::Domain::new).transpose()?;
        if let Some(domain) = domain.clone() {
            s3.set_host(domain);
        }
        let metrics = Metrics::register(&member);
        let (limits, trusted_proxies) = (config.limits.clone(), config.trusted_proxies.clone());
        Ok(Self {
            s3: s3.build(),
            domain,
            member,
            keys,
            backend,
            gate,
            connections: OnceLock::new(),
            rates,
            limits,
            metrics,
            recorder,
            trusted_proxies,
            proxy_protocol_from: config.proxy_protocol_from.clone(),
        })
    }

    pub async fn handle(self: &Arc<Self>, request: Request<Body>) -> HttpResponse {
        let started = Instant::now();
        let method = request.method().clone();
        let condition = api::sole_condition(request.headers());
        let exchange = Exchange::new(request.body());
        let mut entry = logging::LogEntry::begin(self, &request, &exchange);
        let unanswered = Unanswered { front: self, exchange: &exchange, method: &method, started };
        let outcome =
            contain(pin!(self.route(request, &exchange))).await.unwrap_or_else(|| Err(bug()));
        std::mem::forget(unanswered);
        let mut state = exchange.lock();
        state.pass = None;
        let mut response = state.failure.take().map_or(outcome, Err).unwrap_or_else(render);
        api::amend_response(&mut response, condition);
        if let Some(tenant) = state.tenant {
            let for_request = state.document_memory.take();
            let counted = self.count_answer(&mut response, &method, tenant, for_request);
            response = counted.map_or_else(render, |()| response);
        }
        if let Some(connection) = state.connection.take() {
            response.extensions_mut().insert(connection);
        }
        let (status, headers) = (response.status(), response.headers_mut());
        cors::amend_answer(headers, &method, state.cors_headers.take());
        if status.as_u16() >= 400 {
            headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        }
        // Nothing reads what follows a form's closing delimiter.
        if state.body_unread || state.is_form {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let sent_bytes =
            api::number_header(headers, CONTENT_LENGTH.as_str()).filter(|_| method != Method::HEAD);
        let message =
            identify(&mut response, &state.request_id(), &method, state.access_key.as_deref());
        let has_failed = status.is_server_error()
            && status != StatusCode::NOT_IMPLEMENTED
            && !state.is_over_rate;
        if has_failed {
            self.count_failure(message.unwrap_or_else(|| status.to_string()));
        }
        if sent_bytes.unwrap_or(0) <= SMALL_BYTES {
            let least = if has_failed { WAIT_OF_A_FAILURE } else { Duration::ZERO };
            self.record_wait(&state, &method, started, least);
        }
        self.metrics.count_answer(entry.operation(&state), status);
        entry.note_answer(&response);
        if let Some(operation) = Late::take_from(&mut response) {
            drop(state);
            return self.clone().answer_early(response, operation, entry);
        }
        let throttle = state.throttle.take().filter(|_| status.is_success());
        drop(state);
        let paced_caller = response.extensions_mut().remove::<api::Caller>();
        let response = entry.follow(response);
        match throttle.zip(paced_caller) {
            Some((throttle, caller)) => response.map(|it| PacedBody::wrap(it, throttle, caller)),
            None => response,
        }
    }

    fn record_wait(
        &self,
        state: &ExchangeState,
        method: &Method,
        started: Instant,
        least: Duration,
    ) {
        if state.is_timed && state.received_bytes <= SMALL_BYTES {
            // A slow client says nothing about this node's load.
            let latency = started.elapsed().saturating_sub(state.waited_for_client);
            match method.is_safe() {
                true => self.member.foreground().record_read(latency.max(least)),
                false => self.member.foreground().record_write(latency.max(least)),
            }
            self.metrics
                .observe_latency(logging::label_of(state.target.as_ref()), latency.as_secs_f64());
        }
    }

    fn count_failure(&self, message: String) {
        self.metrics.failures.inc();
        self.member.update_load(|load| load.last_failure = Some((Timestamp::now(), message)));
    }

    async fn admit(&self, tenant: TenantId, method: &Method, exchange: &Exchange) -> S3Result {
        let began = Instant::now();
        if let Some(connections) = self.connections.get() {
            let share = connections.try_take(tenant, 1).ok_or_else(slow_down)?;
            exchange.lock().connection = Some(BusyConnection { _share: share.into() });
        }
        let moves_bytes = method == Method::GET || exchange.lock().body_unread;
        let throttle = self.rates.admit(tenant, moves_bytes).await;
        let throttle = throttle.inspect_err(|_| exchange.lock().is_over_rate = true)?;
        if throttle.is_some() {
            let mut state = exchange.lock();
            (state.throttle, state.waited_for_client) = (throttle, began.elapsed());
        }
        self.member.scheduler().note_client();
        self.gate.follow_control(self.member.most_at_work());
        self.gate.note_starvation(self.member.starvation());
        let pass =
            self.backend.replicas.stages().time("admission", pin!(self.gate.admit(tenant))).await?;
        exchange.lock().pass = Some(pass);
        Ok(())
    }

    async fn route(&self, request: Request<Body>, exchange: &Exchange) -> S3Result<HttpResponse> {
        let (mut head, mut body) = request.into_parts();
        guards::check_size(&head)?;
        if self.member.is_denied_keys() {
            // One that has just returned is a member again in a moment.
            let (mut views, me) = (self.member.watch(), self.member.me());
            let rejoined = async { views.wait_for(|view| !view.is_denied_keys(me)).await.is_ok() };
            if tokio::time::timeout(LEASE_PATIENCE, rejoined).await != Ok(true) {
                return Err(s3_error!(ServiceUnavailable, "This node was evicted. Use another."));
            }
        }
        await_lease(&self.member, LEASE_PATIENCE).await?;
        if self.member.view().restoration.awaits_disks {
            return Err(s3_error!(
                ServiceUnavailable,
                "The cluster is being restored from a backup."
            ));
        }
        let (mut form, timeout) = (None, self.limits.client_timeout);
        if form::is_form(&head) {
            exchange.lock().is_form = true;
            let (read, file) =
                Box::pin(Form::read(&head, self.domain.as_ref(), body, timeout)).await?;
            exchange.lock().note_form(&read);
            (form, body) = (Some(read), file);
        }
        let uri = head.uri.clone();
        let mut parameters = guards::parameters(&uri).collect();
        let cors_headers = self.cors_headers(&head, &parameters, form.as_ref()).await?;
        let is_allowed = cors_headers.is_some();
        exchange.lock().cors_headers = cors_headers;
        if let Some(refusal) = form.as_mut().and_then(|form| form.refusal.take()) {
            return Err(refusal);
        }
        if head.method == Method::OPTIONS {
            return cors::answer_preflight(&head, &parameters, is_allowed);
        }
        let claim = match &form {
            Some(form) => Claim::of_form(form, Timestamp::now())?,
            None => Claim::of(&head, &parameters, Timestamp::now())?,
        };
        let (mut caller, chain) =
            access::authenticate(&self.backend, &self.keys, claim, &head, &parameters, exchange)
                .await?;
        exchange.lock().access_key = Some(caller.access_key.0.clone());
        exchange.lock().tenant = Some(caller.tenant);
        exchange.lock().touched = Some(caller.touched.clone());
        if let Err(refusal) = self.admit(caller.tenant, &head.method, exchange).await {
            let mut state = exchange.lock();
            if let Some(connection) = state.connection.clone() {
                state.body_unread &= !self.discard_if_small(&head.headers, body, connection);
            }
            return Err(refusal);
        }
        let (sizes, receipt) = form.map(|form| form.into_put(&mut head)).transpose()?.unzip();
        if receipt.is_some() {
            parameters.clear();
            caller.is_length_a_bound = true;
        }
        caller.withheld = guards::prepare(&mut head, &parameters)?;
        let payload = match sizes {
            Some(sizes) => Payload::File { sizes, size: 0 },
            None => Payload::of(&mut head.headers, &caller.withheld, chain)?,
        };
        let body = RequestBody::new(body, payload, exchange.clone(), &caller, timeout);
        caller.trailers = body.trailers.clone();
        let mut body = Body::http_body(body);
        if head.method == Method::PUT && documents::may_need_mending(&parameters) {
            let claims = Claims::from_headers(&head.headers)?;
            exchange.lock().document = Some(Document::new(claims, documents::MAX_MENDED_BYTES));
            let document = body.store_all_limited(documents::MAX_MENDED_BYTES).await;
            let too_long = |_| s3_error!(MaxMessageLengthExceeded, "This XML body is too long.");
            let document = documents::mend(document.map_err(too_long)?)?;
            head.headers.insert(CONTENT_LENGTH, document.len().into());
            body = document.into();
        }
        let is_paced = head.method == Method::GET && exchange.lock().throttle.is_some();
        let paced_caller = is_paced.then(|| caller.clone());
        head.extensions.insert(caller);
        head.extensions.insert(exchange.clone());
        let response = self.s3.call(Request::from_parts(head, body)).await;
        let mut response = response.map_err(|error| {
            tracing::error!(?error, "an S3 response could not be encoded");
            s3_error!(InternalError, "The response could not be encoded.")
        })?;
        if let Some(receipt) = receipt {
            receipt.amend(&mut response);
        }
        if let Some(caller) = paced_caller.filter(|_| response.status().is_success()) {
            // All requests of a burst are admitted before the first of their answers is charged.
            let mut state = exchange.lock();
            let checked = state.throttle.as_ref().map_or(Ok(()), Throttle::check_bytes);
            checked.inspect_err(|_| state.is_over_rate = true)?;
            response.extensions_mut().insert(caller);
        }
        Ok(response)
    }

    /// Keeps a long XML answer in the tenant's buffers until it is sent. It cannot wait for space, since
    /// it takes its memory meanwhile, so operations set aside what they expect to need.
    fn count_answer(
        &self,
        response: &mut HttpResponse,
        method: &Method,
        tenant: TenantId,
        for_request: Option<Share>,
    ) -> S3Result {
        let for_listing = response.extensions_mut().remove().and_then(Arc::<Share>::into_inner);
        let Some(xml) = response.body().bytes().filter(|xml| xml.len() > UNCOUNTED_ANSWER_BYTES)
        else {
            return Ok(());
        };
        let mut memory =
            for_listing.or(for_request).unwrap_or_else(|| self.backend.buffers.nothing(tenant));
        // A write has happened, so its answer goes out whether or not it fits.
        if !memory.try_resize(xml.len() as u64) && method.is_safe() {
            return Err(slow_down());
        }
        *response.body_mut() = counted(xml, memory).into();
        Ok(())
    }

    /// Skips, behind the answer, a body that is on its way. That costs less than a new connection.
    fn discard_if_small(&self, headers: &HeaderMap, mut body: Body, busy: BusyConnection) -> bool {
        let bytes = api::number_header(headers, CONTENT_LENGTH.as_str()).unwrap_or(0);
        let is_small = (1..=SMALL_BYTES).contains(&bytes) && !headers.contains_key(EXPECT);
        if is_small {
            let discard = async move {
                while let Some(Ok(_)) = body.next().await {}
                drop(busy);
            };
            tokio::spawn(tokio::time::timeout(self.limits.client_timeout, discard));
        }
        is_small
    }
}

pub(crate) async fn await_lease(member: &Member, patience: Duration) -> S3Result {
    if member.may_serve_clients() {
        return Ok(());
    }
    let cut_off =
        |_| s3_error!(ServiceUnavailable, "This node is cut off from its cluster. Use another.");
    tokio::time::timeout(patience, member.wait_to_serve_clients()).await.map_err(cut_off)
}

/// Gives the answer its date, and its id, under which the log has it. The log names no bucket or object.
/// Returns an error's message.
fn identify(
    response: &mut HttpResponse,
    request_id: &str,
    method: &Method,
    access_key: Option<&str>,
) -> Option<String> {
    let status = response.status().as_u16();
    let id = HeaderValue::try_from(request_id).expect("digits are valid in a header");
    response.headers_mut().insert(REQUEST_ID, id);
    // Clients correct their clocks by this. Hyper's own date stands still once the clock has gone back.
    let date = HeaderValue::try_from(api::http_date(Timestamp::now())).expect("a date is ASCII");
    response.headers_mut().insert(DATE, date);
    if status < 400 {
        tracing::debug!(request_id, %method, status, access_key, "answered an S3 request");
        return None;
    }
    let [code, message] = api::amend_error(response, request_id);
    if code.as_deref() == Some("SlowDown") {
        // A line for each would add to the overload, and push the others out of the log's queue.
        tracing::debug!(request_id, %method, status, code, access_key, "refused an S3 request");
    } else {
        tracing::info!(request_id, %method, status, code, access_key, "refused an S3 request");
    }
    message
}

fn render(error: S3Error) -> HttpResponse {
    error.to_http_response().expect("an error is only text, which can always be written")
}
