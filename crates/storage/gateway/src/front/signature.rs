//! Signature Version 4, in a header, in a presigned URL or in a form.
//!
//! It is checked here and not by s3s, which would refuse any signed header that it cannot parse.

use std::borrow::Cow;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac;
use http::HeaderName;
use http::header::AUTHORIZATION;
use http::request::Parts;
use keyfall_key_client::{Signer, SigningKey};
use keyfall_types::Timestamp;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use s3s::{S3Error, S3Result, s3_error};

use super::form::Form;
use super::form_policy::Policy;
use super::guards::{Parameters, counts_in_query};
use crate::config::{MAX_CLOCK_SKEW, MAX_PRESIGNED_SECONDS};
use crate::dates;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
pub(super) const PAYLOAD_HEADER: &str = "x-amz-content-sha256";
pub(super) const SIGNATURE_PARAMETER: &str = "X-Amz-Signature";
pub(super) const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";
pub(super) const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const ESCAPED_IN_PATH: &AsciiSet = &ESCAPED.remove(b'/');

/// What a request says of its signature.
pub(super) struct Claim<'a> {
    pub access_key: &'a str,
    /// `DAY/REGION/s3/aws4_request`.
    scope: &'a str,
    pub signed_at: Timestamp,
    /// The same, as it is signed.
    time: String,
    /// Of a presigned URL or a form.
    pub expires_at: Option<Timestamp>,
    signed_headers: Vec<&'a str>,
    payload: &'a str,
    signature: &'a str,
    /// A form signs this in place of its request.
    policy: Option<&'a str>,
}

/// One way to write what clients sign in different ways.
#[derive(Clone, Copy)]
struct Spelling<'a> {
    path: &'a str,
    /// A run of these in a header counts as one space.
    blanks: &'a [u8],
    payload: &'a str,
}

/// Checks one signature after another: the request's, and then those of its body's chunks.
pub(super) struct Chain {
    key: hmac::Key,
    /// The lines of the time and the scope.
    context: String,
    previous: String,
}

impl<'a> Claim<'a> {
    pub fn of(head: &'a Parts, parameters: &'a Parameters, now: Timestamp) -> S3Result<Self> {
        let parameter = |name| parameters.iter().find(|pair| pair.0 == name).map(|pair| &*pair.1);
        let header = |name: &str| head.headers.get(name).map(|value| value.to_str().unwrap_or(""));
        if parameter("Signature").is_some() {
            return Err(version_2());
        }
        let authorization = header(AUTHORIZATION.as_str()).filter(|text| !text.is_empty());
        let (fields, signed_at, expires_at, payload) =
            match (authorization, parameter(SIGNATURE_PARAMETER)) {
                (None, None) => return Err(s3_error!(AccessDenied, "Requests must be signed.")),
                (Some(_), Some(_)) => {
                    return Err(s3_error!(InvalidArgument, "Sign a request only once."));
                }
                (None, Some(_)) if parameter("X-Amz-Algorithm") != Some(ALGORITHM) => {
                    return Err(version_2());
                }
                (None, signature) => {
                    let time = signing_time(parameter("X-Amz-Date"))?;
                    let end = check_lifetime(time, parameter("X-Amz-Expires"), now)?;
                    let fields = [
                        parameter("X-Amz-Credential"),
                        parameter("X-Amz-SignedHeaders"),
                        signature,
                    ];
                    (fields, time, Some(end), UNSIGNED_PAYLOAD)
                }
                (Some(authorization), None) => {
                    let fields = authorization.strip_prefix(ALGORITHM).ok_or_else(version_2)?;
                    let field =
                        |name| fields.split(',').find_map(|field| field.trim().strip_prefix(name));
                    let time = signing_time(header("x-amz-date").or(header("date")))?;
                    if now.since(time).max(time.since(now)) > MAX_CLOCK_SKEW {
                        return Err(s3_error!(
                            RequestTimeTooSkewed,
                            "This node's clock says {now}."
                        ));
                    }
                    let payload = header(PAYLOAD_HEADER).ok_or_else(|| {
                        s3_error!(InvalidRequest, "The {PAYLOAD_HEADER} header is missing.")
                    })?;
                    (
                        ["Credential=", "SignedHeaders=", "Signature="].map(field),
                        time,
                        None,
                        payload,
                    )
                }
            };
        let [Some(credential), Some(signed_headers), Some(signature)] = fields else {
            return Err(malformed());
        };
        let claim = Self::new(credential, signed_at, signature)?;
        let mut signed_headers: Vec<_> = signed_headers.split(';').collect();
        signed_headers.sort_unstable();
        signed_headers.dedup();
        check_coverage(head, &signed_headers)?;
        Ok(Self { expires_at, signed_headers, payload, ..claim })
    }

