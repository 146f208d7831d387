//! Refuses, from a request's head alone, what s3s would otherwise let through.

use std::borrow::Cow;

use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Method};
use s3s::host::{S3Host, VirtualHost};
use s3s::{S3Error, S3Result, s3_error};

use crate::config::{MAX_HEAD_BYTES, MAX_PRESIGNED_SECONDS};
use crate::error::lacking;

/// Headers that ask for something that Keyfall lacks, by the start of their names.
const LACKING: [(&str, &str); 7] = [
    ("x-amz-server-side-encryption-customer-", "customer-provided keys (SSE-C)"),
    ("x-amz-copy-source-server-side-encryption-customer-", "customer-provided keys (SSE-C)"),
    ("x-amz-grant-", "ACL grants"),
    ("x-amz-mfa", "MFA delete"),
    ("x-amz-rename-source", "renaming"),
    ("x-amz-website-redirect-location", "website redirects"),
    ("x-amz-write-offset-bytes", "appending to an object"),
];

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

type Parameters<'a> = Vec<(Cow<'a, str>, Cow<'a, str>)>;

pub(super) fn check(head: &mut Parts) -> S3Result {
    check_size(head)?;
    refuse_form_upload(head)?;
    let uri = head.uri.clone();
    let parameters: Parameters = parameters(&uri).collect();
    check_signature_coverage(head, &parameters)?;
    check_lifetime(&parameters)?;
    adopt_query_headers(head, &parameters)?;
    check_metadata(head)?;
    refuse_lacking(head)
}

