"""OpenTofu's AWS provider makes, changes and destroys a bucket with its usual settings."""

from __future__ import annotations

import os
import shutil
from pathlib import Path

import pytest

from cluster import Tenant, run

PLAN = """
terraform {
  required_providers { aws = { source = "registry.terraform.io/hashicorp/aws" } }
}
variable "endpoint" {}
variable "team" {}
provider "aws" {
  region                      = "us-east-1"
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_requesting_account_id  = true
  skip_metadata_api_check     = true
  endpoints { s3 = var.endpoint }
  default_tags { tags = { managed = "tofu" } }
}
resource "aws_s3_bucket" "files" {
  bucket        = "files"
  force_destroy = true
  tags          = { team = var.team }
}
resource "aws_s3_bucket_public_access_block" "files" {
  bucket                  = aws_s3_bucket.files.id
  block_public_acls       = true
  block_public_policy     = true
  ignore_public_acls      = true
  restrict_public_buckets = true
}
resource "aws_s3_bucket_ownership_controls" "files" {
  bucket = aws_s3_bucket.files.id
  rule { object_ownership = "BucketOwnerEnforced" }
}
resource "aws_s3_bucket_versioning" "files" {
  bucket = aws_s3_bucket.files.id
  versioning_configuration { status = "Enabled" }
}
resource "aws_s3_object" "note" {
  bucket  = aws_s3_bucket.files.id
  key     = "note"
  content = "kept"
}
"""


@pytest.mark.parametrize("cluster", ["http"], indirect=True)
def test_opentofu_manages_a_bucket(tenant: Tenant, tmp_path: Path) -> None:
    program = shutil.which("tofu")
    assert program, "install opentofu and terraform-provider-aws from conda-forge"
    (tmp_path / "main.tf").write_text(PLAN)

    def tofu(*arguments: str, team: str = "a & b") -> None:
        env = {
            "AWS_ACCESS_KEY_ID": tenant.access_key,
            "AWS_SECRET_ACCESS_KEY": tenant.secret_key,
            "TF_CLI_CONFIG_FILE": os.devnull,
            "TF_VAR_endpoint": tenant.url,
            "TF_VAR_team": team,
        }
        run(program, f"-chdir={tmp_path}", *arguments, "-no-color", "-input=false", env=env)

    def tags() -> dict[str, str]:
        return {it["Key"]: it["Value"] for it in s3.get_bucket_tagging(Bucket="files")["TagSet"]}

    s3 = tenant.client()
    tofu("init", f"-plugin-dir={Path(program).resolve().parents[1] / 'plugins'}")
    tofu("apply", "-auto-approve")
    assert tags() == {"managed": "tofu", "team": "a & b"}
    # This fails if anything reads back otherwise than it was set.
    tofu("plan", "-detailed-exitcode")
    tofu("apply", "-auto-approve", team="c")
    assert tags() == {"managed": "tofu", "team": "c"}
    tofu("destroy", "-auto-approve", team="c")
    assert s3.list_buckets()["Buckets"] == []
