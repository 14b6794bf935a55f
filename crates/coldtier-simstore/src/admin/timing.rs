//! The latency and bandwidth of each profile.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;

use super::Profile;

const MEDIAN_LATENCY: Duration = Duration::from_millis(80);
const TAIL_P99_LATENCY: Duration = Duration::from_millis(200);
const STANDARD_NORMAL_P99: f64 = 2.326_348;
const BYTES_PER_SECOND: f64 = 90e6;
/// Each request of the `s3` profile draws its bandwidth uniformly from this range.
const S3_BYTES_PER_SECOND: RangeInclusive<f64> = 25e6..=95e6;

impl Profile {
    /// Draws the time from the end of a request to the first byte of its response.
    pub(crate) fn sample_latency(self, generator: &mut impl Rng) -> Duration {
        match self {
            Self::Brief | Self::Throttled => MEDIAN_LATENCY,
            Self::Instant => Duration::ZERO,
            Self::Tail | Self::S3 => {
                let sigma =
                    TAIL_P99_LATENCY.div_duration_f64(MEDIAN_LATENCY).ln() / STANDARD_NORMAL_P99;
                MEDIAN_LATENCY.mul_f64((sigma * generator.sample::<f64, _>(StandardNormal)).exp())
            }
        }
    }

    /// Draws the bandwidth of one request, in either direction.
    pub(crate) fn sample_bytes_per_second(self, generator: &mut impl Rng) -> f64 {
        match self {
            Self::S3 => generator.random_range(S3_BYTES_PER_SECOND),
            Self::Instant => f64::INFINITY,
            Self::Brief | Self::Tail | Self::Throttled => BYTES_PER_SECOND,
        }
    }

    /// Draws the time that `byte_count` bytes take on one established connection.
    pub fn get_transfer_time(self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.sample_bytes_per_second(&mut rand::rng()))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn tail_profile_has_the_stated_quantiles() {
        let mut generator = rand::rngs::StdRng::seed_from_u64(1);
        let mut samples: Vec<_> = (0..100_000)
            .map(|_| Profile::Tail.sample_latency(&mut generator).as_millis())
            .collect();
        samples.sort_unstable();
        assert!((79..=80).contains(&samples[50_000]), "median {}", samples[50_000]);
        assert!((196..=204).contains(&samples[99_000]), "p99 {}", samples[99_000]);
    }
}
