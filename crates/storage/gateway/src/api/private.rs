//! ACLs, public access blocks, ownership controls and default encryption. Everything is private and
//! encrypted: clients may ask whether that is so, and may ask for it, but not for anything else.

use keyfall_objects::{HomeChange, PublicAccessBlock, Wanted};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result};

use super::unset::not_found;
use super::{Caller, Reply};
use crate::error::lacking;

impl Caller {
    pub(super) async fn get_bucket_acl(
        self,
        request: S3Request<GetBucketAclInput>,
    ) -> Reply<GetBucketAclOutput> {
        self.backend.home(&self.bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(GetBucketAclOutput { grants: self.grants(), owner: self.owner() }))
    }

    pub(super) async fn put_bucket_acl(
        self,
        request: S3Request<PutBucketAclInput>,
    ) -> Reply<PutBucketAclOutput> {
        self.check_private(request.input.access_control_policy)?;
        self.backend.home(&self.bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(PutBucketAclOutput::default()))
    }

    pub(super) async fn get_object_acl(
        self,
        request: S3Request<GetObjectAclInput>,
    ) -> Reply<GetObjectAclOutput> {
        let input = request.input;
        let name = self.object(&input.bucket, &input.key);
        self.find(name, input.version_id.as_deref(), Wanted::Nothing).await?;
        let (grants, owner) = (self.grants(), self.owner());
        Ok(S3Response::new(GetObjectAclOutput { grants, owner, ..Default::default() }))
    }

    pub(super) async fn put_object_acl(
        self,
        request: S3Request<PutObjectAclInput>,
    ) -> Reply<PutObjectAclOutput> {
        let input = request.input;
        self.check_private(input.access_control_policy)?;
        let (name, version) = (self.object(&input.bucket, &input.key), input.version_id.as_deref());
        if request.headers.contains_key(keyfall_proto::import::DELETABLE) {
            self.allow_delete(name, version).await?;
        } else {
            self.find(name, version, Wanted::Nothing).await?;
        }
        Ok(S3Response::new(PutObjectAclOutput::default()))
    }

    pub(super) async fn get_bucket_encryption(
        self,
        request: S3Request<GetBucketEncryptionInput>,
    ) -> Reply<GetBucketEncryptionOutput> {
        self.backend.home(&self.bucket(&request.input.bucket)).await?;
        let rule = ServerSideEncryptionRule {
            apply_server_side_encryption_by_default: Some(default_encryption()),
            bucket_key_enabled: Some(false),
        };
        let configuration = Some(ServerSideEncryptionConfiguration { rules: vec![rule] });
        Ok(S3Response::new(GetBucketEncryptionOutput {
            server_side_encryption_configuration: configuration,
        }))
    }

    pub(super) async fn put_bucket_encryption(
        self,
        request: S3Request<PutBucketEncryptionInput>,
    ) -> Reply<PutBucketEncryptionOutput> {
        let mut rules = request.input.server_side_encryption_configuration.rules.into_iter();
        if rules.any(|rule| {
            rule.apply_server_side_encryption_by_default
                .is_some_and(|asked| asked != default_encryption())
        }) {
            return Err(lacking("default encryption other than AES256"));
        }
        self.backend.home(&self.bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(PutBucketEncryptionOutput::default()))
    }

    /// As in S3, this goes back to AES256.
    pub(super) async fn delete_bucket_encryption(
        self,
        request: S3Request<DeleteBucketEncryptionInput>,
    ) -> Reply<DeleteBucketEncryptionOutput> {
        self.backend.home(&self.bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(DeleteBucketEncryptionOutput::default()))
    }

    pub(super) async fn get_public_access_block(
        self,
        request: S3Request<GetPublicAccessBlockInput>,
    ) -> Reply<GetPublicAccessBlockOutput> {
        let home = self.backend.home(&self.bucket(&request.input.bucket)).await?;
        let Some(block) = home.privacy.public_access_block else {
            return not_found("NoSuchPublicAccessBlockConfiguration");
        };
        let public_access_block_configuration = Some(PublicAccessBlockConfiguration {
            block_public_acls: Some(block.blocks_acls),
            ignore_public_acls: Some(block.ignores_acls),
            block_public_policy: Some(block.blocks_policies),
            restrict_public_buckets: Some(block.restricts_buckets),
        });
        Ok(S3Response::new(GetPublicAccessBlockOutput { public_access_block_configuration }))
    }

