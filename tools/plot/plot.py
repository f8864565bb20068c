#!/usr/bin/env python3
"""Draws the JSON reports of `logvec bench` as SVG on standard output, with the standard library only.

plot.py timeline REPORT.json [--series query,bulk_query] [--gauges NAME,...] > timeline.svg
plot.py scenario REPORT.json [--series query,write,answered] > scenario.svg
plot.py load REPORT.json... [--series query,write] > load.svg
"""

import argparse
import json
import math
from collections.abc import Iterator, Sequence
from html import escape
from pathlib import Path
from typing import Any

WIDTH, PANEL_HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 210, 64, 20, 44, 26
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"]
LATENCY_TARGET_MS = 50

Point = tuple[float, float]
Lines = dict[str, list[Point]]
Report = dict[str, Any]


def compute_linear_ticks(maximum: float) -> list[float]:
    magnitude = 10 ** math.floor(math.log10(max(maximum, 1e-9) / 4))
    step = next(
        magnitude * factor
        for factor in (1, 2, 5, 10)
        if magnitude * factor * 6 >= maximum
    )
    return [step * index for index in range(max(1, math.ceil(maximum / step)) + 1)]


def compute_logarithmic_ticks(maximum: float) -> list[float]:
    return [
        10**exponent for exponent in range(max(2, math.ceil(math.log10(maximum))) + 1)
    ]


def format_text(
    x: float, y: float, text: str, anchor: str = "start", color: str = "#222"
) -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{escape(text)}</text>'


def format_line(points: Sequence[Point], style: str) -> str:
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" {style}/>'


def draw_panel(
    title: str, lines: Lines, x_ticks: list[float], is_latency: bool
) -> Iterator[str]:
    """Yields the elements of one chart. `lines` maps a name to (x, y) points. Latency has a logarithmic axis."""
    maximum = max(y for points in lines.values() for _, y in points)
    y_ticks = (
        compute_logarithmic_ticks(maximum)
        if is_latency
        else compute_linear_ticks(maximum)
    )

    def scale_value(value: float) -> float:
        return math.log10(max(value, 1)) if is_latency else value

    def project_point(x: float, y: float) -> Point:
        height = (
            (PANEL_HEIGHT - TOP - BOTTOM) * scale_value(y) / scale_value(y_ticks[-1])
        )
        return LEFT + (WIDTH - LEFT - RIGHT) * x / x_ticks[
            -1
        ], PANEL_HEIGHT - BOTTOM - height

    def format_rule(y: float, style: str) -> str:
        return format_line([project_point(0, y), project_point(x_ticks[-1], y)], style)

    yield f'<g font-weight="bold">{format_text(LEFT, 18, title)}</g>'
    for tick in y_ticks:
        yield format_rule(tick, 'stroke="#ddd"')
        yield format_text(LEFT - 6, project_point(0, tick)[1] + 4, f"{tick:,g}", "end")
    for tick in x_ticks:
        yield format_text(
            project_point(tick, 0)[0],
            PANEL_HEIGHT - BOTTOM + 16,
            f"{tick:,g}",
            "middle",
        )
    if is_latency:
        yield format_rule(LATENCY_TARGET_MS, 'stroke="#666" stroke-dasharray="4 3"')
        yield format_text(
            LEFT - 6,
            project_point(0, LATENCY_TARGET_MS)[1] + 4,
            str(LATENCY_TARGET_MS),
            "end",
        )
    legend_x = LEFT
    for index, (name, points) in enumerate(lines.items()):
        color = COLORS[index % len(COLORS)]
        yield format_line(
            [project_point(x, y) for x, y in points],
            f'stroke="{color}" stroke-width="1.5"',
        )
        yield format_text(legend_x, 34, name, color=color)
        legend_x += 7 * len(name) + 20


