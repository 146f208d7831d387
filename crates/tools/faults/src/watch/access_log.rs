//! The access log has each request that was answered, or names a gap for it, and has no other.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use keyfall_s3_client::{Exchange, Method};
use serde::{Deserialize, Deserializer, de};

use crate::context::Context;
use crate::report::Problem;

/// The log's times are cut to this.
const PRECISION: Duration = Duration::from_millis(1);

/// All that use one access key.
pub struct Client {
    pub tenant: &'static str,
    pub access_key: String,
    pub sent: keyfall_s3_client::Transcript,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Line {
    Record(Record),
    Gap { gap: Gap },
}

#[derive(Debug, Deserialize)]
struct Record {
    request_id: String,
    operation: Option<String>,
    bucket: Option<String>,
    key: Option<String>,
    status: u16,
}

#[derive(Deserialize)]
struct Gap {
    node: String,
    #[serde(deserialize_with = "time")]
    from: SystemTime,
    #[serde(deserialize_with = "time")]
    to: SystemTime,
    #[serde(default)]
    only_refusals: bool,
}

fn time<'de, D: Deserializer<'de>>(from: D) -> Result<SystemTime, D::Error> {
    String::deserialize(from)?
        .parse::<jiff::Timestamp>()
        .and_then(SystemTime::try_from)
        .map_err(de::Error::custom)
}

impl Record {
    fn name(&self) -> String {
        Vec::from_iter(self.bucket.iter().chain(&self.key).map(String::as_str)).join("/")
    }

    fn has_method(&self, method: &Method) -> bool {
        let beginnings: &[_] = match *method {
            Method::GET => &["Get", "List"],
            Method::HEAD => &["Head"],
            Method::PUT => &["Put", "Copy", "UploadPart", "CreateBucket"],
            Method::DELETE => &["Delete", "Abort"],
            _ => &["CreateMultipart", "Complete", "DeleteObjects"],
        };
        let fits = |name: &String| beginnings.iter().any(|start| name.starts_with(start));
        self.operation.as_ref().map_or(self.status >= 400, fits)
    }

    /// A request that is refused before its access key is known has no name in the log.
    fn is_of(&self, sent: &Exchange) -> bool {
        let is_nameless = self.bucket.is_none() && self.status >= 400;
        self.has_method(&sent.method) && (is_nameless || self.name() == sent.name)
    }
}

pub async fn check(context: &Context<'_>) {
    let nodes = context.cluster.nodes_ever().into_iter();
    // A gateway goes by the name of its node's first disk.
    let nodes = HashMap::<_, _>::from_iter(nodes.map(|node| (node.disks()[0].full_name(), node)));
    let is_in_gap = |gap: &Gap, sent: &Exchange, answered: SystemTime| {
        let Some(node) = nodes.get(&gap.node) else { return false };
        let is_then = || gap.from <= answered && sent.sent <= gap.to + PRECISION;
        node.s3_url.as_ref().is_some_and(|url| url.ends_with(&sent.authority))
            && (is_then() || context.was_hit(node, 0, |kind| kind.falsifies_clock()))
    };
    for Client { tenant, access_key, sent } in &context.clients {
        let line = format!("access-log {tenant} --access-key {access_key}");
        let (asked, read) =
            (SystemTime::now(), async || context.cluster.cli.json_lines(&line).await);
        let log = match context.eventually("the access log", read).await {
            Ok(log) => log,
            Err(error) => return context.find(Problem::BadAccessLog, format!("{error:#}")),
        };
        let mut sent = sent.exchanges();
        sent.iter_mut().for_each(|it| _ = it.reply.take_if(|reply| reply.began >= asked));
        let Compared { logged, in_gaps, faults } = compare(&sent, log, is_in_gap);
        context.tally("requests in the access log", logged);
        context.tally("requests in its gaps", in_gaps);
        faults.iter().for_each(|fault| {
            context.find(Problem::BadAccessLog, format!("{tenant}'s log {fault}"))
        });
    }
}

#[derive(Debug, Default)]
struct Compared {
    logged: u64,
    in_gaps: u64,
    faults: Vec<String>,
}

fn compare(
    sent: &[Exchange],
    log: Vec<Line>,
    is_in_gap: impl Fn(&Gap, &Exchange, SystemTime) -> bool,
) -> Compared {
    let (mut found, mut records, mut gaps) = (Compared::default(), HashMap::new(), Vec::new());
    let mut rest = Vec::new();
    for line in log {
        match line {
            Line::Gap { gap } => gaps.push(gap),
            // A request gets its id with its answer.
            Line::Record(record) if record.request_id.is_empty() => rest.push(record),
            Line::Record(record) => {
                let twin = records.insert(record.request_id.clone(), record);
                found.faults.extend(twin.map(|twin| format!("has {twin:?} twice")));
            }
        }
    }
    let mut unanswered = HashMap::<_, Vec<_>>::new();
    for exchange in sent {
        let Some(reply) = &exchange.reply else {
            unanswered.entry(exchange.name.clone()).or_default().push(exchange);
            continue;
        };
        let may_lack = |gap: &&Gap| !gap.only_refusals || reply.status >= 400;
        match records.remove(&reply.request_id) {
            Some(record) if record.status == reply.status && record.is_of(exchange) => {
                found.logged += 1
            }
            Some(record) => found.faults.push(format!("has {record:?} for {exchange:?}")),
            None if gaps
                .iter()
                .filter(may_lack)
                .any(|gap| is_in_gap(gap, exchange, reply.began)) =>
            {
                found.in_gaps += 1
            }
            None => found.faults.push(format!("lacks {exchange:?}, and names no gap")),
        }
    }
    // Those with a name and an operation choose first, since more requests may explain one without.
    rest.extend(records.into_values());
    rest.sort_by_key(|record| (record.bucket.is_none(), record.operation.is_none()));
    for record in rest {
        let take = |left: &mut Vec<&Exchange>| {
            left.iter().position(|it| record.is_of(it)).map(|at| left.swap_remove(at)).is_some()
        };
        let is_explained = match record.bucket {
            Some(_) => unanswered.get_mut(&record.name()).is_some_and(take),
            None => unanswered.values_mut().any(take),
        };
        found.faults.extend((!is_explained).then(|| format!("has {record:?}, which nobody sent")));
    }
    found
}

#[cfg(test)]
mod tests {
    use keyfall_s3_client::Reply;
    use serde_json::{Value, json};

