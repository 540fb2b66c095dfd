"""Runs the compiled JUnit classes of all modules in one pool of JVMs. bin/test builds them first.

Maven starts a module's tests only after those of its dependencies have ended, which leaves most CPUs idle.
"""

import argparse
import fnmatch
import itertools
import math
import os
import re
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
# These compute on every CPU and have no deadline, so they must not delay the processes of a cluster test.
LOW_PRIORITY_MODULES = {"simulator"}
LOW_PRIORITY_PREFIX = ["nice", "-n", "19"]
SHARD_SECONDS = 100
MIN_PRINTED_SECONDS = 10
# CI keeps only the end of the output.
MAX_FAILURE_SUMMARY_CHARS = 1800
MIN_CHARS_PER_FAILURE = 150
MESSAGE_LINE_COUNT = 8
FRAME_COUNT = 3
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


@dataclass(frozen=True)
class Result:
    """The count of tests for each outcome, and a description of each failure."""

    counts: Counter[str]
    failures: list[str]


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
        *(LOW_PRIORITY_PREFIX if shard.module.name in LOW_PRIORITY_MODULES else []),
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


def summarize_stack_trace(trace: str) -> str:
    """Returns the project's first frames, the first lines of the message, and the last cause."""
    lines = [line.strip() for line in trace.splitlines() if line.strip()]
    frames = re.findall(r"^\s*at dev\.novara\.\S*\((.*)\)", trace, re.MULTILINE)
    test_frames = [frame for frame in frames if "Test.java" in frame]
    locations = dict.fromkeys(frames[:FRAME_COUNT] + test_frames[-1:])
    message = list(itertools.takewhile(lambda line: not line.startswith("at "), lines))
    causes = [line for line in lines if line.startswith("Caused by: ")]
    return f"({', '.join(locations)}) " + " | ".join(message[:MESSAGE_LINE_COUNT] + causes[-1:])


def find_failure(test_case: ElementTree.Element) -> str | None:
    """Returns a description of test_case if it has failed, or was skipped unexpectedly."""
    name = f"{test_case.get('classname', '').rpartition('.')[2]}.{test_case.get('name')}"
    trace = test_case.findtext("failure", test_case.findtext("error"))
    if trace is not None:
        return f"{name} {summarize_stack_trace(trace)}"
    reason = test_case.findtext("skipped")
    if reason is None or "NOVARA_STRICT_SKIPS" not in os.environ or any(text in reason for text in EXPECTED_SKIP_REASONS):
        return None
    return f"{name} was skipped unexpectedly: {reason.strip()}"


def read_reports(output_directory: Path) -> Result:
    result = Result(Counter(), [])
    for report in output_directory.glob("TEST-*.xml"):
        for test_case in ElementTree.parse(report).iter("testcase"):
            if failure := find_failure(test_case):
                result.failures.append(failure)
            else:
                result.counts["passed" if test_case.find("skipped") is None else "skipped"] += 1
    return result


def run_job(name: str, command: list[str], working_directory: Path, has_reports: bool) -> Result:
    """Runs command, and prints its output if it fails, or its duration if it is slow."""
    output_directory = REPORT_DIRECTORY / name
    output_directory.mkdir(parents=True)
    log_file = output_directory / "output.log"
    start_time = time.monotonic()
    with log_file.open("w") as log:
        prefix = ["timeout", "--foreground", "--signal=KILL", str(JVM_TIMEOUT_SECONDS)]
        exit_code = subprocess.call(prefix + command, cwd=working_directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    seconds = time.monotonic() - start_time
    result = read_reports(output_directory)
    lines = log_file.read_text(errors="replace").splitlines()
    # A JVM that ends without a report has not run its tests, even if its exit code is 0.
    if not result.failures and (exit_code != 0 or (has_reports and not any(output_directory.glob("TEST-*.xml")))):
        result.failures.append(f"{name} exited with code {exit_code}: " + " | ".join(lines[-MESSAGE_LINE_COUNT:]))
    if result.failures:
        last_lines = "\n".join(lines[-150:])
        print(f"FAILED {seconds:.0f} s {name}\n{last_lines}\n{log_file} has the whole output.\n", end="", flush=True)
    elif seconds >= MIN_PRINTED_SECONDS:
        print(f"ok {seconds:.0f} s {name}\n", end="", flush=True)
    return result


def run_shard(shard: Shard) -> Result:
    return run_job(shard.name, build_command(shard, REPORT_DIRECTORY / shard.name), shard.module, has_reports=True)


def run_lint() -> Result:
    return run_job("lint", [*LOW_PRIORITY_PREFIX, ".ci/lint"], ROOT_DIRECTORY, has_reports=False)


def format_failures(failures: list[str]) -> str:
    """Returns a line for each failure, shortened so that all fit into MAX_FAILURE_SUMMARY_CHARS if possible."""
    max_chars = max(MIN_CHARS_PER_FAILURE, MAX_FAILURE_SUMMARY_CHARS // max(1, len(failures)))
    return "".join(f"FAILED: {failure}"[: max_chars - 1] + "\n" for failure in failures)


def main() -> int:
    parser = argparse.ArgumentParser(prog="bin/test")
    parser.add_argument("--fast", action="store_true", help="skip the modules that start clusters or simulations")
    parser.add_argument("--lint", action="store_true", help="also check the format, and run Error Prone and NullAway")
    parser.add_argument("patterns", nargs="*", default=["*"], help="a module, or a glob for simple class names")
    arguments = parser.parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    shards = list_shards(arguments.patterns, arguments.fast)
    if not shards:
        parser.error(f"no module or test class matches {arguments.patterns}")
    shutil.rmtree(REPORT_DIRECTORY, ignore_errors=True)
    worker_count = int(os.environ.get("NOVARA_TEST_JOBS", max(1, len(os.sched_getaffinity(0)) // CPUS_PER_WORKER)))
    with ThreadPoolExecutor(worker_count) as pool:
        futures = [pool.submit(run_lint)] if arguments.lint else []
        futures += [pool.submit(run_shard, shard) for shard in shards if shard.class_name != EXCLUSIVE_CLASS]
    results = [future.result() for future in futures]
    results += [run_shard(shard) for shard in shards if shard.class_name == EXCLUSIVE_CLASS]
    counts = sum((result.counts for result in results), Counter())
    failures = [failure for result in results for failure in result.failures]
    summary = f"{counts['passed']} passed, {len(failures)} failed, {counts['skipped']} skipped"
    (REPORT_DIRECTORY / "summary").write_text(summary + "\n")
    print(format_failures(failures) + summary)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
