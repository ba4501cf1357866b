//! Plots a run's latency as SVG.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use plotters::prelude::*;

use super::{
    history::History,
    latency::{LatencyReport, WINDOW_MS},
};

const HEIGHT_COLOR: RGBColor = RGBColor(31, 119, 180);
const OUTAGE_COLOR: RGBColor = RGBColor(150, 150, 150);
const WINDOW_COLOR: RGBColor = RGBColor(255, 127, 14);

/// Writes to `path` each height's worst latency, each window's p99, the limit and the faults.
pub fn plot_latency(history: &History, report: &LatencyReport, path: &Path) -> Result<()> {
    let to_seconds = |time_ms: u64| time_ms as f64 / 1000.0;
    let limit_ms = history.scenario.expect.latency_ms as f64;
    let end = to_seconds(history.scenario.rounds * history.scenario.feed.round_interval_ms);
    let mut worst_latencies = BTreeMap::new();
    for sample in &report.samples {
        let worst = worst_latencies.entry((sample.in_outage, sample.release_ms)).or_insert(1.0f64);
        *worst = worst.max(sample.latency_ms as f64);
    }
    let top = 2.0 * worst_latencies.values().copied().fold(limit_ms, f64::max);

    let area = SVGBackend::new(path, (1100, 480)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(&history.scenario.description, ("sans-serif", 18))
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(64)
        .build_cartesian_2d(0.0..end, (1.0..top).log_scale())?;
    let format_integer = |value: &f64| format!("{value:.0}");
    (chart.configure_mesh().max_light_lines(0))
        .x_desc("block release (s); shaded while a fault is in effect")
        .y_desc("latency (ms)")
        .x_label_formatter(&format_integer)
        .y_label_formatter(&format_integer)
        .draw()?;
    chart.draw_series(history.faults.iter().map(|fault| {
        let [start, end] =
            [fault.time_ms.start, fault.time_ms.end].map(|time| time.saturating_sub(history.chain_start_ms));
        Rectangle::new([(to_seconds(start), 1.0), (to_seconds(end), top)], RED.mix(0.07).filled())
    }))?;
    for (in_outage, color, label) in
        [(false, HEIGHT_COLOR, "slowest subscriber"), (true, OUTAGE_COLOR, "in an outage")]
    {
        let points = worst_latencies.iter().filter(|((is_delayed, _), _)| *is_delayed == in_outage);
        let circles = points
            .map(|((_, time_ms), latency)| Circle::new((to_seconds(*time_ms), *latency), 2, color.filled()));
        chart
            .draw_series(circles)?
            .label(label)
            .legend(move |(x, y)| Circle::new((x + 8, y), 3, color.filled()));
    }
    let window_steps = report.windows.iter().flat_map(|(start_ms, window)| {
        [*start_ms, start_ms + WINDOW_MS].map(|time_ms| (to_seconds(time_ms).min(end), window.p99 as f64))
    });
    let limit_line = vec![(0.0, limit_ms), (end, limit_ms)];
    for (points, color, label) in
        [(window_steps.collect(), WINDOW_COLOR, "p99 per 30 s"), (limit_line, RED, "limit")]
    {
        (chart.draw_series(LineSeries::new(points, color.stroke_width(2)))?.label(label))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color.stroke_width(2)));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .background_style(WHITE)
        .draw()?;
    Ok(area.present()?)
}
