//! Folders behave alike on a real disk and in memory, and outlast power cuts as promised.

use std::sync::Arc;

use keyfall_disk::{Disk, MemoryDisk, RealDisk, SET_ASIDE, Space};

fn on_both_disks(check: fn(&dyn Disk)) {
    let dir = tempfile::tempdir().unwrap();
    check(&RealDisk::new(dir.path()).unwrap());
    check(&MemoryDisk::new(1 << 20));
}

#[test]
fn folders_are_listed_apart_from_files_and_removed_whole() {
    on_both_disks(|disk| {
        disk.replace_file("file", b"top").unwrap();
        disk.folder("a").unwrap().folder("b").unwrap().replace_file("file", b"deep").unwrap();
        assert_eq!(disk.list().unwrap(), ["file"]);
        assert_eq!(disk.folders().unwrap(), ["a"]);
        assert_eq!(disk.read_file("a/b/file").unwrap().unwrap(), b"deep");
        assert!(disk.remove("a").is_err());
        disk.remove_folder("a").unwrap();
        disk.remove_folder("a").unwrap();
        assert!(disk.list_folders().unwrap().is_empty());
        assert!(disk.folder("a").unwrap().folders().unwrap().is_empty());
    });
}

#[test]
fn nothing_that_is_set_aside_replaces_anything() {
    on_both_disks(|disk| {
        assert!(disk.list_aside().unwrap().is_empty());
        for bytes in [b"1", b"2"] {
            disk.replace_file("file", bytes).unwrap();
            disk.set_aside("file").unwrap();
        }
        disk.folder("log").unwrap().replace_file("file", b"3").unwrap();
        disk.set_aside("log").unwrap();
        assert!(disk.list().unwrap().is_empty() && disk.folders().unwrap().is_empty());
        assert_eq!(disk.list_aside().unwrap(), ["file.1", "file.2", "log.3"]);
        let aside = disk.folder(SET_ASIDE).unwrap();
        let kept = ["file.1", "file.2", "log.3/file"].map(|name| aside.read_file(name).unwrap());
        assert_eq!(kept.map(Option::unwrap), [b"1", b"2", b"3"]);
    });
}

#[test]
fn a_power_cut_leaves_a_folder_whole_in_one_place_or_gone() {
    for seed in 0..400 {
        let memory = MemoryDisk::new(1 << 20);
        let disk: Arc<dyn Disk> = Arc::new(memory.clone());
        for name in ["kept", "removed"] {
            let folder = disk.folder(name).unwrap();
            ["a", "b"].iter().for_each(|file| folder.replace_file(file, b"bytes").unwrap());
        }
        memory.stop_after(seed % 14);
        let (is_aside, is_removed) =
            (disk.set_aside("kept").is_ok(), disk.remove_folder("removed"));
        let files = memory.power_loss(seed).files();
        let count = |folder: &str| files.keys().filter(|path| path.starts_with(folder)).count();
        let kept = [count("kept/"), count("set-aside/kept.1/")];
        assert!(kept == [0, 2] || (!is_aside && kept == [2, 0]), "{seed}: {kept:?}");
        assert!(count("removed") == 0 || is_removed.is_err());
        assert!(count("removed/") == 0 || (is_removed.is_err() && count("removed/") == 2));
    }
}

#[test]
fn failures_and_a_capacity_hold_for_one_folder_and_all_below() {
    let memory = MemoryDisk::new(1000);
    let disk: &dyn Disk = &memory;
    let (small, other) = (disk.folder("small").unwrap(), disk.folder("other").unwrap());
    let inner = small.folder("inner").unwrap();
    memory.at("small").set_capacity(10);
    assert!(inner.replace_file("file", &[1; 11]).is_err());
    other.replace_file("file", &[1; 995]).unwrap();
    assert_eq!(inner.space().unwrap(), Space { total_bytes: 10, free_bytes: 5 });

    inner.replace_file("file", b"1").unwrap();
    memory.at("small").fail_next_reads(1);
    let reads = [&other, &inner, &inner].map(|folder| folder.read_file("file").is_ok());
    assert_eq!(reads, [true, false, true]);
}
