//! Ending a batch by its bytes, since a count says nothing of whether it fits a frame or a command.

use postcard::ser_flavors::Size;
use serde::Serialize;

use crate::FormatVersion;

pub fn encoded_bytes(value: &impl Serialize) -> usize {
    let size = || postcard::serialize_with_flavor(value, Size::default());
    FormatVersion::NEWEST.coding(size).expect("the newest version has every field")
}

/// Ends with the item that brings the sum to `bytes`, and takes no further one from `items`.
pub fn until_bytes<T: Serialize>(
    mut items: impl Iterator<Item = T>,
    bytes: usize,
) -> impl Iterator<Item = T> {
    let mut sum = 0;
    std::iter::from_fn(move || {
        (sum < bytes).then(|| items.next())?.inspect(|item| sum += encoded_bytes(item))
    })
}
