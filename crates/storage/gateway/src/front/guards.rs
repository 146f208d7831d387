//! Refuses, from a request's head alone, what s3s would otherwise let through, and keeps from s3s
//! what it would wrongly refuse.

use std::borrow::Cow;
use std::io;

use http::header::{AUTHORIZATION, Entry};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use keyfall_objects::Algorithm;
use keyfall_proto::metadata::CONTENT_HEADERS;
use s3s::host::{S3Host, VirtualHost};
use s3s::{S3Result, s3_error};

use super::signature::SIGNATURE_PARAMETER;
use crate::config::{MAX_HEAD_BYTES, MAX_HEADERS};
use crate::error::{custom, lacking};
use crate::{api, checksum};

/// Query parameters that belong to a presigned URL's signature, and are no headers in disguise.
const SIGNATURE_PARAMETERS: [&str; 8] = [
    "x-amz-algorithm",
    "x-amz-content-sha256",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-expires",
    "x-amz-security-token",
    "x-amz-signature",
    "x-amz-signedheaders",
];

/// s3s reads these only up to their first character that is no digit.
const NUMBER_HEADERS: [&str; 3] =
    ["x-amz-if-match-size", "x-amz-max-parts", "x-amz-part-number-marker"];

pub(super) type Parameters<'a> = Vec<(Cow<'a, str>, Cow<'a, str>)>;

/// Makes of a signed request one that s3s takes. Returns the headers that operations read themselves.
pub(super) fn prepare(head: &mut Parts, parameters: &Parameters) -> S3Result<HeaderMap> {
    adopt_query_headers(head, parameters)?;
    refuse_misplaced(head)?;
    check_numbers(&head.headers)?;
    head.headers.remove(AUTHORIZATION);
    let mut withheld = HeaderMap::new();
    let names = head.headers.keys().filter(|name| api::parses_header(name.as_str()));
    for name in names.cloned().collect::<Vec<_>>() {
        if let Entry::Occupied(entry) = head.headers.entry(name) {
            let (name, values) = entry.remove_entry_mult();
            let values: Vec<_> = values.collect();
            let list = values.iter().map(HeaderValue::as_bytes).collect::<Vec<_>>().join(&b',');
            withheld.extend(HeaderValue::from_bytes(&list).map(|list| (name, list)));
        }
    }
    let is_withheld = |name: &str, value: &str| {
        name == SIGNATURE_PARAMETER
            || name.starts_with("response-")
            || is_content_header(name)
            || head.method == Method::GET && asks_nothing_of_a_listing(name, value, parameters)
    };
    if parameters.iter().any(|(name, value)| is_withheld(name, value)) {
        let mut query = form_urlencoded::Serializer::new(String::new());
        query.extend_pairs(parameters.iter().filter(|(name, value)| !is_withheld(name, value)));
        let target = format!("{}?{}", head.uri.path(), query.finish());
        head.uri = target.try_into().map_err(|_| s3_error!(InvalidURI))?;
    }
    Ok(withheld)
}

/// Some clients send every parameter of every listing, and leave those empty that they do not use.
fn asks_nothing_of_a_listing(name: &str, value: &str, parameters: &Parameters) -> bool {
    let has = |wanted| parameters.iter().any(|(name, _)| name == wanted);
    match name {
        "fetch-owner" => !matches!(value, "true" | "True"),
        // `ListObjectsV2` gives an empty token back.
        "continuation-token" => value.is_empty() && !has("list-type"),
        "prefix" | "delimiter" | "encoding-type" | "start-after" | "marker" | "key-marker"
        | "version-id-marker" | "upload-id-marker" | "part-number-marker" | "max-keys"
        | "max-uploads" | "max-parts" | "max-buckets" | "bucket-region" => value.is_empty(),
        _ => false,
    }
}

