"""An import's source and a webhook's receiver may have a certificate from `openssl req -x509`."""

from __future__ import annotations

import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from cluster import run
from minio import KEYS

from .lab import Lab


class Empty(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 10\r\n\r\n<Buckets/>")

    def do_POST(self) -> None:
        self.do_GET()


def test_a_self_signed_certificate_is_trusted_only_as_given_named_and_dated(lab: Lab) -> None:
    lab.found()
    lab.order("tenant", "create", "acme")
    names = ("key", "own", "other", "misnamed", "expired", "windows")
    key, own, other, misnamed, expired, windows = (lab.scratch / name for name in names)
    run("openssl", "genrsa", "-out", key)
    for file, host in ((own, 1), (other, 1), (misnamed, 2)):
        subject = ("-subj", "/CN=test", "-addext", f"subjectAltName=IP:127.0.0.{host}")
        run("openssl", "req", "-x509", "-key", key, "-out", file, *subject)
    run("openssl", "x509", "-in", own, "-signkey", key, "-days", "0", "-out", expired)
    windows.write_text(own.read_text(), "utf-16")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(own, key)
    server = HTTPServer(("127.0.0.1", 0), Empty)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"https://127.0.0.1:{server.server_port}"

    lab.order("webhook", "set", url, "--ca", windows)
    lab.order("webhook", "test")

    # A certificate is valid through its last second.
    time.sleep(1)
    for served, given in ((own, own), (own, other), (misnamed, misnamed), (expired, expired)):
        tls.load_cert_chain(served, key)
        done = lab.attempt(
            "import", "acme", "--from", url, env=KEYS | {"AWS_CA_BUNDLE": str(given)}
        )
        assert done.returncode == 0 if given == own else "invalid peer certificate" in done.stderr
    server.shutdown()
    server.server_close()
