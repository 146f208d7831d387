//! The objects, which every machine derives alike from the command line.
//!
//! Preloaded objects are numbered: first the large tenant's, then each small tenant's. Any machine may
//! read an object, but only its owner writes it, so its generations are written in rising order.
//! `shared` has the exception.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::RngExt;

use super::{Sizes, aging};
use crate::args::{DataArgs, Keys, WriteTo};

pub const LARGE_TENANT: u64 = 0;

pub struct Dataset {
    args: DataArgs,
    small_tenants: u64,
}

/// Where an object lives. Held objects have a versioned bucket, so that overwriting the others frees space.
#[derive(Debug, Clone)]
pub struct Place {
    pub tenant: u64,
    pub bucket: String,
    pub key: String,
    pub held: bool,
    /// Differs between tenants, so that one's object is wrong content for another.
    pub seed: u64,
}

impl Dataset {
    pub fn new(args: &DataArgs, tenants: u64) -> Result<Self> {
        ensure!(
            args.machine < args.machines,
            "--machine counts from 0, so it must be under --machines"
        );
        ensure!(args.objects >= args.machines, "--objects must be at least --machines");
        let small_objects = aging::small_objects(args, tenants - 1)?;
        Ok(Self { args: DataArgs { small_objects, ..args.clone() }, small_tenants: tenants - 1 })
    }

    pub fn objects(&self) -> u64 {
        self.args.objects + self.small_tenants * self.args.small_objects
    }

    pub fn has_small_tenants(&self) -> bool {
        self.small_tenants > 0
    }

    pub fn sizes(&self) -> Sizes {
        self.args.size
    }

    /// The large tenant, and the small ones whose objects this machine owns.
    pub fn own_tenants(&self) -> impl Iterator<Item = u64> {
        let small =
            (1 + self.args.machine..=self.small_tenants).step_by(self.args.machines as usize);
        std::iter::once(LARGE_TENANT).chain(small)
    }

    fn own_large_objects(&self) -> u64 {
        (self.args.objects - self.args.machine).div_ceil(self.args.machines)
    }

    fn own_small_tenants(&self) -> u64 {
        self.small_tenants.saturating_sub(self.args.machine).div_ceil(self.args.machines)
    }

    pub fn own_object_count(&self) -> u64 {
        self.own_large_objects() + self.own_small_tenants() * self.args.small_objects
    }

    /// First the large tenant's, and then the small tenants' by turns.
    pub fn own_object(&self, nth: u64) -> u64 {
        let (DataArgs { machine, machines, .. }, tenants) = (&self.args, self.own_small_tenants());
        match nth.checked_sub(self.own_large_objects()) {
            None => machine + machines * nth,
            Some(nth) => {
                self.first_object(1 + machine + machines * (nth % tenants)) + nth / tenants
            }
        }
    }

    pub fn own_objects(&self) -> impl DoubleEndedIterator<Item = u64> {
        (0..self.own_object_count()).map(|nth| self.own_object(nth))
    }

    /// Writes to neighbouring names share a commit. Each machine begins at another name, so that they
    /// do not crowd one range. The small tenants keep their turns.
    pub fn own_objects_by_name(&self, span: Range<u64>) -> Vec<u64> {
        let mut objects: Vec<u64> = span.map(|nth| self.own_object(nth)).collect();
        objects.sort_by_cached_key(|&object| {
            let Place { tenant, held, key, .. } = self.place(object);
            (tenant == LARGE_TENANT).then_some((held, key))
        });
        let first = objects.len() as u64 * self.args.machine / self.args.machines;
        objects.rotate_left(first as usize);
        objects
    }

    pub fn draw_read(&self, rng: &mut impl RngExt, keys: Keys, small: bool) -> u64 {
        if small {
            rng.random_range(self.args.objects..self.objects())
        } else {
            keys.draw(rng, self.args.objects)
        }
    }

