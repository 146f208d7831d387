"""What `keyfall reprotect` draws in a terminal."""

from __future__ import annotations

import os
import pty
import re
import subprocess
import termios
from contextlib import suppress
from typing import TYPE_CHECKING

from cluster import Tenant

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client


def drawn_by(*command: str) -> str:
    screen, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (50, 200))
    drawn, env = b"", os.environ | {"TERM": "xterm"}
    env.pop("NO_COLOR", None)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=terminal, env=env) as process:
        os.close(terminal)
        # Reading fails once the command has ended.
        with suppress(OSError):
            while piece := os.read(screen, 65536):
                drawn += piece
    os.close(screen)
    assert process.returncode == 0
    return drawn.decode()


def test_each_frame_has_the_bar_and_the_lines_of_its_title(tenant: Tenant, s3: S3Client) -> None:
    s3.put_object(Bucket="data", Key="a", Body=bytes(1000))
    config = f"--config={tenant.cluster.directory}/admin.toml"

    drawn = drawn_by(os.environ["KEYFALL"], "reprotect", tenant.name, "--yes", config)

    frames = re.findall(rf"{tenant.name}: [^\x1b]*%[^\x1b]*", drawn)
    assert frames
    for frame in frames:
        assert ("rewriting the data" in frame) == ("disks clean;" in frame)
