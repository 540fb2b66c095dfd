"""Runs the compiled JUnit classes of all modules in one pool of JVMs. bin/test builds them first.

Maven starts a module's tests only after those of its dependencies have ended, which leaves most CPUs idle.
"""

import argparse
import fnmatch
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
REPORT_DIRECTORY = ROOT_DIRECTORY / "target" / "test-reports"
DURATIONS_FILE = ROOT_DIRECTORY / ".ci" / "test-durations"
SLOW_MODULES = {"cli", "gateway", "bench", "simulator", "distribution"}
# This class starts a spinning cluster, which needs the CPUs for itself.
EXCLUSIVE_CLASS = "dev.novara.distribution.ArchiveTest"
# A cluster test starts about ten JVMs, which mostly sleep. With fewer CPUs each, the workers only wait for one.
CPUS_PER_WORKER = 4
SHARD_SECONDS = 100
JVM_TIMEOUT_SECONDS = 1800
# CI has root and every tool, so any other skip there is a test that did not run.
EXPECTED_SKIP_REASONS = ("known issue: ", "too few CPUs to spin")


@dataclass(frozen=True)
class Shard:
    """The methods of a class whose qualified names have a length of index, modulo count."""

    module: Path
    class_name: str
    index: int
    count: int

    @property
    def name(self) -> str:
        return self.class_name if self.count == 1 else f"{self.class_name}-{self.index}"


def list_shards(patterns: list[str], is_fast: bool) -> list[Shard]:
    """Returns the shards of the classes that match a pattern, the slowest first."""
    rows = [line.split() for line in DURATIONS_FILE.read_text().splitlines() if not line.startswith("#")]
    durations = {class_name: int(seconds) for seconds, class_name in rows}
    shards = []
    for source in sorted(ROOT_DIRECTORY.glob("*/src/test/java/**/*Test.java")):
        module_name, _, _, _, *names = source.relative_to(ROOT_DIRECTORY).with_suffix("").parts
        is_selected = any(fnmatch.fnmatchcase(name, pattern) for name in (module_name, source.stem) for pattern in patterns)
        if is_selected and not (is_fast and module_name in SLOW_MODULES):
            count = math.ceil(durations.get(source.stem, 1) / SHARD_SECONDS)
            shards += [Shard(ROOT_DIRECTORY / module_name, ".".join(names), index, count) for index in range(count)]
    return sorted(
        shards,
        key=lambda shard: (durations.get(shard.class_name.rpartition(".")[2], 0), shard.module.name in SLOW_MODULES),
        reverse=True,
    )


def build_command(shard: Shard, output_directory: Path) -> list[str]:
    target = shard.module / "target"
    return [
        f"{os.environ['JAVA_HOME']}/bin/java",
        f"@{ROOT_DIRECTORY}/.mvn/test.options",
        "-ea",
        f"-Dnovara.home={ROOT_DIRECTORY}",
        f"-Dnovara.archive={os.environ.get('NOVARA_ARCHIVE', '')}",
        "-cp",
        f"{target}/test-classes:{target}/classes:{(target / 'class-path').read_text()}",
        "org.junit.platform.console.ConsoleLauncher",
        "execute",
        f"--select-class={shard.class_name}",
        f"--include-methodname=(.{{{shard.count}}})*.{{{shard.index}}}",
        f"--reports-dir={output_directory}",
        "--details=summary",
        "--disable-banner",
        "--disable-ansi-colors",
        *(["--fail-if-no-tests"] if shard.count == 1 else []),
    ]


def classify_result(test_case: ElementTree.Element) -> str:
    if {child.tag for child in test_case} & {"failure", "error"}:
        return "failed"
    reason = test_case.findtext("skipped")
    if reason is None:
        return "passed"
    if "NOVARA_STRICT_SKIPS" in os.environ and not any(expected in reason for expected in EXPECTED_SKIP_REASONS):
        print(f"unexpected skip of {test_case.get('name')}: {reason.strip()[:300]}", flush=True)
        return "failed"
    return "skipped"


def count_results(output_directory: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for report in output_directory.glob("TEST-*.xml"):
        for test_case in ElementTree.parse(report).iter("testcase"):
            counts[classify_result(test_case)] += 1
    return counts


def run_shard(shard: Shard) -> Counter[str]:
    """Runs shard in its own JVM, prints the result, and returns the number of tests for each outcome."""
    output_directory = REPORT_DIRECTORY / shard.name
    output_directory.mkdir(parents=True)
    log_file = output_directory / "output.log"
    start_time = time.monotonic()
    with log_file.open("w") as log:
        command = ["timeout", "--foreground", "--signal=KILL", str(JVM_TIMEOUT_SECONDS)]
        exit_code = subprocess.call(
            command + build_command(shard, output_directory), cwd=shard.module, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    counts = count_results(output_directory)
    # A JVM that ends without a report has not run its tests, even if its exit code is 0.
    if exit_code != 0 or not any(output_directory.glob("TEST-*.xml")):
        counts["failed"] = max(counts["failed"], 1)
    status = "FAILED" if counts["failed"] else "ok"
    message = f"{status} {time.monotonic() - start_time:.0f} s {shard.name}\n"
    if counts["failed"]:
        last_lines = log_file.read_text(errors="replace").splitlines(keepends=True)[-150:]
        message += f"{''.join(last_lines)}The exit code was {exit_code}; {log_file} has the whole output.\n"
    print(message, end="", flush=True)
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(prog="bin/test")
    parser.add_argument("--fast", action="store_true", help="skip the modules that start clusters or simulations")
    parser.add_argument("patterns", nargs="*", default=["*"], help="a module, or a glob for simple class names")
    arguments = parser.parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    shards = list_shards(arguments.patterns, arguments.fast)
    if not shards:
        parser.error(f"no module or test class matches {arguments.patterns}")
    shutil.rmtree(REPORT_DIRECTORY, ignore_errors=True)
    worker_count = int(os.environ.get("NOVARA_TEST_JOBS", max(1, len(os.sched_getaffinity(0)) // CPUS_PER_WORKER)))
    with ThreadPoolExecutor(worker_count) as pool:
        results = list(pool.map(run_shard, [shard for shard in shards if shard.class_name != EXCLUSIVE_CLASS]))
    results += [run_shard(shard) for shard in shards if shard.class_name == EXCLUSIVE_CLASS]
    counts = sum(results, Counter())
    summary = f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped"
    (REPORT_DIRECTORY / "summary").write_text(summary + "\n")
    print(summary)
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
