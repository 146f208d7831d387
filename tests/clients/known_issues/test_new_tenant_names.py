"""A key node names every tenant that was created before it was asked."""

from __future__ import annotations

import json
import os
import signal
from contextlib import closing

import pytest

from .lab import VOTERS, Lab
from .verdicts import require


@pytest.mark.parametrize(("method", "route"), [("GET", "names"), ("POST", "close")])
def test_a_voter_that_stalled_names_a_new_tenant(lab: Lab, method: str, route: str) -> None:
    lab.found()
    stalled, _, other = sorted(VOTERS, key=lambda name: "leads control" in lab.log(name))
    pid, headers = lab.process(stalled)["pid"], {"Authorization": f"Bearer {lab.token}"}
    with closing(lab.connect(stalled)) as asking, closing(lab.connect(other)) as ordering:
        asking.connect()
        os.kill(pid, signal.SIGSTOP)
        try:
            created = lab.api("/tenants", {"names": ["acme"]}, through=ordering)
            require(created.status == 200, "the tenant was not created")
            asking.request(method, f"/v1/audit/{route}", headers=headers)
        finally:
            os.kill(pid, signal.SIGCONT)
        answer = json.loads(asking.getresponse().read())

    assert list(answer.get("names", answer)["tenants"].values()) == ["acme"]
