"""The status page shows what is wrong, and nothing else."""

from __future__ import annotations

import pytest

from .lab import Lab
from .scenes import acme
from .test_missing_evidence import report_a_stolen_storage_node
from .test_page_figures import begin_paused_job
from .test_rights import add_token
from .test_signing_out import sign_in
from .test_status_page import await_text, page_of
from .verdicts import expect, require, within

pytestmark = pytest.mark.time_limit(300)


def test_a_certificates_badge_tells_of_a_stolen_disk(lab: Lab) -> None:
    report_a_stolen_storage_node(lab)
    lab.order("reprotect", "acme", "--yes")

    with page_of(lab, "acme") as page:
        shown = await_text(page, "#certificates", "disk")
    expect("stolen" in shown, f"the certificate is shown as: {shown}")


def test_a_suspended_tenants_viewer_sees_that_it_is_suspended(lab: Lab) -> None:
    acme(lab)
    viewer = add_token(lab, "viewer", "--role", "viewer", "--tenant", "acme")["Authorization"]
    lab.order("tenant", "suspend", "acme", "--yes")

    with page_of(lab, "acme") as page:
        page.get_by_role("button", name="Sign out").click()
        sign_in(page, viewer)
        await_text(page, "#job", "acme")
        shown = page.inner_text("#attention") + page.inner_text("#job")
    expect("suspended" in shown, f"the tenant is shown as: {shown}")


def test_a_pause_gives_one_alert(lab: Lab) -> None:
    acme(lab, 3)
    begin_paused_job(lab)
    require(within(30, lambda: "paused" in lab.blockers("acme")), "the job is not paused")

    with page_of(lab, "acme") as page:
        await_text(page, "#attention", "sweep resume")
        alerts = page.locator(".alert", has_text="sweep resume").all_inner_texts()
    expect(len(alerts) == 1, f"the alerts are {alerts}")
