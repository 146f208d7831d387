//! Prints what one core spends on a chunk in each code, as medians in microseconds.
//!
//! `cargo run --release -p keyfall-crypto --example shard_speed`

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use keyfall_crypto::{
    Decoder, Encoded, TenantKey, check_known_answers, check_shard, open, random_material,
    seal_shards,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{Owner, WriteId};
use keyfall_proto::view::{Code, ShardId};
use keyfall_types::{ChunkId, GroupId, KeyVersion, NodeId, Start, TenantId};

const RUNS: usize = 101;

fn median_us<T>(work: impl Fn() -> T) -> u128 {
    let mut times = [(); RUNS].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    times.sort();
    times[RUNS / 2].as_micros()
}

fn measure(code: Code, content: &[u8]) -> [u128; 5] {
    let tenant_key = TenantKey::new(TenantId(1), KeyVersion(1), &random_material());
    let key = tenant_key.mint(&[ChunkId::random()], NodeId(1)).remove(0);
    let object = ObjectName { tenant: TenantId(1), bucket: "b".into(), key: "k".into() };
    let owner = Owner { object, write: WriteId { node: NodeId(1), start: Start(1), sequence: 1 } };
    let write = || seal_shards(&key, GroupId(1), owner.clone(), &Encoded::new(code, content));
    let records = write();
    let chunk = records[0].header.chunk;
    let opened = |id: ShardId| (id, open(&key.key, &records[id.number()]).expect("it opens"));
    let bodies: Vec<(ShardId, Bytes)> = code.shards().map(opened).collect();
    let gather = |lost: usize| {
        let mut decoder = Decoder::new(chunk, code);
        for (id, body) in bodies.iter().cycle().skip(lost).take(code.needed()) {
            decoder.add(*id, body.clone()).expect("it is sound");
        }
        decoder
    };
    let (first, body) = &bodies[0];
    assert!(gather(1).decode().is_ok_and(|decoded| decoded == content));
    [
        median_us(write),
        median_us(|| check_shard(&chunk, *first, body)),
        median_us(|| gather(0).decode()),
        median_us(|| gather(1).decode()),
        median_us(|| gather(1).rebuild(*first)),
    ]
}

fn main() {
    let start = Instant::now();
    check_known_answers().expect("this machine computes the known answers");
    println!("known answers and tables: {:.0?}", start.elapsed());
    println!("code             KiB    write    check     read  1 lost   rebuild");
    for kib in [64, 256, 1024] {
        let mut content = vec![0; kib << 10];
        rand::fill(&mut content[..]);
        for code in [Code::Copies, Code::ThreePlusThree, Code::FourPlusTwo] {
            let times = measure(code, &content).map(|us| format!("{us:9}")).concat();
            println!("{:14}{kib:6}{times}", format!("{code:?}"));
        }
    }
}
