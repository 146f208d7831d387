//! The policy of an HTML form: what the holder of an access key has allowed a browser to upload.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_STANDARD, Engine};
use keyfall_types::Timestamp;
use s3s::{S3Error, S3Result, s3_error};
use serde::Deserialize;
use serde_json::Value;

use crate::config::MAX_BODY_BYTES;
use crate::dates;

/// A form's fields before its file, by their names in lower case.
pub(super) type Fields = BTreeMap<String, String>;

pub(super) struct Policy {
    pub expires_at: Timestamp,
    /// Of the file, in bytes.
    pub sizes: RangeInclusive<u64>,
    conditions: Vec<Condition>,
}

struct Condition {
    field: String,
    text: String,
    is_prefix: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    expiration: String,
    conditions: Vec<Value>,
}

fn invalid(why: impl std::fmt::Display) -> S3Error {
    s3_error!(InvalidPolicyDocument, "The form's policy {why}.")
}

/// Some libraries write a size as a string.
fn size(value: &Value) -> S3Result<u64> {
    let size = value.as_u64().or_else(|| value.as_str()?.parse().ok());
    size.ok_or_else(|| invalid("needs two whole numbers in content-length-range"))
}

/// S3's notation also has a comma after the last entry, and the escapes `\$` and `\v`.
fn as_strict_json(text: &[u8]) -> Vec<u8> {
    let (mut strict, mut is_in_string, mut bytes) = (Vec::new(), false, text.iter().copied());
    while let Some(byte) = bytes.next() {
        let is_closed_next =
            || matches!(bytes.clone().find(|it| !it.is_ascii_whitespace()), Some(b']' | b'}'));
        match byte {
            b'\\' if is_in_string => match bytes.next() {
                Some(b'$') => strict.push(b'$'),
                Some(b'v') => strict.extend(br"\u000b"),
                other => strict.extend([byte].into_iter().chain(other)),
            },
            b',' if !is_in_string && is_closed_next() => strict.push(b' '),
            _ => strict.push(byte),
        }
        is_in_string ^= byte == b'"';
    }
    strict
}

impl Policy {
    /// A condition that Keyfall does not understand is an error, since it could not be enforced.
    pub fn parse(base64: &str) -> S3Result<Self> {
        let base64 = String::from_iter(base64.split_ascii_whitespace());
        let json = BASE64_STANDARD.decode(base64).map_err(|_| invalid("is not base64"))?;
        let Document { expiration, conditions } = serde_json::from_slice(&as_strict_json(&json))
            .map_err(|cause| {
                invalid(format_args!(
                    "must be JSON with just `expiration` and `conditions`: {cause}"
                ))
            })?;
        let expires_at = dates::parse_iso(&expiration).filter(|_| expiration.contains('T'));
        let expires_at = expires_at.ok_or_else(|| invalid("needs an ISO 8601 expiration"))?;
        let mut policy = Self { expires_at, sizes: 0..=MAX_BODY_BYTES, conditions: Vec::new() };
        for (number, condition) in (1..).zip(&conditions) {
            let unknown = || invalid(format_args!("has an unknown form in condition {number}"));
            match condition {
                Value::Object(pairs) if !pairs.is_empty() => {
                    for (field, text) in pairs {
                        policy.require(field, text, false).ok_or_else(unknown)?;
                    }
                }
                Value::Array(words) => {
                    let [Value::String(kind), first, second] = &words[..] else {
                        return Err(unknown());
                    };
                    let kind = kind.to_ascii_lowercase();
                    if kind == "content-length-range" {
                        let (least, most) = policy.sizes.into_inner();
                        policy.sizes = least.max(size(first)?)..=most.min(size(second)?);
                        continue;
                    }
                    let field = first.as_str().and_then(|name| name.strip_prefix('$'));
                    let field = field.filter(|_| kind == "eq" || kind == "starts-with");
                    field
                        .and_then(|it| policy.require(it, second, kind != "eq"))
                        .ok_or_else(unknown)?;
                }
                _ => return Err(unknown()),
            }
        }
        Ok(policy)
    }

