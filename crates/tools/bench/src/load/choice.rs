//! The distributions of sizes and keys.

use std::fmt;
use std::str::FromStr;

use bytesize::ByteSize;
use keyfall_s3_client::Content;
use rand::RngExt;

use crate::args::Keys;

const MIX_MEAN_BYTES: f64 = 133_000.0;
const MIX_MAX_BYTES: f64 = (16 << 20) as f64;
const MAX_FIXED_BYTES: u64 = 64 << 20;
const ZIPF_EXPONENT: f64 = 0.99;
const HOT_KEY_SHARE: f64 = 0.1;

#[derive(Debug, Clone, Copy)]
pub enum Sizes {
    /// Lomax with shape 2, cut off at 16 MiB: the median is 56 KB, and 1.3% are over 1 MiB.
    Mix,
    Fixed(u64),
}

impl Sizes {
    pub fn mean(self) -> u64 {
        match self {
            Self::Fixed(bytes) => bytes,
            Self::Mix => MIX_MEAN_BYTES as u64,
        }
    }

    /// The size at a quantile in `0.0..1.0`.
    pub fn at(self, quantile: f64) -> u64 {
        match self {
            Self::Fixed(bytes) => bytes,
            Self::Mix => {
                // Cut off at c, the distribution with scale s has the mean cs / (c + s).
                let scale = MIX_MEAN_BYTES * MIX_MAX_BYTES / (MIX_MAX_BYTES - MIX_MEAN_BYTES);
                let bytes = scale * ((1.0 - quantile).sqrt().recip() - 1.0);
                (bytes.min(MIX_MAX_BYTES) as u64).max(Content::MIN_BYTES)
            }
        }
    }
}

impl FromStr for Sizes {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(ByteSize(bytes @ Content::MIN_BYTES..=MAX_FIXED_BYTES)) => Ok(Self::Fixed(bytes)),
            _ if text == "mix" => Ok(Self::Mix),
            _ => {
                Err("give `mix`, or a size from 32B to 64MiB; `bench time large` takes larger ones")
            }
        }
    }
}

impl fmt::Display for Sizes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Mix => formatter.write_str("mix"),
            Self::Fixed(bytes) => ByteSize(*bytes).fmt(formatter),
        }
    }
}

impl Keys {
    /// One of `0..objects`, of which the first is the most popular.
    pub fn draw(self, rng: &mut impl RngExt, objects: u64) -> u64 {
        match self {
            Self::Skewed => {
                let power = 1.0 - ZIPF_EXPONENT;
                let area = ((objects + 1) as f64).powf(power) - 1.0;
                ((area * rng.random::<f64>() + 1.0).powf(power.recip()) as u64).clamp(1, objects)
                    - 1
            }
            Self::Hot if rng.random_bool(HOT_KEY_SHARE) => 0,
            Self::Hot | Self::Uniform => rng.random_range(0..objects),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_mix_has_the_reference_mean_and_a_tail() {
        let sizes: Vec<u64> =
            (0..1_000_000).map(|step| Sizes::Mix.at((f64::from(step) + 0.5) / 1e6)).collect();
        assert_eq!((sizes.iter().sum::<u64>() as f64 / 1e9).round(), 133.0);
        assert_eq!(sizes.iter().filter(|&&bytes| bytes > 1 << 20).count() / 1000, 12);
    }

    #[test]
    fn keys_are_as_skewed_as_they_say() {
        let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
        let mut percent_below = |keys: Keys, rank| {
            (0..100_000).filter(|_| keys.draw(&mut rng, 1_000_000) < rank).count() / 1000
        };
        assert!((47..=49).contains(&percent_below(Keys::Skewed, 1000)));
        assert!((9..=10).contains(&percent_below(Keys::Hot, 1)));
        assert_eq!(percent_below(Keys::Uniform, 1000), 0);
    }
}