    /// One of this machine's own objects: a small tenant's if `small` and it has any.
    pub fn draw_write(&self, rng: &mut impl RngExt, keys: Keys, small: bool) -> u64 {
        let DataArgs { machine, machines, objects, small_objects, .. } = self.args;
        let own_small_tenants = self.own_small_tenants();
        if small && own_small_tenants > 0 {
            let tenant = 1 + machine + machines * rng.random_range(0..own_small_tenants);
            return self.first_object(tenant) + rng.random_range(0..small_objects);
        }
        let drawn = if keys == Keys::Hot { Keys::Uniform } else { keys }.draw(rng, objects);
        let nearest_own = drawn - drawn % machines + machine;
        if nearest_own < objects { nearest_own } else { nearest_own - machines }
    }

    pub fn tenant_of(&self, object: u64) -> u64 {
        object
            .checked_sub(self.args.objects)
            .map_or(LARGE_TENANT, |small| 1 + small / self.args.small_objects)
    }

    pub fn place(&self, object: u64) -> Place {
        let tenant = self.tenant_of(object);
        let hash = scatter(object - self.first_object(tenant));
        self.place_at(tenant, format!("{hash:016x}"), scatter(hash ^ tenant))
    }

    /// A name that no other write has. Generations are times, and unique on this machine.
    pub fn new_place(&self, tenant: u64, generation: u64, write_to: WriteTo) -> Place {
        let (machine, hash) = (self.args.machine, scatter(generation));
        let key = match write_to {
            WriteTo::Sequential => format!("seq/{generation:017}-{machine}"),
            WriteTo::New | WriteTo::Existing | WriteTo::Shared => format!("{hash:016x}-{machine}"),
        };
        self.place_at(tenant, key, scatter(hash))
    }

    /// Steps of the golden ratio give even the few most popular objects a fair spread of sizes.
    pub fn preloaded_size(&self, object: u64) -> u64 {
        self.args.size.at((0.75 + object as f64 * 0.618_033_988_749_895).fract())
    }

    /// The tenant's buckets, and whether each is for held objects.
    pub fn buckets(&self, tenant: u64) -> impl Iterator<Item = (String, bool)> {
        let kinds =
            [(self.args.held < 1.0).then_some(false), (self.args.held > 0.0).then_some(true)];
        kinds.into_iter().flatten().map(move |held| (self.bucket(tenant, held), held))
    }

    fn bucket(&self, tenant: u64, held: bool) -> String {
        format!("{}-{tenant}{}", self.args.target.bucket, if held { "-held" } else { "" })
    }

    fn place_at(&self, tenant: u64, key: String, lot: u64) -> Place {
        let held = ((lot % 10_000) as f64) < self.args.held * 10_000.0;
        Place {
            tenant,
            bucket: self.bucket(tenant, held),
            key,
            held,
            seed: self.args.seed ^ scatter(tenant),
        }
    }

    fn first_object(&self, tenant: u64) -> u64 {
        tenant
            .checked_sub(1)
            .map_or(0, |before| self.args.objects + before * self.args.small_objects)
    }
}

/// SplitMix64's output function, which is one-to-one.
fn scatter(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        data: DataArgs,
    }

    #[test]
    fn each_object_has_one_writer_and_a_fifth_are_held() {
        let (mut owned, mut held) = (Vec::new(), 0);
        for machine in 0..15 {
            let line =
                format!("bench --endpoint unused --objects 9001 --machines 15 --machine {machine}");
            let dataset = Dataset::new(&Line::parse_from(line.split(' ')).data, 11).unwrap();
            let own: BTreeSet<u64> = dataset.own_objects().collect();
            let mut by_name = dataset.own_objects_by_name(0..dataset.own_object_count());
            by_name.sort();
            assert!(by_name.iter().eq(&own));
            for draw in 0..2000 {
                assert!(own.contains(&dataset.draw_write(
                    &mut rand::rng(),
                    Keys::Skewed,
                    draw % 2 == 0
                )));
            }
            held += own.iter().filter(|&&object| dataset.place(object).held).count();
            owned.extend(own);
        }
        owned.sort();
        assert_eq!(owned, (0..9101).collect::<Vec<_>>());
        assert!((1720..1920).contains(&held), "{held} are held");
    }
}
