#!/usr/bin/env python3
"""Shows where the time of a job goes, on a cluster with one node on each machine.

On each machine, from before the job until after it:

    bench/phases.py sample --metrics https://127.0.0.1:9002/metrics --ca ca.pem \\
        --pid-file node.pid --device vda --seconds 120 > NAME.samples

On each storage machine at once, with no load, for the limit:

    bench/phases.py copy DATA_DIR > NAME.copy

Then anywhere, with the result of `keyfall bench report --json`:

    bench/phases.py report report.json *.samples --copies *.copy
"""

import argparse
import json
import math
import mmap
import os
import ssl
import statistics
import time
import urllib.request
from bisect import bisect_left
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

Sample = dict[str, float]

SAMPLE_EVERY_S = 0.5
COPY_BLOCK_BYTES = 4 << 20
COPIES_AT_ONCE = 4
ACTIVITIES = ["transfer", "files", "ciphers", "pace", "keys"]
METRICS = {
    "keyfall_swept_bytes_total": "swept",
    "keyfall_sweep_bytes_left": "left",
    "keyfall_background_harm_by_disk_seconds_total": "harm_by_disk",
    "keyfall_background_harm_by_lag_seconds_total": "harm_by_lag",
    'keyfall_peer_sent_bytes_total{lane="background"}': "moved",
    **{f'keyfall_background_rewrite_seconds_total{{activity="{it}"}}': it for it in ACTIVITIES},
}


def machine_counters(pid: int, device: str) -> Sample:
    """Times are in seconds."""
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    cpu = [int(it) * tick_s for it in Path("/proc/stat").read_text().split()[1:9]]
    node = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    disk = Path(f"/sys/class/block/{device}/stat").read_text().split()
    links = Path("/sys/class/net").glob("*/device")
    return {
        "cores": os.cpu_count() or 1,
        "busy": sum(cpu[field] for field in (0, 1, 2, 5, 6)),
        "stolen": cpu[7],
        "node": (int(node[11]) + int(node[12])) * tick_s,
        "disk_busy": int(disk[9]) / 1000,
        "disk_bytes": (int(disk[2]) + int(disk[6])) * 512,
        "sent": sum(int((it.parent / "statistics/tx_bytes").read_text()) for it in links),
    }


def sample(options: argparse.Namespace) -> None:
    trust = ssl.create_default_context(cafile=options.ca)
    pid, end = int(options.pid_file.read_text()), time.time() + options.seconds
    while time.time() < end:
        with urllib.request.urlopen(options.metrics, context=trust) as answer:
            rows = (line.rpartition(" ") for line in answer.read().decode().splitlines())
        figures = {METRICS[name]: float(value) for name, _, value in rows if name in METRICS}
        print(json.dumps({"time": time.time(), **figures, **machine_counters(pid, options.device)}))
        time.sleep(SAMPLE_EVERY_S - time.time() % SAMPLE_EVERY_S)