def draw_figure(
    panels: list[tuple[str, Lines, bool]],
    x_label: str,
    events: Sequence[tuple[float, str]] = (),
) -> Iterator[str]:
    """`panels` holds (title, lines, is_latency). Lines and panels without points are omitted.

    `events` holds (x, label) of vertical lines.
    """
    panels = [
        (title, {name: line for name, line in lines.items() if line}, flag)
        for title, lines, flag in panels
    ]
    panels = [panel for panel in panels if panel[1]]
    if not panels:
        raise SystemExit("the reports have none of the requested series")
    x_ticks = compute_linear_ticks(
        round(
            max(x for _, lines, _ in panels for line in lines.values() for x, _ in line)
        )
    )
    height = len(panels) * PANEL_HEIGHT + 16
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="12">'
    yield f'<rect width="{WIDTH}" height="{height}" fill="#fff"/>'
    for index, (title, lines, is_latency) in enumerate(panels):
        yield f'<g transform="translate(0 {index * PANEL_HEIGHT})">'
        yield from draw_panel(title, lines, x_ticks, is_latency)
        yield "</g>"
    for index, (event_x, label) in enumerate(events):
        x = LEFT + (WIDTH - LEFT - RIGHT) * event_x / x_ticks[-1]
        yield format_line(
            [(x, TOP), (x, height - 16 - BOTTOM)],
            'stroke="#888" stroke-dasharray="1 3"',
        )
        yield format_text(x + 3, TOP + 12 * (1 + index % 3), label, color="#555")
    yield format_text(WIDTH / 2, height - 6, x_label, "middle")
    yield "</svg>"


def draw_timeline(
    report: Report, series_names: list[str], gauge_names: list[str]
) -> Iterator[str]:
    timeline = [point for point in report["timeline"] if point["seconds"] > 1]

    def collect_lines(field: str, names: list[str], divisor: int = 1) -> Lines:
        return {
            name: [
                (point["seconds"], point[field][name] / divisor)
                for point in timeline
                if name in point.get(field, {})
            ]
            for name in names
        }

    backlog = [
        (point["seconds"], point["bulk_backlog"] / 1000)
        for point in timeline
        if "bulk_backlog" in point
    ]
    panels = [
        ("p99 latency per 5 s, ms", collect_lines("p99_ms", series_names), True),
        ("Unindexed backlog, thousand records", {"bulk collection": backlog}, False),
        (
            "Largest value on a node, MiB",
            collect_lines("gauges", gauge_names, 1 << 20),
            False,
        ),
    ]
    return draw_figure(panels, "seconds")


def draw_scenario(report: Report, series_names: list[str]) -> Iterator[str]:
    latencies: Lines = {name: [] for name in series_names}
    rates: Lines = {name: [] for name in ("offered", "goodput", "refused", "failed")}
    cores: Lines = {}
    leaders: Lines = {}
    for interval in report["intervals"]:
        x = (interval["start_second"] + interval["end_second"]) / 2
        for name in latencies.keys() & interval["latency"].keys():
            latencies[name].append((x, interval["latency"][name]["p99_ms"]))
        for name, line in rates.items():
            line.append((x, interval[f"{name}_per_second"]))
        for node, values in interval.get("nodes", {}).items():
            cores.setdefault(node, []).append(
                (x, values.get("process_cpu_seconds_total", 0))
            )
            leaders.setdefault(node, []).append(
                (x, values.get("logvec_raft_leaders", 0))
            )
    panels = [
        ("p99 latency, ms", latencies, True),
        ("Requests per second", rates, False),
        ("Cores in use", cores, False),
        ("Shard leaders", leaders, False),
    ]
    events = [
        (phase["start_second"], phase["name"]) for phase in report.get("phases", [])[1:]
    ]
    return draw_figure(panels, "seconds", events)


def draw_load(reports: list[Report], series_names: list[str]) -> Iterator[str]:
    def collect_line(name: str, percentile: str) -> list[Point]:
        return sorted(
            (
                report["latency"][series_names[0]]["count"]
                / report["duration_seconds"],
                report["latency"][name][f"{percentile}_ms"],
            )
            for report in reports
        )

    lines = {
        f"{name} {percentile}": collect_line(name, percentile)
        for name in series_names
        for percentile in ("p50", "p99")
    }
    return draw_figure(
        [("Latency, ms", lines, True)],
        f"offered requests per second of series {series_names[0]}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=["timeline", "scenario", "load"])
    parser.add_argument("reports", nargs="+", type=Path)
    parser.add_argument(
        "--series",
        default="query,write",
        help="latency series; for load, the first gives the x axis",
    )
    parser.add_argument(
        "--gauges", default="", help="gauges of the timeline that hold bytes"
    )
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.reports]
    series_names = arguments.series.split(",")
    if arguments.kind == "timeline":
        print(
            *draw_timeline(reports[0], series_names, arguments.gauges.split(",")),
            sep="\n",
        )
    elif arguments.kind == "scenario":
        print(*draw_scenario(reports[0], series_names), sep="\n")
    else:
        print(*draw_load(reports, series_names), sep="\n")


if __name__ == "__main__":
    main()
