//! Which of an upload's headers are kept with the object. The gateways and `keyfall import` agree on it.

pub const CONTENT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// Whether the header is kept with the object and given back. `name` is in lower case.
pub fn is_metadata(name: &str) -> bool {
    CONTENT_HEADERS.contains(&name) || name.starts_with("x-amz-meta-")
}

/// What is kept of its value, if anything. `aws-chunked` describes only the upload.
pub fn kept_value(name: &str, value: &str) -> Option<String> {
    if name != "content-encoding" {
        return Some(value.to_owned());
    }
    let others: Vec<_> = value.split(',').filter(|name| name.trim() != "aws-chunked").collect();
    Some(others.join(",").trim().to_owned()).filter(|others| !others.is_empty())
}
