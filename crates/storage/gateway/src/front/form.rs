//! Uploads from HTML forms (`PostObject`).
//!
//! The front turns a form into the PUT that it stands for, so one path checks the rights and limits
//! of both and streams both to the stores. s3s would hold the whole file in memory.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::channel::oneshot;
use futures::{FutureExt, StreamExt, stream};
use http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, ETAG, HOST, LOCATION};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use keyfall_proto::metadata::is_metadata;
use percent_encoding::utf8_percent_encode;
use quick_xml::escape::escape;
use s3s::path::{S3Path, parse_virtual_hosted_style};
use s3s::xml::Deserialize;
use s3s::{Body, HttpResponse, S3Error, S3Result, StdError, s3_error};

use super::documents;
use super::form_file::FormParser;
use super::form_policy::{Fields, Policy};
use super::guards::{self, Domain};
use super::signature::ESCAPED;
use crate::api::number_header;
use crate::config::{MAX_FORM_BYTES, MAX_KEY_BYTES};
use crate::error::lacking;

pub(super) const OPERATION: &str = "PostObject";
const SIGNATURE_FIELDS: [&str; 5] = [
    "x-amz-algorithm",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-security-token",
    "x-amz-signature",
];
/// The starts of the fields that become headers, beside metadata. Others could make a copy of the PUT.
const HEADER_FIELDS: [&str; 8] = [
    "content-md5",
    "x-amz-acl",
    "x-amz-checksum-",
    "x-amz-expected-bucket-owner",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption",
    "x-amz-storage-class",
    "x-amz-tagging",
];

/// A form that has been read up to its file.
pub(super) struct Form {
    /// They include `bucket`, and `key` unless there is a `refusal`.
    pub fields: Fields,
    /// Of the whole form, so the file is shorter.
    length: u64,
    /// The URL of the bucket, with a final slash.
    bucket_url: String,
    /// It waits until the CORS rules are known, so that a page can read it.
    pub refusal: Option<S3Error>,
}

/// What a form wants to be told once its file is stored.
pub(super) struct Receipt {
    status: StatusCode,
    redirect: Option<String>,
    bucket: String,
    key: String,
    location: String,
}

pub(super) fn is_form(head: &Parts) -> bool {
    const FORM: &[u8] = b"multipart/form-data";
    let is_form = |value: &HeaderValue| {
        let start = value.as_bytes().trim_ascii_start().get(..FORM.len());
        start.is_some_and(|start| start.eq_ignore_ascii_case(FORM))
    };
    // In an upload in parts, the header describes the object.
    head.method == Method::POST
        && head.headers.get_all(CONTENT_TYPE).iter().any(is_form)
        && !guards::parameters(&head.uri).any(|(name, _)| name == "uploads" || name == "uploadId")
}

fn malformed() -> S3Error {
    s3_error!(MalformedPOSTRequest, "The body is no well-formed multipart/form-data.")
}

fn too_many_fields() -> S3Error {
    s3_error!(MaxPostPreDataLengthExceededError, "A form's fields exceed 64 KiB.")
}

fn too_large(most: u64) -> S3Error {
    s3_error!(EntityTooLarge, "This form takes a file of at most {most} bytes.")
}

/// `size` is of the file so far, or of all of it if it `has_ended`.
pub(super) fn check_size(size: u64, has_ended: bool, sizes: &RangeInclusive<u64>) -> S3Result {
    if size > *sizes.end() {
        Err(too_large(*sizes.end()))
    } else if has_ended && size < *sizes.start() {
        Err(s3_error!(
            EntityTooSmall,
            "This form needs a file of at least {} bytes.",
            sizes.start()
        ))
    } else {
        Ok(())
    }
}

/// Refuses a form whose length shows that its file has over `most` bytes, before that is sent.
fn check_length(length: u64, most: u64) -> S3Result {
    // There may be fields on both sides of the file.
    if length > most + 2 * MAX_FORM_BYTES as u64 { Err(too_large(most)) } else { Ok(()) }
}

