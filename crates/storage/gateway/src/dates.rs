//! Dates as clients write them.

use std::time::SystemTime;

use jiff::fmt::rfc2822::DateTimeParser;
use keyfall_types::Timestamp;
use s3s::dto;

/// RFC 9110's three forms, or the mail format that it asks a recipient to take as well.
pub(crate) fn parse_http(text: &str) -> Option<Timestamp> {
    let as_in_mail = || DateTimeParser::new().relaxed_weekday(true).parse_timestamp(text).ok();
    httpdate::parse_http_date(text).ok().or_else(|| as_in_mail()?.try_into().ok()).map(Into::into)
}

/// RFC 3339. With no zone it is UTC.
pub(crate) fn parse_iso(text: &str) -> Option<Timestamp> {
    let parse = |text: &str| dto::Timestamp::parse(dto::TimestampFormat::DateTime, text).ok();
    let date = parse(text).or_else(|| parse(&format!("{text}Z")))?;
    Some(SystemTime::from(time::OffsetDateTime::from(date)).into())
}

/// Such as `20220903T010203Z`.
pub(crate) fn basic_iso(time: Timestamp) -> String {
    let time = jiff::Timestamp::try_from(SystemTime::from(time)).unwrap_or(jiff::Timestamp::MAX);
    time.strftime("%Y%m%dT%H%M%SZ").to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_in_every_form_that_clients_send() {
        let time = Some(Timestamp(1_662_166_923_000));
        for text in [
            "Sat, 03 Sep 2022 01:02:03 GMT",
            "Sat, 3 Sep 2022 01:02:03 GMT",
            "Sat, 03 Sep 2022 01:02:03 UTC",
            "Sat, 03 Sep 2022 03:02:03 +0200",
            "Saturday, 03-Sep-22 01:02:03 GMT",
            "Sat Sep  3 01:02:03 2022",
        ] {
            assert_eq!(parse_http(text), time, "{text}");
        }
        for text in ["2022-09-03T01:02:03", "2022-09-03T03:02:03.000+02:00"] {
            assert_eq!(parse_iso(text), time, "{text}");
        }
        assert_eq!(basic_iso(Timestamp(1_662_166_923_000)), "20220903T010203Z");
        assert!(
            ["", "0", "soon"].iter().all(|text| parse_http(text).or(parse_iso(text)).is_none())
        );
    }
}