    /// A form lasts no longer than a presigned URL can, whatever its policy says.
    pub fn of_form(form: &'a Form, now: Timestamp) -> S3Result<Self> {
        if form.field("signature").is_some() {
            return Err(version_2());
        }
        let Some(policy) = form.field("policy") else {
            return Err(s3_error!(AccessDenied, "A form needs a signed policy before its file."));
        };
        let field = |name| {
            let missing = || s3_error!(InvalidArgument, "A form needs {name} before its file.");
            form.field(name).ok_or_else(missing)
        };
        if field("x-amz-algorithm")? != ALGORITHM {
            return Err(version_2());
        }
        let signed_at = signing_time(Some(field("x-amz-date")?))?;
        let claim = Self::new(field("x-amz-credential")?, signed_at, field("x-amz-signature")?)?;
        let latest = signed_at.plus(Duration::from_secs(MAX_PRESIGNED_SECONDS));
        let end = Policy::parse(policy)?.expires_at.min(latest);
        if signed_at.since(now) > MAX_CLOCK_SKEW || now > end {
            return Err(s3_error!(
                AccessDenied,
                "The form has expired, or is not valid yet. This node's clock says {now}."
            ));
        }
        Ok(Self { expires_at: Some(end), policy: Some(policy), ..claim })
    }

    fn new(credential: &'a str, signed_at: Timestamp, signature: &'a str) -> S3Result<Self> {
        let (access_key, scope) = credential.split_once('/').ok_or_else(malformed)?;
        let time = dates::basic_iso(signed_at);
        if !matches!(scope.split('/').collect::<Vec<_>>()[..], [day, _region, "s3", "aws4_request"] if time.get(..8) == Some(day))
        {
            return Err(malformed());
        }
        Ok(Self {
            access_key,
            scope,
            signed_at,
            time,
            expires_at: None,
            signed_headers: Vec::new(),
            payload: UNSIGNED_PAYLOAD,
            signature,
            policy: None,
        })
    }

