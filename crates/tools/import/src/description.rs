//! What a store says of a version beside its bytes: metadata, tags and locks.

use std::collections::BTreeMap;

use http::HeaderMap;
use jiff::fmt::temporal::Pieces;
use jiff::{RoundMode, Timestamp, Unit, civil};
use keyfall_proto::metadata::{is_metadata, kept_value};
use keyfall_s3_client::{Entry, Error, Method, Request, Response};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::bucket::Side;
use crate::checksum::{self, CHECKSUM, Checksum};
use crate::history::etag_of;

const HOLD: &str = "x-amz-object-lock-legal-hold";
const MODE: &str = "x-amz-object-lock-mode";
const UNTIL: &str = "x-amz-object-lock-retain-until-date";
/// What a version may have that Keyfall cannot keep, and the header that shows it.
pub(crate) const NOT_CARRIED: [(&str, &str); 3] = [
    ("missing-meta", "x-amz-missing-meta"),
    ("event-hold", "x-amz-object-lock-event-hold"),
    ("website-redirect", "x-amz-website-redirect-location"),
];
/// For `--without`.
pub(crate) const OBJECT_TAGGING: &str = "object-tagging";
/// Far more than any version's tags or locks take.
const MOST_ANSWER_BYTES: usize = 1 << 20;
/// How stores say that a version has no hold, or no retention.
const NO_LOCK: [&str; 3] = [
    "NoSuchObjectLockConfiguration",
    "ObjectLockConfigurationNotFoundError",
    "NoSuchObjectLegalHold",
];

#[derive(PartialEq, Eq)]
pub(crate) struct Description {
    pub metadata: BTreeMap<String, String>,
    pub tags: BTreeMap<String, String>,
    pub is_held: bool,
    /// The store says outright that there is no hold, as Keyfall does once a client has lifted one.
    pub is_hold_off: bool,
    pub retention: Option<Retention>,
    pub checksum: Option<Checksum>,
    pub not_carried: Option<&'static str>,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Retention {
    pub mode: String,
    /// In UTC, and written in one way only.
    pub until: String,
}

pub(crate) fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok().filter(|text| !text.is_empty())
}

impl Description {
    pub async fn read(side: Side<'_>, version: &Entry) -> Result<Self, Error> {
        let head = side.head(|method| checksum::ask_for(side.request(method, version))).await?;
        Self::of_answer(side, version, &head.headers).await
    }

    /// `headers` are those of a GET or a HEAD. A store leaves tags and locks out of those, and says
    /// nothing, if the reader may not see them. So whatever is missing is asked for outright.
    pub async fn of_answer(
        side: Side<'_>,
        version: &Entry,
        headers: &HeaderMap,
    ) -> Result<Self, Error> {
        let (tags, [hold], [mode, until]) = tokio::try_join!(
            tags(side, version, headers),
            lock(side, version, headers, "legal-hold", [(HOLD, "Status")]),
            lock(side, version, headers, "retention", [(MODE, "Mode"), (UNTIL, "RetainUntilDate")]),
        )?;
        Ok(Self {
            metadata: metadata(headers)?,
            tags,
            is_hold_off: hold.as_deref() == Some("OFF"),
            is_held: hold.is_some_and(|hold| hold.eq_ignore_ascii_case("ON")),
            retention: retention(mode.as_deref(), until.as_deref())?,
            checksum: Checksum::of_answer(headers).filter(|_| !side.does_without(CHECKSUM)),
            not_carried: NOT_CARRIED
                .into_iter()
                .filter(|(name, _)| !side.does_without(name))
                .find(|(_, header)| text(headers, header).is_some_and(|it| it != "OFF"))
                .map(|(name, _)| name),
        })
    }

    pub fn is_locked(&self, now: Timestamp) -> bool {
        let has_ended = |it: &Retention| it.until.parse().is_ok_and(|end: Timestamp| end < now);
        self.is_held || !self.retention.as_ref().is_none_or(has_ended)
    }

