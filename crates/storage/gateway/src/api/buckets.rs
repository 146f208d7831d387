//! Buckets and their versioning.

use keyfall_objects::{BucketName, HomeChange, Refusal, Versioning};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::import::importing_header;
use super::list::{parse_token, token_after};
use super::{Caller, Reply, convert, tags};
use crate::data::Failure;
use crate::error::{lacking, refused};

/// Where S3 reports no location, and lets an owner create a bucket again.
const CLASSIC_REGION: &str = "us-east-1";
const MAX_BUCKETS_PER_PAGE: i32 = 10_000;
const MAX_UNPAGED_BUCKETS: usize = 100_000;
const UNPAGED_LIST_BYTES: u64 = 200 * MAX_UNPAGED_BUCKETS as u64;

impl Caller {
    pub(super) async fn list_buckets(
        self,
        request: S3Request<ListBucketsInput>,
    ) -> Reply<ListBucketsOutput> {
        let input = request.input;
        if input.max_buckets.is_some_and(|asked| !(1..=MAX_BUCKETS_PER_PAGE).contains(&asked)) {
            return Err(s3_error!(
                InvalidArgument,
                "max-buckets runs from 1 to {MAX_BUCKETS_PER_PAGE}."
            ));
        }
        let page_size = input.max_buckets.unwrap_or(MAX_BUCKETS_PER_PAGE) as usize;
        let mut after = parse_token(input.continuation_token.as_deref())?;
        // Many clients never look for a token unless they have asked for pages.
        let wants_all = input.max_buckets.is_none() && after.is_none();
        let (mut buckets, mut memory) = (Vec::new(), None);
        loop {
            after = self.add_page(&input, after, page_size, &mut buckets).await?;
            if after.is_none() || !wants_all {
                break;
            } else if buckets.len() >= MAX_UNPAGED_BUCKETS {
                return Err(s3_error!(
                    InvalidRequest,
                    "There are over {MAX_UNPAGED_BUCKETS} buckets. Ask for pages, with max-buckets."
                ));
            } else if memory.is_none() {
                memory = Some(self.buffers(UNPAGED_LIST_BYTES).await?);
            }
        }
        Ok(S3Response::new(ListBucketsOutput {
            buckets: Some(buckets),
            continuation_token: after.map(|name| token_after(&name)),
            owner: self.owner(),
            prefix: input.prefix,
        }))
    }

    /// Returns the page's last name, if more follow it.
    async fn add_page(
        &self,
        input: &ListBucketsInput,
        after: Option<String>,
        page_size: usize,
        buckets: &mut Vec<Bucket>,
    ) -> S3Result<Option<String>> {
        let (prefix, region) = (input.prefix.as_deref().unwrap_or_default(), &self.backend.region);
        let after = after.map(|name| name + "\0").unwrap_or_default();
        let homes_from =
            |name: &str, count| self.backend.homes(self.tenant, self.bucket(name).home(), count);
        let (first, mut homes) = (prefix.max(&after), Vec::new());
        match self.rights.buckets() {
            None => homes = homes_from(first, page_size as u32 + 1).await?,
            // Each is looked up alone, since a page's token would name another bucket.
            Some(own) => {
                for name in own.range(first..) {
                    homes.extend(homes_from(name, 1).await?.into_iter().filter(|it| it.0 == *name));
                }
            }
        }
        let in_region = input.bucket_region.as_ref().is_none_or(|asked| asked == region);
        homes.retain(|(name, _)| in_region && name.starts_with(prefix));
        let last = (homes.len() > page_size).then(|| homes[page_size - 1].0.clone());
        buckets.extend(homes.into_iter().take(page_size).filter_map(|(name, home)| {
            let (creation_date, bucket_region) = (convert::date(home?.created), region.clone());
            Some(Bucket { creation_date, name: Some(name), bucket_region: Some(bucket_region) })
        }));
        Ok(last)
    }