    pub fn verify(
        &self,
        head: &Parts,
        parameters: &Parameters,
        signer: &Signer,
    ) -> S3Result<Chain> {
        let key = signer.key_for(self.scope, |secret| signing_key(secret, self.scope));
        let key = hmac::Key::new(hmac::HMAC_SHA256, &*key);
        let context = format!("{}\n{}", self.time, self.scope);
        let chain = Chain { key, context, previous: self.signature.into() };
        if let Some(policy) = self.policy {
            return chain
                .signs(policy, self.signature)
                .then_some(chain)
                .ok_or_else(wrong_signature);
        }
        let holds = |spelling| {
            let hash = digest(&SHA256, &self.canonical_request(head, spelling, parameters));
            chain.signs(
                &format!("{ALGORITHM}\n{}\n{}", chain.context, hex::encode(hash)),
                self.signature,
            )
        };
        let sent = head.uri.path();
        let decoded = Cow::<[u8]>::from(percent_decode_str(sent));
        let canonical = Cow::<str>::from(percent_encode(&decoded, ESCAPED_IN_PATH));
        // Some clients sign the path just as they send it.
        let paths = [Some(&*canonical), (canonical != sent).then_some(sent)];
        let values = |name: &&str| head.headers.get_all(*name);
        let has_tab =
            self.signed_headers.iter().flat_map(values).any(|it| it.as_bytes().contains(&b'\t'));
        let blanks = [Some(&b" \t\n\x0c\r"[..]), has_tab.then_some(&b" "[..])];
        // A presigned URL may sign its body's hash. The body is checked against that header anyway.
        let hash = head.headers.get(PAYLOAD_HEADER).and_then(|hash| hash.to_str().ok());
        let payloads = [Some(self.payload), hash.filter(|hash| *hash != self.payload)];
        for path in paths.into_iter().flatten() {
            for blanks in blanks.into_iter().flatten() {
                if payloads
                    .into_iter()
                    .flatten()
                    .any(|payload| holds(Spelling { path, blanks, payload }))
                {
                    return Ok(chain);
                }
            }
        }
        let has_arrived = |name: &str| {
            head.headers.contains_key(name)
                || counts_in_query(name)
                    && parameters.iter().any(|it| it.0.eq_ignore_ascii_case(name))
        };
        Err(match self.signed_headers.iter().find(|name| !has_arrived(name)) {
            Some(name) => s3_error!(
                SignatureDoesNotMatch,
                "The signed header {name:.64} did not arrive. A proxy may have dropped it."
            ),
            None => wrong_signature(),
        })
    }

    fn canonical_request(
        &self,
        head: &Parts,
        spelling: Spelling,
        parameters: &Parameters,
    ) -> Vec<u8> {
        let Spelling { path, blanks, payload } = spelling;
        let escape = |text: &str| percent_encode(text.as_bytes(), ESCAPED).to_string();
        let signed = parameters.iter().filter(|(name, _)| name != SIGNATURE_PARAMETER);
        let mut query: Vec<_> = signed.map(|(name, value)| [escape(name), escape(value)]).collect();
        query.sort_unstable();
        let query: Vec<_> = query.iter().map(|pair| pair.join("=")).collect();
        let mut text = Vec::with_capacity(512);
        for line in [head.method.as_str(), path, &query.join("&")] {
            text.extend_from_slice(line.as_bytes());
            text.push(b'\n');
        }
        for name in &self.signed_headers {
            text.extend_from_slice(name.as_bytes());
            text.push(b':');
            let sent = head.headers.get_all(*name).iter().map(|value| value.as_bytes());
            // Some SDKs move a header into the query, and still sign it as a header.
            let may_have_moved = !head.headers.contains_key(*name) && counts_in_query(name);
            let moved = parameters
                .iter()
                .filter(|(other, _)| may_have_moved && other.eq_ignore_ascii_case(name));
            for (index, value) in sent.chain(moved.map(|pair| pair.1.as_bytes())).enumerate() {
                text.extend((index > 0).then_some(b','));
                let words = value.split(|byte| blanks.contains(byte));
                for (index, word) in words.filter(|word| !word.is_empty()).enumerate() {
                    text.extend((index > 0).then_some(b' '));
                    text.extend_from_slice(word);
                }
            }
            text.push(b'\n');
        }
        for part in ["\n", &self.signed_headers.join(";"), "\n", payload] {
            text.extend_from_slice(part.as_bytes());
        }
        text
    }
}

impl Chain {
    fn signs(&self, text: &str, signature: &str) -> bool {
        hex::decode(signature)
            .is_ok_and(|tag| hmac::verify(&self.key, text.as_bytes(), &tag).is_ok())
    }

    pub fn check_chunk(&mut self, sha256: &[u8], signature: &str) -> S3Result {
        let hashes = format!("{}\n{}", hex::encode(digest(&SHA256, b"")), hex::encode(sha256));
        self.check_next("PAYLOAD", &hashes, signature)
    }

    /// `lines` has `name:value` and a line feed for each trailer.
    pub fn check_trailers(&mut self, lines: &str, signature: &str) -> S3Result {
        self.check_next("TRAILER", &hex::encode(digest(&SHA256, lines.as_bytes())), signature)
    }