pub(super) fn parameters(uri: &http::Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

pub(super) fn check_size(head: &Parts) -> S3Result {
    let target_bytes = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let header_bytes = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    if target_bytes + header_bytes.sum::<usize>() > MAX_HEAD_BYTES {
        return Err(s3_error!(RequestHeaderSectionTooLarge, "The URL and headers exceed 32 KiB."));
    }
    if head.headers.len() > MAX_HEADERS {
        let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
        return Err(custom(status, "RequestHeaderSectionTooLarge", "Send at most 100 headers."));
    }
    Ok(())
}

fn is_content_header(name: &str) -> bool {
    CONTENT_HEADERS.iter().chain(&["content-md5"]).any(|known| known.eq_ignore_ascii_case(name))
}

/// Whether this header, in lower case, is heeded if it comes in the query.
pub(super) fn counts_in_query(name: &str) -> bool {
    name.starts_with("x-amz-") || is_content_header(name)
}

/// An SDK that presigns an upload does not know the body, and adds the checksum of an empty one: a
/// CRC32, or else one whose algorithm it names.
fn is_placeholder(name: &str, value: &str, parameters: &Parameters) -> bool {
    let is_by_sdk = |algorithm| {
        algorithm == Algorithm::Crc32
            || parameters
                .iter()
                .any(|(name, _)| name.eq_ignore_ascii_case("x-amz-sdk-checksum-algorithm"))
    };
    let algorithm = name.strip_prefix(checksum::HEADER_PREFIX).map(checksum::parse);
    matches!(algorithm, Some(Ok(it)) if is_by_sdk(it) && value == checksum::of_nothing(it))
}

/// Some SDKs move a presigned request's headers into its query, which the signature covers.
fn adopt_query_headers(head: &mut Parts, parameters: &Parameters) -> S3Result {
    let is_override = |name: &&HeaderName| name.as_str().starts_with("response-");
    while let Some(unsigned) = head.headers.keys().find(is_override).cloned() {
        head.headers.remove(unsigned);
    }
    for (name, value) in parameters {
        let name = name.to_ascii_lowercase();
        let is_header = counts_in_query(&name) && !SIGNATURE_PARAMETERS.contains(&&*name);
        let is_content = is_content_header(&name);
        if is_header && !is_placeholder(&name, value, parameters) || name.starts_with("response-") {
            let header =
                HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(value.as_bytes()).ok());
            let (name, value) = header.ok_or_else(|| {
                s3_error!(InvalidArgument, "A parameter that stands for a header is no valid one.")
            })?;
            // Unlike the query, a content header need not be signed.
            if is_content || !head.headers.contains_key(&name) {
                head.headers.insert(name, value);
            }
        }
    }
    Ok(())
}

fn refuse_misplaced(head: &Parts) -> S3Result {
    let reads = head.method.is_safe();
    for (name, value) in &head.headers {
        if reads && let Some(rest) = name.as_str().strip_prefix("x-amz-server-side-encryption") {
            return Err(match rest.starts_with("-customer-") {
                true => lacking("customer-provided keys (SSE-C)"),
                false => s3_error!(InvalidArgument, "{name} is only for a write."),
            });
        }
        // Elsewhere an empty header counts as absent, which would make this write unconditional.
        if !reads && value.is_empty() && name.as_str().contains("if-match") {
            return Err(s3_error!(InvalidArgument, "The {name} header is empty."));
        }
    }
    Ok(())
}

fn check_numbers(headers: &HeaderMap) -> S3Result {
    let is_number = |text: &str| text.is_empty() || text.parse::<i64>().is_ok();
    let wrong = headers.iter().find(|(name, value)| {
        NUMBER_HEADERS.contains(&name.as_str()) && !value.to_str().is_ok_and(is_number)
    });
    wrong.map_or(Ok(()), |(name, _)| Err(s3_error!(InvalidArgument, "{name} is no whole number.")))
}

/// Takes the bucket from a host under this domain. Any other host is addressed by path.
#[derive(Clone)]
pub(super) struct Domain(String);

/// A name means the same with its final dot.
fn plain_name(name: &str) -> String {
    name.strip_suffix('.').unwrap_or(name).to_ascii_lowercase()
}

