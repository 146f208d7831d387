//! Sending one request, and turning its answer into an event.

use std::sync::Arc;

use keyfall_s3_client::{Client, Entry, Error, Meta, Method, Object, Request};

use super::{Recorder, body};
use crate::history::{Answer, Call, Event, Key, ReadMethod, Seen, Tag, now_us};

/// The share of GETs that are followed by one of a range.
const TAIL_SHARE: f64 = 0.1;

/// One client's way to one endpoint. Each method says whether it got an answer.
pub struct Session {
    pub recorder: Arc<Recorder>,
    pub endpoint: u16,
}

impl Session {
    pub fn address(&self, key: Key) -> (Client, String, String) {
        (
            self.recorder.client(self.endpoint, key.tenant),
            self.recorder.bucket(key.tenant, key.versioned),
            key.name(),
        )
    }

    /// Sends a request that changes nothing.
    pub async fn ask(
        &self,
        key: Key,
        call: Call,
        request: impl Future<Output = Result<Answer, Error>>,
    ) -> bool {
        !matches!(self.send(key, call, request).await, Answer::Failed { .. })
    }

    /// Sends a request that may change the key, unless too many of those have had no answer.
    pub async fn change(
        &self,
        key: Key,
        call: Call,
        request: impl Future<Output = Result<Answer, Error>>,
    ) -> Option<Answer> {
        if !self.recorder.memory.lock().begin_change(key) {
            return None;
        }
        let answer = self.send(key, call, request).await;
        if !matches!(answer, Answer::Failed { may_apply: true, .. }) {
            self.recorder.memory.lock().end_change(key);
        }
        Some(answer)
    }

    async fn send(
        &self,
        key: Key,
        call: Call,
        request: impl Future<Output = Result<Answer, Error>>,
    ) -> Answer {
        let sent_us = now_us();
        let answer = request.await.unwrap_or_else(|error| interpret(&error, call));
        let event = self.event(key, sent_us, call, answer);
        self.recorder.write_down(&event);
        event.answer
    }

    fn event(&self, key: Key, sent_us: u64, call: Call, answer: Answer) -> Event {
        let waited_us = (now_us() - sent_us) as u32;
        Event { key, sent_us, waited_us, endpoint: self.endpoint, continued: false, call, answer }
    }

    pub async fn get(&self, key: Key, version: Option<&str>) -> bool {
        let (client, bucket, name) = self.address(key);
        let mut whole = None;
        let request = async {
            let object = whole.insert(client.get(&bucket, &name, version).await?);
            if object.meta.etag != body::etag(&object.body, object.meta.etag.contains('-')) {
                return Ok(Answer::Wrong(format!(
                    "the {} bytes do not match their ETag",
                    object.body.len()
                )));
            }
            Ok(self.found(key, &object.meta))
        };
        let answered =
            self.ask(key, Call::Read(version.map(Tag::of), ReadMethod::Get), request).await;
        match whole.filter(|_| rand::random_bool(TAIL_SHARE)) {
            Some(whole) => self.get_tail(key, version, &whole).await,
            None => answered,
        }
    }

    /// Reads the last bytes, which any version has. They must be those of `whole` if its ETag is.
    async fn get_tail(&self, key: Key, version: Option<&str>, whole: &Object) -> bool {
        let (client, bucket, name) = self.address(key);
        let tail = &whole.body[rand::random_range(0..whole.body.len().max(1))..];
        let range = format!("bytes=-{}", tail.len());
        let request = async {
            let get = Request::new(Method::GET, &bucket, &name).version(version);
            let response = client.send(get.header("range", &range)).await?;
            if response.meta().etag == whole.meta.etag && response.body != tail {
                return Ok(Answer::Wrong(format!("{range} differ from those of the whole")));
            }
            Ok(self.found(key, &response.meta()))
        };
        self.ask(key, Call::Read(version.map(Tag::of), ReadMethod::Get), request).await
    }

    pub async fn head(&self, key: Key) -> bool {
        let (client, bucket, name) = self.address(key);
        let request = async { Ok(self.found(key, &client.head(&bucket, &name, None).await?)) };
        self.ask(key, Call::Read(None, ReadMethod::Head), request).await
    }

    fn found(&self, key: Key, meta: &Meta) -> Answer {
        let version = meta.version_id.as_deref().filter(|_| key.versioned);
        let Some(modified_s) = meta.modified_s.filter(|_| version.is_some() == key.versioned)
        else {
            return Answer::Wrong("the answer lacks its date or version id".into());
        };
        self.recorder.memory.lock().learn(key, version, Some(&meta.etag));
        Answer::Found(Seen {
            etag: Some(Tag::of(&meta.etag)),
            version: version.map(Tag::of),
            modified_s,
        })
    }