    fn check_next(&mut self, kind: &str, hashes: &str, signature: &str) -> S3Result {
        let Self { context, previous, .. } = &self;
        if !self.signs(&format!("{ALGORITHM}-{kind}\n{context}\n{previous}\n{hashes}"), signature) {
            return Err(s3_error!(
                SignatureDoesNotMatch,
                "A part of the body has a wrong signature."
            ));
        }
        self.previous = signature.into();
        Ok(())
    }
}

fn signing_key(secret: &str, scope: &str) -> SigningKey {
    let sign = |key: &[u8], part: &str| -> SigningKey {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), part.as_bytes());
        SigningKey::new(tag.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    };
    let (day, rest) = scope.split_once('/').expect("a claim's scope has four parts");
    let first = sign(format!("AWS4{secret}").as_bytes(), day);
    rest.split('/').fold(first, |key, part| sign(&*key, part))
}

fn signing_time(text: Option<&str>) -> S3Result<Timestamp> {
    let time = text.and_then(|text| text.parse().ok().or_else(|| dates::parse_http(text)));
    time.ok_or_else(|| {
        s3_error!(AccessDenied, "A signed request needs a valid x-amz-date or Date.")
    })
}

/// Returns the URL's end.
fn check_lifetime(
    signed_at: Timestamp,
    seconds: Option<&str>,
    now: Timestamp,
) -> S3Result<Timestamp> {
    let seconds = seconds.and_then(|text| text.parse().ok());
    let Some(seconds @ 1..=MAX_PRESIGNED_SECONDS) = seconds else {
        return Err(s3_error!(
            AccessDenied,
            "A presigned URL lasts from one second to seven days."
        ));
    };
    let end = signed_at.plus(Duration::from_secs(seconds));
    if signed_at.since(now) > MAX_CLOCK_SKEW || now > end {
        return Err(s3_error!(
            AccessDenied,
            "The URL has expired, or is not valid yet. This node's clock says {now}."
        ));
    }
    Ok(end)
}

/// Otherwise whoever holds a presigned URL could add a copy source or a legal hold to it.
fn check_coverage(head: &Parts, signed: &[&str]) -> S3Result {
    let names = head.headers.keys().map(HeaderName::as_str);
    let unsigned = (names.filter(|name| name.starts_with("x-amz-")).chain(["host"]))
        .find(|name| *name != PAYLOAD_HEADER && !signed.contains(name));
    unsigned.map_or(Ok(()), |name| Err(s3_error!(AccessDenied, "The {name} header is not signed.")))
}

fn malformed() -> S3Error {
    s3_error!(AuthorizationHeaderMalformed, "The signature is not one for S3 on its date.")
}

fn wrong_signature() -> S3Error {
    s3_error!(
        SignatureDoesNotMatch,
        "The signature is wrong. Check the secret key, and that no proxy changes the Host header."
    )
}

fn version_2() -> S3Error {
    s3_error!(
        InvalidRequest,
        "Sign with AWS4-HMAC-SHA256. For boto3's presigned URLs and forms, set signature_version='s3v4'."
    )
}

#[cfg(test)]
mod tests {
    use keyfall_proto::keys::Secret;

    use super::*;
    use crate::front::aws_chunked::Decoder;
    use crate::front::guards::parameters;

    const NOW: Timestamp = Timestamp(1_662_166_923_000);
    const PRESIGNED: &str = "/b/k?X-Amz-Credential=A%2F20220903%2FUS%2Fs3%2Faws4_request\
        &X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=20220903T010203Z\
        &X-Amz-SignedHeaders=host&X-Amz-Signature=0&X-Amz-Expires=";

