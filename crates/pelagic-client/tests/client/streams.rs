//! WebSockets, endpoints on standby (Q8), and the newest-only watcher.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Instant;

use tokio::time::sleep;

use super::*;

/// Longer than the race of a new subscription.
const RACE_DURATION: Duration = Duration::from_millis(1000);

/// Two servers behind links that count their bytes.
struct Servers {
    origins: Vec<Origin>,
    links: [Arc<SlowLink>; 2],
    watcher: Watcher,
}

impl Servers {
    /// Returns once the first server has won the race, at height 3.
    async fn start(options: ClientOptions, create_watcher: fn(Client) -> Watcher) -> Self {
        let (origins, links) =
            (vec![start_origin(1), start_origin(1)], [(); 2].map(|()| SlowLink::new(u32::MAX)));
        let urls = [0, 1].map(|index| links[index].start_proxy(&origins[index].url));
        let mut watcher = create_watcher(create_client_with(&[&urls[0], &urls[1]], options).unwrap());
        assert_next_heights(&mut watcher, [1]).await;
        let mut servers = Self { origins, links, watcher };
        servers.deliver_height(&[0], 2).await;
        while fetch_metric(&servers.origins[1].url, "pelagic_http_subscribers") == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(RACE_DURATION).await;
        servers.deliver_height(&[0], 3).await;
        sleep(Duration::from_millis(100)).await;
        servers.origins[1].publish_certificates(&CHAIN.sign_range(2..=3));
        servers
    }

    async fn deliver_height(&mut self, indices: &[usize], height: u64) {
        indices
            .iter()
            .for_each(|&index| self.origins[index].publish_certificates(&[CHAIN.sign_height(height)]));
        expect_completion(assert_next_heights(&mut self.watcher, [height])).await;
    }

    /// Returns how many times the size of 50 certificates their delivery by both servers downloads.
    async fn count_copies(&mut self) -> f64 {
        let count_bytes =
            |links: &[Arc<SlowLink>]| links.iter().map(|link| link.get_byte_count()).sum::<usize>();
        let initial_count = count_bytes(&self.links);
        for height in 4..54 {
            self.deliver_height(&[0], height).await;
            self.origins[1].publish_certificates(&[CHAIN.sign_height(height)]);
        }
        sleep(Duration::from_millis(100)).await;
        (count_bytes(&self.links) - initial_count) as f64 / (50 * CHAIN.sign_height(1).encode().len()) as f64
    }
}

fn watch_all(client: Client) -> Watcher {
    client.watch(Some(1))
}

fn watch_newest(client: Client) -> Watcher {
    client.watch_latest(Duration::ZERO).unwrap()
}

#[tokio::test]
async fn downloads_each_height_once_and_in_binary() {
    for create_watcher in [watch_all, watch_newest] {
        let copy_count = Servers::start(build_options(), create_watcher).await.count_copies().await;
        assert!(copy_count < 1.2, "downloaded {copy_count:.2} copies");
    }
}

#[tokio::test]
async fn racing_watcher_downloads_from_every_endpoint() {
    let options = ClientOptions { races_endpoints: true, ..build_options() };
    let copy_count = Servers::start(options, watch_all).await.count_copies().await;
    assert!(copy_count > 1.8, "downloaded {copy_count:.2} copies");
}

/// The stall timeout is beyond the test's, so only a check can find the other server.
#[tokio::test]
async fn leaves_a_leader_that_sends_only_heartbeats_and_returns_to_it() {
    for create_watcher in [watch_all, watch_newest] {
        let mut servers = Servers::start(build_options(), create_watcher).await;
        servers.deliver_height(&[1], 4).await;
        servers.origins[0].publish_certificates(&[CHAIN.sign_height(4)]);
        servers.deliver_height(&[0], 5).await;
    }
}

#[tokio::test]
async fn leaves_a_leader_that_stops() {
    let mut servers = Servers::start(build_options(), watch_all).await;
    servers.origins.remove(0);
    servers.deliver_height(&[0], 4).await;
}

#[tokio::test]
async fn leaves_a_leader_that_never_pauses_but_falls_behind() {
    let Servers { origins, mut watcher, .. } = Servers::start(build_options(), watch_all).await;
    origins[1].publish_certificates(&CHAIN.sign_range(4..=200));
    let drip_heights = async {
        for height in 4..100 {
            sleep(Duration::from_millis(200)).await;
            origins[0].publish_certificates(&[CHAIN.sign_height(height)]);
        }
    };
    tokio::select! {
        () = drip_heights => panic!("the watcher has stayed with the leader"),
        () = assert_next_heights(&mut watcher, 4..=200) => {}
    }
}

#[tokio::test]
async fn leaves_a_leader_that_forges() {
    for create_watcher in [watch_all, watch_newest] {
        let mut servers = Servers::start(build_options(), create_watcher).await;
        servers.origins[0].publish_certificates(&[TestChain::new(2, 400).sign_height(4)]);
        servers.deliver_height(&[1], 4).await;
    }
}

