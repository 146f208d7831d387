//! What makes a small, new cluster behave like the full-size installation after months of use.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::args::{DataArgs, RunArgs, WriteTo};

const FULL_SIZE_OBJECTS_PER_NODE: f64 = 2e6;
/// Of all small tenants' copies, which is more than a node keeps in open segments.
const SMALL_TENANTS_BYTES_PER_NODE: u64 = 1_500_000_000;
const COPIES: u64 = 3;
pub const DELETE_GRACE: Duration = Duration::from_secs(20);
/// Overwrites run this long before the measurement, so that garbage is collected and compacted during it.
const WARM_UP: Duration = Duration::from_mins(1);

/// Each small tenant's objects.
pub fn small_objects(args: &DataArgs, small_tenants: u64) -> Result<u64> {
    let Some(nodes) = args.aged else { return Ok(args.small_objects) };
    ensure!(small_tenants > 0, "--aged needs small tenants; give --credentials for several");
    let objects = SMALL_TENANTS_BYTES_PER_NODE * nodes / COPIES / args.size.mean();
    Ok(objects.div_ceil(small_tenants))
}

/// Ranges that are this much smaller are as many on each node as at full size.
pub fn range_scale(objects: u64, nodes: u64) -> f64 {
    (objects as f64 / nodes as f64 / FULL_SIZE_OBJECTS_PER_NODE).min(1.0)
}

/// The run with its warm-up in front, and how long that is.
pub fn with_warm_up(args: &RunArgs) -> Result<(RunArgs, Duration)> {
    let warm_up = args.data.aged.map_or(Duration::ZERO, |_| WARM_UP);
    ensure!(
        warm_up.is_zero() || matches!(args.write_to, WriteTo::Existing | WriteTo::Shared),
        "--aged overwrites objects; leave --write-to out"
    );
    let mut args = args.clone();
    args.duration += warm_up;
    args.job.job_after += warm_up;
    Ok((args, warm_up))
}
