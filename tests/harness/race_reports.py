"""Symbolizes ThreadSanitizer's report files in a directory, and removes the false reports.

Debian's RocksDB and OpenSSL are not instrumented, so the sanitizer sees their allocations and
memcmp() calls, but not the atomics that order them. A suppression would match any frame, and hide
the races of the server's callbacks too.
"""

import re
import subprocess
import sys
from pathlib import Path

REPORT_PATTERN = re.compile(r"^=+\nWARNING: ThreadSanitizer: data race.*?^=+\n", re.M | re.S)
ACCESS_PATTERN = re.compile(r"(?:read|write) of size \d+ at .*\n((?: +#.*\n)*)", re.I)
TOTAL_PATTERN = re.compile(r"^ThreadSanitizer: reported \d+ warnings\n", re.M)
# These frames access memory on behalf of their caller.
RUNTIME_FRAME_PATTERN = re.compile(r"libtsan|libstdc\+\+|/usr/include/c\+\+/|allocation_sampler")
# OpenSSL's first handshake caches the authority's key identifier, and publishes it with an atomic
# flag (ossl_x509v3_cache_extensions). Later ones compare it without a lock.
LIBRARY_FRAME_PATTERN = re.compile(r"librocksdb\.so|ASN1_STRING_cmp")
# The stack_trace_format of tests/run-sanitized: index, module path and offset.
RAW_FRAME_PATTERN = re.compile(r"^( +#\d+) (/.+)\+(0x[0-9a-f]+)$", re.M)


def resolve_offsets(module_path: str, offsets: list[str]) -> dict[str, list[str]]:
    """Maps each offset to its functions and source lines, the innermost inlined one first."""
    output = subprocess.run(
        ["addr2line", "--addresses", "--functions", "--inlines", "--demangle", "-e", module_path],
        input="\n".join(offsets), stdout=subprocess.PIPE, text=True, check=True,
    ).stdout
    entries = re.split(r"^0x[0-9a-f]+\n", output, flags=re.M)[1:]
    return {
        offset: [" ".join(location) for location in re.findall(r"(.*)\n(.*)\n", entry)]
        for offset, entry in zip(offsets, entries, strict=True)
    }


def symbolize_frames(text: str) -> str:
    frames = {(path, offset) for _, path, offset in RAW_FRAME_PATTERN.findall(text)}
    locations = {
        module: resolve_offsets(module, [offset for path, offset in frames if path == module])
        for module in {path for path, _ in frames}
    }

    def format_frame(frame: re.Match[str]) -> str:
        index, path, offset = frame.groups()
        return "\n".join(
            f"{index} {location} ({Path(path).name}+{offset})"
            for location in locations[path][offset]
        )

    return RAW_FRAME_PATTERN.sub(format_frame, text)


def is_library_access(stack: str) -> bool:
    frames = [frame for frame in stack.splitlines() if not RUNTIME_FRAME_PATTERN.search(frame)]
    return bool(frames and LIBRARY_FRAME_PATTERN.search(frames[0]))


def remove_library_races(text: str) -> str:
    def filter_report(report: re.Match[str]) -> str:
        return "" if any(map(is_library_access, ACCESS_PATTERN.findall(report[0]))) else report[0]

    return REPORT_PATTERN.sub(filter_report, TOTAL_PATTERN.sub("", text))


if __name__ == "__main__":
    for path in Path(sys.argv[1]).iterdir():
        if remainder := remove_library_races(symbolize_frames(path.read_text())):
            path.write_text(remainder)
        else:
            path.unlink()
