//! Whether overwriting a small file leaves none of its old bytes in the file system.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{AtFlags, IFlags, Mode, OFlags, StatxFlags, major, minor};

// The magic numbers of `statfs`.
const EXT4: u32 = 0xef53;
const XFS: u32 = 0x5846_5342;
const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;

/// `FS_INLINE_DATA_FL`: the bytes lie in the inode, which goes through the journal.
const INLINE_DATA: IFlags = IFlags::from_bits_retain(0x1000_0000);
const MAX_SAMPLES: usize = 16;

/// For a file, or for the files in a folder. True only where that is known to be so.
pub fn overwrites_in_place(path: &Path) -> io::Result<bool> {
    Ok(match rustix::fs::statfs(path)?.f_type as u32 {
        XFS | TMPFS | RAMFS => true,
        EXT4 => {
            let samples = samples(path)?;
            let has_journalled_data = match ext4_options(path) {
                Some(options) => options.lines().any(|option| option == "data=journal"),
                None => !samples.iter().any(takes_direct_io),
            };
            !has_journalled_data && !samples.iter().any(is_journalled)
        }
        _ => false,
    })
}

/// Small files that show how ext4 stores one at `path`. A folder that takes none shows its own.
fn samples(path: &Path) -> io::Result<Vec<File>> {
    if !path.is_dir() {
        return Ok(Vec::from_iter(File::open(path).ok()));
    }
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    if let Ok(mut probe) = rustix::fs::open(path, flags, Mode::RUSR).map(File::from)
        && probe.write_all(&[0]).is_ok()
    {
        return Ok(vec![probe]);
    }
    let files = fs::read_dir(path)?.flatten();
    let files = files.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
    Ok(files.flat_map(|entry| File::open(entry.path())).take(MAX_SAMPLES).collect())
}

/// The table of mounts would not do, since it leaves out what `tune2fs` has made the default.
fn ext4_options(path: &Path) -> Option<String> {
    let device = fs::metadata(path).ok()?.dev();
    let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    fs::read_to_string(Path::new("/proc/fs/ext4").join(link.file_name()?).join("options")).ok()
}

/// For a sandbox that hides the options. From Linux 6.1, ext4 says this only of a file whose bytes
/// skip the journal.
fn takes_direct_io(file: &File) -> bool {
    let stat = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    stat.is_ok_and(|stat| stat.stx_dio_offset_align > 0)
}

fn is_journalled(file: &File) -> bool {
    let flags = rustix::fs::ioctl_getflags(file).ok();
    flags.is_none_or(|flags| flags.intersects(IFlags::JOURNALING | INLINE_DATA))
}
