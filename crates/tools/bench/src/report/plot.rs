//! An SVG plot: the sweep's rate above, and each second's p99 below, with the jobs shaded.

use std::fmt::{Display, Formatter, Result};

use crate::results::{Results, Second, Tally};

const LEFT: f64 = 64.0;
const WIDTH: f64 = 800.0;
const PANEL_HEIGHT: f64 = 160.0;
const P99_TARGET_MS: f64 = 50.0;
/// Slower seconds, and those with errors at p99, are drawn at the top edge.
const MAX_PLOTTED_MS: f64 = 400.0;

pub struct Plot {
    duration_s: f64,
    job_spans: Vec<(f64, f64)>,
    panels: [Panel; 2],
}

struct Panel {
    title: &'static str,
    top: f64,
    series: Vec<Series>,
}

struct Series {
    name: &'static str,
    colour: &'static str,
    points: Vec<(f64, f64)>,
}

impl Plot {
    pub fn new(results: &Results) -> Self {
        let (mut job_spans, mut sweep) = (Vec::new(), Vec::new());
        for job in &results.jobs {
            let start_s = job.start_s - results.start_s as f64;
            job_spans.push((start_s, start_s + job.ended_s));
            sweep.push((start_s, 0.0));
            for &[(from_s, from_bytes), (to_s, to_bytes)] in job.samples.array_windows() {
                let rate =
                    to_bytes.saturating_sub(from_bytes) as f64 / 1e6 / (to_s - from_s).max(0.5);
                sweep.extend([(start_s + from_s, rate), (start_s + to_s, rate)]);
            }
            sweep.push((start_s + job.ended_s, 0.0));
        }
        let duration_s =
            job_spans.iter().map(|span| span.1).fold(results.seconds.len().max(1) as f64, f64::max);
        let p99 = |kind: fn(&Second) -> &Tally| {
            let point = |(index, second)| {
                (index as f64 + 0.5, kind(second).quantile_ms(0.99).min(MAX_PLOTTED_MS))
            };
            results.seconds.iter().enumerate().map(point).collect()
        };
        let latency = vec![
            Series { name: "reads", colour: "#0072b2", points: p99(|second| &second.reads) },
            Series { name: "writes", colour: "#d55e00", points: p99(|second| &second.writes) },
            Series {
                name: "target",
                colour: "#777",
                points: vec![(0.0, P99_TARGET_MS), (duration_s, P99_TARGET_MS)],
            },
        ];
        let sweep = vec![Series { name: "all nodes", colour: "#009e73", points: sweep }];
        let panels = [
            Panel { title: "Sweep rate, MB/s (jobs are shaded)", top: 32.0, series: sweep },
            Panel { title: "Foreground p99 in each second, ms", top: 240.0, series: latency },
        ];
        Self { duration_s, job_spans, panels }
    }

    fn draw(&self, panel: &Panel, out: &mut Formatter) -> Result {
        let highest = panel
            .series
            .iter()
            .flat_map(|series| &series.points)
            .map(|point| point.1)
            .fold(1.0, f64::max);
        let step = round_step(highest / 4.0);
        let steps = (highest / step).ceil();
        let (top, bottom) = (panel.top, panel.top + PANEL_HEIGHT);
        let x = |seconds: f64| LEFT + WIDTH * seconds / self.duration_s;
        let y = |value: f64| bottom - PANEL_HEIGHT * value / (step * steps);
        writeln!(
            out,
            r#"<text x="{LEFT}" y="{}" font-weight="bold">{}</text>"#,
            top - 10.0,
            panel.title
        )?;
        for &(from_s, to_s) in &self.job_spans {
            let (from, to) = (x(from_s), x(to_s));
            writeln!(
                out,
                r##"<path d="M{from:.1} {top}H{to:.1}V{bottom}H{from:.1}z" fill="#eef3f0" stroke="#fff"/>"##
            )?;
        }
        for value in (0..=steps as u32).map(|line| f64::from(line) * step) {
            writeln!(out, r##"<path d="M{LEFT} {:.1}h{WIDTH}" stroke="#ddd"/>"##, y(value))?;
            writeln!(
                out,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{value}</text>"#,
                LEFT - 6.0,
                y(value) + 4.0
            )?;
        }
        for second in
            (0..=self.duration_s as u32).step_by(round_step(self.duration_s / 10.0) as usize)
        {
            let (x, y) = (x(f64::from(second)), bottom + 16.0);
            writeln!(out, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{second} s</text>"#)?;
        }
        for (index, Series { name, colour, points }) in panel.series.iter().rev().enumerate() {
            let points: String = points
                .iter()
                .map(|point| format!("{:.1},{:.1} ", x(point.0), y(point.1)))
                .collect();
            writeln!(
                out,
                r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>"#
            )?;
            let (x, y) = (LEFT + WIDTH - 60.0 * index as f64, top - 10.0);
            writeln!(
                out,
                r#"<text x="{x}" y="{y}" text-anchor="end" fill="{colour}">{name}</text>"#
            )?;
        }
        Ok(())
    }
}

impl Display for Plot {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let attributes = r#"viewBox="0 0 890 430" font-family="sans-serif" font-size="12""#;
        writeln!(out, r#"<svg xmlns="http://www.w3.org/2000/svg" {attributes}>"#)?;
        writeln!(out, r##"<rect width="100%" height="100%" fill="#fff"/>"##)?;
        self.panels.iter().try_for_each(|panel| self.draw(panel, out))?;
        writeln!(out, "</svg>")
    }
}

/// The smallest of 1, 2, 5, 10, 20, ... that is at least `least`.
fn round_step(least: f64) -> f64 {
    let decade = 10_f64.powf(least.max(1.0).log10().floor());
    [1.0, 2.0, 5.0]
        .map(|factor| factor * decade)
        .into_iter()
        .find(|step| *step >= least)
        .unwrap_or(10.0 * decade)
}