impl Form {
    /// Also returns the file. Nothing is signed yet, so this reads [`MAX_FORM_BYTES`] at most.
    pub async fn read(
        head: &Parts,
        domain: Option<&Domain>,
        mut body: Body,
        patience: Duration,
    ) -> S3Result<(Self, Body)> {
        let text = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let in_host = domain.zip(text(HOST)).and_then(|(domain, host)| domain.bucket_in(host));
        let Ok(S3Path::Bucket { bucket }) =
            parse_virtual_hosted_style(in_host.as_deref(), head.uri.path())
        else {
            return Err(s3_error!(MethodNotAllowed, "Post a form to the URL of its bucket."));
        };
        refuse_unsigned_wishes(head)?;
        let length = number_header(&head.headers, CONTENT_LENGTH.as_str())
            .ok_or_else(|| s3_error!(MissingContentLength, "A form needs a Content-Length."))?;
        let boundary = multer::parse_boundary(text(CONTENT_TYPE).unwrap_or_default());
        let boundary = boundary.map_err(|_| malformed())?;

        let start = tokio::time::timeout(patience, read_start(&mut body)).await;
        let mut start =
            start.map_err(|_| s3_error!(RequestTimeout, "The form arrived too slowly."))??;
        let is_whole = start.len() as u64 == length;
        let beyond = start.split_off(start.len().min(MAX_FORM_BYTES));
        let is_cut = !is_whole || !beyond.is_empty();
        // The parser buffers whatever it can get, so it gets the rest only once it has found the file.
        let (release, released) = oneshot::channel::<()>();
        let rest = released.map(|_| stream::iter([Ok::<_, StdError>(beyond)]).chain(body));
        let all = stream::iter([Ok(start)]).chain(rest.flatten_stream());
        let mut parser = FormParser::new(all, boundary, length);
        let found = read_fields(&mut parser.parts).now_or_never();
        let (mut fields, file) = found.ok_or_else(|| match is_cut {
            true => too_many_fields(),
            false => malformed(),
        })??;
        _ = release.send(());

        if fields.insert("bucket".into(), bucket.to_string()).is_some_and(|named| *named != *bucket)
        {
            return Err(s3_error!(AccessDenied, "The form and its URL name different buckets."));
        }
        let refusal =
            fill_in_file_name(&mut fields, name_of(&file)).and_then(|()| check_key(&fields)).err();
        let is_tls =
            head.extensions.get::<super::logging::Connection>().is_some_and(|it| it.is_tls);
        let is_tls =
            is_tls || head.headers.get("x-forwarded-proto").is_some_and(|it| it == "https");
        let bucket_url = format!(
            "{}://{}{}/",
            if is_tls { "https" } else { "http" },
            text(HOST).unwrap_or_default(),
            head.uri.path().trim_end_matches('/')
        );
        Ok((Self { fields, length, bucket_url, refusal }, parser.into_body(file)))
    }

    pub fn field(&self, name: &str) -> Option<&str> {
        self.fields.get(name).map(String::as_str)
    }

    pub fn access_key(&self) -> Option<&str> {
        self.field("x-amz-credential").or(self.field("awsaccesskeyid"))?.split('/').next()
    }

    pub fn path(&self) -> S3Path {
        match self.refusal {
            None => S3Path::object(&self.fields["bucket"], &self.fields["key"]),
            Some(_) => S3Path::bucket(&self.fields["bucket"]),
        }
    }

    /// Checks the policy, and makes `head` that of the PUT. Its `Content-Length` is only a bound.
    /// Returns the sizes that the file may have.
    pub fn into_put(self, head: &mut Parts) -> S3Result<(RangeInclusive<u64>, Receipt)> {
        let policy = Policy::parse(self.field("policy").unwrap_or_default())?;
        policy.check(&self.fields)?;
        check_length(self.length, *policy.sizes.end())?;
        let (bucket, key) = (self.fields["bucket"].clone(), self.fields["key"].clone());
        let escaped_key = utf8_percent_encode(&key, ESCAPED).to_string();
        head.method = Method::PUT;
        head.uri =
            format!("/{bucket}/{escaped_key}").try_into().map_err(|_| s3_error!(InvalidURI))?;
        head.headers = self.headers()?;
        head.headers.insert(CONTENT_LENGTH, self.length.min(*policy.sizes.end()).into());
        guards::check_size(head)?;
        let status = match self.field("success_action_status") {
            Some("200") => StatusCode::OK,
            Some("201") => StatusCode::CREATED,
            _ => StatusCode::NO_CONTENT,
        };
        let redirect = self.field("success_action_redirect").or(self.field("redirect"));
        let is_url = |url: &&str| url.starts_with("https://") || url.starts_with("http://");
        let redirect = redirect.filter(is_url).map(String::from);
        let location = format!("{}{escaped_key}", self.bucket_url);
        Ok((policy.sizes, Receipt { status, redirect, bucket, key, location }))
    }

