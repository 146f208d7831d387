//! What a store says of a version beside its bytes: metadata, tags and locks.

use std::collections::BTreeMap;

use http::HeaderMap;
use jiff::Timestamp;
use keyfall_proto::metadata::{is_metadata, kept_value};
use keyfall_s3_client::{Entry, Error, Method, Request};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::bucket::Side;

const HOLD: &str = "x-amz-object-lock-legal-hold";
const MODE: &str = "x-amz-object-lock-mode";
const UNTIL: &str = "x-amz-object-lock-retain-until-date";
/// Each shows that the version has something that Keyfall cannot keep.
const NOT_CARRIED: [&str; 3] =
    ["x-amz-missing-meta", "x-amz-object-lock-event-hold", "x-amz-website-redirect-location"];

#[derive(PartialEq, Eq)]
pub(crate) struct Description {
    pub metadata: BTreeMap<String, String>,
    pub tags: BTreeMap<String, String>,
    pub is_held: bool,
    pub retention: Option<Retention>,
    pub not_carried: Option<&'static str>,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Retention {
    pub mode: String,
    pub until: Timestamp,
}

pub(crate) fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok().filter(|text| !text.is_empty())
}

impl Description {
    pub async fn read(side: Side<'_>, version: &Entry) -> Result<Self, Error> {
        let head = side.store.send(side.request(Method::HEAD, version)).await?;
        Self::of_answer(side, version, &head.headers).await
    }

    /// `headers` are those of a GET or a HEAD, which only count the tags.
    pub async fn of_answer(
        side: Side<'_>,
        version: &Entry,
        headers: &HeaderMap,
    ) -> Result<Self, Error> {
        let mut tags = BTreeMap::new();
        if text(headers, "x-amz-tagging-count").is_some_and(|count| count != "0") {
            let answer =
                side.store.send(side.request(Method::GET, version).query("tagging", "")).await?;
            tags.extend(answer.texts("Key")?.into_iter().zip(answer.texts("Value")?));
        }
        Ok(Self {
            metadata: metadata(headers)?,
            tags,
            is_held: text(headers, HOLD).is_some_and(|hold| hold.eq_ignore_ascii_case("ON")),
            retention: retention(headers)?,
            not_carried: NOT_CARRIED
                .into_iter()
                .find(|name| text(headers, name).is_some_and(|it| it != "OFF")),
        })
    }

    /// For the request that makes the version, so that it is never there without its locks.
    pub fn add_to(&self, request: Request) -> Request {
        let escaped = |text| utf8_percent_encode(text, NON_ALPHANUMERIC);
        let tags: Vec<_> = self
            .tags
            .iter()
            .map(|(key, value)| format!("{}={}", escaped(key), escaped(value)))
            .collect();
        let mut headers = self.metadata.clone();
        headers.extend((!tags.is_empty()).then(|| ("x-amz-tagging".into(), tags.join("&"))));
        headers.extend(self.is_held.then(|| (HOLD.into(), "ON".into())));
        if let Some(Retention { mode, until }) = &self.retention {
            headers.extend([(MODE.into(), mode.clone()), (UNTIL.into(), until.to_string())]);
        }
        headers.into_iter().fold(request, |request, (name, value)| request.header(name, value))
    }
}

fn metadata(headers: &HeaderMap) -> Result<BTreeMap<String, String>, Error> {
    let mut kept = BTreeMap::from([("content-type".into(), "binary/octet-stream".into())]);
    let names = headers.keys().map(|name| name.as_str());
    for name in names.filter(|name| is_metadata(name)) {
        let values: Vec<_> = headers.get_all(name).iter().map(|value| value.as_bytes()).collect();
        let value = String::from_utf8(values.join(&b','));
        let value = value.map_err(|_| Error::BadAnswer(format!("{name} is not UTF-8")))?;
        // Some stores keep what described only the upload.
        kept.extend(kept_value(name, &value).map(|value| (name.to_owned(), value)));
    }
    Ok(kept)
}

fn retention(headers: &HeaderMap) -> Result<Option<Retention>, Error> {
    let (mode, until) = (text(headers, MODE), text(headers, UNTIL));
    // Keyfall keeps milliseconds, and no retention may become shorter.
    let rounding =
        jiff::TimestampRound::new().smallest(jiff::Unit::Millisecond).mode(jiff::RoundMode::Ceil);
    match (mode, until.map(|date| date.parse::<Timestamp>()?.round(rounding))) {
        (None, None) => Ok(None),
        (Some(mode), Some(Ok(until))) => Ok(Some(Retention { mode: mode.to_uppercase(), until })),
        _ => Err(Error::BadAnswer(format!("the retention is {mode:?} until {until:?}"))),
    }
}
