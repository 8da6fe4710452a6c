"""The filter that tests/run-sanitized applies to sanitizer reports."""

import subprocess

import pytest

from harness.race_reports import remove_library_races, symbolize_frames

ROCKSDB_FRAME = "    #1 rocksdb::Version::Unref() <null> (librocksdb.so.7.8+0x1)\n"
ROCKSDB_STACK = "    #0 free interceptors.cpp:1 (libtsan.so.2+0x1)\n" + ROCKSDB_FRAME
CALLBACK_STACK = "    #0 append ../src/engine/file.cpp:1 (tenantdb+0x1)\n" + ROCKSDB_FRAME


def format_report(kind, previous_stack):
    return (
        f"======\nWARNING: ThreadSanitizer: {kind} (pid=1)\n"
        f"  Write of size 8 at 0x8 by thread T1:\n{CALLBACK_STACK}\n"
        f"  Previous write of size 8 at 0x8 by thread T2:\n{previous_stack}\n"
        f"  Location is heap block of size 8 at 0x8 allocated by thread T2:\n{ROCKSDB_STACK}\n"
        "======\n"
    )


@pytest.mark.parametrize("kind, previous_stack", [
    ("data race", CALLBACK_STACK), ("data race", "    [failed to restore the stack]\n"),
    ("heap-use-after-free", ROCKSDB_STACK),
], ids=["callbacks", "unknown_stack", "use_after_free"])
def test_only_races_with_an_access_by_rocksdb_are_removed(kind, previous_stack):
    false_report = format_report("data race", ROCKSDB_STACK)
    report = format_report(kind, previous_stack)
    total = "ThreadSanitizer: reported 3 warnings\n"
    assert remove_library_races(false_report + report + false_report + total) == report


def test_frames_are_symbolized_with_their_inlined_functions(tmp_path):
    source_path, module_path = tmp_path / "module.cpp", tmp_path / "module.so"
    source_path.write_text(
        'inline int read_value(volatile int* value) { return *value; }\n'
        'extern "C" int call_reader(int* value) { return read_value(value) + 1; }\n')
    subprocess.run(["g++", "-O2", "-g", "-shared", source_path, "-o", module_path], check=True)
    address = subprocess.check_output(["nm", "-D", "--defined-only", module_path]).split()[0]
    offset = hex(int(address, 16))
    assert symbolize_frames(f"header\n    #0 {module_path}+{offset}\n") == (
        f"header\n    #0 read_value(int volatile*) {source_path}:1 (module.so+{offset})\n"
        f"    #0 call_reader {source_path}:2 (module.so+{offset})\n")