    fn headers(&self) -> S3Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for (name, value) in self.fields.iter().filter(|(_, value)| !value.is_empty()) {
            let (name, value) = match name.as_str() {
                "acl" => ("x-amz-acl", value.clone()),
                "tagging" => ("x-amz-tagging", tags_as_header(value)?),
                name if is_metadata(name)
                    || HEADER_FIELDS.iter().any(|it| name.starts_with(it)) =>
                {
                    (name, value.clone())
                }
                name if asks_something(name) && !SIGNATURE_FIELDS.contains(&name) => {
                    return Err(lacking(format_args!("the field {name:?} in a form")));
                }
                _ => continue,
            };
            let header =
                HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(value.as_bytes()).ok());
            let unfit =
                || s3_error!(InvalidArgument, "The field {name:?} does not fit in a header.");
            let (header, value) = header.ok_or_else(unfit)?;
            if headers.try_insert(header, value).map_err(|_| unfit())?.is_some() {
                return Err(s3_error!(InvalidArgument, "Two of the form's fields set {name}."));
            }
        }
        Ok(headers)
    }
}

fn asks_something(name: &str) -> bool {
    name.starts_with("x-amz-") || name.starts_with("if-")
}

/// Of a header's name, in lower case. The policy covers only fields.
pub(super) fn is_unsigned_wish(name: &str) -> bool {
    asks_something(name) && name != "x-amz-user-agent"
}

fn refuse_unsigned_wishes(head: &Parts) -> S3Result {
    if let Some(name) = head.headers.keys().find(|name| is_unsigned_wish(name.as_str())) {
        return Err(lacking(format_args!("the header {name} with a form; send it as a field")));
    }
    match guards::parameters(&head.uri).next() {
        Some((name, _)) => Err(lacking(format_args!("the parameter {name:?} with a form"))),
        None => Ok(()),
    }
}

async fn read_start(body: &mut Body) -> S3Result<Bytes> {
    let mut start = BytesMut::new();
    while start.len() < MAX_FORM_BYTES
        && let Some(more) = body.next().await
    {
        start.extend_from_slice(
            &more.map_err(|_| s3_error!(IncompleteBody, "The body broke off."))?,
        );
    }
    Ok(start.freeze())
}

async fn read_fields(
    form: &mut multer::Multipart<'static>,
) -> S3Result<(Fields, multer::Field<'static>)> {
    let mut fields = Fields::new();
    while let Some(field) = form.next_field().await.map_err(|_| malformed())? {
        let name = field.name().ok_or_else(malformed)?.to_ascii_lowercase();
        if name == "file" {
            return Ok((fields, field));
        }
        let value = String::from_utf8(field.bytes().await.map_err(|_| malformed())?.into());
        let value =
            value.map_err(|_| s3_error!(InvalidArgument, "The field {name:?} is not UTF-8."))?;
        if fields.insert(name.clone(), value).is_some() {
            return Err(s3_error!(InvalidArgument, "The form has the field {name:?} twice."));
        }
    }
    Err(s3_error!(InvalidArgument, "The form has no field named file."))
}

/// Empty if the file has no name, and `None` if it has one that does not read.
fn name_of<'a>(file: &'a multer::Field<'_>) -> Option<&'a str> {
    const PARAMETER: &[u8] = b"filename";
    let disposition = file.headers().get(CONTENT_DISPOSITION)?.as_bytes();
    match file.file_name() {
        // Such a name is encoded as in a mail, and may have a slash that is none.
        Some(path) if path.starts_with("=?") && path.ends_with("?=") => None,
        Some(path) => path.rsplit(['/', '\\']).next(),
        None if disposition
            .windows(PARAMETER.len())
            .any(|it| it.eq_ignore_ascii_case(PARAMETER)) =>
        {
            None
        }
        None => Some(""),
    }
}