    fn refusal(uri: &str, headers: &[(&str, &str)], now: Timestamp) -> Option<String> {
        let request = http::Request::put(uri);
        let request = headers.iter().fold(request, |request, pair| request.header(pair.0, pair.1));
        let head = request.body(()).unwrap().into_parts().0;
        let error = Claim::of(&head, &parameters(&head.uri).collect(), now).err();
        error.map(|error| error.code().as_str().to_owned())
    }

    /// The examples in Amazon's S3 API reference share this time, scope and made-up secret.
    fn verify_example(request: http::request::Builder) -> S3Result<Chain> {
        let head = request.body(()).unwrap().into_parts().0;
        let parameters: Vec<_> = parameters(&head.uri).collect();
        let claim = Claim::of(&head, &parameters, Timestamp(1_369_353_600_000))?;
        let secret = Secret("wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY".into());
        claim.verify(&head, &parameters, &Signer::new(secret))
    }

    fn example(
        request: http::request::Builder,
        headers: &[(&str, &str)],
        signature: &str,
    ) -> http::request::Builder {
        let headers = headers.iter().chain(&[("x-amz-date", "20130524T000000Z")]);
        let names = headers.clone().map(|pair| pair.0).collect::<Vec<_>>().join(";");
        let scope = "A/20130524/us-east-1/s3/aws4_request";
        let signing =
            format!("{ALGORITHM} Credential={scope},SignedHeaders={names},Signature={signature}");
        let request = headers.fold(request, |request, pair| request.header(pair.0, pair.1));
        request.header(AUTHORIZATION, signing)
    }

    #[test]
    fn the_references_signatures_hold_for_their_own_requests_only() {
        let host = ("host", "examplebucket.s3.amazonaws.com");
        let no_body = hex::encode(digest(&SHA256, b""));
        for (uri, range, signature) in [
            (
                "/test.txt",
                Some("bytes=0-9"),
                "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41",
            ),
            (
                "/?lifecycle",
                None,
                "fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543",
            ),
            (
                "/?prefix=J&max-keys=2",
                None,
                "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7",
            ),
        ] {
            let mut headers = vec![host, (PAYLOAD_HEADER, &no_body)];
            headers.extend(range.map(|range| ("range", range)));
            let holds = |uri: &str| {
                verify_example(example(http::Request::get(uri), &headers, signature)).is_ok()
            };
            assert!(holds(uri) && !holds(&format!("{uri}x")), "{uri}");
        }
        let body = hex::encode(digest(&SHA256, b"Welcome to Amazon S3."));
        let (date, class) = (
            ("date", "Fri, 24 May 2013 00:00:00 GMT"),
            ("x-amz-storage-class", "REDUCED_REDUNDANCY"),
        );
        let signature = "98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd";
        let headers = [host, date, class, (PAYLOAD_HEADER, &body)];
        assert!(
            verify_example(example(http::Request::put("/test$file.text"), &headers, signature))
                .is_ok()
        );

        let url = "/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=20130524T000000Z\
            &X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request\
            &X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404\
            &X-Amz-SignedHeaders=host&X-Amz-Expires=";
        let holds = |seconds| {
            verify_example(http::Request::get(format!("{url}{seconds}")).header(host.0, host.1))
                .is_ok()
        };
        assert_eq!([86_400, 86_401].map(holds), [true, false]);
    }

