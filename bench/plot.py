"""Draws the plots of docs/performance.md. Requires matplotlib."""

import argparse
import json
import statistics
from pathlib import Path
from typing import Any

import matplotlib.pyplot as pyplot
from matplotlib.ticker import ScalarFormatter

TIMELINE_STEP_MS = 5
BUCKET_STEP_COUNT = 4
MARGIN_MS = 400


def plot_move(axes: Any, report: Any) -> None:
    """Plots the move with the median stall from the output of `bench/run move --report`."""
    stalls = report["groups"]["mover"]["event_stalls_ms"]
    event = report["events"][stalls.index(statistics.median_high(stalls))]
    steps = range(
        max(0, int(event["start_ms"] - MARGIN_MS) // TIMELINE_STEP_MS),
        int(event["start_ms"] + event["duration_ms"] + MARGIN_MS) // TIMELINE_STEP_MS,
        BUCKET_STEP_COUNT,
    )
    for group, label in [("mover", "Moving account"), ("shop", "Neighbours")]:
        timeline = report["groups"][group]["timeline_ms"]
        axes.plot(
            [step * TIMELINE_STEP_MS - event["start_ms"] for step in steps],
            [max(timeline[step:step + BUCKET_STEP_COUNT], default=0) for step in steps],
            label=label,
        )
    axes.axvspan(0, event["duration_ms"], color="0.92", label="Move command")
    axes.set(
        xlabel="Time since the command started, ms", ylim=(0, None),
        ylabel=f"Slowest operation per {TIMELINE_STEP_MS * BUCKET_STEP_COUNT} ms, ms",
    )


def plot_load(axes: Any, report: Any) -> None:
    """Plots the output of `bench/run standard --rates ... --json`."""
    for system, runs in report["results"].items():
        loads = [
            name.removesuffix(".p99_ms") for name in runs[0]
            if name.startswith("rate_") and name.endswith(".p99_ms")
        ]
        rates, latencies = (
            [statistics.median(run[f"{load}.{figure}"] for run in runs) for load in loads]
            for figure in ("operations_per_second", "p99_ms")
        )
        axes.plot(rates, latencies, marker="o", label=system)
    axes.set(xlabel="Completed autocommit writes/s", ylabel="p99, ms", yscale="log", xlim=(0, None))
    axes.yaxis.set_major_formatter(ScalarFormatter())


def main() -> None:
    plotters = {"move": plot_move, "load": plot_load}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plotters)
    parser.add_argument("report", type=Path, help="JSON from bench/run")
    parser.add_argument("output", type=Path, help="the SVG file to write")
    arguments = parser.parse_args()
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7.5, 3.2), layout="constrained")
    plotters[arguments.plot](axes, json.loads(arguments.report.read_text()))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
