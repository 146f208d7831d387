//! A bucket's settings that are too large for its home row, which many requests read.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::client_changes::Changes;
use crate::rows::{load, row_key, store};
use crate::{BucketName, CorsRule, Lifecycle, Refusal, Rows, RowsMut, Table, buckets};

/// The default stands for none, and takes no row.
pub(crate) trait Setting: Default + PartialEq + Serialize + DeserializeOwned {
    const BYTE: u8;
}

impl Setting for Lifecycle {
    const BYTE: u8 = 0;
}

impl Setting for Vec<CorsRule> {
    const BYTE: u8 = 1;
}

impl Setting for Changes {
    const BYTE: u8 = 2;
}

pub(crate) fn get<T: Setting>(rows: &dyn Rows, bucket: &BucketName) -> Result<T, Refusal> {
    buckets::home(rows, bucket)?;
    Ok(load(rows, Table::Settings, &row_key(&bucket.home(), &[T::BYTE])).unwrap_or_default())
}

pub(crate) fn set<T: Setting>(rows: &mut dyn RowsMut, bucket: &BucketName, value: &T) {
    let key = row_key(&bucket.home(), &[T::BYTE]);
    if *value != T::default() {
        store(rows, Table::Settings, key, value);
    } else if rows.get(Table::Settings, &key).is_some() {
        rows.delete(Table::Settings, &key);
    }
}

pub(crate) fn clear(rows: &mut dyn RowsMut, bucket: &BucketName) {
    set(rows, bucket, &Lifecycle::default());
    set(rows, bucket, &Vec::<CorsRule>::new());
    set(rows, bucket, &Changes::new());
}
