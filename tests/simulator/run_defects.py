#!/usr/bin/python3
"""Shows that the simulator and the recorded histories detect deliberate defects.

Copies the sources to a scratch directory, and for each defect applies one substitution, rebuilds
the simulator and runs seeds until one fails that passes without the defect. If none does, one of
the scripted tests must fail. A defect above the simulated layers names a test of real processes
instead.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Defect:
    name: str
    path: str
    original: str
    replacement: str
    test: str = ""


MACHINE = "src/cluster/roles/role_machine.cpp"
MACHINE_OWNER = "src/cluster/roles/role_machine_owner.cpp"
MACHINE_WITNESS = "src/cluster/roles/role_machine_witness.cpp"
MACHINE_CUTOVER = "src/cluster/roles/role_machine_cutover.cpp"
EXECUTOR = "src/cluster/roles/role_executor.cpp"
EXECUTOR_CUTOVER = "src/cluster/roles/role_executor_cutover.cpp"
HISTORY_TEST = "tests/integration/test_session_histories.py::test_session_histories[failover]"
REPLAY_LOCKS_TEST = "tests/integration/test_replay_locks.py"
DEFECTS = [
    Defect(
        "acknowledge_before_sync", "src/wal/wal.cpp",
        "TDB_TRY(segment_->write_at(segment_offset, group));\n  TDB_TRY(segment_->sync());",
        "TDB_TRY(segment_->sync());\n  TDB_TRY(segment_->write_at(segment_offset, group));"),
    Defect(
        "recycle_wal_before_change_log_sync", "src/changelog/log_set.cpp",
        "TDB_TRY(file->sync());", "TDB_TRY(file->get_size());"),
    Defect(
        "recycle_wal_before_shared_file_sync", "src/txn/store/shared_file_writer.cpp",
        "TDB_TRY(file_->sync());", ""),
    Defect(
        "recycle_wal_before_shared_directory_sync", "src/txn/store/shared_file_writer.cpp",
        "return context_.file_system.sync_directory(get_parent_path(*path_));", "return {};"),
    Defect(
        "omit_history_that_no_segment_has", "src/archive/history_offloader.cpp",
        "std::min(own_head.sequence, bounds.needed_after)", "bounds.needed_after"),
    Defect(
        "delete_pack_before_its_segments", "src/archive/garbage_collector.cpp",
        "is_needed |= !is_unneeded;", "is_needed |= false && is_unneeded;"),
    Defect(
        "expire_base_snapshot", "src/archive/expiry.cpp",
        "snapshot.head.sequence < chain.floor", "snapshot.head.sequence <= chain.floor"),
    Defect(
        "delete_source_before_history_arrives", "src/cluster/replication/copy_check.cpp",
        "if (!history_sources.empty()) {", "if (false) {"),
    Defect(
        "name_history_file_before_sync", "src/txn/store/history_backfill.cpp",
        "TDB_TRY(output->sync());", ""),
    Defect(
        "recycle_wal_before_fragment_sync", "src/changelog/fragment_store.cpp",
        "TDB_TRY(file->sync());", ""),
    Defect(
        "read_past_pending_ingestion", "src/engine/snapshot.cpp",
        "pending != nullptr && pending->get_sequence() <= sequence", "false"),
    Defect(
        "log_only_one_database", "src/changelog/log_set.cpp",
        "if (record.header.get_index() > log.get_last_index()) {",
        "if (record.header.get_index() > log.get_last_index() &&"
        " record.header.database == record.get_databases().front()) {"),
    Defect(
        "check_fence_only_at_statement_start", "src/txn/transaction/local_transaction_commit.cpp",
        "\n\n  TDB_ASSIGN(const Gate::Entry entry, shared_.gate.enter());", ""),
    Defect(
        "fence_before_publication", MACHINE_CUTOVER,
        "step == Move::Step::kCutOver && allows_handover(record_)", "step == Move::Step::kCutOver"),
    Defect(
        "commit_without_candidate", MACHINE_OWNER,
        "  if (ownership_->promoted_candidate) {", "  if (false) {"),
    Defect(
        "take_backlog_for_failure", "src/cluster/replication/outgoing_feed.cpp",
        "stall_time_ = std::max(stall_time_, link.time);", ""),
    Defect(
        "commit_without_window", "src/cluster/replication/link_window.h",
        "return is_open_ && is_required_ && !has_cancelled_waits_;", "return false;"),
    Defect("fence_during_write", MACHINE_CUTOVER, "!has_unanswered_write()", "true"),
    Defect(
        "commit_without_second_disk", "src/cluster/replication/quorum.h",
        "return holds_commits_ || !required_copies_.empty();", "return !required_copies_.empty();"),
    Defect(
        "serve_without_witness_log", "src/cluster/replication/witness_fetch.cpp",
        "  if (has_all_commits || may_extend_copy(comparison)) {", "  if (false) {"),
    Defect(
        "forget_replaced_witness", MACHINE_WITNESS,
        "keeps_log ? supersede_witness", "false && keeps_log ? supersede_witness"),
    Defect(
        "forget_predecessor_of_cancelled_move", "src/cluster/ownership.cpp",
        "record.predecessor->location == candidate);",
        "record.predecessor->location == candidate && (record.predecessor = std::nullopt));"),
    Defect(
        "exclude_witness_by_registration_age", "src/cluster/peer_selector.cpp",
        "is_urgent ? options_.retry_interval : kCacheDuration));",
        "is_urgent ? options_.retry_interval : kCacheDuration));\n"
        "  if (select_peers({}, listing->servers, 1, runtime_.get_wall_time()).empty())\n"
        "    return std::vector<ServerRecord>();"),
    Defect(
        "seek_witness_only_with_candidate", MACHINE_WITNESS,
        "!input_.is_idle &&", "!record_.candidates.empty() &&"),
    Defect(
        "seek_witness_only_among_peers", "src/cluster/witness_selector.cpp",
        "server = choose_reachable_server(servers, is_urgent);", "server;"),
    Defect(
        "seek_witness_only_in_other_zones", "src/cluster/peer_selector.cpp",
        "return server.supports_member_lists &&\n               (has_disk_space(server) ||",
        "return (identity_.zone.empty() || server.identity.zone != identity_.zone) &&"
        " server.supports_member_lists &&\n               (has_disk_space(server) ||"),
    Defect(
        "exclude_draining_former_witness", MACHINE_WITNESS,
        "request.log_servers.push_back(former.location.server);", "std::ignore = former;"),
    Defect(
        "take_draining_witness_for_failed", MACHINE_WITNESS,
        "if (record_.witness && state == WitnessState::kSought &&",
        "if (false && state == WitnessState::kSought &&"),
    Defect(
        "delete_full_witness_log", MACHINE_WITNESS,
        "&& !is_surplus;",
        "&& !is_surplus &&"
        " !(previous != nullptr && previous->witness_bytes > options_.max_witness_bytes);"),
    Defect(
        "release_log_that_the_archive_lacks", MACHINE_WITNESS,
        "is_replaced ? witness.start : full_log->sequence", "Sequence{}"),
    Defect(
        "unfence_after_handover", EXECUTOR_CUTOVER,
        "replicas_->get_quorum().stop_serving(deadline);", "fenced_transactions_->unfence();"),
    Defect(
        "hand_over_before_sync", EXECUTOR_CUTOVER,
        "TDB_TRY(get_account().wait_until_durable(sequence, deadline));", ""),
    Defect(
        "follow_forgotten_record", EXECUTOR,
        "std::max(registration_revision, context.forgotten_revision.load())", "kAbsent"),
    Defect(
        "publish_replaced_process", EXECUTOR,
        "  if (link) {\n    options.peer_condition", "  if (false) {\n    options.peer_condition"),
    Defect("accept_handover_without_log", MACHINE_CUTOVER, " || !has_whole_log", ""),
    Defect("accept_voided_handover", MACHINE_CUTOVER, "!is_newer(record, record_)", "false"),
    Defect(
        "store_handover_unconditionally", EXECUTOR,
        "action, published_server, link, options,\n                 is_paced]() -> Event {",
        "action = action, published_server, link, options, is_paced]() mutable -> Event {\n"
        "    if (auto read = read_record(context, action.before);\n"
        "        !action.before.is_stored && read.ok() && read->record)\n"
        "      action.before = *read->record;"),
    Defect(
        "serve_alone_before_removal", MACHINE,
        "  emit(action::WriteRecord{record_, std::move(next)});",
        "  if (ownership_ && next && next->standbys.empty())\n"
        "    emit(action::SetQuorum{record_.epoch});\n"
        "  emit(action::WriteRecord{record_, std::move(next)});"),
    Defect(
        "read_before_tail_is_applied", "src/txn/store/account_copy.cpp",
        "(&Progress::applied, log_.get_end().head.sequence,", "(&Progress::applied, {},"),
    Defect(
        "serve_after_restart_without_new_epoch", MACHINE,
        "role == CopyRole::kCandidate && allows_handover(record_) &&",
        "health == CopyHealth::kIntact &&"),
    Defect(
        "take_over_before_attach", MACHINE,
        "get_role() == CopyRole::kStandby && is_current_", "get_role() == CopyRole::kStandby"),
    Defect("trust_unsynced_catch_up", MACHINE_OWNER, "= input_.is_synced;", "= true;"),
    Defect(
        "keep_shorter_log", "src/cluster/replication/log_comparison.cpp",
        "? AttachAction::kYield", "? AttachAction::kSupersede"),
    Defect("exchange_no_records", MACHINE, "emit(action::SendRecord{record_.owner.server});", ""),
    Defect(
        "refuse_attach_during_write", MACHINE,
        "if (state_ != kFollowing || (", "if (state_ != kFollowing || has_unanswered_write() || ("),
    Defect(
        "skip_record_in_replay", "src/txn/store/participant.cpp",
        "    stage(records);\n",
        "    if (to_number(last) % 16 == 0) changelog::take_record(records);\n"
        "    stage(records);\n"
        "    if (last > engine_.get_staged_sequence()) engine_.stage(last, [](auto&) {});\n"),
    Defect(
        "read_without_confirmation", "src/txn/transaction/local_transaction.cpp",
        "TDB_TRY(shared_.pipeline.confirm_ownership());", ""),
    Defect(
        "gateway_ignores_closed_feed", "src/cluster/replication/parallel_confirmer.cpp",
        "return query.wait_for_answer(deadline) && query.get_lease();",
        "return query.wait_for_answer(deadline) || true;"),
    Defect(
        "reply_without_confirmation", "src/mysql/gateway/remote_backend.cpp",
        "return confirmation_ &&", "return true ||", "tests/faults/test_parallel_confirmation.py"),
    Defect(
        "delete_copy_before_replacement", "src/cluster/replication/retired_copies.cpp",
        "return copy.is_awaiting_snapshot();", "return true;"),
    Defect(
        "give_up_copy_without_reading_the_other", "src/cluster/replication/damage_review.cpp",
        "other_copy, Duration::zero(), copy}", "other_copy, std::nullopt, copy}"),
    Defect(
        "confirm_closed_feed", "src/cluster/replication/confirmation_channel.cpp",
        "if (answer.has_lease_ns()) {", "{"),
    Defect(
        "trust_stopped_clock", "src/cluster/options.h",
        "Duration read_lease{};", "Duration read_lease = 200ms;"),
    Defect(
        "reply_before_read_commit_is_durable", "src/txn/transaction/local_transaction.cpp",
        "if (dependency_ > shared_.engine.get_published_sequence() &&", "if (false &&"),
    Defect(
        "publish_standby_before_label", "src/cluster/directory/local_records.cpp",
        "if (!adds_standby && !retires_copy) {", "if (true) {"),
    Defect(
        "ignore_recovered_outcome", "src/mysql/owner/session_recovery.cpp",
        "if (history->last_outcome) {", "if (false) {", HISTORY_TEST),
    Defect(
        "recover_outcome_of_earlier_commit", "src/mysql/owner/session_recovery.cpp",
        "(session_id_, {}, request_.known_sequence)", "(session_id_, {}, {})", HISTORY_TEST),
    Defect(
        "replay_without_comparing_replies", "src/mysql/owner/reply_trace.cpp",
        " && actual_.hash == expected_.hash", "", HISTORY_TEST),
    Defect(
        "replay_with_new_snapshot", "src/sql/session/statement_inputs.cpp",
        "if (message.has_snapshot_sequence()) {", "if (false) {", HISTORY_TEST),
    Defect(
        "replay_with_new_random_seed", "src/sql/session/statement_inputs.cpp",
        "secret_seed_ = message.secret_seed();", "secret_seed_.clear();", HISTORY_TEST),
    Defect(
        "ignore_counter_reservation", "src/txn/transaction/counters.cpp",
        "std::max(shared_->pipeline.get_stored_counter(space), reserved_value)",
        "shared_->pipeline.get_stored_counter(space)", HISTORY_TEST),
    Defect(
        "replay_snapshot_after_lost_locks", "src/txn/transaction/replay_validator.cpp",
        "if (has_commit_after_loss &&", "if (false &&", REPLAY_LOCKS_TEST),
    Defect(
        "replay_ignores_lock_history", "src/txn/transaction/replay_validator.cpp",
        "if (locks != nullptr &&", "if (false &&", REPLAY_LOCKS_TEST),
]


def apply_defect(defect: Defect, source: str) -> str:
    count = source.count(defect.original)
    if count != 1:
        sys.exit(f"defect {defect.name} matches {count} places in {defect.path}, expected 1")
    return source.replace(defect.original, defect.replacement)


def build_program(directory: Path, job_count: int, name: str = "tenantdb-simulator") -> Path:
    subprocess.run(["ninja", "-C", directory / "build", f"-j{job_count}", name],
                   check=True, stdout=subprocess.DEVNULL)
    return directory / "build" / name


def prepare_copy(directory: Path) -> None:
    for name in ["cmake", "src", "tests"]:
        shutil.copytree(REPOSITORY / name, directory / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", directory)
    subprocess.run(["cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja"],
                   check=True, stdout=subprocess.DEVNULL)


def find_detection(defective: Path, correct: Path, options: argparse.Namespace) -> Optional[str]:
    """Returns the lowest failing seed that the correct build passes, with its message."""
    output = subprocess.run(
        [defective, f"--count={options.seeds}", f"--jobs={options.jobs}", "--max-failures=3"],
        stdout=subprocess.PIPE, text=True, errors="replace").stdout
    failures = re.findall(r"--seed (\d+)\n\s*(.*)", output)
    for seed, message in sorted(failures, key=lambda failure: int(failure[0])):
        if subprocess.run([correct, f"--seed={seed}"], capture_output=True).returncode == 0:
            return f"seed {seed}: {message.split('check failed: ')[-1]}"
    return None


def run_scripted_tests(directory: Path, job_count: int) -> Optional[str]:
    """Returns the name of the first test that fails."""
    for name in ["simulator_test", "cluster_test"]:
        result = subprocess.run(
            [build_program(directory, job_count, name), "--gtest_fail_fast"],
            capture_output=True, text=True, errors="replace")
        if result.returncode != 0:
            return str(re.findall(r"\[ RUN +\] (\S+)", result.stdout.split("[  FAILED")[0])[-1])
    return None


def run_test(defective: Path, test: str) -> Optional[str]:
    """Returns the first failed assertion."""
    output = subprocess.run(
        [sys.executable, "-m", "pytest", "--exitfirst", "--show-capture=no", test,
         f"--basetemp={defective.parent / 'clusters'}"],
        cwd=REPOSITORY, env=os.environ | {"TENANTDB_BUILD": str(defective.parent)},
        stdout=subprocess.PIPE, text=True).stdout
    failure = re.search(r"^E +((?:AssertionError|assert).{,150})", output, re.MULTILINE)
    return failure[1] if failure else None


def run_defects(defects: list[Defect], directory: Path, options: argparse.Namespace) -> bool:
    prepare_copy(directory)
    correct = Path(shutil.copy(build_program(directory, options.jobs), directory / "correct"))
    if failed_test := run_scripted_tests(directory, options.jobs):
        sys.exit(f"test {failed_test} fails without a defect")
    are_all_detected = True
    for defect in defects:
        path = directory / defect.path
        source = path.read_text()
        path.write_text(apply_defect(defect, source))
        if defect.test:
            detection = run_test(build_program(directory, options.jobs, "tenantdb"), defect.test)
        else:
            detection = find_detection(build_program(directory, options.jobs), correct, options)
            detection = detection or run_scripted_tests(directory, options.jobs)
        path.write_text(source)
        print(f"{defect.name}: {detection or 'NOT DETECTED'}", flush=True)
        are_all_detected &= detection is not None
    return are_all_detected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--defect", action="append", choices=[defect.name for defect in DEFECTS],
                        help="run only this defect; may be repeated")
    parser.add_argument("--seeds", type=int, default=3000, help="the most seeds for each defect")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--check", action="store_true",
                        help="only check that every substitution still applies")
    options = parser.parse_args()
    defects = [defect for defect in DEFECTS if not options.defect or defect.name in options.defect]
    for defect in defects:
        apply_defect(defect, (REPOSITORY / defect.path).read_text())
    if options.check:
        return 0
    with tempfile.TemporaryDirectory(prefix="tenantdb-defects-") as directory:
        return 0 if run_defects(defects, Path(directory), options) else 1


if __name__ == "__main__":
    sys.exit(main())
