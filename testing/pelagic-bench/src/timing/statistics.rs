//! Welch's t-test on two classes of execution times.

/// Percentiles at which the samples are cropped. Interrupts create a long tail that would hide a small difference.
const CROP_PERCENTILES: [usize; 6] = [10, 25, 50, 75, 90, 100];
/// A cropped class with fewer samples has no reliable variance.
const MINIMUM_CLASS_SIZE: usize = 30;

/// One timed execution.
#[derive(Clone, Copy)]
pub struct Sample {
    pub is_fixed_class: bool,
    pub nanoseconds: f64,
}

/// Returns the largest magnitude of the t statistic over all crops.
pub fn compute_maximum_statistic(samples: &[Sample]) -> f64 {
    let mut sorted_times: Vec<_> = samples.iter().map(|sample| sample.nanoseconds).collect();
    sorted_times.sort_by(f64::total_cmp);
    CROP_PERCENTILES
        .iter()
        .filter_map(|percentile| {
            let limit = sorted_times[(sorted_times.len() - 1) * percentile / 100];
            let summarize_class = |is_fixed_class: bool| {
                let selected = samples
                    .iter()
                    .filter(|sample| sample.is_fixed_class == is_fixed_class && sample.nanoseconds <= limit);
                estimate_mean(&selected.map(|sample| sample.nanoseconds).collect::<Vec<_>>())
            };
            let ((fixed_mean, fixed_variance), (random_mean, random_variance)) =
                (summarize_class(true)?, summarize_class(false)?);
            // Identical constant samples give NaN, which `max` ignores.
            Some((fixed_mean - random_mean).abs() / (fixed_variance + random_variance).sqrt())
        })
        .fold(0.0, f64::max)
}

/// Returns the mean of `times` and the variance of that mean.
fn estimate_mean(times: &[f64]) -> Option<(f64, f64)> {
    let count = times.len() as f64;
    let mean = times.iter().sum::<f64>() / count;
    let variance = times.iter().map(|time| (time - mean).powi(2)).sum::<f64>() / (count - 1.0);
    (times.len() >= MINIMUM_CLASS_SIZE).then_some((mean, variance / count))
}

#[cfg(test)]
mod tests {
    use pelagic_crypto::random::RandomGenerator;

    use super::*;

    /// Returns times with 100 ns of uniform noise and 1% outliers of 1 ms.
    fn generate_samples(fixed_class_offset: u64) -> Vec<Sample> {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        (0..100_000)
            .map(|index| {
                let is_fixed_class = index % 2 == 0;
                let outlier = if rng.generate_u64().is_multiple_of(100) { 1_000_000 } else { 0 };
                let time =
                    rng.generate_u64() % 100 + outlier + u64::from(is_fixed_class) * fixed_class_offset;
                Sample { is_fixed_class, nanoseconds: time as f64 }
            })
            .collect()
    }

    #[test]
    fn equal_distributions_give_a_small_statistic() {
        assert!(compute_maximum_statistic(&generate_samples(0)) < 4.5);
    }

    #[test]
    fn detects_a_three_nanosecond_difference_despite_outliers() {
        assert!(compute_maximum_statistic(&generate_samples(3)) > 10.0);
    }
}
