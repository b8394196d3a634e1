//! The metric families of one scrape.

use crate::metrics::{BUCKET_BOUNDS_US, HistogramSnapshot};
use prometheus::TextEncoder;
use prometheus::proto::{
    Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType,
};

/// Pairs of a name and a value.
pub type Labels<'a> = Vec<(&'static str, &'a [u8])>;

/// Each name gets the prefix `vecgraft_`.
#[derive(Default)]
pub struct MetricSet(Vec<MetricFamily>);

impl MetricSet {
    pub fn add_value(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.add_series(name, help, [(Labels::new(), value.into())]);
    }

    pub fn add_count(&mut self, name: &str, help: &str, count: u64) {
        self.add_value(name, help, count as f64);
    }

    /// By Prometheus convention, counters and only they end in `_total`.
    pub fn add_series<'a>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (Labels<'a>, f64)>,
    ) {
        let is_counter = name.ends_with("_total");
        let metrics = series.into_iter().map(|(labels, value)| {
            let mut metric = create_metric(labels);
            if is_counter {
                let mut counter = Counter::default();
                counter.set_value(value);
                metric.set_counter(counter);
            } else {
                let mut gauge = Gauge::default();
                gauge.set_value(value);
                metric.set_gauge(gauge);
            }
            metric
        });
        let metric_type = if is_counter {
            MetricType::COUNTER
        } else {
            MetricType::GAUGE
        };
        self.add_family(name, help, metric_type, metrics.collect());
    }

    pub fn add_histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (Labels<'a>, HistogramSnapshot)>,
    ) {
        let metrics = series.into_iter().map(|(labels, snapshot)| {
            let mut cumulative_count = 0;
            let buckets =
                (BUCKET_BOUNDS_US.iter().zip(snapshot.bucket_counts)).map(|(&bound_us, count)| {
                    cumulative_count += count;
                    let mut bucket = Bucket::default();
                    bucket.set_upper_bound(bound_us as f64 / 1e6);
                    bucket.set_cumulative_count(cumulative_count);
                    bucket
                });
            let mut histogram = Histogram::default();
            histogram.set_bucket(buckets.collect());
            histogram.set_sample_count(snapshot.get_count());
            histogram.set_sample_sum(snapshot.sum_seconds);
            let mut metric = create_metric(labels);
            metric.set_histogram(histogram);
            metric
        });
        self.add_family(name, help, MetricType::HISTOGRAM, metrics.collect());
    }

    fn add_family(
        &mut self,
        name: &str,
        help: &str,
        metric_type: MetricType,
        metrics: Vec<Metric>,
    ) {
        if !metrics.is_empty() {
            let mut family = MetricFamily::default();
            family.set_name(format!("vecgraft_{name}"));
            family.set_help(help.into());
            family.set_field_type(metric_type);
            family.set_metric(metrics);
            self.0.push(family);
        }
    }

    pub fn encode_text(&self) -> String {
        (TextEncoder.encode_to_string(&self.0)).expect("each family has a name and a metric")
    }
}

fn create_metric(labels: Labels) -> Metric {
    let pairs = labels.into_iter().map(|(name, value)| {
        let mut pair = LabelPair::default();
        pair.set_name(name.into());
        pair.set_value(decode_label(value));
        pair
    });
    Metric::from_label(pairs.collect())
}

/// A byte that is not UTF-8 becomes U+FFFD and two hexadecimal digits, and U+FFFD itself is doubled,
/// so that different names never share a series.
fn decode_label(value: &[u8]) -> String {
    let mut text = String::new();
    for chunk in value.utf8_chunks() {
        text += &chunk.valid().replace('\u{fffd}', "\u{fffd}\u{fffd}");
        text.extend(
            chunk
                .invalid()
                .iter()
                .map(|byte| format!("\u{fffd}{byte:02x}")),
        );
    }
    text
}