    pub async fn get_hold(&self, key: Key, version: &str) -> bool {
        let (client, bucket, name) = self.address(key);
        let request = async { Ok(Answer::Hold(client.hold(&bucket, &name, Some(version)).await?)) };
        self.ask(key, Call::GetHold(Tag::of(version)), request).await
    }

    /// Lists `keys`, which must be all that can start with `prefix`. Each is taken to be read at its own moment.
    pub async fn list(&self, keys: &[Key], prefix: &str, versions: bool) -> Option<Vec<Entry>> {
        let (client, bucket, _) = self.address(keys[0]);
        let call = if versions { Call::ListVersions } else { Call::Read(None, ReadMethod::List) };
        let sent_us = now_us();
        let listed = if versions {
            client.versions(&bucket, prefix).await
        } else {
            client.list(&bucket, prefix).await
        };
        let names: Vec<String> = keys.iter().map(|key| key.name()).collect();
        let entries = listed.map_err(|error| interpret(&error, call)).and_then(|entries| {
            let is_sound = entries.is_sorted_by_key(|entry| &entry.key)
                && entries.iter().all(|entry| names.contains(&entry.key));
            if is_sound {
                Ok(entries)
            } else {
                Err(Answer::Wrong("a listing is out of order, or has a strange key".into()))
            }
        });
        let entries = entries
            .map_err(|answer| self.recorder.write_down(&self.event(keys[0], sent_us, call, answer)))
            .ok()?;
        for (index, (&key, name)) in keys.iter().zip(&names).enumerate() {
            let own: Vec<&Entry> = entries.iter().filter(|entry| entry.key == *name).collect();
            let event = self.event(key, sent_us, call, self.listed(key, &own, versions));
            self.recorder.write_down(&Event { continued: index > 0, ..event });
        }
        Some(entries)
    }

    fn listed(&self, key: Key, entries: &[&Entry], versions: bool) -> Answer {
        if entries.iter().enumerate().any(|(index, entry)| entry.is_latest != (index == 0)) {
            return Answer::Wrong("the first version listed is not the one latest version".into());
        }
        let mut memory = self.recorder.memory.lock();
        let seen = |entry: &&Entry| {
            let etag = (!entry.delete_marker).then_some(entry.etag.as_str());
            let version = entry.version_id.as_deref().filter(|_| key.versioned);
            memory.learn(key, version, etag);
            Seen {
                etag: etag.map(Tag::of),
                version: version.map(Tag::of),
                modified_s: entry.modified_ms.div_euclid(1000),
            }
        };
        let mut seen: Vec<Seen> = entries.iter().rev().map(seen).collect();
        seen.reverse();
        if versions {
            Answer::Versions(seen)
        } else {
            seen.pop().map_or(Answer::NotFound, Answer::Found)
        }
    }

    /// Reads the bytes and the hold of every version that the key has.
    pub async fn read_everything(&self, key: Key) -> bool {
        if !key.versioned {
            return self.get(key, None).await;
        }
        let Some(entries) = self.list(&[key], &key.name(), true).await else { return false };
        for version in entries
            .iter()
            .filter(|entry| !entry.delete_marker)
            .filter_map(|entry| entry.version_id.as_deref())
        {
            if !(self.get(key, Some(version)).await && self.get_hold(key, version).await) {
                return false;
            }
        }
        true
    }
}

/// Tells an answer from a failure, and both from a refusal that nothing could justify.
fn interpret(error: &Error, call: Call) -> Answer {
    let failed = || Answer::Failed { code: label(error), may_apply: error.may_have_applied() };
    match (error.status(), error.code(), call) {
        (Some(404), "NoSuchKey" | "NoSuchVersion" | "", _) => Answer::NotFound,
        (Some(412), ..) => Answer::ConditionFailed,
        (Some(400 | 403), "AccessDenied" | "InvalidRequest", Call::DeleteVersion(_)) => {
            Answer::Denied
        }
        // A frozen node or a jumped clock may cause these. The answer to a HEAD has no code.
        (Some(408 | 409 | 429), ..) | (_, "RequestTimeout" | "RequestTimeTooSkewed" | "", _) => {
            failed()
        }
        (Some(400..500), ..) | (_, "BadAnswer", _) => Answer::Wrong(error.to_string()),
        _ => failed(),
    }
}

fn label(error: &Error) -> String {
    error
        .status()
        .map_or_else(|| error.code().to_owned(), |status| format!("{status} {}", error.code()))
}
