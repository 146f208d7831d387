//! Properties of the bytes in a segment file.

use std::sync::LazyLock;

use keyfall_crypto::SealingKey;
use keyfall_disk::{Access, Disk, MemoryDisk};
use keyfall_proto::keys::KeyMaterial;
use keyfall_store::format::footer::{self, Footer, Listed};
use keyfall_store::format::record::{Head, head_len};
use keyfall_store::format::scan;
use keyfall_store::format::window::Window;
use keyfall_store::{Hiding, Place, SegmentId, SegmentKey, SegmentName};
use keyfall_types::{Fingerprint, KeyVersion, TenantId};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::fixture::record;

const SEGMENT: SegmentId = SegmentId(5);

static KEY: LazyLock<SealingKey> = LazyLock::new(|| SealingKey::new(&KeyMaterial::default()));

fn hiding(is_hidden: bool) -> Hiding<'static> {
    if is_hidden { Hiding::Under(&KEY) } else { Hiding::Clear }
}

/// Records, each after some junk, and then a footer.
fn file_of(parts: &[(Vec<u8>, String, usize)], hiding: Hiding) -> (Vec<u8>, Vec<Listed>) {
    let (mut bytes, mut listed) = (Vec::new(), Vec::new());
    for (number, (junk, key, len)) in parts.iter().enumerate() {
        bytes.extend(junk);
        let mut record = record(number as u32, 1, *len);
        record.header.owner.object.key = key.clone();
        record.header.chunk.digest = keyfall_crypto::digest(&[number as u8]);
        let place = Place { segment: SEGMENT, offset: bytes.len() as u32 };
        let head = Head::new(record.header, &record.ciphertext);
        bytes.resize(bytes.len() + head_len(&head.header), 0);
        head.write(place, hiding, &mut bytes[place.offset as usize..]);
        bytes.extend(&record.ciphertext);
        assert_eq!(
            Head::parse(&bytes[place.offset as usize..], place, hiding).as_ref(),
            Some(&head)
        );
        listed.push(Listed::new(&head.header, place, head.record_len()));
    }
    bytes.extend(footer::encode(SEGMENT, hiding, &listed));
    (bytes, listed)
}

/// Those that end by `from` or start at `to` or later, and as damaged one whose head is intact.
fn after_harm(
    listed: Vec<Listed>,
    parts: &[(Vec<u8>, String, usize)],
    from: usize,
    to: usize,
) -> Vec<Listed> {
    let fate = |(mut record, (_, _, len)): (Listed, &(_, _, usize))| {
        let is_hit = from < record.entry.end() && (record.entry.offset as usize) < to;
        record.entry = record.entry.with_damage(is_hit);
        (!is_hit || from >= record.entry.end() - len - 16).then_some(record)
    };
    listed.into_iter().zip(parts).filter_map(fate).collect()
}

/// What the footer lists, if it is sound, and what a scan finds.
fn read(bytes: &[u8], segment: SegmentId, hiding: Hiding) -> (Option<Vec<Listed>>, Vec<Listed>) {
    let disk = MemoryDisk::new(1 << 30);
    disk.create("f", Access::Cached).unwrap().write_at(bytes, 0).unwrap();
    let file = disk.open("f", Access::Direct).unwrap();
    let mut file = Window::new(&*file, segment, hiding).unwrap();
    (Footer::at_end(&mut file, Footer::listing).unwrap(), scan::scan(&mut file, 0).unwrap())
}

fn parts() -> impl Strategy<Value = Vec<(Vec<u8>, String, usize)>> {
    let junk =
        prop_oneof![vec(any::<u8>(), 0..40), Just(b"\xFFKR1".repeat(50)), Just(vec![0; 999])];
    vec((junk, ".{0,60}", 0..900usize), 1..8)
}

