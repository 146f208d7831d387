//! Signature Version 4, with unsigned payloads.

use std::borrow::Cow;
use std::fmt::Write;
use std::sync::Arc;

use aws_lc_rs::{digest, hmac};
use jiff::Timestamp;
use parking_lot::Mutex;

use crate::request::{Body, Request};
use crate::{Error, Transcript};

const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";

/// An access key and its region. Clones share the day's signing key.
#[derive(Clone)]
pub struct Credentials {
    access_key: Arc<str>,
    secret_key: Arc<str>,
    region: Arc<str>,
    session_token: Option<Arc<str>>,
    day_key: Arc<Mutex<Option<Arc<DayKey>>>>,
    pub(crate) transcript: Option<Transcript>,
}

struct DayKey {
    scope: String,
    key: hmac::Key,
}

impl Credentials {
    /// Credentials for the region `us-east-1`.
    pub fn new(access_key: &str, secret_key: &str) -> Self {
        let (access_key, secret_key) = (access_key.into(), secret_key.into());
        Self {
            access_key,
            secret_key,
            region: "us-east-1".into(),
            session_token: None,
            transcript: None,
            day_key: Arc::default(),
        }
    }

    pub fn in_region(self, region: &str) -> Self {
        Self { region: region.into(), day_key: Arc::default(), ..self }
    }

    /// For temporary credentials.
    pub fn with_session_token(self, token: Option<&str>) -> Self {
        Self { session_token: token.map(Into::into), ..self }
    }

    /// Every client with these credentials notes its requests there.
    pub fn with_transcript(self, transcript: Transcript) -> Self {
        Self { transcript: Some(transcript), ..self }
    }

    /// For callers that deliver the request themselves.
    pub fn sign(
        &self,
        request: Request,
        host: &str,
        now: Timestamp,
    ) -> Result<http::Request<Body>, Error> {
        let Request { method, path, mut query, mut headers, body, body_bytes, .. } = request;
        let time = now.strftime("%Y%m%dT%H%M%SZ").to_string();
        headers.extend([("host".into(), host.to_owned()), ("x-amz-date".into(), time.clone())]);
        headers.extend(
            self.session_token.as_deref().map(|it| ("x-amz-security-token".into(), it.into())),
        );
        if !headers.iter().any(|(name, _)| *name == "x-amz-content-sha256") {
            headers.push(("x-amz-content-sha256".into(), UNSIGNED_PAYLOAD.to_owned()));
        }
        headers.sort();
        query.sort();
        let query = query
            .iter()
            .map(|(name, value)| format!("{name}={value}"))
            .collect::<Vec<_>>()
            .join("&");
        let authorization =
            self.authorization(format!("{method}\n{path}\n{query}\n"), &headers, &time);

        let has_body =
            body_bytes > 0 || method == http::Method::PUT || method == http::Method::POST;
        let uri = if query.is_empty() { path } else { format!("{path}?{query}") };
        let mut builder =
            http::Request::builder().method(method).uri(uri).header("authorization", authorization);
        if has_body {
            builder = builder.header("content-length", body_bytes);
        }
        for (name, value) in headers {
            builder = builder.header(&*name, value.into_bytes());
        }
        builder.body(body).map_err(|error| Error::Invalid(format!("malformed request: {error}")))
    }

    /// `canonical` holds the canonical request up to its headers.
    fn authorization(
        &self,
        mut canonical: String,
        headers: &[(Cow<str>, String)],
        time: &str,
    ) -> String {
        let mut payload = UNSIGNED_PAYLOAD;
        for (name, value) in headers {
            canonical.extend([&**name, ":"]);
            canonical.extend(value.split_ascii_whitespace().flat_map(|word| [" ", word]).skip(1));
            canonical.push('\n');
            if *name == "x-amz-content-sha256" {
                payload = value;
            }
        }
        let names = headers.iter().map(|(name, _)| &**name).collect::<Vec<_>>().join(";");
        let _ = write!(canonical, "\n{names}\n{payload}");
        let DayKey { scope, key } = &*self.day_key(&time[..8]);
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let signature = hex::encode(hmac::sign(
            key,
            format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}").as_bytes(),
        ));
        format!(
            "AWS4-HMAC-SHA256 Credential={}/{scope}, SignedHeaders={names}, Signature={signature}",
            self.access_key
        )
    }

    fn day_key(&self, day: &str) -> Arc<DayKey> {
        let mut cached = self.day_key.lock();
        if let Some(key) = cached.as_ref().filter(|key| key.scope.starts_with(day)) {
            return key.clone();
        }
        let scope = [day, &self.region, "s3", "aws4_request"];
        let secret =
            hmac::Key::new(hmac::HMAC_SHA256, format!("AWS4{}", self.secret_key).as_bytes());
        let derive = |key, part: &&str| {
            hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, part.as_bytes()).as_ref())
        };
        cached
            .insert(Arc::new(DayKey {
                scope: scope.join("/"),
                key: scope.iter().fold(secret, derive),
            }))
            .clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The "GET Bucket (List Objects)" example of Amazon's SigV4 documentation.
    #[test]
    fn signs_like_amazons_example() {
        let credentials =
            Credentials::new("AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY");
        let request = Request::new(http::Method::GET, "", "")
            .query("prefix", "J")
            .query("max-keys", "2")
            .header("x-amz-content-sha256", hex::encode(digest::digest(&digest::SHA256, b"")));
        let now = "2013-05-24T00:00:00Z".parse().unwrap();
        let signed = credentials.sign(request, "examplebucket.s3.amazonaws.com", now).unwrap();
        assert_eq!(signed.uri(), "/?max-keys=2&prefix=J");
        let authorization = signed.headers()["authorization"].to_str().unwrap();
        assert!(
            authorization
                .ends_with("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7")
        );
    }
}
