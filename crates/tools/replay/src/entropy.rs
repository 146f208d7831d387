//! Makes the system's randomness follow from the seed.
//!
//! `rand`, the standard hash maps and tokio's `select!` all seed themselves through the C library's
//! `getrandom`. This crate defines that symbol itself, so the product needs no hook. The key
//! service's own source is separate, and no decision depends on a key's bytes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{c_uint, c_void};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Mutex;
use std::{env, thread};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

thread_local! {
    static SOURCE: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(seed_by_name()));
}

/// The number in `KEYFALL_TEST_SEED`, or 0.
pub fn test_seed() -> u64 {
    env::var("KEYFALL_TEST_SEED").map_or(0, |seed| seed.parse().expect("a seed is a number"))
}

/// A test's thread has the test's name, so its seed does not depend on which other tests run.
/// Threads of one name are counted, or a runtime's workers would all draw the same ids.
fn seed_by_name() -> u64 {
    static THREADS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
    let name = thread::current().name().unwrap_or_default().to_owned();
    let mut threads = THREADS.lock().expect("no holder panics");
    let count = *threads.entry(name.clone()).and_modify(|count| *count += 1).or_default();
    BuildHasherDefault::<DefaultHasher>::new().hash_one((test_seed(), name, count))
}

/// Call it before the thread has used any randomness.
pub fn seed_this_thread(seed: u64) {
    SOURCE.set(SmallRng::seed_from_u64(seed));
}

/// # Safety
///
/// `buffer` must be valid for writes of `len` bytes.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, len: usize, _flags: c_uint) -> isize {
    let mut bytes = vec![0; len];
    SOURCE.with_borrow_mut(|source| source.fill_bytes(&mut bytes));
    if len > 0 {
        // SAFETY: the caller vouches for `buffer`, and `bytes` is a new allocation of that length.
        unsafe { buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), len) };
    }
    len.cast_signed()
}
