//! A real disk asks the kernel for every sync that one in memory stands for.
//!
//! No test can cut a real disk's power, so this program defines the C library's two calls itself.

use std::cell::RefCell;
use std::ffi::c_int;
use std::fs;
use std::path::{Path, PathBuf};

use keyfall_disk::{Disk, RealDisk};

thread_local! {
    static SYNCED: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) };
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    SYNCED.with_borrow_mut(|synced| synced.extend(fs::read_link(format!("/proc/self/fd/{file}"))));
    0
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    fsync(file)
}

/// What was synced since the last call, in order.
fn synced_below(top: &Path) -> Vec<String> {
    let name = |path: PathBuf| path.strip_prefix(top).unwrap().display().to_string();
    SYNCED.take().into_iter().map(name).collect()
}

#[test]
fn a_disk_syncs_new_folders_and_files() {
    let dir = tempfile::tempdir().unwrap();
    let top = dir.path().canonicalize().unwrap();
    let disk: &dyn Disk = &RealDisk::new(&top.join("a/b")).unwrap();
    assert_eq!(synced_below(&top), ["", "a"]);
    let folder = disk.folder("c").unwrap();
    assert_eq!(synced_below(&top), ["a/b"]);
    folder.replace_file("file", b"bytes").unwrap();
    assert_eq!(synced_below(&top), ["a/b/c/file.draft", "a/b/c"]);
    folder.set_aside("file").unwrap();
    assert!(synced_below(&top).ends_with(&["a/b/c/set-aside".into(), "a/b/c".into()]));
}

#[test]
fn a_small_file_is_synced_before_its_name_and_so_is_its_removal() {
    let dir = tempfile::tempdir().unwrap();
    let top = dir.path().canonicalize().unwrap();
    keyfall_disk::replace(&top.join("file"), b"bytes").unwrap();
    assert_eq!(synced_below(&top), ["file.draft", ""]);
    keyfall_disk::remove(&top.join("file")).unwrap();
    assert_eq!(synced_below(&top), [""]);
}
