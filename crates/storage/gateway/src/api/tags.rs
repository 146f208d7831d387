//! Tags on objects and buckets.

use keyfall_objects::{Amendment, HomeChange, Pairs, Wanted};
use s3s::dto::*;
use s3s::xml::Deserializer;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::{Caller, Reply, convert};

pub(super) const MAX_OBJECT_TAGS: usize = 10;
const MAX_BUCKET_TAGS: usize = 50;
const MAX_KEY_CHARS: usize = 128;
const MAX_VALUE_CHARS: usize = 256;

impl Caller {
    pub(super) async fn get_object_tagging(
        self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        let input = request.input;
        let name = self.object(&input.bucket, &input.key);
        let (object, found) = self.find(name, input.version_id.as_deref(), Wanted::Nothing).await?;
        let tag_set = to_elements(object.attributes.tags);
        Ok(S3Response::new(GetObjectTaggingOutput {
            tag_set,
            version_id: convert::shown_version(&found),
        }))
    }

    pub(super) async fn put_object_tagging(
        self,
        request: S3Request<PutObjectTaggingInput>,
    ) -> Reply<PutObjectTaggingOutput> {
        let input = request.input;
        let tags = from_elements(input.tagging, MAX_OBJECT_TAGS)?;
        let name = self.object(&input.bucket, &input.key);
        if !tags.is_empty() {
            self.backend.check_quota(name.tenant)?;
        }
        let changed = self.amend(name, input.version_id, Amendment::Tags(tags)).await?;
        Ok(S3Response::new(PutObjectTaggingOutput { version_id: changed.shown_id() }))
    }

    pub(super) async fn delete_object_tagging(
        self,
        request: S3Request<DeleteObjectTaggingInput>,
    ) -> Reply<DeleteObjectTaggingOutput> {
        let input = request.input;
        let none = Amendment::Tags(Pairs::new());
        let changed =
            self.amend(self.object(&input.bucket, &input.key), input.version_id, none).await?;
        let version_id = changed.shown_id();
        Ok(S3Response::new(DeleteObjectTaggingOutput { version_id }))
    }

    pub(super) async fn get_bucket_tagging(
        self,
        request: S3Request<GetBucketTaggingInput>,
    ) -> Reply<GetBucketTaggingOutput> {
        let home = self.backend.home(&self.bucket(&request.input.bucket)).await?;
        if home.tags.is_empty() {
            return Err(s3_error!(NoSuchTagSet, "The bucket has no tags."));
        }
        Ok(S3Response::new(GetBucketTaggingOutput { tag_set: to_elements(home.tags) }))
    }

    pub(super) async fn put_bucket_tagging(
        self,
        request: S3Request<PutBucketTaggingInput>,
    ) -> Reply<PutBucketTaggingOutput> {
        let tags = HomeChange::SetTags(from_elements(request.input.tagging, MAX_BUCKET_TAGS)?);
        self.configure(&self.bucket(&request.input.bucket), tags).await?;
        Ok(S3Response::new(PutBucketTaggingOutput::default()))
    }

    pub(super) async fn delete_bucket_tagging(
        self,
        request: S3Request<DeleteBucketTaggingInput>,
    ) -> Reply<DeleteBucketTaggingOutput> {
        let none = HomeChange::SetTags(Pairs::new());
        self.configure(&self.bucket(&request.input.bucket), none).await?;
        Ok(S3Response::new(DeleteBucketTaggingOutput::default()))
    }
}

pub(super) fn from_header(query: &str) -> S3Result<Pairs> {
    // The parser would put a replacement character in place of what it cannot decode.
    if percent_encoding::percent_decode_str(query).decode_utf8().is_err() {
        return Err(s3_error!(InvalidTag, "Escape tags as UTF-8, and a percent sign as %25."));
    }
    checked(form_urlencoded::parse(query.as_bytes()).into_owned().collect(), MAX_OBJECT_TAGS)
}

/// The tags in the body of a `CreateBucket`, which s3s skips.
pub(super) fn of_new_bucket(xml: &[u8]) -> S3Result<Pairs> {
    let mut tag_set = Vec::new();
    let read = Deserializer::new(xml).named_element("CreateBucketConfiguration", |root| {
        root.for_each_element(|element, name| match name {
            b"Tags" => element.for_each_element(|tag, _| tag.content().map(|it| tag_set.push(it))),
            _ => element.content::<String>().map(drop),
        })
    });
    read.map_err(|_| s3_error!(MalformedXML, "The bucket's tags are not well formed."))?;
    from_elements(Tagging { tag_set }, MAX_BUCKET_TAGS)
}

pub(super) fn from_elements(tagging: Tagging, limit: usize) -> S3Result<Pairs> {
    let pair = |tag: Tag| (tag.key.unwrap_or_default(), tag.value.unwrap_or_default());
    checked(tagging.tag_set.into_iter().map(pair).collect(), limit)
}

pub(super) fn to_elements(tags: Pairs) -> Vec<Tag> {
    tags.into_iter().map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
}

fn checked(mut tags: Pairs, limit: usize) -> S3Result<Pairs> {
    tags.sort();
    let fits = |(key, value): &(String, String)| {
        (1..=MAX_KEY_CHARS).contains(&key.chars().count())
            && value.chars().count() <= MAX_VALUE_CHARS
            && key.chars().chain(value.chars()).all(|c| !c.is_control() && convert::fits_in_xml(c))
    };
    if tags.len() > limit || !tags.iter().all(fits) || !tags.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(s3_error!(
            InvalidTag,
            "Give at most {limit} tags, with distinct keys of 1 to {MAX_KEY_CHARS} printable \
             characters and values of up to {MAX_VALUE_CHARS}."
        ));
    }
    Ok(tags)
}