    #[test]
    fn the_references_chunks_and_trailer_hold_until_a_byte_changes() {
        let headers = [
            ("host", "s3.amazonaws.com"),
            ("content-encoding", "aws-chunked"),
            (PAYLOAD_HEADER, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"),
            ("x-amz-decoded-content-length", "66560"),
            ("x-amz-storage-class", "REDUCED_REDUNDANCY"),
            ("x-amz-trailer", "x-amz-checksum-crc32c"),
        ];
        let decode = |body: String| -> S3Result {
            let request = http::Request::put("/examplebucket/chunkObject.txt");
            let seed = "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e";
            let chain = verify_example(example(request, &headers, seed))?;
            let (mut decoder, mut input) = (Decoder::new(Some(chain), 66_560), body.into());
            while decoder.next(&mut input)?.is_some() {}
            decoder.finish().map(drop)
        };
        let [first, second] = [65_536, 1024].map(|bytes| "a".repeat(bytes));
        let body = format!(
            "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n{first}\r\n\
            400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n{second}\r\n\
            0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n\
            x-amz-checksum-crc32c:sOO8/Q==\r\n\
            x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
        );
        for (from, to) in [("aaaa", "aaab"), ("sOO8", "sOO9")] {
            let refusal = decode(body.replacen(from, to, 1)).unwrap_err();
            assert_eq!(refusal.code().as_str(), "SignatureDoesNotMatch");
        }
        decode(body).unwrap();
    }

    #[test]
    fn every_amz_header_must_be_signed() {
        let hold = ("x-amz-object-lock-legal-hold", "ON");
        assert_eq!(refusal(&format!("{PRESIGNED}9"), &[], NOW), None);
        assert_eq!(refusal(&format!("{PRESIGNED}9"), &[hold], NOW).unwrap(), "AccessDenied");
        let with = |names: &str| {
            let scope = "A/20220903/r/s3/aws4_request";
            let signing =
                format!("{ALGORITHM} Credential={scope}, SignedHeaders={names}, Signature=0");
            let date = ("date", "Sat, 3 Sep 2022 01:02:03 GMT");
            refusal("/b/k", &[hold, date, (PAYLOAD_HEADER, "0"), ("authorization", &signing)], NOW)
        };
        assert_eq!(with("host;x-amz-object-lock-legal-hold"), None);
        assert_eq!(with("host;x-amz-object-lock-legal").unwrap(), "AccessDenied");
        assert_eq!(with("x-amz-object-lock-legal-hold").unwrap(), "AccessDenied");
    }

    #[test]
    fn a_signed_header_that_was_moved_into_the_query_counts_as_sent_only_if_it_is_heeded_there() {
        let signed_text = |name: &str, sent: Option<&str>| {
            let uri = format!("{PRESIGNED}9&{name}=b").replace("=host", &format!("=host%3B{name}"));
            let request = http::Request::put(&uri).header("host", "h");
            let request = sent.into_iter().fold(request, |it, sent| it.header(name, sent));
            let head = request.body(()).unwrap().into_parts().0;
            let parameters: Vec<_> = parameters(&head.uri).collect();
            let spelling = Spelling { path: "/", blanks: b" ", payload: UNSIGNED_PAYLOAD };
            Claim::of(&head, &parameters, NOW).unwrap().canonical_request(
                &head,
                spelling,
                &parameters,
            )
        };
        for name in ["x-amz-meta-a", "content-type"] {
            assert_eq!(signed_text(name, None), signed_text(name, Some("b")));
            assert_ne!(signed_text(name, None), signed_text(name, Some("c")));
        }
        for name in ["range", "if-none-match", "content-length"] {
            assert_ne!(signed_text(name, None), signed_text(name, Some("b")), "{name}");
        }
    }

    #[test]
    fn a_presigned_url_lasts_as_long_as_it_says_and_a_week_at_most() {
        let works = |seconds, now| refusal(&format!("{PRESIGNED}{seconds}"), &[], now).is_none();
        assert_eq!(
            [-7, 0, 1, 604_800, 604_801].map(|s| works(s, NOW)),
            [false, false, true, true, false]
        );
        let times = [NOW.0 - 901_000, NOW.0 - 899_000, NOW.0 + 9000, NOW.0 + 9001].map(Timestamp);
        assert_eq!(times.map(|now| works(9, now)), [false, true, true, false]);
    }

    #[test]
    fn version_2_is_refused() {
        assert_eq!(
            refusal("/b/k", &[("authorization", "AWS A:c2ln")], NOW).unwrap(),
            "InvalidRequest"
        );
        let escaped = format!("{PRESIGNED}9&%53ignature=c2ln");
        assert_eq!(refusal(&escaped, &[], NOW).unwrap(), "InvalidRequest");
    }
}
