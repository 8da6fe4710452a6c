"""Splits each move of a run into phases, from the servers' logs. bench/time_table.py prints it."""

import json
import re
import time
from datetime import datetime
from itertools import accumulate
from typing import Any, NamedTuple

from driver.activity import ActivityLog
from driver.options import Figures

TIMELINE_STEP_SECONDS = 0.001
# `command` precedes the servers' start of the move, and `after` follows their end of it.
PHASES = ["command", "prepare", "snapshot", "send", "install", "catch_up", "switch", "finish",
          "after"]


class LogEntry(NamedTuple):
    time: float  # On CLOCK_MONOTONIC.
    message: str
    fields: dict[str, float]


def parse_log(log: str, wall_clock_offset: float) -> list[LogEntry]:
    return sorted((
        LogEntry(
            datetime.fromisoformat(timestamp).timestamp() - wall_clock_offset, message,
            {name: float(value) for name, value in re.findall(r"(\w+_[mu]s)=([0-9.]+)", fields)})
        for timestamp, message, fields in re.findall(
            r"^(\S+) \w+ ([a-z ]+): account=mover0 (.*)", log, re.MULTILINE)
    ), key=lambda entry: entry.time)


def find_phase_bounds(
    entries: list[LogEntry], window: list[float], duration_ms: float, wall_clock_offset: float
) -> list[float]:
    """Returns the start of each phase and the end of the last. An unlogged phase is empty."""
    completion = next(entry for entry in entries
                      if entry.time >= window[0] and entry.message == "move completed")
    start = completion.time - duration_ms / 1000
    fence = completion.fields["fence_time_us"] / 1e6 - wall_clock_offset
    copy_bounds, first_write = [start] * 4, completion.time
    for entry in entries:
        if entry.message == "copied a snapshot" and start <= entry.time <= fence:
            steps = [-entry.fields.get(f"{name}_ms", 0) / 1000 for name in PHASES[4:1:-1]]
            copy_bounds = sorted(accumulate(steps, initial=entry.time))
        elif entry.message == "first write after a switch" and fence <= entry.time <= window[1]:
            first_write = entry.fields["time_us"] / 1e6 - wall_clock_offset
    return list(accumulate(
        [window[0], start, *copy_bounds, fence, first_write, completion.time, window[1]], max))


def describe_stall(report: Any, index: int, bounds: list[float], activity: ActivityLog,
                   servers: list[str]) -> dict[str, Any]:
    """Describes the slowest transaction of move `index`, and the machine while it ran."""
    mover, origin = report["groups"]["mover"], report["window"][0]

    def list_slots(start: float, end: float) -> range:
        return range(int((start - origin) / TIMELINE_STEP_SECONDS),
                     int((end - origin) / TIMELINE_STEP_SECONDS) + 1)

    def get_longest_wait(start: float, end: float, group: str = "mover") -> float:
        return float(max(
            report["groups"][group]["timeline_ms"][slot] for slot in list_slots(start, end)))

    waits = dict(zip(PHASES, map(get_longest_wait, bounds, bounds[1:])))
    stall_ms = max(waits.values())
    slots = [slot for slot in list_slots(bounds[0], bounds[-1])
             if mover["timeline_ms"][slot] == stall_ms]
    start, end = (origin + TIMELINE_STEP_SECONDS * slot for slot in (slots[0], slots[-1] + 1))
    _, main_phase = max((min(end, last) - max(start, first), phase)
                        for phase, first, last in zip(PHASES, bounds, bounds[1:]))
    return {
        "phase_wait_ms": waits,
        "stall_phase": "switch" if waits["switch"] == stall_ms else main_phase,
        "stall_ms": mover["event_stalls_ms"][index],
        "no_move_stall_ms": mover["idle_stalls_ms"][index],
        "service_ms": mover["event_service_times_ms"][index],
        "neighbour_ms": get_longest_wait(start, end, "shop"),
        "at_stall": describe_machine(activity, servers, start, end),
    }


def describe_machine(
    activity: ActivityLog, servers: list[str], start: float, end: float
) -> dict[str, float]:
    return {name: activity.get_rate(name, start, end) for name in [
        "steal", "disk_mb", "disk_queue"
    ]} | {"run_queue": sum(activity.get_rate(f"{name}.run_queue", start, end) for name in servers)}


def describe_moves(report: Any, log: str, activity: ActivityLog, servers: list[str]) -> list[Any]:
    wall_clock_offset = time.time() - time.monotonic()
    entries = parse_log(log, wall_clock_offset)
    moves = []
    for index, event in enumerate(report["events"]):
        status = json.loads(event["output"])
        bounds = find_phase_bounds(
            entries, report["event_windows"][index], status["duration_ms"], wall_clock_offset)
        start, end = bounds[1], bounds[-2]
        shares = {}
        for server in servers:
            name = "s0" if server == "s0" else "peer"
            role = next((key for key in ("source", "destination") if status[key] == server), "")
            shares[f"{name}_{role}" if role else "third"] = activity.get_shares(server, start, end)
            if role:
                shares[f"{name}_no_move"] = activity.get_shares(
                    server, *report["idle_windows"][index])
        moves.append({
            "source": status["source"], "duration_ms": status["duration_ms"],
            "copied_mb": status["bytes_copied"] / 1e6, "fence_count": status["fence_count"],
            "phase_ms": {phase: 1000 * (last - first)
                         for phase, first, last in zip(PHASES, bounds, bounds[1:])},
            "shares": shares, "machine": describe_machine(activity, servers, start, end),
        } | describe_stall(report, index, bounds, activity, servers))
    return moves


def describe_requests(report: Any) -> dict[str, dict[str, float]]:
    return {
        name + suffix: {
            quantile: report["groups"][group][field][quantile] for quantile in ("p50", "p99")}
        for name, group in [("mover", "mover"), ("neighbour", "shop")]
        for suffix, field in [("", "event_latency_ms"), ("_no_move", "idle_latency_ms")]
    }


def save_breakdown(
    path: str, hardware: Figures, sizes: Figures, report: Any, moves: list[Any]
) -> None:
    run = sizes | {"hardware": hardware, "moves": moves, "requests": describe_requests(report)}
    with open(path, "a") as file:
        print(json.dumps(run), file=file)
