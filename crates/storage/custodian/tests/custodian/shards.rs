//! A sweep checks each shard by itself, with no other at hand.

use keyfall_crypto::{Encoded, TAG_BYTES, open, seal_in_place, seal_shards};
use keyfall_disk::MemoryDisk;
use keyfall_key_client::FakeKeyService;
use keyfall_proto::chunk::Record;
use keyfall_proto::keys::Purpose;
use keyfall_proto::view::{ClusterView, Code, Group, GroupMember, Seats};
use keyfall_types::{KeyVersion, NodeId};

use crate::fixture::*;

/// Changes a body, and is given that of the next seat.
type Change = fn(&mut Vec<u8>, &[u8]);

fn seated(code: Code, seat: usize, mut view: ClusterView) -> ClusterView {
    let node = |at| if at == seat { ME } else { NodeId(20 + at as u32) };
    let members = [0, 1, 2, 3, 4, 5].map(|at| GroupMember { node: node(at), filled: true });
    view.groups[&GROUP] = Group::new(Seats::new(code, &members).unwrap());
    view
}

/// Returns the record of a seat, in which `change` has replaced the body, and the true body.
fn shard(
    (code, seat): (Code, usize),
    chunk: &Chunk,
    version: u32,
    change: Change,
) -> (Record, Vec<u8>) {
    let tenant_key = FakeKeyService::tenant_key(TENANT, KeyVersion(version));
    let key = tenant_key.mint(&[chunk.id], KEY_NODES[0]).remove(0);
    let records = seal_shards(&key, GROUP, chunk.owner(), &Encoded::new(code, &chunk.plaintext));
    let [own, next] =
        [seat, (seat + 1) % 6].map(|at| open(&key.key, &records[at]).unwrap().to_vec());
    let (header, mut body) = (records[seat].header.clone(), own.clone());
    change(&mut body, &next);
    body.extend([0; TAG_BYTES]);
    seal_in_place(&key.key, &header, &mut body);
    (Record { header, ciphertext: body.into() }, own)
}

/// The first forgery is as in SeaweedFS 7832, which missed a zeroed shard.
#[tokio::test(start_paused = true)]
async fn rule_2_a_sweep_rewrites_sound_shards_and_launders_no_forged_shard_list_or_number() {
    let forgeries: [Change; 3] = [
        |body, _| body[..64].fill(0),
        |body, _| *body.last_mut().unwrap() ^= 1,
        |body, of_next_seat| *body = of_next_seat.into(),
    ];
    let codes = [Code::ThreePlusThree, Code::FourPlusTwo];
    for place @ (code, seat) in codes.into_iter().flat_map(|code| [0, 2, 5].map(|it| (code, it))) {
        let node = Node::start(MemoryDisk::new(DISK_BYTES), seated(code, seat, view(1))).await;
        let chunks = Vec::from_iter(
            (0..).zip([5000, 5000, 5000, 1, 1 << 20]).map(|(at, len)| Chunk::new(at, len)),
        );
        for (at, chunk) in chunks.iter().enumerate() {
            let change = forgeries.get(at).copied().unwrap_or(|_, _| ());
            node.put(shard(place, chunk, 1, change).0).await.unwrap();
        }
        node.set_view(seated(code, seat, steered(2, true, None))).await;
        let (record, body) = shard(place, &chunks[4], 1, |_, _| ());
        assert!(node.opener.read(TENANT, &record.header.chunk).await.unwrap() == body);
        assert_eq!(node.unwraps(Purpose::Read), 1, "a shard's read is audited");

        node.set_view(seated(code, seat, view(2))).await;
        until(|| node.store.damaged().len() == forgeries.len()).await;
        assert!(!node.is_clean(TENANT, 2));
        for chunk in &chunks[..forgeries.len()] {
            node.peers.copies.lock().insert(chunk.id, shard(place, chunk, 2, |_, _| ()).0);
        }
        node.swept(2).await;
        for (record, body) in chunks.iter().map(|chunk| shard(place, chunk, 2, |_, _| ())) {
            assert_eq!(node.store.confirm(&[record.header.chunk], false), [true]);
            assert!(node.opener.read(TENANT, &record.header.chunk).await.unwrap() == body);
        }
    }
}
