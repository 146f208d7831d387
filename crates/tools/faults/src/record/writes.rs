//! The requests that change a key.

use bytes::Bytes;
use keyfall_s3_client::{Error, Meta, Method, Request};

use super::body;
use super::calls::Session;
use super::memory::OpenUpload;
use crate::history::{Answer, Call, Condition, Key, NAME_MARKER, Tag, WriteMethod};

pub enum Guard {
    None,
    IfAbsent,
    IfMatch(String),
}

/// Each returns the answer, or `None` if nothing was sent.
impl Session {
    pub async fn put(&self, key: Key, body: Bytes, held: bool, guard: Guard) -> Option<Answer> {
        let (client, bucket, name) = self.address(key);
        let (etag, request) = (body::etag(&body, false), Request::new(Method::PUT, &bucket, &name));
        let request = request.header("x-amz-meta-note", NAME_MARKER);
        let request = if held { request.held().checksummed_body(body) } else { request.body(body) };
        let (request, only_if) = match guard {
            Guard::None => (request, None),
            Guard::IfAbsent => (request.header("if-none-match", "*"), Some(Condition::Absent)),
            Guard::IfMatch(old) => {
                (request.header("if-match", &old), Some(Condition::Matches(Tag::of(&old))))
            }
        };
        let call = Call::Write { etag: Tag::of(&etag), held, only_if, by: WriteMethod::Put };
        self.change(key, call, async {
            Ok(self.written(key, &etag, &client.send(request).await?.meta()))
        })
        .await
    }

    /// Copies fresh bytes by way of `source`, a new key, and then deletes that: the copy must outlive it.
    pub async fn copy(&self, source: Key, key: Key, body: Bytes) -> Option<Answer> {
        let etag = body::etag(&body, false);
        let staged = self.put(source, body, false, Guard::None).await;
        if !matches!(staged, Some(Answer::Done(_))) {
            return staged;
        }
        let ((client, bucket, name), (_, source_bucket, source_name)) =
            (self.address(key), self.address(source));
        let request = async {
            Ok(self.written(
                key,
                &etag,
                &client.copy((&source_bucket, &source_name), &bucket, &name).await?,
            ))
        };
        match self.change(key, plain_write(&etag, WriteMethod::Copy), request).await {
            Some(Answer::Done(_)) => self.delete(source).await,
            answer => answer,
        }
    }

    pub async fn open_upload(&self, key: Key, body: Bytes) -> Option<OpenUpload> {
        let (client, bucket, name) = self.address(key);
        let (mut upload, mut part_etags) = (None, Vec::new());
        let start = async {
            upload = Some(client.start_upload(&bucket, &name).await?);
            Ok(Answer::Done(None))
        };
        self.ask(key, Call::Prepare, start).await;
        let upload = upload?;
        for (part, number) in body.chunks(body::PART_BYTES).zip(1..) {
            let send = async {
                part_etags.push(
                    client.send(upload.part(number).body(body.slice_ref(part))).await?.meta().etag,
                );
                Ok::<_, Error>(Answer::Done(None))
            };
            self.ask(key, Call::Prepare, send).await;
            if part_etags.len() < number {
                return None;
            }
        }
        Some(OpenUpload { key, upload, part_etags, etag: body::etag(&body, true) })
    }

    pub async fn complete(&self, open: OpenUpload) -> Option<Answer> {
        let OpenUpload { key, upload, part_etags, etag } = open;
        let (client, ..) = self.address(key);
        let request = async {
            Ok(self.written(key, &etag, &client.complete_upload(&upload, &part_etags).await?))
        };
        self.change(key, plain_write(&etag, WriteMethod::Multipart), request).await
    }

    fn written(&self, key: Key, etag: &str, meta: &Meta) -> Answer {
        let version = meta.version_id.as_deref().filter(|_| key.versioned);
        if meta.etag != etag || version.is_some() != key.versioned {
            return Answer::Wrong(format!("a write of {etag} was acknowledged as {meta:?}"));
        }
        self.recorder.memory.lock().learn(key, version, Some(etag));
        Answer::Done(version.map(Tag::of))
    }

    pub async fn delete(&self, key: Key) -> Option<Answer> {
        let (client, bucket, name) = self.address(key);
        let request = async {
            let marker =
                client.delete(&bucket, &name, None).await?.version_id.filter(|_| key.versioned);
            self.recorder.memory.lock().learn(key, marker.as_deref(), None);
            Ok(Answer::Done(marker.as_deref().map(Tag::of)))
        };
        self.change(key, Call::Delete, request).await
    }

    pub async fn delete_version(&self, key: Key, version: &str, in_bulk: bool) -> Option<Answer> {
        let (client, bucket, name) = self.address(key);
        let request = async {
            if !in_bulk {
                client.delete(&bucket, &name, Some(version)).await?;
            } else if let Some((_, code)) =
                client.delete_many(&bucket, &[(&name, Some(version))]).await?.pop()
            {
                let status = if matches!(code.as_str(), "AccessDenied" | "InvalidRequest") {
                    403
                } else {
                    500
                };
                return Err(Error::Refused { status, code, message: String::new() });
            }
            Ok(Answer::Done(None))
        };
        self.change(key, Call::DeleteVersion(Tag::of(version)), request).await
    }

    pub async fn set_hold(&self, key: Key, version: &str, on: bool) -> Option<Answer> {
        let (client, bucket, name) = self.address(key);
        let request = async {
            client.set_hold(&bucket, &name, Some(version), on).await.map(|()| Answer::Done(None))
        };
        self.change(key, Call::SetHold(Tag::of(version), on), request).await
    }
}

fn plain_write(etag: &str, by: WriteMethod) -> Call {
    Call::Write { etag: Tag::of(etag), held: false, only_if: None, by }
}
