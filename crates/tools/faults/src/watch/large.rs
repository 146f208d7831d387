//! Objects of many chunks, whose uploads and downloads last long enough for jobs and faults to cut in.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use keyfall_s3_client::{Client, Error, Method, Request};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::context::{Context, LOADED_TENANTS};
use crate::record::{PART_BYTES, fresh_body};
use crate::report::Problem;

const TENANT: &str = LOADED_TENANTS[0];
const BUCKET: &str = "large";
const OBJECT_BYTES: std::ops::Range<usize> = 16 << 20..96 << 20;
const OBJECTS_KEPT: usize = 3;
const WRITE_EVERY: Duration = Duration::from_secs(2);
/// Of a download, and of an upload in parts.
const PAUSE_PER_MIB: Duration = Duration::from_millis(40);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// No other write has its key.
struct Object {
    key: String,
    body: Bytes,
    /// Once a write was acknowledged, or a read has found it.
    exists: bool,
}

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    if !context.round.options.large_objects {
        return Ok(());
    }
    let create = async || Ok(context.client(TENANT).create_bucket(BUCKET).await?);
    context.eventually("a bucket", create).await?;
    let mut kept = VecDeque::new();
    while super::pause(WRITE_EVERY, stop).await {
        let source = kept.back().filter(|_| rand::random_bool(0.25));
        let mut new = Object::write(context, source).await?;
        new.read(context).await?;
        kept.extend(new.exists.then_some(new));
        if let Some(mut old) = (kept.len() > OBJECTS_KEPT).then(|| kept.pop_front()).flatten() {
            old.read(context).await?;
            let delete = async || Ok(client(context).delete(BUCKET, &old.key, None).await?);
            context.eventually("a delete", delete).await?;
        }
    }
    for object in &mut kept {
        object.read(context).await?;
    }
    Ok(())
}

impl Object {
    /// Tries once: as a copy of `source` if there is one, else whole or in parts.
    async fn write(context: &Context<'_>, source: Option<&Self>) -> Result<Self> {
        let (client, key) = (client(context), format!("{:016x}", rand::random::<u64>()));
        let body = match source {
            Some(source) => source.body.clone(),
            None => {
                tokio::task::spawn_blocking(|| fresh_body(rand::random_range(OBJECT_BYTES))).await?
            }
        };
        let outcome = match source {
            Some(source) => client.copy((BUCKET, &source.key), BUCKET, &key).await.map(drop),
            None if rand::random() => client.put(BUCKET, &key, body.clone()).await.map(drop),
            None => put_in_parts(&client, &key, &body).await,
        };
        context.note(format!("wrote {key} of {} bytes: {outcome:?}", body.len()));
        context.tally("large objects written", outcome.is_ok().into());
        Ok(Self { key, body, exists: outcome.is_ok() })
    }

    /// Tries until there is an answer. The bytes of a download that breaks off must be right too.
    async fn read(&mut self, context: &Context<'_>) -> Result<()> {
        let attempt = async || match self.download(context).await {
            Err(error) if error.status() == Some(404) => Ok(None),
            outcome => Ok(Some(outcome?)),
        };
        let answer = context.eventually("a large object", attempt).await?;
        let verdict = || {
            ensure!(answer.is_some() || !self.exists, "{} is gone", self.key);
            ensure!(answer != Some(false), "{} has changed", self.key);
            Ok(())
        };
        if let Err(error) = verdict() {
            context.find(Problem::WrongAnswer, format!("{TENANT}'s large object {error}"));
        }
        self.exists = answer.is_some();
        context.tally("large objects read", self.exists.into());
        Ok(())
    }

    /// Returns whether the bytes are those written.
    async fn download(&self, context: &Context<'_>) -> Result<bool, Error> {
        let request = Request::new(Method::GET, BUCKET, &self.key);
        let (mut download, mut offset) = (client(context).download(request).await?, 0);
        while let Some(piece) = download.next().await? {
            if !self.body[offset..].starts_with(&piece) {
                return Ok(false);
            }
            for _ in offset >> 20..(offset + piece.len()) >> 20 {
                sleep(PAUSE_PER_MIB).await;
            }
            offset += piece.len();
        }
        Ok(offset == self.body.len())
    }
}

async fn put_in_parts(client: &Client, key: &str, body: &Bytes) -> Result<(), Error> {
    let (upload, mut etags) = (client.start_upload(BUCKET, key).await?, Vec::new());
    for (part, number) in body.chunks(PART_BYTES).zip(1..) {
        etags.push(client.send(upload.part(number).body(body.slice_ref(part))).await?.meta().etag);
        sleep(PAUSE_PER_MIB * (PART_BYTES >> 20) as u32).await;
    }
    client.complete_upload(&upload, &etags).await.map(drop)
}

fn client(context: &Context<'_>) -> Client {
    context.client(TENANT).with_timeout(REQUEST_TIMEOUT)
}