def copy_segment(segment: Path, scratch: Path) -> int:
    """Reads, writes, syncs and unlinks as a sweep does, and returns the bytes."""
    block, copied = mmap.mmap(-1, COPY_BLOCK_BYTES), 0
    source = os.open(segment, os.O_RDONLY | os.O_DIRECT)
    target = os.open(scratch / segment.name, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    while os.preadv(source, [block], copied) == COPY_BLOCK_BYTES:
        copied += os.write(target, block)
    os.fsync(target)
    os.close(source)
    os.close(target)
    (scratch / segment.name).unlink()
    return copied


def copy(options: argparse.Namespace) -> None:
    scratch = options.data_dir.with_name("plain-copy")
    scratch.mkdir()
    segments, began = list(options.data_dir.rglob("*.seg")), time.time()
    with ThreadPoolExecutor(COPIES_AT_ONCE) as pool:
        copied = sum(pool.map(lambda segment: copy_segment(segment, scratch), segments))
    print(json.dumps({"bytes": copied, "seconds": time.time() - began}))
    scratch.rmdir()


@dataclass
class Machine:
    name: str
    samples: list[Sample]
    copy_bytes_per_s: float

    def at(self, figure: str, when: float) -> float:
        """Interpolates between the samples around that time."""
        later = bisect_left(self.samples, when, 1, len(self.samples) - 1, key=lambda it: it["time"])
        a, b = self.samples[later - 1], self.samples[later]
        share = min(1, max(0, (when - a["time"]) / (b["time"] - a["time"])))
        return a.get(figure, 0) * (1 - share) + b.get(figure, 0) * share

    def rate(self, figure: str, began: float, ended: float) -> float:
        return (self.at(figure, ended) - self.at(figure, began)) / (ended - began)

    def sweep(self, job_began: float) -> tuple[float, float]:
        """The first sample with swept bytes, and the first since then with none left."""
        before = self.at("swept", job_began)
        moving = [it for it in self.samples if it["time"] > job_began and it["swept"] > before]
        return moving[0]["time"], next(it["time"] for it in moving if it["left"] == 0)


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_table(head: list[str], rows: Iterable[list[str]]) -> None:
    for row in [head, ["---"] * len(head), *rows]:
        print("|", " | ".join(row), "|")
    print()


def spread(label: str, times: list[float]) -> list[str]:
    half, most, last = (quantile(times, share) for share in (0.5, 0.9, 1))
    return [label, *(f"{it:.1f}" for it in (half, most, last, last - most))]


def shares(machine: Machine, began: float, ended: float) -> dict[str, float]:
    def rate(figure: str) -> float:
        return machine.rate(figure, began, ended)

    cores = machine.samples[0]["cores"]
    return {
        **{f"{it}, %": 100 * rate(it) for it in ACTIVITIES},
        "none of those, %": 100 - sum(100 * rate(it) for it in ACTIVITIES),
        "cores busy, %": 100 * rate("busy") / cores,
        "by the node, %": 100 * rate("node") / cores,
        "taken by the host, %": 100 * rate("stolen") / cores,
        "disk busy, %": 100 * rate("disk_busy"),
        "pace cut by disk, %": 100 * rate("harm_by_disk"),
        "pace cut by cores, %": 100 * rate("harm_by_lag"),
        **{f"{it}, MB/s": rate(it) / 1e6 for it in ("swept", "disk_bytes", "sent", "moved")},
        "plain copy, MB/s": machine.copy_bytes_per_s / 1e6,
    }


def report(options: argparse.Namespace) -> None:
    run = json.loads(options.report.read_text())
    began = run["start_s"] + run["jobs"][0]["start_s"]
    ended = began + run["jobs"][0]["total_s"]
    copies = {path.stem: json.loads(path.read_text()) for path in options.copies}
    rates = {name: it["bytes"] / it["seconds"] for name, it in copies.items()}
    everyone = [
        Machine(it.stem, list(map(json.loads, it.read_text().splitlines())), rates.get(it.stem, 0))
        for it in options.samples
    ]
    storage = [it for it in everyone if it.name in rates]
    sweeps = {it.name: it.sweep(began) for it in storage}
    work = {it.name: it.at("swept", math.inf) - it.at("swept", began) for it in storage}
    even_s = sum(work.values()) / sum(rates[it.name] for it in storage)
    print(f"The job took {ended - began:.1f} s, for {sum(work.values()) / 1e9:.0f} GB.")
    print(f"Plain copies would take {even_s:.1f} s if each disk had work by its speed.\n")
    # A machine that others have relieved of all its data had nothing to copy.
    copy_s = [work[name] / rates[name] for name in work if rates[name]]
    print_table(
        ["Seconds from the order", "Half", "90%", "Last", "Tail"],
        [
            spread("The sweep began", [it[0] - began for it in sweeps.values()]),
            spread("It ended", [it[1] - began for it in sweeps.values()]),
            spread("A plain copy would end", copy_s),
        ],
    )
    most_ended = quantile((it[1] for it in sweeps.values()), 0.9)
    own = [shares(it, began, min(sweeps[it.name][1], most_ended)) for it in storage]
    print_table(
        ["Until it ended, or 90% had", "Mean", "Least", "Most"],
        (
            [name, *(f"{of([it[name] for it in own]):.0f}" for of in (statistics.mean, min, max))]
            for name in own[0]
        ),
    )
    last = sorted(storage, key=lambda it: -sweeps[it.name][1])[: math.ceil(len(storage) / 10)]
    print_table(
        ["The last", "ended", "GB", *own[0]],
        (
            [
                it.name,
                f"{sweeps[it.name][1] - began:.1f}",
                f"{work[it.name] / 1e9:.1f}",
                *(f"{value:.0f}" for value in shares(it, began, sweeps[it.name][1]).values()),
            ]
            for it in last
        ),
    )
    for it in everyone:
        if it not in storage:
            print(f"Key node {it.name} kept {it.rate('node', began, most_ended):.1f} cores busy.")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    sampling, copying, reporting = map(commands.add_parser, ["sample", "copy", "report"])
    sampling.set_defaults(run=sample)
    for flag in ["--metrics", "--ca", "--device"]:
        sampling.add_argument(flag, required=True)
    sampling.add_argument("--pid-file", type=Path, required=True)
    sampling.add_argument("--seconds", type=float, required=True)
    copying.set_defaults(run=copy)
    copying.add_argument("data_dir", type=Path)
    reporting.set_defaults(run=report)
    reporting.add_argument("report", type=Path)
    reporting.add_argument("samples", type=Path, nargs="+")
    reporting.add_argument("--copies", type=Path, nargs="+", required=True)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
