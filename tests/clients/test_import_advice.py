"""An operator who does as an import's lines say loses no version."""

from __future__ import annotations

from contextlib import suppress
from http.server import BaseHTTPRequestHandler
from typing import Any

import pytest
from botocore.exceptions import ClientError

from cluster import MIB, Tenant
from minio import Minio, open_buckets
from source_buckets import HELD, Source, retained
from test_import_completeness import cluster, meddling, minio, refuse

__all__ = ["cluster", "minio"]


def with_wrong_parts(minio: Minio, tenant: Tenant, **later: Any) -> Source:
    """The older of a key's two versions arrives without its parts."""
    source = Source(minio, locked=True)
    source.put_parts("a", [5 * MIB, 7])
    source.put("a", **later)

    def lacks_parts(request: BaseHTTPRequestHandler) -> bool:
        return "partNumber" in request.path and refuse(request, 501, "NotImplemented")

    with meddling(minio, lacks_parts) as proxy:
        assert proxy.run_import(tenant, source.option)[1] == []
    return source


def delete_as_told(tenant: Tenant, lines: list[Any]) -> None:
    for line in lines:
        if "delete it here" in line["problem"]:
            with suppress(ClientError):
                tenant.client().delete_object(
                    Bucket=line["bucket"], Key=line["key"], VersionId=line["version_id"]
                )


def ids(tenant: Tenant, source: Source) -> list[str]:
    listing = tenant.client().list_object_versions(Bucket=source.name)
    return [it["VersionId"] for it in listing.get("Versions", [])]


@pytest.mark.parametrize("obstacle", ["open", "client", "retention", "hold"])
def test_no_version_is_deleted_that_cannot_return(
    minio: Minio, tenant: Tenant, obstacle: str
) -> None:
    locks: dict[str, Any] = {"retention": retained("COMPLIANCE", 3600), "hold": HELD}
    source = with_wrong_parts(minio, tenant, **locks.get(obstacle, {}))
    if obstacle not in locks:
        open_buckets(tenant)
    if obstacle == "client":
        tenant.client().put_object(Bucket=source.name, Key="a", Body=b"own")
    before = ids(tenant, source)

    for options in ([], ["--undelete"]):
        lines = minio.run_import(tenant, source.option, "--verify", *options)[1]
        assert lines[0]["problem"].startswith("its parts differ")
        delete_as_told(tenant, lines)
        assert ids(tenant, source) == before


def test_later_versions_leave_and_return_with_the_one_that_differs(
    minio: Minio, tenant: Tenant
) -> None:
    source = with_wrong_parts(minio, tenant)

    delete_as_told(tenant, minio.run_import(tenant, source.option, "--verify")[1])

    assert ids(tenant, source) == []
    # A run without the option must not let a new version overtake them.
    source.put("a", **retained("COMPLIANCE", 3600))
    assert "--undelete" in minio.run_import(tenant, source.option)[1][0]["problem"]
    assert minio.run_import(tenant, source.option, "--verify", "--undelete")[1] == []
    source.assert_same_in(tenant)
