"""How a test ends. Only `expect` can show a bug; a scenario that was not reached fails."""

from __future__ import annotations

import subprocess
import time
from collections.abc import Callable
from http.client import HTTPException

import pytest
from botocore.exceptions import BotoCoreError, ClientError


class BugShown(Exception):
    pass


class NotSetUp(Exception):
    pass


# What a busy machine or a missed race can cause. `cluster.run` asserts that its command succeeds,
# and a report that came too early lacks a row or a file.
MISHAPS = (
    NotSetUp,
    AssertionError,
    BotoCoreError,
    ClientError,
    HTTPException,
    LookupError,
    OSError,
    ValueError,
    subprocess.SubprocessError,
)


def open_bug(name: str) -> pytest.MarkDecorator:
    """Remove this mark with the fix, and the test guards it.

    A marked test that passes fails the run. So it must force the order in which its bug shows.
    """
    return pytest.mark.xfail(raises=BugShown, strict=True, reason=f"journal/bugs/{name}.md")


def need(present: object, what: str) -> None:
    """Only a missing tool skips a test, since a bug can also make a set-up fail."""
    if not present:
        pytest.skip(f"{what} is not installed")


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise NotSetUp(otherwise)


def expect(holds: object, otherwise: str, *, sign: object = True) -> None:
    """Where slowness could break `holds` too, `sign` is what tells the bug from that."""
    if not holds:
        require(sign, f"{otherwise}, but without the bug's sign")
        raise BugShown(otherwise)


def within(seconds: float, holds: Callable[[], object], every: float = 0.3) -> bool:
    """Whether it comes to hold. A mishap is tried again, and raised if it is the last word."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            if holds():
                return True
        except MISHAPS:
            pass
        time.sleep(every)
    return bool(holds())


def expect_end(
    has_ended: Callable[[], object], is_stuck: Callable[[], object], otherwise: str
) -> None:
    """For a wait that a bug makes endless. Its time runs only once the bug's sign has shown."""
    require(within(120, lambda: has_ended() or is_stuck(), 1), f"{otherwise}, and shows no sign")
    expect(within(15, has_ended, 1), otherwise)