    use super::*;

    /// One GET of `b/answered` got 200 and the id 1. One of `b/lost` got nothing.
    fn faults(log: Value) -> String {
        let now = SystemTime::now();
        let get = |name: &str, reply| Exchange {
            authority: "a".into(),
            method: Method::GET,
            name: name.into(),
            sent: now,
            reply,
        };
        let reply = Reply { status: 200, request_id: "1".into(), began: now };
        let sent = [get("b/answered", Some(reply)), get("b/lost", None)];
        let is_in_gap = |gap: &Gap, sent: &Exchange, _| gap.node == sent.authority;
        compare(&sent, serde_json::from_value(log).unwrap(), is_in_gap).faults.concat()
    }

    #[test]
    fn a_record_without_an_operation_leaves_the_others_their_requests() {
        let sent = [Method::DELETE, Method::PUT].map(|method| Exchange {
            authority: "a".into(),
            method,
            name: "b/k".into(),
            sent: SystemTime::now(),
            reply: None,
        });
        let log = [None, Some("DeleteObject")].map(|operation| {
            json!({ "request_id": "", "operation": operation, "bucket": "b", "key": "k", "status": 499 })
        });
        let log = serde_json::from_value(json!(log)).unwrap();
        assert_eq!(compare(&sent, log, |_, _, _| false).faults.concat(), "");
    }

    #[test]
    fn a_record_that_is_missing_changed_repeated_or_invented_is_found() {
        let record = |id, key, status| json!({ "request_id": id, "operation": "GetObject", "bucket": "b", "key": key, "status": status });
        let time = "2030-01-01T00:00:00.000Z";
        let gap = |node| json!({ "gap": { "node": node, "from": time, "to": time } });
        let mut of_refusals = gap("a");
        of_refusals["gap"]["only_refusals"] = true.into();
        let (right, lost) = (record("1", "answered", 200), record("", "lost", 499));
        for sound in [json!([right]), json!([right, lost]), json!([gap("a")])] {
            assert_eq!(faults(sound), "");
        }
        for (log, fault) in [
            (json!([gap("another")]), "names no gap"),
            (json!([of_refusals]), "names no gap"),
            (json!([record("1", "answered", 403)]), "} for "),
            (json!([record("1", "lost", 200)]), "} for "),
            (json!([right, right]), "twice"),
            (json!([right, lost, lost]), "nobody sent"),
            (json!([right, record("2", "answered", 200)]), "nobody sent"),
            (json!([right, lost, record("3", "lost", 200)]), "nobody sent"),
        ] {
            assert!(faults(log.clone()).contains(fault), "{log}");
        }
    }
}