fn check_key(fields: &Fields) -> S3Result {
    match fields.get("key").map_or(0, String::len) {
        0 => Err(s3_error!(InvalidArgument, "A form needs a key before its file.")),
        1..=MAX_KEY_BYTES => Ok(()),
        _ => Err(s3_error!(KeyTooLongError, "A key has at most {MAX_KEY_BYTES} bytes.")),
    }
}

fn fill_in_file_name(fields: &mut Fields, name: Option<&str>) -> S3Result {
    const VARIABLE: &str = "${filename}";
    let mut bytes: usize = fields.values().map(String::len).sum();
    let is_signed = |field: &str| field == "policy" || SIGNATURE_FIELDS.contains(&field);
    for (field, value) in fields.iter_mut().filter(|(field, _)| !is_signed(field)) {
        let uses = value.matches(VARIABLE).count();
        if uses == 0 {
            continue;
        }
        // Files whose names were dropped would all get one key, and replace each other.
        let name = name.ok_or_else(|| {
            s3_error!(
                InvalidArgument,
                "The field {field:?} needs the file's name. Send it as `filename`, in UTF-8."
            )
        })?;
        let name = match field.as_str() {
            "tagging" => escape(name),
            "success_action_redirect" | "redirect" => utf8_percent_encode(name, ESCAPED).into(),
            _ => name.into(),
        };
        bytes = bytes - uses * VARIABLE.len() + uses * name.len();
        if bytes > MAX_FORM_BYTES {
            return Err(too_many_fields());
        }
        *value = value.replace(VARIABLE, &name);
    }
    Ok(())
}

fn tags_as_header(xml: &str) -> S3Result<String> {
    documents::check(xml.as_bytes())?;
    let tagging = s3s::dto::Tagging::deserialize(&mut s3s::xml::Deserializer::new(xml.as_bytes()));
    let tags = tagging.map_err(|_| s3_error!(MalformedXML, "The field tagging is no Tagging."))?;
    let pairs = tags
        .tag_set
        .into_iter()
        .map(|it| (it.key.unwrap_or_default(), it.value.unwrap_or_default()));
    Ok(form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish())
}

impl Receipt {
    /// Turns the answer to the PUT into the answer to the form.
    pub fn amend(self, response: &mut HttpResponse) {
        if !response.status().is_success() {
            return;
        }
        let etag = response.headers().get(ETAG).and_then(|it| it.to_str().ok());
        let etag = etag.unwrap_or_default().to_owned();
        let redirect = self.redirect.and_then(|url| {
            let (url, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
            let [bucket, key, etag] =
                [&self.bucket, &self.key, &etag].map(|it| utf8_percent_encode(it, ESCAPED));
            let joint = if url.contains('?') { '&' } else { '?' };
            let url = format!("{url}{joint}bucket={bucket}&key={key}&etag={etag}{fragment}");
            HeaderValue::from_bytes(url.as_bytes()).ok()
        });
        *response.status_mut() =
            if redirect.is_some() { StatusCode::SEE_OTHER } else { self.status };
        if response.status() == StatusCode::CREATED {
            // As in other answers, a key that XML cannot hold is left out.
            let key = Some(self.key).filter(|key| key.chars().all(crate::api::fits_in_xml));
            let key = key.map(|key| format!("<Key>{}</Key>", escape(key))).unwrap_or_default();
            let (location, bucket) = (escape(&self.location), self.bucket);
            let xml = format!(
                "<?xml version=\"1.0\" encoding=\"UTF-8\"?><PostResponse><Location>{location}\
                 </Location><Bucket>{bucket}</Bucket>{key}<ETag>{etag}</ETag></PostResponse>"
            );
            *response.body_mut() = xml.into();
            response
                .headers_mut()
                .insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        }
        let location = redirect.or_else(|| HeaderValue::try_from(self.location).ok());
        response.headers_mut().extend(location.map(|it| (LOCATION, it)));
    }
}
