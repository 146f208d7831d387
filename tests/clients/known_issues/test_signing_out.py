"""The status page keeps nothing of a token that has ended, in Chromium."""

from __future__ import annotations

from playwright.sync_api import Page

from .lab import Lab
from .test_rights import add_token
from .test_status_page import await_text, page_of
from .verdicts import expect


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Admin token").fill(token.removeprefix("Bearer "))
    page.get_by_role("button", name="Sign in").click()
    page.locator("#status").wait_for()


def found_with_viewer(lab: Lab) -> str:
    lab.found()
    lab.order("tenant", "create", "acme", "rival")
    lab.order("reprotect", "rival", "--yes")
    return add_token(lab, "viewer", "--role", "viewer", "--tenant", "acme")["Authorization"]


def test_a_token_that_is_removed_leaves_nothing_for_the_next(lab: Lab) -> None:
    viewer = found_with_viewer(lab)
    add_token(lab, "dana")

    with page_of(lab, "acme") as page:
        with page.expect_response("**/v1/certificates"):
            page.get_by_label("Find a tenant").fill("riv")
        danas = lab.directory / "admin-dana.toml"
        lab.order("admin-token", "remove", "admin", "--dir", lab.directory, "--config", danas)
        await_text(page, "#trouble", "token is unknown")
        sign_in(page, viewer)
        left = "rival" in page.content() or page.get_by_label("Find a tenant").input_value()
    expect(not left, "the viewer is shown what the admin had looked for")


def test_signing_out_leaves_no_tenant_in_the_address(lab: Lab) -> None:
    viewer = found_with_viewer(lab)

    with page_of(lab, "rival") as page:
        page.get_by_role("button", name="Sign out").click()
        sign_in(page, viewer)
        shown = page.url + page.content()
    expect("rival" not in shown, "the viewer is shown the name of the admin's tenant")


def test_signing_out_leaves_no_token_for_another_key_node(lab: Lab) -> None:
    found_with_viewer(lab)

    with page_of(lab, "acme") as page:
        page.goto(lab.process("key-2")["admin_url"])
        sign_in(page, lab.token)
        page.get_by_role("button", name="Sign out").click()
        page.get_by_label("Admin token").wait_for()
        page.go_back()
        page.locator("#sign-in:visible, #sign-out:visible").wait_for()
        is_signed_in = page.get_by_role("button", name="Sign out").is_visible()
        stored = page.evaluate("JSON.stringify([sessionStorage, localStorage])")
    expect(not is_signed_in and lab.token not in stored, "the first key node's page has the token")


def test_going_back_after_signing_out_shows_no_tenant_that_was_opened(lab: Lab) -> None:
    viewer = found_with_viewer(lab)

    with page_of(lab, "rival") as page:
        for tenant in ("acme", "rival", "acme"):
            page.locator("#tenants").get_by_role("link", name=tenant).click()
            await_text(page, "#job h2", tenant)
        page.go_back()
        await_text(page, "#job h2", "rival")
        page.go_forward()
        await_text(page, "#job h2", "acme")
        page.get_by_role("button", name="Sign out").click()
        sign_in(page, viewer)
        entries = page.context.new_cdp_session(page).send("Page.getNavigationHistory")["entries"]
        page.go_back()
        page.reload()
        sign_in(page, viewer)
        shown = page.content() + " ".join(entry["url"] for entry in entries)
    expect("rival" not in shown, "the viewer is shown the name of the admin's tenant")
