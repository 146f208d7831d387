//! Durations as people write them, such as `1h 30m`. For `#[serde(with)]`, too.
//!
//! Control stores its settings as this text, so the units and their lengths are part of the format.
//! Jiff's grammar would refuse some of it, such as `1.5d`, and gives months and years no fixed length.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serializer, de};

const SECOND: u128 = 1_000_000_000;
const DAY: u128 = 86_400 * SECOND;
const WEEK: u128 = 7 * DAY;
/// 365.25 days.
const YEAR: u128 = 31_557_600 * SECOND;

/// Each unit's nanoseconds and names. The first name is written for one, and the second for several.
const UNITS: [(u128, &[&str]); 10] = [
    (YEAR, &["year", "years", "y", "yr", "yrs"]),
    (2_630_016 * SECOND, &["month", "months", "M"]),
    (WEEK, &["week", "weeks", "w", "wk", "wks"]),
    (DAY, &["day", "days", "d"]),
    (3600 * SECOND, &["h", "h", "hr", "hrs", "hour", "hours"]),
    (60 * SECOND, &["m", "m", "min", "mins", "minute", "minutes"]),
    (SECOND, &["s", "s", "sec", "secs", "second", "seconds"]),
    (1_000_000, &["ms", "ms", "msec", "millis"]),
    (1000, &["us", "us", "µs", "usec"]),
    (1, &["ns", "ns", "nsec", "nanos"]),
];

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DurationError {
    #[error("expected a number and a unit, such as 30s, 10m, 1h 30m or 7d")]
    Malformed,
    #[error("unknown unit {0:?}; use ns, us, ms, s, m, h, d, w, months or y")]
    UnknownUnit(String),
    #[error("the duration is too long")]
    TooLong,
}

pub fn parse(text: &str) -> Result<Duration, DurationError> {
    let (mut sum, mut rest) = (0_u128, text.trim());
    if rest == "0" {
        return Ok(Duration::ZERO);
    }
    loop {
        // Spaces may group a number's digits, as in `86 400s`.
        let number = take_while(&mut rest, |c| c.is_ascii_digit() || c == '.' || c.is_whitespace());
        let number = number.replace(char::is_whitespace, "");
        let unit = take_while(&mut rest, char::is_alphabetic);
        sum = sum.saturating_add(nanoseconds(&number, unit)?);
        if rest.is_empty() {
            let seconds = u64::try_from(sum / SECOND).map_err(|_| DurationError::TooLong)?;
            return Ok(Duration::new(seconds, (sum % SECOND) as u32));
        }
    }
}

/// Also takes the spaces that follow.
fn take_while<'a>(text: &mut &'a str, belongs: impl Fn(char) -> bool) -> &'a str {
    let (taken, rest) = text.split_at(text.find(|c| !belongs(c)).unwrap_or(text.len()));
    *text = rest.trim_start();
    taken
}

fn nanoseconds(number: &str, unit: &str) -> Result<u128, DurationError> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
    if whole.is_empty() || fraction.is_empty() || fraction.contains('.') || unit.is_empty() {
        return Err(DurationError::Malformed);
    }
    let known = UNITS.iter().find(|(_, names)| names.contains(&unit));
    let (length, _) = known.ok_or_else(|| DurationError::UnknownUnit(unit.into()))?;
    let whole: u128 = whole.parse().map_err(|_| DurationError::TooLong)?;
    let digits = fraction.bytes().rev().map(|digit| u128::from(digit - b'0'));
    let part = digits.fold(0, |later, digit| (digit * length + later) / 10);
    Ok(whole.saturating_mul(*length).saturating_add(part))
}

/// People get days as the largest unit, since a month is no whole number of them.
pub fn format(time: Duration) -> String {
    format_up_to(DAY, time)
}

fn format_up_to(largest_unit: u128, time: Duration) -> String {
    let mut rest = time.as_nanos();
    let mut terms = Vec::new();
    for (length, names) in UNITS {
        if length <= largest_unit.min(rest) && length != WEEK {
            let count = rest / length;
            terms.push(format!("{count}{}", names[usize::from(count > 1)]));
            rest %= length;
        }
    }
    if terms.is_empty() { "0s".into() } else { terms.join(" ") }
}

fn parse_field<E: de::Error>(text: &str) -> Result<Duration, E> {
    parse(text).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &"a duration"))
}

pub fn serialize<S: Serializer>(time: &Duration, to: S) -> Result<S::Ok, S::Error> {
    let largest_unit = if to.is_human_readable() { DAY } else { YEAR };
    to.serialize_str(&format_up_to(largest_unit, *time))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse_field(&String::deserialize(deserializer)?)
}

pub mod optional {
    use serde::Serialize;

    use super::{Deserialize, Deserializer, Duration, Serializer, YEAR, format_up_to, parse_field};

    pub fn serialize<S: Serializer>(time: &Option<Duration>, to: S) -> Result<S::Ok, S::Error> {
        time.map(|time| format_up_to(YEAR, time)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
        Option::<String>::deserialize(from)?.as_deref().map(parse_field).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_add_up_in_any_order() {
        for (text, seconds, nanos) in [
            ("0", 0, 0),
            ("1h 30m", 5400, 0),
            ("30m1h", 5400, 0),
            ("1.5h 2 µs", 5400, 2000),
            (" 2 days 1 s ", 172_801, 0),
            ("86 400s", 86_400, 0),
            ("1.05d", 90_720, 0),
            ("0.25s", 0, 250_000_000),
            ("1y 1M 1w", 31_557_600 + 2_630_016 + 604_800, 0),
        ] {
            assert_eq!(parse(text), Ok(Duration::new(seconds, nanos)), "{text}");
        }
    }

    #[test]
    fn bad_text_names_its_fault() {
        for text in ["", "5", "h", "1h 5", "1h -5m", ".5s", "1.s", "1.2.3s", "1h, 5m"] {
            assert_eq!(parse(text), Err(DurationError::Malformed), "{text}");
        }
        assert_eq!(parse("5 parsecs"), Err(DurationError::UnknownUnit("parsecs".into())));
        for text in ["18446744073709551615s 1000000000ns", &format!("{}y", "9".repeat(60))] {
            assert_eq!(parse(text), Err(DurationError::TooLong), "{text}");
        }
    }

    #[test]
    fn stored_text_is_what_released_versions_wrote() {
        for (time, stored, shown) in [
            (Duration::ZERO, "0s", "0s"),
            (
                Duration::new(90_061, 1_001_001),
                "1day 1h 1m 1s 1ms 1us 1ns",
                "1day 1h 1m 1s 1ms 1us 1ns",
            ),
            (Duration::from_secs(90 * 86_400), "2months 29days 2h 52m 48s", "90days"),
            (Duration::from_secs(366 * 86_400), "1year 18h", "366days"),
        ] {
            assert_eq!((&*format_up_to(YEAR, time), &*format(time)), (stored, shown));
            assert_eq!((parse(stored), parse(shown)), (Ok(time), Ok(time)));
        }
        assert_eq!(parse(&format_up_to(YEAR, Duration::MAX)), Ok(Duration::MAX));
    }
}
