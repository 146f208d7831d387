//! A bucket's CORS rules. The front applies them.

use http::{HeaderName, StatusCode};
use keyfall_objects::{CorsRule, HomeChange, Query};
use s3s::dto::{
    CORSRule, DeleteBucketCorsInput, DeleteBucketCorsOutput, GetBucketCorsInput,
    GetBucketCorsOutput, PutBucketCorsInput, PutBucketCorsOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::{Caller, Reply};
use crate::error::custom;

const MAX_RULES: usize = 100;
const MAX_BYTES: usize = 64 << 10;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];

impl Caller {
    pub(super) async fn get_bucket_cors(
        self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Reply<GetBucketCorsOutput> {
        let bucket = self.bucket(&request.input.bucket);
        self.backend.home(&bucket).await?;
        let rules: Vec<CorsRule> = self.backend.read(Query::Cors(bucket)).await?;
        if rules.is_empty() {
            return Err(custom(
                StatusCode::NOT_FOUND,
                "NoSuchCORSConfiguration",
                "The bucket has no CORS rules.",
            ));
        }
        Ok(S3Response::new(GetBucketCorsOutput {
            cors_rules: Some(rules.into_iter().map(show).collect()),
        }))
    }

    pub(super) async fn put_bucket_cors(
        self,
        request: S3Request<PutBucketCorsInput>,
    ) -> Reply<PutBucketCorsOutput> {
        let rules = request.input.cors_configuration.cors_rules.into_iter().map(parse);
        let rules: Vec<_> = rules.collect::<S3Result<_>>()?;
        if !(1..=MAX_RULES).contains(&rules.len())
            || keyfall_types::to_marked(&rules).len() > MAX_BYTES
        {
            return Err(s3_error!(
                MalformedXML,
                "Give from 1 to {MAX_RULES} rules, of 64 KiB in all."
            ));
        }
        self.set_cors(&request.input.bucket, rules).await?;
        Ok(S3Response::new(PutBucketCorsOutput::default()))
    }

    pub(super) async fn delete_bucket_cors(
        self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> Reply<DeleteBucketCorsOutput> {
        self.set_cors(&request.input.bucket, Vec::new()).await?;
        Ok(S3Response::new(DeleteBucketCorsOutput::default()))
    }

    async fn set_cors(&self, bucket: &str, rules: Vec<CorsRule>) -> S3Result {
        let (bucket, change) = (self.bucket(bucket), HomeChange::SetCors(rules));
        self.configure(&bucket, change).await
    }
}

fn parse(asked: CORSRule) -> S3Result<CorsRule> {
    let max_age_s = asked.max_age_seconds.map(u32::try_from).transpose();
    let rule = CorsRule {
        id: asked.id,
        origins: asked.allowed_origins,
        methods: asked.allowed_methods,
        allowed_headers: asked.allowed_headers.unwrap_or_default(),
        exposed_headers: asked.expose_headers.unwrap_or_default(),
        max_age_s: max_age_s.map_err(|_| s3_error!(MalformedXML, "MaxAgeSeconds is negative."))?,
    };
    let mut patterns = rule.origins.iter().chain(&rule.allowed_headers);
    if !rule.methods.iter().all(|method| METHODS.contains(&method.as_str())) {
        Err(s3_error!(InvalidRequest, "The methods are {}.", METHODS.join(", ")))
    } else if patterns.any(|pattern| pattern.matches('*').count() > 1) {
        Err(s3_error!(InvalidRequest, "An origin or an allowed header has at most one *."))
    } else if rule.exposed_headers.iter().any(|name| HeaderName::try_from(name).is_err()) {
        Err(s3_error!(InvalidRequest, "Each ExposeHeader must be one header's name."))
    } else {
        Ok(rule)
    }
}

fn show(rule: CorsRule) -> CORSRule {
    CORSRule {
        id: rule.id,
        allowed_origins: rule.origins,
        allowed_methods: rule.methods,
        allowed_headers: Some(rule.allowed_headers),
        expose_headers: Some(rule.exposed_headers),
        max_age_seconds: rule.max_age_s.map(|seconds| seconds as i32),
    }
}
