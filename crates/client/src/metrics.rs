//! A node's `/metrics` page, in Prometheus's text format.

use std::collections::BTreeMap;

/// The samples of one page.
#[derive(Clone, Debug, Default)]
pub struct Metrics(Vec<Sample>);

#[derive(Clone, Debug)]
struct Sample {
    name: String,
    labels: BTreeMap<String, String>,
    value: f64,
}

impl Metrics {
    /// Reads a page, skipping comments and whatever else is not a sample.
    pub fn parse(page: &str) -> Self {
        Self(page.lines().filter(|line| !line.starts_with('#')).filter_map(sample).collect())
    }

    /// The sum of all samples of this name.
    pub fn total(&self, name: &str) -> f64 {
        self.named(name).fold(0.0, |sum, sample| sum + sample.value)
    }

    /// The sums of the samples of this name, for each value of a label.
    pub fn by(&self, name: &str, label: &str) -> BTreeMap<String, f64> {
        let mut sums = BTreeMap::new();
        for sample in self.named(name) {
            let key = sample.labels.get(label).cloned().unwrap_or_default();
            *sums.entry(key).or_default() += sample.value;
        }
        sums
    }

    fn named(&self, name: &str) -> impl Iterator<Item = &Sample> {
        self.0.iter().filter(move |sample| sample.name == name)
    }
}

fn sample(line: &str) -> Option<Sample> {
    let (series, value) = line.rsplit_once(' ')?;
    let (name, labels) = series.split_once('{').unwrap_or((series, ""));
    let labels = labels.split(',').filter_map(|pair| pair.split_once("=\""));
    Some(Sample {
        name: name.to_owned(),
        labels: labels.map(|(k, v)| (k.into(), v.trim_end_matches(['"', '}']).into())).collect(),
        value: value.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_add_up_by_label() {
        let metrics = Metrics::parse(
            "# HELP sent 1\n\
             sent{purpose=\"copy\",site=\"s0\"} 5\n\
             sent{purpose=\"copy\",site=\"s1\"} 7\n\
             sent{purpose=\"query\",site=\"s1\"} 1e3\n\
             cpu 0.5\n",
        );
        assert_eq!((metrics.total("sent"), metrics.total("cpu")), (1012.0, 0.5));
        assert_eq!(metrics.by("sent", "purpose")["copy"], 12.0);
        assert_eq!(metrics.by("sent", "site")["s1"], 1007.0);
    }
}
