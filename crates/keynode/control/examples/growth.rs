//! Prints how clusters are placed after several histories, as in `journal/few-triples.md`.
//!
//! `cargo run --release -p keyfall-control --example growth`

#[path = "../tests/state/growth_model.rs"]
mod growth_model;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/state/world.rs"]
mod world;

use std::time::Instant;

use growth_model::{Figures, figures, resize};
use world::World;

fn main() {
    let replacements = [149, 150].repeat(50);
    let histories: [(&str, u32, &[usize], usize); 11] = [
        ("150 founders", 150, &[], 0),
        ("5 to 100 at once", 5, &[100], 100),
        ("5 to 100 one by one", 5, &[100], 1),
        ("6 to 150 at once", 6, &[150], 150),
        ("6 to 150 by twelves", 6, &[150], 12),
        ("6 to 150 by threes", 6, &[150], 3),
        ("120 to 150 at once", 120, &[150], 30),
        ("150, and 50 replaced", 150, &replacements, 1),
        ("180 to 150 by threes", 180, &[150], 3),
        ("1,000 founders", 1000, &[], 0),
        ("500 to 1,000 at once", 500, &[1000], 500),
    ];
    println!("| History | Fullest | Triples | Odds | Rebuild | Moves | View | A plan |");
    for (name, founders, sizes, at_once) in histories {
        let mut world = World::new(founders);
        let moves: usize = sizes.iter().map(|nodes| resize(&mut world, *nodes, at_once)).sum();
        let Figures { fullest, triples, odds_of_loss, rebuild_parts } = figures(&world, founders);
        let ([median, worst], percent) = (rebuild_parts, odds_of_loss * 100.0);
        let view_kb = keyfall_types::to_marked(&world.state.view).len() / 1000;
        world.start(100_000);
        let began = Instant::now();
        keyfall_control::planner::plan(&world.state, &world, &Default::default());
        println!(
            "| {name} | {fullest:.2} | {triples} | {percent:.2}% | {median:.3}, {worst:.3} | {moves} \
             | {view_kb} KB | {:.0?} |",
            began.elapsed()
        );
    }
}
