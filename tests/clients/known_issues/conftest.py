"""Gives each test a time limit and a machine of its own."""

from __future__ import annotations

import signal
from collections.abc import Generator, Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from .lab import Lab
from .verdicts import MISHAPS

LOG_LINES_SHOWN = 30
TIME_LIMIT_S = 120


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    try:
        lab = Lab.isolated(tmp_path)
    except MISHAPS as error:
        pytest.skip(f"cannot make namespaces, which needs root: {error}")
    yield lab
    # The logs end with the lab, and pytest shows this only for a test that has failed.
    with suppress(OSError):
        for log in sorted(lab.directory.glob("nodes/*/keyfall.log")):
            print(log, *log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:], sep="\n")
    lab.dismantle()


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> Generator[None, object, object]:
    mark = pyfuncitem.get_closest_marker("time_limit")
    seconds = mark.args[0] if mark else TIME_LIMIT_S
    signal.signal(signal.SIGALRM, lambda *_: pytest.fail(f"{pyfuncitem.name}: over {seconds} s"))
    # It repeats, in case the test hangs again as it cleans up.
    signal.setitimer(signal.ITIMER_REAL, seconds, 10)
    try:
        return (yield)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
