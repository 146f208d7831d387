//! What S3 says in a response and s3s's types cannot.

use http::header::CONTENT_RANGE;
use http::{HeaderMap, StatusCode};
use s3s::xml::{SerializeContent, Serializer};
use s3s::{HttpResponse, S3Error, S3Result};

/// An operation puts this in its response's extensions, to change the XML that s3s writes.
#[derive(Clone)]
pub(super) enum Amendment {
    /// For the one answer in which S3 does not quote the ETag.
    BareEtag,
    /// More children of the root, in an order that s3s cannot give them.
    Append(Elements),
}

#[derive(Clone, Default)]
pub(super) struct Elements(Vec<u8>);

impl Elements {
    pub fn push(&mut self, name: &str, content: &impl SerializeContent) -> S3Result {
        Serializer::new(&mut self.0).content(name, content).map_err(S3Error::internal_error)
    }
}

/// Adds the request's id to an error's XML, and returns the error's code and message.
pub(crate) fn amend_error(response: &mut HttpResponse, request_id: &str) -> [Option<String>; 2] {
    let Some(xml) = response.body().bytes() else { return [None, None] };
    let id = Elements(format!("<RequestId>{request_id}</RequestId>").into());
    *response.body_mut() = Amendment::Append(id).apply(&xml).into();
    let content =
        |tag| Some(str::from_utf8(&xml).ok()?.split_once(tag)?.1.split_once('<')?.0.into());
    ["<Code>", "<Message>"].map(content)
}

/// The request's condition as S3 names it, if it has just one. A 412 can then be for no other.
pub(crate) fn sole_condition(request: &HeaderMap) -> Option<&'static str> {
    let is_condition = |name: &&str| {
        ["if-", "x-amz-if-", "x-amz-copy-source-if-"].iter().any(|start| name.starts_with(start))
    };
    let mut conditions = request.keys().map(|name| name.as_str()).filter(is_condition);
    let sole = conditions.next().filter(|_| conditions.next().is_none())?;
    ["If-Match", "If-None-Match", "If-Unmodified-Since"]
        .into_iter()
        .find(|name| name.eq_ignore_ascii_case(sole))
}

pub(crate) fn amend_response(response: &mut HttpResponse, condition: Option<&str>) {
    if let Some(condition) = condition
        && response.status() == StatusCode::PRECONDITION_FAILED
    {
        let element = Elements(format!("<Condition>{condition}</Condition>").into());
        response.extensions_mut().insert(Amendment::Append(element));
    }
    // AWS's CRT client learns only from this element that an object is empty.
    if response.status() == StatusCode::RANGE_NOT_SATISFIABLE
        && let Some(range) = response.headers().get(CONTENT_RANGE)
        && let Some(size) = range.to_str().ok().and_then(|range| range.strip_prefix("bytes */"))
    {
        let element = Elements(format!("<ActualObjectSize>{size}</ActualObjectSize>").into());
        response.extensions_mut().insert(Amendment::Append(element));
    }
    // s3s ignores the status that a read asks for.
    if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    if let Some(amendment) = response.extensions_mut().remove::<Amendment>()
        && let Some(xml) = response.body().bytes()
    {
        *response.body_mut() = amendment.apply(&xml).into();
    }
    // s3s leaves a key's carriage return bare, and an XML parser takes that for a line feed. An
    // object's own bytes are a stream, so they do not come this way.
    if let Some(xml) = response.body().bytes().filter(|xml| xml.contains(&b'\r')) {
        *response.body_mut() = String::from_utf8_lossy(&xml).replace('\r', "&#13;").into();
    }
}

impl Amendment {
    fn apply(self, xml: &[u8]) -> Vec<u8> {
        match self {
            Self::BareEtag => {
                let xml = String::from_utf8_lossy(xml).replace("<ETag>\"", "<ETag>");
                xml.replace("\"</ETag>", "</ETag>").into()
            }
            Self::Append(elements) => {
                let closing_tag = xml.iter().rposition(|byte| *byte == b'<').unwrap_or(xml.len());
                [&xml[..closing_tag], &elements.0, &xml[closing_tag..]].concat()
            }
        }
    }
}