pub(super) fn parameters(uri: &http::Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

fn check_size(head: &Parts) -> S3Result {
    let target_bytes = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let header_bytes = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    if target_bytes + header_bytes.sum::<usize>() > MAX_HEAD_BYTES {
        return Err(s3_error!(RequestHeaderSectionTooLarge, "The URL and headers exceed 32 KiB."));
    }
    Ok(())
}

/// s3s would buffer the form before anyone is authenticated.
fn refuse_form_upload(head: &mut Parts) -> S3Result {
    const FORM: &[u8] = b"multipart/form-data";
    let is_form = |value: &HeaderValue| {
        let start = value.as_bytes().trim_ascii_start().get(..FORM.len());
        start.is_some_and(|start| start.eq_ignore_ascii_case(FORM))
    };
    if head.method == Method::POST && head.headers.get_all(CONTENT_TYPE).iter().any(is_form) {
        return Err(lacking("uploads from HTML forms; use a presigned PUT"));
    }
    Ok(())
}

/// Only Signature Version 4 is accepted, and it must cover every header that has an effect.
/// Otherwise whoever holds a presigned URL could add a copy source or a legal hold to it.
fn check_signature_coverage(head: &Parts, parameters: &Parameters) -> S3Result {
    let parameter = |name| parameters.iter().find(|pair| pair.0 == name).map(|pair| &*pair.1);
    let authorization = head.headers.get(AUTHORIZATION).map(|value| value.to_str().unwrap_or(""));
    if parameter("Signature").is_some() {
        return Err(version_2());
    }
    let (credential, signed) = match (authorization, parameter("X-Amz-Signature")) {
        (None, None) => return Err(s3_error!(AccessDenied, "Requests must be signed.")),
        (Some(_), Some(_)) => return Err(s3_error!(InvalidArgument, "Sign a request only once.")),
        (None, Some(_)) => (parameter("X-Amz-Credential"), parameter("X-Amz-SignedHeaders")),
        (Some(header), None) => {
            let fields = header.strip_prefix("AWS4-HMAC-SHA256").ok_or_else(version_2)?;
            let field = |name| fields.split(',').find_map(|field| field.trim().strip_prefix(name));
            (field("Credential="), field("SignedHeaders="))
        }
    };
    let for_s3 = credential.is_some_and(|scope| scope.ends_with("/s3/aws4_request"));
    let Some(signed) = signed.filter(|_| for_s3) else {
        return Err(s3_error!(AuthorizationHeaderMalformed, "The signature is not one for S3."));
    };
    let names = head.headers.keys().map(HeaderName::as_str);
    let unsigned = (names.filter(|name| name.starts_with("x-amz-")).chain(["host"]))
        .filter(|name| *name != "x-amz-content-sha256")
        .find(|name| !signed.split(';').any(|signed| signed == *name));
    unsigned.map_or(Ok(()), |name| Err(s3_error!(AccessDenied, "The {name} header is not signed.")))
}

/// s3s would honour a presigned URL for any length of time.
fn check_lifetime(parameters: &Parameters) -> S3Result {
    let mut lifetimes = parameters.iter().filter(|(name, _)| name == "X-Amz-Expires");
    let allowed = |text: &str| text.parse().is_ok_and(|s| (1..=MAX_PRESIGNED_SECONDS).contains(&s));
    if !lifetimes.all(|(_, seconds)| allowed(seconds)) {
        return Err(s3_error!(
            AccessDenied,
            "A presigned URL lasts from one second to seven days."
        ));
    }
    Ok(())
}

fn version_2() -> S3Error {
    s3_error!(
        InvalidRequest,
        "Sign with AWS4-HMAC-SHA256. For boto3's presigned URLs, set signature_version='s3v4'."
    )
}

/// Some SDKs move a presigned request's headers into its query, which the signature covers. The
/// checksums that they add there are of no body in particular.
fn adopt_query_headers(head: &mut Parts, parameters: &Parameters) -> S3Result {
    for (name, value) in parameters {
        let name = name.to_ascii_lowercase();
        let is_header = name.starts_with("x-amz-") && !SIGNATURE_PARAMETERS.contains(&&*name);
        if is_header && !name.contains("checksum") {
            let header = HeaderName::try_from(name).ok().zip(HeaderValue::from_str(value).ok());
            let (name, value) = header.ok_or_else(|| {
                s3_error!(InvalidArgument, "An x-amz- parameter is no valid header.")
            })?;
            head.headers.entry(name).or_insert(value);
        }
    }
    Ok(())
}

/// s3s takes this word for both ends of an RFC 2047 encoding and panics, which would give a 500.
fn check_metadata(head: &Parts) -> S3Result {
    let has_word = |value: &HeaderValue| {
        String::from_utf8_lossy(value.as_bytes()).split_whitespace().any(|word| word == "=?=")
    };
    let mut metadata =
        head.headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-meta-"));
    metadata.find(|(_, value)| has_word(value)).map_or(Ok(()), |(name, _)| {
        Err(s3_error!(InvalidArgument, "In {name}, =?= is no valid encoded word."))
    })
}

fn refuse_lacking(head: &Parts) -> S3Result {
    for (name, value) in &head.headers {
        if let Some((_, feature)) =
            LACKING.iter().find(|(start, _)| name.as_str().starts_with(start))
        {
            return Err(lacking(feature));
        }
        // A list is taken for one ETag that matches nothing, which would let any write through.
        if name.as_str().ends_with("if-none-match")
            && !head.method.is_safe()
            && value.as_bytes().contains(&b',')
        {
            return Err(lacking("several ETags in one condition"));
        }
        // s3s drops these, and the write would go ahead whatever they say.
        if (name == "if-unmodified-since" && !head.method.is_safe())
            || (name == "if-none-match" && head.method == Method::DELETE)
        {
            return Err(lacking(format_args!("{name} in this request")));
        }
        if name == "x-amz-acl"
            && !matches!(value.as_bytes(), b"" | b"private" | b"bucket-owner-full-control")
        {
            return Err(lacking("ACLs other than private"));
        }
    }
    Ok(())
}

/// Takes the bucket from a host under this domain. Any other host is addressed by path.
pub(super) struct Domain(pub String);

impl S3Host for Domain {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        let name = host.rsplit_once(':').map_or(host, |(name, _port)| name).to_ascii_lowercase();
        let addressed = VirtualHost::new(&self.0);
        Ok(match name.strip_suffix(&self.0).and_then(|labels| labels.strip_suffix('.')) {
            Some(bucket) => addressed.with_bucket(bucket.to_owned()),
            None => addressed,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRESIGNED: &str = "/b/k?X-Amz-Credential=A%2F20270105%2Fr%2Fs3%2Faws4_request\
        &X-Amz-SignedHeaders=host&X-Amz-Signature=0";

    fn checked(method: &str, uri: &str, headers: &[(&str, &str)]) -> Result<Parts, String> {
        let request = http::Request::builder().method(method).uri(uri);
        let request = headers.iter().fold(request, |request, pair| request.header(pair.0, pair.1));
        let mut head = request.body(()).unwrap().into_parts().0;
        check(&mut head).map(|()| head).map_err(|error| error.code().as_str().to_owned())
    }

    #[test]
    fn every_amz_header_must_be_signed() {
        let hold = ("x-amz-object-lock-legal-hold", "ON");
        assert!(checked("PUT", PRESIGNED, &[]).is_ok());
        assert_eq!(checked("PUT", PRESIGNED, &[hold]).unwrap_err(), "AccessDenied");
        let signing = |names: &str| {
            format!(
                "AWS4-HMAC-SHA256 Credential=A/1/r/s3/aws4_request, SignedHeaders={names}, Signature=0"
            )
        };
        let with = |names| checked("PUT", "/b/k", &[hold, ("authorization", &signing(names))]);
        assert!(with("host;x-amz-object-lock-legal-hold").is_ok());
        assert_eq!(with("host;x-amz-object-lock-legal").unwrap_err(), "AccessDenied");
        assert_eq!(with("x-amz-object-lock-legal-hold").unwrap_err(), "AccessDenied");
    }

    #[test]
    fn a_presigned_url_lasts_a_week_at_most() {
        let lasting =
            |seconds| checked("GET", &format!("{PRESIGNED}&X-Amz-Expires={seconds}"), &[]);
        assert_eq!(
            [-7, 0, 1, 604_800, 604_801].map(|s| lasting(s).is_ok()),
            [false, false, true, true, false]
        );
    }

    #[test]
    fn a_write_is_not_let_through_on_a_list_of_etags() {
        let list = ("if-none-match", r#""a", "b""#);
        assert_eq!(checked("PUT", PRESIGNED, &[list]).unwrap_err(), "NotImplemented");
        assert!(checked("GET", PRESIGNED, &[list]).is_ok());
    }

    #[test]
    fn forms_and_version_2_are_refused() {
        let form = ("content-type", "Multipart/Form-Data; boundary=x");
        assert_eq!(checked("POST", PRESIGNED, &[form]).unwrap_err(), "NotImplemented");
        let version_2 = ("authorization", "AWS A:c2ln");
        assert_eq!(checked("GET", "/b/k", &[version_2]).unwrap_err(), "InvalidRequest");
        let escaped = format!("{PRESIGNED}&%53ignature=c2ln");
        assert_eq!(checked("GET", &escaped, &[]).unwrap_err(), "InvalidRequest");
    }

    #[test]
    fn headers_in_a_presigned_query_count_as_headers() {
        let head = checked("PUT", &format!("{PRESIGNED}&x-amz-meta-a=b%20c"), &[]).unwrap();
        assert_eq!(
            (head.headers.len(), &head.headers["x-amz-meta-a"]),
            (1, &"b c".parse().unwrap())
        );
        let public = format!("{PRESIGNED}&x-amz-acl=public-read");
        assert_eq!(checked("PUT", &public, &[]).unwrap_err(), "NotImplemented");
    }

    #[test]
    fn only_hosts_under_the_domain_name_a_bucket() {
        let domain = Domain("s3.test".into());
        let bucket = |host| domain.parse_host_header(host).unwrap().bucket().map(str::to_owned);
        assert_eq!(bucket("My.Photos.s3.test:9000").as_deref(), Some("my.photos"));
        assert_eq!(["s3.test", "node3", "xs3.test"].map(bucket), [None, None, None]);
    }
}
