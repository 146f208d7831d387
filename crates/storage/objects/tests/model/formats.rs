//! Released logs and rows must stay readable. `format-1.txt` holds commands as a log has them,
//! then the rows that they lead to. Never edit it: add a file for a new format.

use keyfall_objects::*;
use keyfall_proto::catalog::Span;
use keyfall_types::Timestamp;

const FORMAT_1: &str = include_str!("format-1.txt");
const CLOCK: Clock = Clock {
    now: Timestamp(1_800_000_000_000),
    retention_now: Timestamp(1_800_000_000_000),
    steady: None,
};

fn dump(rows: &MemoryRows) -> Vec<String> {
    let lines = |table: Table| {
        let line = move |(key, value)| {
            format!("{} {} {}", table as u8, hex::encode(key), hex::encode(value))
        };
        rows.scan(table, &[], None).map(line)
    };
    Table::ALL.into_iter().flat_map(lines).collect()
}

#[test]
fn the_commands_of_format_1_still_lead_to_its_rows() {
    let (commands, expected) = FORMAT_1.split_once("\n\n").unwrap();
    let mut rows = MemoryRows::default();
    for line in commands.lines() {
        let command = postcard::from_bytes(&hex::decode(line).unwrap()).unwrap();
        apply(&mut rows, &Span::everything(), CLOCK, Default::default(), command).unwrap();
    }
    assert_eq!(dump(&rows), expected.lines().collect::<Vec<_>>());
    assert!(
        Table::ALL[..Table::Tops as usize]
            .iter()
            .all(|table| rows.scan(*table, &[], None).next().is_some())
    );
}