#[tokio::test]
async fn uses_server_sent_events_if_a_proxy_refuses_the_upgrade() {
    for status in [403, 404, 502] {
        let request_count = AtomicUsize::new(0);
        let proxy = MockServer::start(move |_| match request_count.fetch_add(1, Ordering::Relaxed) % 2 {
            0 => MockResponse::from_status(status, b"upgrades are forbidden"),
            _ => MockResponse::from_events(&sign_heights(&[1, 2])),
        });
        assert_next_heights(&mut create_client(&[&proxy.url]).watch(Some(1)), 1..=2).await;
    }
}

#[tokio::test]
async fn newest_only_watcher_skips_heights_at_its_interval() {
    let (origin, link, min_interval) = (start_origin(1), SlowLink::new(u32::MAX), Duration::from_millis(300));
    let mut watcher = create_client(&[&link.start_proxy(&origin.url)]).watch_latest(min_interval).unwrap();
    let publish_heights = async {
        for height in 2.. {
            sleep(Duration::from_millis(10)).await;
            origin.publish_certificates(&[CHAIN.sign_height(height)]);
        }
    };
    let read_heights = async {
        let (mut heights, start) = (Vec::new(), Instant::now());
        for _ in 0..6 {
            heights.push(watcher.next_certificate().await.unwrap().body.height);
        }
        assert!(heights.is_sorted_by(|lower, higher| lower < higher), "{heights:?}");
        assert!(start.elapsed() >= min_interval * 5 * 9 / 10);
        let max_count = start.elapsed().div_duration_f64(min_interval) as usize + 1;
        // The first result comes as JSON.
        assert!(link.get_byte_count() < 2500 + max_count * 350, "{} bytes", link.get_byte_count());
    };
    tokio::select! {
        () = publish_heights => {}
        () = expect_completion(read_heights) => {}
    }
}

#[tokio::test]
async fn busy_caller_of_a_newest_only_watcher_gets_the_newest_height() {
    let origin = start_origin(1);
    let client = create_client(&[&origin.url]);
    let mut watcher = watch_newest(client.clone());
    for height in 1..=30 {
        origin.publish_certificates(&[CHAIN.sign_height(height)]);
        if height <= 2 {
            assert_next_heights(&mut watcher, [height]).await;
        }
        sleep(Duration::from_millis(5)).await;
    }
    sleep(RACE_DURATION).await;
    assert_next_heights(&mut watcher, [30]).await;
    assert_eq!(client.get_high_water_mark(), Some(30));
}

/// The other server sends its certificate only after a check, or after the leader's failure.
#[tokio::test]
async fn busy_caller_gets_the_newest_height_if_the_leader_fails_or_falls_behind() {
    for chain in [&TestChain::new(2, 400), &*CHAIN] {
        let Servers { origins, links, mut watcher } = Servers::start(build_options(), watch_newest).await;
        let initial_count = links[1].get_byte_count();
        origins[1].publish_certificates(&CHAIN.sign_range(4..=50));
        origins[0].publish_certificates(&[chain.sign_height(4)]);
        expect_completion(async {
            while links[1].get_byte_count() < initial_count + CHAIN.sign_height(50).encode().len() {
                sleep(Duration::from_millis(10)).await;
            }
            while watcher.next_certificate().await.unwrap().body.height < 50 {}
        })
        .await;
    }
}

#[tokio::test]
async fn newest_only_watcher_never_goes_backward_on_a_server_that_ignores_its_query() {
    let server = MockServer::start(|target| match target.contains("stream") {
        true => MockResponse::from_events(&sign_heights(&[3, 5, 9, 7, 6])),
        false => encode_response(&sign_heights(&[5])),
    });
    let mut watcher = watch_newest(create_client(&[&server.url]));
    assert_next_heights(&mut watcher, [5, 9]).await;
    assert!(tokio::time::timeout(Duration::from_millis(200), watcher.next_certificate()).await.is_err());
}

#[test]
fn refuses_an_interval_beyond_the_limit() {
    let client = create_client(&["http://127.0.0.1:1"]);
    assert!(client.watch_latest(MAX_MIN_INTERVAL).is_ok());
    let result = client.watch_latest(MAX_MIN_INTERVAL + Duration::from_millis(1));
    assert!(matches!(result, Err(ClientError::IntervalTooLong { .. })));
}

/// The client answers each ping, so what it sends after the flood is what it has buffered.
#[cfg(feature = "https")]
#[tokio::test(flavor = "multi_thread")]
async fn buffers_few_pongs_for_a_server_that_does_not_read() {
    use std::io::{Read, Write};

    const FLOOD_SIZE: usize = 48 << 20;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = create_client(&[&format!("http://{}", listener.local_addr().unwrap())]);
    let watcher = tokio::spawn(async move { client.watch(Some(1)).next_certificate().await });
    let mut socket =
        listener.incoming().find_map(|stream| tungstenite::accept(stream.unwrap()).ok()).unwrap();
    let stream = socket.get_mut();
    let pings = [&[0x89, 125][..], &[0; 125]].concat().repeat(1 << 10);
    (0..FLOOD_SIZE / pings.len()).for_each(|_| stream.write_all(&pings).unwrap());
    stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    let mut pongs = Vec::new();
    stream.read_to_end(&mut pongs).expect_err("the connection stays open");
    assert!((1..FLOOD_SIZE / 2).contains(&pongs.len()), "{} bytes of pongs", pongs.len());
    watcher.abort();
}