    fn require(&mut self, field: &str, value: &Value, is_prefix: bool) -> Option<()> {
        let text = match value {
            Value::String(text) => text.clone(),
            Value::Number(_) | Value::Bool(_) => value.to_string(),
            _ => return None,
        };
        self.conditions.push(Condition { field: field.to_ascii_lowercase(), text, is_prefix });
        Some(())
    }

    /// Every condition must hold, and every field needs a condition. `fields` includes `bucket`.
    pub fn check(&self, fields: &Fields) -> S3Result {
        let value = |field: &str| fields.get(field).map_or("", String::as_str);
        if let Some(Condition { field, .. }) =
            self.conditions.iter().find(|it| !it.allows(value(&it.field)))
        {
            return Err(s3_error!(
                AccessDenied,
                "The form's policy does not allow this {field:?}."
            ));
        }
        let is_covered = |field: &str| {
            matches!(field, "policy" | "x-amz-signature")
                || field.starts_with("x-ignore-")
                || self.conditions.iter().any(|it| it.field == field)
        };
        fields.keys().find(|field| !is_covered(field)).map_or(Ok(()), |field| {
            Err(s3_error!(AccessDenied, "The form's policy has no condition for {field:?}."))
        })
    }
}

impl Condition {
    fn allows(&self, value: &str) -> bool {
        match self.is_prefix {
            false => value == self.text,
            // A browser would go by the last type of `image/png, text/html`.
            true if self.field == "content-type" => {
                value.split(',').all(|it| it.trim_start().starts_with(&self.text))
            }
            true => value.starts_with(&self.text),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(conditions: &str) -> S3Result<Policy> {
        let json =
            format!(r#"{{"expiration": "2030-01-01T00:00:00Z", "conditions": [{conditions}]}}"#);
        Policy::parse(&BASE64_STANDARD.encode(json))
    }

    fn allows(conditions: &str, fields: &[(&str, &str)]) -> bool {
        let fields = fields.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        parse(conditions).unwrap().check(&fields).is_ok()
    }

    #[test]
    fn every_condition_holds_and_every_field_has_one() {
        let both = r#"["Starts-With", "$KEY", "a/"], ["eq", "$key", "a/b"]"#;
        assert_eq!(
            ["a/b", "a/c", "A/b"].map(|key| allows(both, &[("key", key)])),
            [true, false, false]
        );
        assert!(!allows(both, &[]));
        assert!(!allows(both, &[("key", "a/b"), ("acl", "private")]));
        assert!(allows(both, &[("key", "a/b"), ("x-ignore-token", "1"), ("policy", "")]));
        assert!(allows(r#"["starts-with", "$acl", ""]"#, &[]));
        assert!(allows(r#"{"success_action_status": 201}"#, &[("success_action_status", "201")]));
    }

    #[test]
    fn the_notation_of_s3s_manual_is_taken_and_enforced() {
        let conditions = r#"["eq", "\$key", "\$5\v\\$\",]",], "#;
        assert!(allows(conditions, &[("key", "$5\u{b}\\$\",]")]));
        assert!(!allows(conditions, &[("key", "other")]));
    }

    #[test]
    fn each_content_type_in_a_list_needs_the_prefix() {
        let image =
            |it| allows(r#"["starts-with", "$Content-Type", "image/"]"#, &[("content-type", it)]);
        assert_eq!(["image/png, image/gif", "image/png,text/html"].map(image), [true, false]);
    }

    #[test]
    fn several_size_ranges_all_count() {
        let both = r#"["content-length-range", 1, "10"], ["content-length-range", 5, 9000000000]"#;
        assert_eq!(parse(both).unwrap().sizes, 5..=10);
    }

    #[test]
    fn a_condition_that_cannot_be_enforced_is_refused() {
        for condition in [
            r#"["ends-with", "$key", ".png"]"#,
            r#"["eq", "key", "a"]"#,
            r#"["content-length-range", 1]"#,
            r#"["content-length-range", -1, 5]"#,
            r#"["content-length-range", 0, "5MB"]"#,
            r#"{"key": ["a"]}"#,
            "{}",
            "7",
        ] {
            let code = parse(condition).err().map(|error| error.code().as_str().to_owned());
            assert_eq!(code.as_deref(), Some("InvalidPolicyDocument"), "{condition}");
        }
    }
}
