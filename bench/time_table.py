"""Prints where the time of moves goes, from the files of `bench/run move --breakdown FILE`."""

import argparse
import json
from collections import Counter
from operator import itemgetter
from pathlib import Path
from statistics import mean, median
from typing import Any, Iterable

from driver.move_breakdown import PHASES
from driver.options import get_quantile

# Five statements and the standby's acknowledgement, and then the hand-over.
STALL_ROUND_TRIP_COUNT = 5 + 1 + 1
# One for the commits before the fence, and one for the first commit after it.
STALL_SYNC_COUNT = 2


def print_row(name: str, values: Iterable[float | str]) -> None:
    print(name, *(
        value if isinstance(value, str) else f"{value:.{0 if value >= 20 else 1}f}"
        for value in values))


def list_quantiles(values: Iterable[float], shares: Iterable[float] = (0.5, 0.9, 1)) -> list[float]:
    samples = list(values)
    return [get_quantile(samples, share) for share in shares]


def print_limits(runs: list[Any], moves: list[Any]) -> None:
    rates = {name: median(run["hardware"][name] for run in runs) for name in runs[0]["hardware"]}
    print(*(f"{name}={value:.4g}" for name, value in rates.items()))
    print("\nlimit_ms mb disk loopback cpu")
    for name, size in [("tables", median(run["table_mb"] for run in runs)),
                       ("copied", median(move["copied_mb"] for move in moves))]:
        print_row(name, [
            size, 1000 * size / rates["disk_mb_per_second"],
            1000 * size / rates["loopback_mb_per_second"],
            size * rates["cpu_seconds_per_gb"] / (2 * rates["server_cpus"])])
    print_row("stall", [
        STALL_ROUND_TRIP_COUNT * rates["round_trip_ms"] + STALL_SYNC_COUNT * rates["sync_ms"]])


def print_phases(moves: list[Any]) -> None:
    print("\nphase ms:half,90%,last wait_ms:half,90%,last stalls")
    stall_counts = Counter(move["stall_phase"] for move in moves)
    for phase in PHASES:
        print_row(phase, [*list_quantiles(move["phase_ms"][phase] for move in moves),
                          *list_quantiles(move["phase_wait_ms"][phase] for move in moves),
                          str(stall_counts[phase])])
    print(f"\nmoves={len(moves)} half,90%,99%,last")
    for name in ["duration_ms", "stall_ms", "no_move_stall_ms"]:
        print_row(name, list_quantiles((move[name] for move in moves), [0.5, 0.9, 0.99, 1]))


def print_requests(runs: list[Any]) -> None:
    print("\nrequest_ms p50,p99 per run")
    for name in runs[0]["requests"]:
        print_row(name, ["{p50:.2f},{p99:.1f}".format(**run["requests"][name]) for run in runs])


def print_shares(moves: list[Any]) -> None:
    """Leaves out the slowest tenth of the moves."""
    max_duration = get_quantile([move["duration_ms"] for move in moves], 0.9)
    samples: dict[str, list[dict[str, float]]] = {}
    for move in moves:
        for role, shares in move["shares"].items() if move["duration_ms"] <= max_duration else []:
            samples.setdefault(role, []).append(shares)
    names = list(samples["third"][0])
    print("\ncpu%", *names)
    for role, rows in sorted(samples.items()):
        means = [mean(row[name] for row in rows) for name in names]
        print_row(role, [*(f"{100 * share:.0f}" for share in means[:-1]), means[-1]])


def print_slowest(moves: list[Any], count: int) -> None:
    typical = {name: median(move["machine"][name] for move in moves)
               for name in moves[0]["machine"]}
    print("\nslowest ms source phase", *typical)
    print_row("median_move - - -", typical.values())
    print_row("median_stall - - -", [
        median(move["at_stall"][name] for move in moves) for name in typical])
    for move in sorted(moves, key=itemgetter("duration_ms"), reverse=True)[:count]:
        _, phase = max(
            (move["phase_ms"][phase] - median(other["phase_ms"][phase] for other in moves), phase)
            for phase in PHASES[1:-1])
        print_row("move", [move["duration_ms"], move["source"], phase, *move["machine"].values()])
    print("... service_ms neighbour_ms")
    for move in sorted(moves, key=itemgetter("stall_ms"), reverse=True)[:count]:
        print_row("stall", [move["stall_ms"], move["source"], move["stall_phase"],
                            *move["at_stall"].values(), move["service_ms"], move["neighbour_ms"]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--slowest", type=int, default=4, help="moves and stalls to list")
    arguments = parser.parse_args()
    runs = [json.loads(line) for path in arguments.paths for line in path.read_text().splitlines()]
    moves = [move for run in runs for move in run["moves"]]
    print_limits(runs, moves)
    print_phases(moves)
    print_requests(runs)
    print_shares(moves)
    print_slowest(moves, arguments.slowest)


if __name__ == "__main__":
    main()