    pub(super) async fn create_bucket(
        self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        // Not in s3s's check of every request, since release 0.1.0 made such buckets.
        if ["-.", ".-"].iter().any(|pair| request.input.bucket.contains(pair)) {
            return Err(s3_error!(InvalidBucketName, "A bucket's name has no dash beside a dot."));
        }
        let input = request.input;
        let bucket = self.bucket(&input.bucket);
        if request.headers.get(keyfall_proto::import::MOVING).is_some_and(|it| it == "false") {
            self.end_import(&bucket).await?;
            return Ok(S3Response::new(CreateBucketOutput::default()));
        }
        let object_lock = input.object_lock_enabled_for_bucket == Some(true);
        let tags = self.exchange.document().map(|xml| tags::of_new_bucket(&xml)).transpose()?;
        let tags = tags.filter(|tags| !tags.is_empty());
        // Many clients make their bucket anew before they list or delete anything.
        if self.backend.is_at_quota(self.tenant) {
            match self.backend.home(&bucket).await {
                Err(Failure::Refused(Refusal::NoSuchBucket)) => {
                    // It may have freed its space just now, by deleting this very bucket.
                    let recounted = self.backend.check_quota_after_a_count(self.tenant);
                    self.exchange.idle_during(recounted).await?;
                }
                home => drop(home?),
            }
        }
        self.backend.check_room_for_bucket(&bucket).await?;
        if request.headers.contains_key(keyfall_proto::import::IMPORTING) {
            let answer = self.begin_import(&bucket).await?;
            return Ok(S3Response::with_headers(CreateBucketOutput::default(), answer));
        }
        self.refuse_earlier_import()?;
        let create = HomeChange::Create { object_lock }.by(self.author());
        match self.backend.change_bucket(self.warrant(), &bucket, create).await {
            Err(Failure::Refused(Refusal::BucketExists))
                if self.backend.region == CLASSIC_REGION =>
            {
                if object_lock || tags.is_some() {
                    let home = match self.backend.home(&bucket).await {
                        // It was deleted just now.
                        Err(Failure::Refused(Refusal::NoSuchBucket)) => {
                            return Err(refused(Refusal::BucketChanging));
                        }
                        home => home?,
                    };
                    let has_other_tags =
                        tags.as_ref().is_some_and(|it| !home.tags.is_empty() && home.tags != *it);
                    if object_lock && !home.state.config.object_lock || has_other_tags {
                        return Err(refused(Refusal::BucketExists));
                    }
                    // A bucket with no tags may be what an earlier try left.
                    if tags.is_some() {
                        self.backend.check_quota(self.tenant)?;
                    }
                }
            }
            outcome => outcome?,
        }
        // The front has refused any ownership but the one that every bucket has.
        let ownership = input.object_ownership.map(|_| HomeChange::SetOwnershipControls(true));
        for setting in tags.map(HomeChange::SetTags).into_iter().chain(ownership) {
            let set =
                self.backend.change_bucket(self.warrant(), &bucket, setting.by(self.author()));
            set.await.map_err(|_| {
                s3_error!(
                    ServiceUnavailable,
                    "The bucket exists, but may lack a setting. Try again."
                )
            })?;
        }
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{}", input.bucket)) }))
    }

    pub(super) async fn configure(&self, bucket: &BucketName, change: HomeChange) -> S3Result {
        let adds_data = match &change {
            HomeChange::SetTags(tags) => !tags.is_empty(),
            HomeChange::SetCors(rules) => !rules.is_empty(),
            _ => false,
        };
        if adds_data {
            self.backend.check_quota(self.tenant)?;
        }
        Ok(self.backend.change_bucket(self.warrant(), bucket, change.by(self.author())).await?)
    }

    pub(super) async fn head_bucket(
        self,
        request: S3Request<HeadBucketInput>,
    ) -> Reply<HeadBucketOutput> {
        let home = self.backend.check_bucket(&self.bucket(&request.input.bucket)).await?;
        let bucket_region = Some(self.backend.region.clone());
        let output = HeadBucketOutput { bucket_region, ..Default::default() };
        Ok(S3Response::with_headers(output, importing_header(&home)))
    }

    pub(super) async fn delete_bucket(
        self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        let bucket = self.bucket(&request.input.bucket);
        if !self.backend.delete_bucket(self.warrant(), &bucket).await? {
            return Err(s3_error!(BucketNotEmpty, "Delete every version and delete marker first."));
        }
        Ok(S3Response::new(DeleteBucketOutput::default()))
    }

    pub(super) async fn get_bucket_location(
        self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        self.backend.check_bucket(&self.bucket(&request.input.bucket)).await?;
        let region = Some(self.backend.region.clone()).filter(|region| region != CLASSIC_REGION);
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint: region.map(Into::into) }))
    }

    pub(super) async fn get_bucket_versioning(
        self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        let home = self.backend.home(&self.bucket(&request.input.bucket)).await?;
        let status = match home.state.config.versioning {
            Versioning::Never => None,
            Versioning::Enabled => Some(BucketVersioningStatus::ENABLED),
            Versioning::Suspended => Some(BucketVersioningStatus::SUSPENDED),
        };
        let status = status.map(BucketVersioningStatus::from_static);
        Ok(S3Response::new(GetBucketVersioningOutput { status, ..Default::default() }))
    }

    pub(super) async fn put_bucket_versioning(
        self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> Reply<PutBucketVersioningOutput> {
        let VersioningConfiguration { status, mfa_delete } = request.input.versioning_configuration;
        if mfa_delete.is_some_and(|asked| asked.as_str() != MFADelete::DISABLED) {
            return Err(lacking("MFA delete"));
        }
        let enabled = match status.as_ref().map(BucketVersioningStatus::as_str) {
            Some(BucketVersioningStatus::ENABLED) => true,
            Some(BucketVersioningStatus::SUSPENDED) => false,
            _ => return Err(s3_error!(MalformedXML, "The status must be Enabled or Suspended.")),
        };
        let bucket = self.bucket(&request.input.bucket);
        self.configure(&bucket, HomeChange::SetVersioning { enabled }).await?;
        Ok(S3Response::new(PutBucketVersioningOutput::default()))
    }
}
