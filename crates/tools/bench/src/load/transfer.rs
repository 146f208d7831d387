//! One write, or one checked read.

use std::ops::RangeInclusive;

use keyfall_s3_client::{Client, Content, ContentCheck, Error, Meta, Method, Request};

use super::dataset::Place;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Error(#[from] Error),
    #[error("{0}")]
    Wrong(String),
}

pub async fn write(
    client: &Client,
    place: &Place,
    generation: u64,
    size: u64,
) -> Result<Meta, Error> {
    let content = Content::new(place.seed, &place.key, generation, size);
    let request = Request::new(Method::PUT, &place.bucket, &place.key);
    let request = if place.held {
        request.held().checksummed_body(content.bytes())
    } else {
        request.content(content, 0..size)
    };
    Ok(client.send(request).await?.meta())
}

/// Reads an object that must exist, with one of `generations`.
pub async fn read(
    client: &Client,
    place: &Place,
    version_id: Option<&str>,
    generations: RangeInclusive<u64>,
) -> Result<Content, Failure> {
    let Place { bucket, key, seed, .. } = place;
    let request = Request::new(Method::GET, bucket, key).version(version_id);
    let problem = match checked_download(client, request, ContentCheck::new(*seed, key)).await {
        Ok(content) if generations.contains(&content.generation()) => return Ok(content),
        Ok(content) => {
            format!("generation {} after {} was seen", content.generation(), generations.start())
        }
        Err(Failure::Wrong(problem)) => problem,
        Err(error) => return Err(error),
    };
    Err(Failure::Wrong(format!("{bucket}/{key}: {problem}")))
}

/// Checks a body as it arrives, and keeps none of it.
pub async fn checked_download(
    client: &Client,
    request: Request,
    mut check: ContentCheck<'_>,
) -> Result<Content, Failure> {
    let mut download = match client.download(request).await {
        Err(error) if error.status() == Some(404) => return Err(Failure::Wrong(error.to_string())),
        download => download?,
    };
    while let Some(piece) = download.next().await? {
        check.feed(&piece).map_err(|wrong| Failure::Wrong(wrong.to_string()))?;
    }
    check.finish().map_err(|wrong| Failure::Wrong(wrong.to_string()))
}
