//! Answers browsers' preflights, and tells them which answers a page may read.
//!
//! Each tenant has its own bucket names, and a preflight is not signed. So the rules are those of
//! the tenant whose access key the URL names. They allow nothing without a signature.

use http::header::{
    ACCESS_CONTROL_ALLOW_CREDENTIALS, ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS,
    ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE,
    ACCESS_CONTROL_REQUEST_HEADERS, ACCESS_CONTROL_REQUEST_METHOD, AUTHORIZATION, HOST, ORIGIN,
    VARY,
};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use keyfall_objects::{BucketName, CorsRule, Query, Refusal};
use keyfall_proto::view::ClusterView;
use s3s::{HttpResponse, S3Result};

use super::Front;
use super::access::view_for_key;
use super::form::{Form, is_unsigned_wish};
use super::guards::Parameters;
use crate::data::Failure;
use crate::error::custom;

const VARIES_BY: &str = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";

/// What a page wants to do.
struct Wish<'a> {
    origin: &'a str,
    method: &'a str,
    headers: Vec<&'a str>,
}

impl Front {
    /// The headers to add to the request's answer. There are none unless a rule allows it.
    pub(super) async fn cors_headers(
        &self,
        head: &Parts,
        parameters: &Parameters<'_>,
        form: Option<&Form>,
    ) -> S3Result<Option<HeaderMap>> {
        let Some(wish) = Wish::of(head) else { return Ok(None) };
        let id = form.map_or_else(|| claimed_access_key(head, parameters), Form::access_key);
        let Some(id) = id else { return Ok(wish.granted_to_any_form(head)) };
        let bucket = self.claimed_bucket(head, id, &*view_for_key(&self.member, id).await?);
        let Some(bucket) = bucket else { return Ok(None) };
        let _pass = self.gate.admit(bucket.tenant).await?;
        let rules: Vec<CorsRule> = match Box::pin(self.backend.read(Query::Cors(bucket))).await {
            Err(Failure::Refused(Refusal::NoSuchBucket)) => return Ok(None),
            rules => rules?,
        };
        let rule = rules.iter().find(|rule| rule.allows(wish.origin, wish.method, &wish.headers));
        Ok(rule.map(|rule| wish.granted_by(rule)))
    }

    fn claimed_bucket(&self, head: &Parts, id: &str, view: &ClusterView) -> Option<BucketName> {
        let tenant = view.usable_access_key(id)?.tenant;
        let in_host = self.domain.as_ref().and_then(|domain| domain.bucket_in(text(head, &HOST)?));
        let name = in_host.or_else(|| Some(head.uri.path().split('/').nth(1)?.to_owned()))?;
        s3s::path::check_bucket_name(&name).then_some(BucketName { tenant, name })
    }
}

/// An answer that grants nothing varies by origin too, or a cache would give it to an allowed page.
pub(super) fn amend_answer(headers: &mut HeaderMap, method: &Method, granted: Option<HeaderMap>) {
    if let Some(granted) = granted {
        headers.extend(granted);
    } else if method.is_safe() {
        headers.insert(VARY, HeaderValue::from_static("Origin"));
    }
}

/// A refusal does not tell whether the access key or the bucket exists.
pub(super) fn answer_preflight(
    head: &Parts,
    parameters: &Parameters,
    is_allowed: bool,
) -> S3Result<HttpResponse> {
    let forbidden = |message| Err(custom(StatusCode::FORBIDDEN, "AccessForbidden", message));
    if is_allowed {
        Ok(HttpResponse::default())
    } else if Wish::of(head).is_none() {
        Err(custom(
            StatusCode::BAD_REQUEST,
            "BadRequest",
            "A CORS preflight needs Origin and Access-Control-Request-Method.",
        ))
    } else if claimed_access_key(head, parameters).is_none() {
        forbidden(
            "CORS needs a presigned URL, since only that tells whose bucket is meant. A form needs none, \
             but may not have the headers Authorization, x-amz-* and If-*.",
        )
    } else {
        forbidden("No CORS rule of the bucket allows this origin, method and headers.")
    }
}

fn text<'a>(head: &'a Parts, name: &HeaderName) -> Option<&'a str> {
    head.headers.get(name)?.to_str().ok()
}

fn claimed_access_key<'a>(head: &'a Parts, parameters: &'a Parameters) -> Option<&'a str> {
    let in_url = parameters.iter().find(|(name, _)| name == "X-Amz-Credential");
    let in_header = || Some(text(head, &AUTHORIZATION)?.split_once("Credential=")?.1);
    Some(in_url.map(|(_, value)| &**value).or_else(in_header)?.split_once('/')?.0)
}

impl<'a> Wish<'a> {
    fn of(head: &'a Parts) -> Option<Self> {
        let origin = text(head, &ORIGIN)?;
        if head.method != Method::OPTIONS {
            return Some(Self { origin, method: head.method.as_str(), headers: Vec::new() });
        }
        let lists = head.headers.get_all(ACCESS_CONTROL_REQUEST_HEADERS).iter();
        let names = lists.filter_map(|list| list.to_str().ok()).flat_map(|list| list.split(','));
        let headers = names.map(str::trim).filter(|name| !name.is_empty()).collect();
        Some(Self { origin, method: text(head, &ACCESS_CONTROL_REQUEST_METHOD)?, headers })
    }

    /// A page may post a form to any site unasked, but an uploader's progress bar makes the browser
    /// ask. Only the form itself tells whose bucket is meant, so its rules judge the form's answer.
    fn granted_to_any_form(&self, head: &Parts) -> Option<HeaderMap> {
        let is_heeded = |name: &str| name == AUTHORIZATION || is_unsigned_wish(name);
        let rule = CorsRule { methods: vec!["POST".into()], ..CorsRule::default() };
        (head.method == Method::OPTIONS
            && self.method == "POST"
            && !self.headers.iter().any(|name| is_heeded(&name.to_ascii_lowercase())))
        .then(|| self.granted_by(&rule))
    }

    fn granted_by(&self, rule: &CorsRule) -> HeaderMap {
        let is_for_all = rule.origins.iter().any(|origin| origin == "*");
        let (origin, credentials) = if is_for_all { ("*", "") } else { (self.origin, "true") };
        let headers = [
            (ACCESS_CONTROL_ALLOW_ORIGIN, origin.into()),
            (ACCESS_CONTROL_ALLOW_CREDENTIALS, credentials.into()),
            (ACCESS_CONTROL_ALLOW_METHODS, rule.methods.join(", ")),
            (ACCESS_CONTROL_ALLOW_HEADERS, self.headers.join(", ")),
            (ACCESS_CONTROL_EXPOSE_HEADERS, rule.exposed_headers.join(", ")),
            (ACCESS_CONTROL_MAX_AGE, rule.max_age_s.map(|it| it.to_string()).unwrap_or_default()),
            (VARY, VARIES_BY.into()),
        ];
        let given = headers.into_iter().filter(|(_, value): &(_, String)| !value.is_empty());
        given.filter_map(|(name, value)| Some((name, HeaderValue::try_from(value).ok()?))).collect()
    }
}
