//! Hundreds of clients at one gateway, which wait for their answers.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_bulk_load_whose_writes_are_slow_by_themselves_nearly_gets_what_its_clients_can_send() {
    let delays: [fn(u64) -> Duration; 2] = [|_| ms(35), |_| ms(70)];
    for delay in delays {
        let most = 100_000 / (delay(0).as_millis() as u64 + 1);
        let rate = Site::new(1, delay).rate_of_clients(100, 32).await;
        assert!(rate > most * 8 / 10, "{rate} of {most} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_cluster_is_not_taken_for_a_slow_one() {
    let site = Site { spells: [5; 5], ..Site::new(1, |_| ms(0)) };
    let most_at_work = async {
        let mut most = 0;
        while site.began.elapsed() < ms(60_000) {
            sleep(TICK).await;
            most = most.max(site.gates[0].loads.lock().all.in_cluster);
        }
        most
    };
    let (_, most) = tokio::join!(site.rate_of_clients(300, 60), most_at_work);
    // The plain limit is 24, and 15 ms of the rate.
    assert!(most <= 39 * 3 / 2, "{most}");
}

/// They connect to one gateway within `span_ms`, wait for their answers, and try again after a refusal.
async fn refusals_of_clients(clients: u64, span_ms: u64) -> u64 {
    let (site, refused) = (Site::new(1, |_| ms(2)), std::cell::Cell::new(0));
    let client = async |nth: u64| {
        sleep(ms(1000 + nth * span_ms / clients)).await;
        while site.began.elapsed() < ms(5000) {
            let Ok(_pass) = site.gates[0].admit(GREEDY).await else {
                refused.set(refused.get() + 1);
                sleep(ms(50)).await;
                continue;
            };
            let _core = site.cores.acquire().await;
            sleep(ms(5)).await;
        }
    };
    tokio::join!(join_all((0..clients).map(client)), site.steady(QUIET, 20, 5));
    refused.get()
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_clients_that_connect_at_once_are_queued() {
    for (clients, span_ms) in [(960, 0), (960, 140), (600, 280), (300, 420)] {
        assert_eq!(refusals_of_clients(clients, span_ms).await, 0, "{clients} in {span_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: connecting-clients-pass-for-a-flood"]
async fn hundreds_of_clients_that_take_half_a_second_to_connect_are_queued() {
    assert_eq!(
        refusals_of_clients(960, 500).await,
        0,
        "open bug: connecting-clients-pass-for-a-flood"
    );
}
