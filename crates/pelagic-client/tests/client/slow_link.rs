//! Slow links and overloaded servers (Q7).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use super::*;

const HEIGHT_COUNT: u64 = 2000;

static CERTIFICATES: LazyLock<Vec<FinalCertificate>> = LazyLock::new(|| CHAIN.sign_range(1..=HEIGHT_COUNT));

/// Runs `read_chain` with three endpoints behind one link of 1 Mbit/s.
async fn assert_about_one_copy(read_chain: impl AsyncFnOnce(Client, &Origin)) {
    let (origin, link) = (Origin::start(&CHAIN.anchor), SlowLink::new(1_000_000));
    origin.publish_certificates(&CERTIFICATES);
    let urls = [(); 3].map(|()| link.start_proxy(&origin.url));
    read_chain(create_client(&urls.each_ref().map(String::as_str)), &origin).await;
    let copy_count =
        link.get_byte_count() as f64 / (CERTIFICATES.len() * CERTIFICATES[0].encode().len()) as f64;
    println!("downloaded {copy_count:.2} copies");
    assert!(copy_count < 1.6, "downloaded {copy_count:.2} copies");
}

#[tokio::test]
async fn range_downloads_about_one_copy() {
    assert_about_one_copy(async |client, _| {
        assert!(client.get_range(1, usize::MAX).await.unwrap() == *CERTIFICATES);
    })
    .await;
}

#[tokio::test]
async fn watcher_downloads_about_one_copy_and_then_follows_the_chain() {
    assert_about_one_copy(async |client, origin| {
        let mut watcher = client.watch(Some(1));
        for expected in &*CERTIFICATES {
            assert_eq!(watcher.next_certificate().await.unwrap(), *expected);
        }
        origin.publish_certificates(&[CHAIN.sign_height(HEIGHT_COUNT + 1)]);
        assert_next_heights(&mut watcher, [HEIGHT_COUNT + 1]).await;
    })
    .await;
}

#[tokio::test]
async fn page_and_document_outlast_the_timeout_while_they_progress() {
    let (origin, request_timeout) = (start_origin(250), Duration::from_secs(1));
    let documents = MockServer::start(|_| MockResponse::from_body(" ".repeat(80_000) + "7"));
    let [origin_url, documents_url] =
        [&origin.url, &documents.url].map(|url| SlowLink::new(300_000).start_proxy(url));
    let client =
        create_client_with(&[&origin_url], ClientOptions { request_timeout, ..build_options() }).unwrap();
    let endpoint: Endpoint = documents_url.parse().unwrap();
    let (range, document) = tokio::join!(client.get_range(1, 250), endpoint.fetch_json("/", request_timeout));
    assert_eq!((range.unwrap().len(), document), (250, Ok(json!(7))));

    let trickling: Endpoint = SlowLink::new(20_000).start_proxy(&documents.url).parse().unwrap();
    let expected = EndpointError::Timeout { timeout: request_timeout };
    assert_eq!(trickling.fetch_json("/", request_timeout).await, Err(expected));
}

#[tokio::test]
async fn slow_page_loses_to_an_endpoint_that_has_recovered() {
    let (origin, link, has_failed) = (start_origin(250), SlowLink::new(50_000), AtomicBool::new(false));
    let page = sign_heights(&Vec::from_iter(1..=250));
    let page_size = page.len() * page[0].encode().len();
    let recovering = MockServer::start(move |target| {
        match target.contains("from=") && has_failed.swap(true, Ordering::Relaxed) {
            true => encode_response(&page),
            false => MockResponse::from_status(503, b""),
        }
    });
    let options = ClientOptions { request_timeout: Duration::from_secs(2), ..build_options() };
    let client = create_client_with(&[&link.start_proxy(&origin.url), &recovering.url], options).unwrap();
    assert_eq!(client.get_range(1, 250).await.unwrap().len(), 250);
    assert!(link.get_byte_count() < page_size);
}

#[tokio::test]
async fn watcher_backs_off_from_a_full_server() {
    let request_times = Arc::new(std::sync::Mutex::new(Vec::new()));
    let recorded_times = Arc::clone(&request_times);
    let server = MockServer::start(move |_| {
        recorded_times.lock().unwrap().push(Instant::now());
        MockResponse::from_error(503, json!({"code": "too_many_connections"}))
    });
    let mut watcher = create_client(&[&server.url]).watch(Some(1));
    for _ in 0..3 {
        assert!(watcher.next_certificate().await.is_err());
    }
    let times = request_times.lock().unwrap();
    assert!(times[1] - times[0] >= Duration::from_secs(1) && times[2] - times[1] >= Duration::from_secs(2));
}
