"""A slip in hand-written XML is refused, and is never read as something else."""

from __future__ import annotations

from typing import TYPE_CHECKING

import raw
from cluster import Tenant

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

IN_A_YEAR = "<Expiration><Days>365</Days></Expiration>"


def nest(path: str, content: str) -> str:
    for name in reversed(path.split("/")):
        content = f"<{name}>{content}</{name}>"
    return content


def rule(selection: str = "<Filter/>", action: str = IN_A_YEAR) -> str:
    return nest("LifecycleConfiguration/Rule", f"<Status>Enabled</Status>{selection}{action}")


def default_retention(period: str) -> str:
    default = nest("Rule/DefaultRetention", f"<Mode>COMPLIANCE</Mode>{period}")
    return nest("ObjectLockConfiguration", nest("ObjectLockEnabled", "Enabled") + default)


def test_every_number_is_read_whole_or_refused(tenant: Tenant, s3: S3Client) -> None:
    upload = s3.create_multipart_upload(Bucket="data", Key="key")["UploadId"]
    etag = s3.upload_part(Bucket="data", Key="key", UploadId=upload, PartNumber=20)["ETag"]
    part = nest("CompleteMultipartUpload/Part", nest("PartNumber", "#") + nest("ETag", etag))
    kept = nest("NoncurrentDays", "9") + nest("NewerNoncurrentVersions", "#")
    cors = nest("AllowedOrigin", "*") + nest("AllowedMethod", "GET") + nest("MaxAgeSeconds", "#")
    rules = [
        rule(action=nest("Expiration/Days", "#")),
        rule(action=nest("NoncurrentVersionExpiration/NoncurrentDays", "#")),
        rule(action=nest("NoncurrentVersionExpiration", kept)),
        rule(action=nest("AbortIncompleteMultipartUpload/DaysAfterInitiation", "#")),
        rule(nest("Filter/ObjectSizeGreaterThan", "#")),
        rule(nest("Filter/And/ObjectSizeLessThan", "#")),
    ]
    for method, target, document in [
        *(("PUT", "/data?lifecycle", document) for document in rules),
        ("PUT", "/data?object-lock", default_retention(nest("Days", "#"))),
        ("PUT", "/data?object-lock", default_retention(nest("Years", "#"))),
        ("PUT", "/data?cors", nest("CORSConfiguration/CORSRule", cors)),
        ("POST", "/data?delete", nest("Delete/Object", nest("Key", "key") + nest("Size", "#"))),
        ("POST", f"/data/key?uploadId={upload}", part),
    ]:
        slips = ["20,555", "20GB", "20e+09", "20.5", "20 555", "20<!-- -->,5", "20&#44;5", "20&lt;"]
        for number in [*slips, "2&#48;\n"]:
            body = document.replace("#", number).encode()
            code = raw.send_signed(tenant, method, target, body=body).code
            assert code == ("MalformedXML" if number in slips else None), body


def test_a_filter_that_is_not_made_of_elements_changes_no_rule(
    tenant: Tenant, s3: S3Client
) -> None:
    def put(document: str) -> raw.Answer:
        return raw.send_signed(tenant, "PUT", "/data?lifecycle", body=document.encode())

    spaced = '\r\n\t<Filter xmlns=""> <!-- Scratch --> <Prefix>a&amp;b/</Prefix>&#13;\n</Filter>'
    assert put(f'<?xml version="1.0"?>\n{rule(spaced)}\n').status == 200
    for document in [
        rule("<Filter>tmp/</Filter>"),
        rule("<Filter><And>tmp/</And></Filter>"),
        rule("<Filter><Prefix/>tmp/</Filter>"),
        rule("<Filter>&#116;</Filter>"),
        rule("<Filter>&amp;</Filter>"),
        rule('<Filter Prefix="tmp/"/>'),
        rule("<Filter/>tmp/"),
        rule() + "tmp/",
    ]:
        assert put(document).code == "MalformedXML", document
    (kept,) = s3.get_bucket_lifecycle_configuration(Bucket="data")["Rules"]
    assert kept["Filter"] == {"Prefix": "a&b/"}