    /// A flag that is off grants nothing, in S3 or here. The ACL or policy that would is refused.
    pub(super) async fn put_public_access_block(
        self,
        request: S3Request<PutPublicAccessBlockInput>,
    ) -> Reply<PutPublicAccessBlockOutput> {
        let asked = request.input.public_access_block_configuration;
        let block = PublicAccessBlock {
            blocks_acls: asked.block_public_acls == Some(true),
            ignores_acls: asked.ignore_public_acls == Some(true),
            blocks_policies: asked.block_public_policy == Some(true),
            restricts_buckets: asked.restrict_public_buckets == Some(true),
        };
        self.set_privacy(&request.input.bucket, HomeChange::SetPublicAccessBlock(Some(block))).await
    }

    pub(super) async fn delete_public_access_block(
        self,
        request: S3Request<DeletePublicAccessBlockInput>,
    ) -> Reply<DeletePublicAccessBlockOutput> {
        self.set_privacy(&request.input.bucket, HomeChange::SetPublicAccessBlock(None)).await
    }

    pub(super) async fn get_bucket_ownership_controls(
        self,
        request: S3Request<GetBucketOwnershipControlsInput>,
    ) -> Reply<GetBucketOwnershipControlsOutput> {
        let home = self.backend.home(&self.bucket(&request.input.bucket)).await?;
        if !home.privacy.has_ownership_controls {
            return not_found("OwnershipControlsNotFoundError");
        }
        let ownership_controls = Some(owner_enforced());
        Ok(S3Response::new(GetBucketOwnershipControlsOutput { ownership_controls }))
    }

    pub(super) async fn put_bucket_ownership_controls(
        self,
        request: S3Request<PutBucketOwnershipControlsInput>,
    ) -> Reply<PutBucketOwnershipControlsOutput> {
        if request.input.ownership_controls != owner_enforced() {
            return Err(lacking("any object ownership but BucketOwnerEnforced"));
        }
        self.set_privacy(&request.input.bucket, HomeChange::SetOwnershipControls(true)).await
    }

    pub(super) async fn delete_bucket_ownership_controls(
        self,
        request: S3Request<DeleteBucketOwnershipControlsInput>,
    ) -> Reply<DeleteBucketOwnershipControlsOutput> {
        self.set_privacy(&request.input.bucket, HomeChange::SetOwnershipControls(false)).await
    }

    async fn set_privacy<T: Default>(&self, bucket: &str, change: HomeChange) -> Reply<T> {
        self.configure(&self.bucket(bucket), change).await?;
        Ok(S3Response::new(T::default()))
    }

    fn grants(&self) -> Option<Vec<Grant>> {
        let grantee = self.owner().map(|Owner { id, display_name }| Grantee {
            id,
            display_name,
            type_: Type::from_static(Type::CANONICAL_USER),
            email_address: None,
            uri: None,
        });
        Some(vec![Grant {
            grantee,
            permission: Some(Permission::from_static(Permission::FULL_CONTROL)),
        }])
    }

    /// The front has already refused any canned ACL that is not private.
    fn check_private(&self, policy: Option<AccessControlPolicy>) -> S3Result {
        let Some(policy) = policy else { return Ok(()) };
        match policy.grants.as_deref() {
            Some([Grant { grantee: Some(grantee), permission: Some(permission) }])
                if grantee.id == Some(self.owner_id())
                    && permission.as_str() == Permission::FULL_CONTROL =>
            {
                Ok(())
            }
            _ => Err(lacking("ACLs other than private")),
        }
    }
}

fn default_encryption() -> ServerSideEncryptionByDefault {
    let sse_algorithm = ServerSideEncryption::from_static(ServerSideEncryption::AES256);
    ServerSideEncryptionByDefault { sse_algorithm, kms_master_key_id: None }
}

fn owner_enforced() -> OwnershipControls {
    let object_ownership = ObjectOwnership::from_static(ObjectOwnership::BUCKET_OWNER_ENFORCED);
    OwnershipControls { rules: vec![OwnershipControlsRule { object_ownership }] }
}
