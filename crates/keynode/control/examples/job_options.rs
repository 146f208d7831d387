//! Compares a job with and without relief, in a model. It takes a few minutes.
//!
//! `cargo run --release -p keyfall-control --example job_options`

#[path = "../tests/state/job_model.rs"]
mod job_model;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/state/world.rs"]
mod world;

use job_model::{Case, LONG, Outcome, SHORT, run};

fn main() {
    let tenth = |case: Case| Case {
        tenant_bytes: case.tenant_bytes / 10.0,
        other_bytes: case.tenant_bytes * 0.9,
        ..case
    };
    for (length, case) in [("12 GB", SHORT), ("800 GB", LONG)] {
        for (name, case) in [
            ("calm", case),
            ("spells of 30 s", Case { spell_s: 30.0, ..case }),
            ("spells of 10 minutes", Case { spell_s: 600.0, ..case }),
            ("30 nodes", Case { nodes: 30, ..case }),
            ("a tenth is the tenant's", tenth(case)),
        ] {
            let options = [
                Case { relieves: false, ..case },
                Case { copies_from_quick_members: false, ..case },
                case,
            ];
            let cells = std::thread::scope(|scope| {
                options.map(|case| scope.spawn(move || summary(case))).map(|it| it.join().unwrap())
            });
            println!("| {length}, {name} | {} |", cells.join(" | "));
        }
    }
}

/// Minutes for 800 GB (median and worst), and deputies.
fn summary(case: Case) -> String {
    let outcomes = Vec::from_iter((0..5).map(|seed| run(case, seed)));
    let sorted = |figure: fn(&Outcome) -> f64| {
        let mut figures = Vec::from_iter(outcomes.iter().map(figure));
        figures.sort_by(f64::total_cmp);
        figures
    };
    let minutes = |rank: usize| sorted(|it| it.seconds)[rank] * 800e9 / case.tenant_bytes / 60.0;
    let deputies = sorted(|it| it.deputies as f64)[2];
    format!("{:.0} ({:.0}); {deputies}", minutes(2), minutes(4))
}
