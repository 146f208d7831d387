//! Durations as people write them, such as `1h 30m`. For `#[serde(with)]`, too.

use std::time::Duration;

use humantime::DurationError;
use serde::{Deserialize, Deserializer, Serializer, de};

const SECONDS_PER_DAY: u64 = 86_400;

/// The terms are added up here, as humantime panics on a sum that is just too long.
pub fn parse(text: &str) -> Result<Duration, DurationError> {
    let (mut sum, mut rest) = (Duration::ZERO, text);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let next = rest[unit..].find(|c: char| c.is_ascii_digit());
        let (term, after) = rest.split_at(next.map_or(rest.len(), |next| unit + next));
        let term = humantime::parse_duration(term)?;
        sum = sum.checked_add(term).ok_or(DurationError::NumberOverflow)?;
        if after.is_empty() {
            return Ok(sum);
        }
        rest = after;
    }
}

fn parse_field<E: de::Error>(text: &str) -> Result<Duration, E> {
    parse(text).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &"a duration"))
}

/// People get days as the largest unit, since humantime's months are no whole number of them.
pub fn serialize<S: Serializer>(time: &Duration, to: S) -> Result<S::Ok, S::Error> {
    let days = time.as_secs() / SECONDS_PER_DAY;
    match Duration::new(time.as_secs() % SECONDS_PER_DAY, time.subsec_nanos()) {
        _ if days < 2 || !to.is_human_readable() => humantime_serde::serialize(time, to),
        Duration::ZERO => to.serialize_str(&format!("{days}days")),
        rest => to.serialize_str(&format!("{days}days {}", humantime::format_duration(rest))),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse_field(&String::deserialize(deserializer)?)
}

pub mod optional {
    pub use humantime_serde::serialize;

    use super::{Deserialize, Deserializer, Duration, parse_field};

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
        Option::<String>::deserialize(from)?.as_deref().map(parse_field).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_add_up_and_a_sum_that_is_too_long_is_an_error() {
        let longest = humantime::format_duration(Duration::MAX).to_string();
        for text in ["0", "1h 30m", "1h30m", "1.5h 2 µs", "2 days 1 s ", &longest] {
            assert_eq!(parse(text).unwrap(), humantime::parse_duration(text).unwrap());
        }
        for text in ["", "5", "h", "1h 5", "1h -5m", "18446744073709551615s 1000000000ns"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