    /// For one that the copy cannot have. The comparison after the copy then names it.
    pub fn drop_checksum_unless(&mut self, can_be_kept: impl FnOnce(&Checksum) -> bool) {
        if self.checksum.take_if(|it| !can_be_kept(it)).is_some() {
            self.not_carried.get_or_insert(CHECKSUM);
        }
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
            headers.extend([(MODE.into(), mode.clone()), (UNTIL.into(), until.clone())]);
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

fn cannot_read(kind: &str, why: &str) -> String {
    match kind {
        "tagging" => format!(
            "cannot read its tagging: {why} (to do without that, give `--without {OBJECT_TAGGING}`)"
        ),
        _ => format!("cannot read its {kind}: {why}"),
    }
}

fn unreadable(kind: &str, why: &str) -> Error {
    Error::BadAnswer(cannot_read(kind, why))
}

/// `None` if the store ignores `kind`, and so sends the object. A refusal says what was asked for.
pub(crate) async fn ask(
    side: Side<'_>,
    version: &Entry,
    kind: &'static str,
    headers: &[(&'static str, &str)],
) -> Result<Option<Response>, Error> {
    let get = side.request(Method::GET, version).query(kind, "");
    let get = headers.iter().fold(get, |get, &(name, value)| get.header(name, value));
    let mut answer = side.store.download(get).await;
    if let Err(Error::Refused { message, .. }) = &mut answer {
        *message = cannot_read(kind, message);
    }
    let (mut answer, mut body) = (answer?, Vec::new());
    // The object itself may be a document of tags, so only the headers can tell the two apart.
    let is_of_object = text(&answer.headers, "etag")
        .map_or(answer.headers.contains_key("last-modified"), |it| {
            it.trim_matches('"') == etag_of(version)
        });
    let length = text(&answer.headers, "content-length").and_then(|it| it.parse::<u64>().ok());
    if is_of_object && length == Some(version.size) {
        return Ok(None);
    }
    while let Some(piece) = answer.next().await? {
        body.extend(piece);
        if body.len() > MOST_ANSWER_BYTES {
            return if is_of_object { Ok(None) } else { Err(unreadable(kind, "it is too long")) };
        }
    }
    if is_of_object && body.len() as u64 == version.size {
        return Ok(None);
    }
    Ok(Some(Response { status: answer.status, headers: answer.headers, body: body.into() }))
}

async fn tags(
    side: Side<'_>,
    version: &Entry,
    headers: &HeaderMap,
) -> Result<BTreeMap<String, String>, Error> {
    let count = text(headers, "x-amz-tagging-count");
    if side.does_without(OBJECT_TAGGING) || !count.map_or(side.may_hide_tags, |count| count != "0")
    {
        return Ok(BTreeMap::new());
    }
    let says_none = |error: &Error| matches!(error.code(), "NotImplemented" | "NoSuchTagSet");
    let is_tagging = |answer: &Response| answer.root().is_ok_and(|root| root.name == "Tagging");
    match ask(side, version, "tagging", &[]).await {
        Ok(Some(answer)) if is_tagging(&answer) => {
            Ok(answer.texts("Key")?.into_iter().zip(answer.texts("Value")?).collect())
        }
        Ok(None) if count.is_none() => Ok(BTreeMap::new()),
        Ok(_) => Err(unreadable("tagging", "the answer is no set of tags")),
        Err(error) if count.is_none() && says_none(&error) => Ok(BTreeMap::new()),
        Err(error) => Err(error),
    }
}

/// The fields of a hold or a retention, each of which has a header and an element.
async fn lock<const N: usize>(
    side: Side<'_>,
    version: &Entry,
    headers: &HeaderMap,
    kind: &'static str,
    fields: [(&str, &str); N],
) -> Result<[Option<String>; N], Error> {
    let mut values = fields.map(|(header, _)| text(headers, header).map(str::to_owned));
    if !side.may_hide_locks || values.iter().any(Option::is_some) {
        return Ok(values);
    }
    let answer = match ask(side, version, kind, &[]).await {
        Err(error) if NO_LOCK.contains(&error.code()) => return Ok(values),
        answer => answer?.ok_or_else(|| unreadable(kind, "the object came instead"))?,
    };
    for (value, (_, element)) in values.iter_mut().zip(fields) {
        *value = answer.texts(element)?.pop().filter(|text| !text.is_empty());
    }
    Ok(values)
}

fn retention(mode: Option<&str>, until: Option<&str>) -> Result<Option<Retention>, Error> {
    match (mode, until.map(in_utc)) {
        (None, None) => Ok(None),
        (Some(mode), Some(Some(until))) => Ok(Some(Retention { mode: mode.to_uppercase(), until })),
        _ => Err(Error::BadAnswer(format!("the retention is {mode:?} until {until:?}"))),
    }
}

/// It uses no `jiff::Timestamp`, which ends a day before the last date that S3 takes.
fn in_utc(date: &str) -> Option<String> {
    let pieces = Pieces::parse(date).ok()?;
    let offset = pieces.to_numeric_offset()?.duration_since(jiff::tz::Offset::UTC);
    let utc = pieces.date().to_datetime(pieces.time()?).checked_sub(offset).ok()?;
    // Keyfall keeps milliseconds, and no retention may become shorter.
    let rounded =
        |mode| utc.round(civil::DateTimeRound::new().smallest(Unit::Millisecond).mode(mode));
    let utc = rounded(RoundMode::Ceil).or_else(|_| rounded(RoundMode::Floor)).ok()?;
    Some(format!("{utc}Z"))
}