impl Domain {
    /// Under one that matches no host, the start of each key would be taken for a bucket.
    pub fn new(name: &str) -> io::Result<Self> {
        let is_allowed = |c: char| c.is_ascii_alphanumeric() || matches!(c, '-' | '_');
        let plain = plain_name(name);
        if plain.split('.').all(|label| !label.is_empty() && label.chars().all(is_allowed)) {
            return Ok(Self(plain));
        }
        let text = format!("s3.domain must be a bare name such as s3.example.com, not {name:?}");
        Err(io::Error::new(io::ErrorKind::InvalidInput, text))
    }

    pub fn bucket_in(&self, host: &str) -> Option<String> {
        let name = plain_name(host.rsplit_once(':').map_or(host, |(name, _port)| name));
        Some(name.strip_suffix(&self.0)?.strip_suffix('.')?.to_owned())
    }
}

impl S3Host for Domain {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        let addressed = VirtualHost::new(&self.0);
        Ok(match self.bucket_in(host) {
            Some(bucket) => addressed.with_bucket(bucket),
            None => addressed,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn prepared(method: &str, uri: &str, headers: &[(&str, &str)]) -> Result<HeaderMap, String> {
        let request = http::Request::builder().method(method).uri(uri);
        let request = headers.iter().fold(request, |request, pair| request.header(pair.0, pair.1));
        let (mut head, uri) = (request.body(()).unwrap().into_parts().0, uri.parse().unwrap());
        let prepared =
            check_size(&head).and_then(|()| prepare(&mut head, &parameters(&uri).collect()));
        prepared.map_err(|error| error.code().as_str().to_owned())
    }

    #[test]
    fn a_number_in_a_header_is_read_whole_or_refused() {
        let with = |size| prepared("DELETE", "/b/k", &[("x-amz-if-match-size", size)]);
        assert!(with("5").is_ok());
        for size in ["5GB", "5,000", "5.5", "5 000"] {
            assert_eq!(with(size).unwrap_err(), "InvalidArgument");
        }
        assert!(prepared("DELETE", "/b/k?x-amz-if-match-size=5GB", &[]).is_err());
    }

    #[test]
    fn headers_in_a_presigned_query_count_as_headers_and_repeated_ones_as_a_list() {
        let headers = [("x-amz-meta-d", "1"), ("x-amz-meta-d", "2"), ("response-expires", "0")];
        let withheld = prepared("PUT", "/b/k?x-amz-meta-a=b%20c", &headers).unwrap();
        assert_eq!([&withheld["x-amz-meta-a"], &withheld["x-amz-meta-d"]], ["b c", "1,2"]);
        assert_eq!(withheld.len(), 2);
    }

    #[test]
    fn a_signatures_own_parameters_become_no_headers() {
        let uri = "/b/k?X-Amz-Credential=A&X-Amz-SignedHeaders=host&X-Amz-Signature=0";
        let (mut head, uri) = (http::Request::new(()).into_parts().0, uri.parse().unwrap());
        prepare(&mut head, &parameters(&uri).collect()).unwrap();
        assert!(head.headers.is_empty());
    }

    #[test]
    fn only_hosts_under_the_domain_name_a_bucket() {
        let domain = Domain::new("S3.test.").unwrap();
        let bucket = |host| domain.parse_host_header(host).unwrap().bucket().map(str::to_owned);
        assert_eq!(bucket("My.Photos.s3.test:9000").as_deref(), Some("my.photos"));
        assert_eq!(["s3.test", "node3", "xs3.test"].map(bucket), [None, None, None]);
        assert_eq!(bucket("photos.s3.test.:9000").as_deref(), Some("photos"));
    }

    #[test]
    fn a_domain_that_could_match_no_host_is_refused() {
        for name in ["s3.test:9000", ".s3.test", "*.s3.test", "https://s3.test", ""] {
            assert!(Domain::new(name).is_err(), "{name}");
        }
    }
}