/// A start reads only the entries, and repair drops a copy with a wrong digest as forged.
#[test]
fn no_flipped_bit_in_a_footer_gives_a_start_wrong_entries() {
    for hiding in [false, true].map(hiding) {
        let (sound, listed) = file_of(&vec![(Vec::new(), "name".into(), 9); 2], hiding);
        let entries: Vec<_> = listed.iter().map(|record| (record.group, record.entry)).collect();
        for at in sound.len() - footer::footer_len(listed.len())..sound.len() {
            let disk = MemoryDisk::new(1 << 20);
            disk.create("f", Access::Cached).unwrap().write_at(&sound, 0).unwrap();
            disk.flip_bit("f", at, 0);
            let file = disk.open("f", Access::Direct).unwrap();
            let mut file = Window::new(&*file, SEGMENT, hiding).unwrap();
            let found = Footer::at_end(&mut file, Footer::entries).unwrap();
            assert!(found.is_none_or(|it| it == entries), "{} from the end", sound.len() - at);
        }
    }
}

proptest! {
    #[test]
    fn without_the_key_records_are_counted_but_show_no_name_or_digest(mut parts in parts()) {
        parts.iter_mut().for_each(|(_, key, _)| key.push_str("a telling name"));
        for is_hidden in [false, true] {
            let (bytes, listed) = file_of(&parts, hiding(is_hidden));
            let shows = |needle: &[u8]| memchr::memmem::find(&bytes, needle).is_some();
            prop_assert_eq!(shows(b"a telling name"), !is_hidden);
            prop_assert!(listed.iter().all(|record| shows(&record.entry.digest.0) != is_hidden));
            let keyless = if is_hidden { Hiding::Unreadable } else { Hiding::Clear };
            let (footer, scanned) = read(&bytes, SEGMENT, keyless);
            prop_assert_eq!((footer.unwrap().len(), scanned.len()), (parts.len(), parts.len()));
        }
    }

    #[test]
    fn footer_and_scan_agree_and_mean_nothing_in_another_segment(is_hidden: bool, parts in parts()) {
        let (bytes, listed) = file_of(&parts, hiding(is_hidden));
        prop_assert_eq!(read(&bytes, SEGMENT, hiding(is_hidden)), (Some(listed.clone()), listed));
        prop_assert_eq!(read(&bytes, SegmentId(6), hiding(is_hidden)), (None, Vec::new()));
    }

    #[test]
    fn a_flipped_bit_costs_only_the_part_that_it_is_in(is_hidden: bool, parts in parts(), at: Index, bit in 0..8u32) {
        let (mut bytes, listed) = file_of(&parts, hiding(is_hidden));
        let at = at.index(bytes.len());
        bytes[at] ^= 1u8 << bit;
        let footer = (at < listed.last().unwrap().entry.end()).then(|| listed.clone());
        prop_assert_eq!(read(&bytes, SEGMENT, hiding(is_hidden)), (footer, after_harm(listed, &parts, at, at + 1)));
    }

    #[test]
    fn a_cut_file_keeps_its_whole_records(is_hidden: bool, parts in parts(), at: Index) {
        let (bytes, listed) = file_of(&parts, hiding(is_hidden));
        let at = at.index(bytes.len());
        let listed = after_harm(listed, &parts, at, usize::MAX);
        prop_assert_eq!(read(&bytes[..at], SEGMENT, hiding(is_hidden)), (None, listed));
    }

    #[test]
    fn a_file_name_parses_back_and_nothing_else_does(id: u64, tenant: u64, version: u32, key_bytes: Option<[u8; 16]>, hidden_by: Option<u32>, more in ".") {
        let key = SegmentKey { tenant: TenantId(tenant), version: KeyVersion(version) };
        let name = SegmentName { id: SegmentId(id), key, fingerprint: key_bytes.map(Fingerprint), hidden_by };
        prop_assert_eq!(SegmentName::parse(&name.file_name()), Some(name));
        prop_assert_eq!(SegmentName::parse(&format!("{more}{}", name.file_name())), None);
    }
}
