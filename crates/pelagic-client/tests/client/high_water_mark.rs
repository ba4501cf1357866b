//! A high-water mark that several processes share (Q2).

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use pelagic_certificate::encode_hex;

use super::*;

fn open_client(url: &str, path: &Path) -> Client {
    create_client_with(&[url], ClientOptions { high_water_mark_path: Some(path.into()), ..build_options() })
        .unwrap()
}

/// Stores `height` without an `fsync`, in the format of every release.
fn write_mark(path: &Path, height: u64) {
    let key = encode_hex(&CHAIN.anchor.get_group_public_key().to_bytes());
    let document = json!({"version": 1, "group_public_key": key, "chain_id": "test-chain", "height": height});
    fs::write(path, document.to_string()).unwrap();
}

#[tokio::test]
async fn stores_a_mark_that_it_has_only_read_before_it_returns_a_height() {
    let (origin, directory) = (start_origin(4), tempfile::tempdir().unwrap());
    let path = directory.path().join("mark");
    for height in [4, 2] {
        write_mark(&path, 4);
        let unsynced_file = File::open(&path).unwrap();
        open_client(&origin.url, &path).get_certificate(height).await.unwrap();
        assert_eq!(unsynced_file.metadata().unwrap().nlink(), 0, "a synced file replaces the unsynced one");
        assert_eq!(open_client(&origin.url, &path).get_high_water_mark(), Some(4));
    }
}

#[tokio::test]
async fn shares_the_mark_through_symbolic_links() {
    let (origin, directory) = (start_origin(4), tempfile::tempdir().unwrap());
    let [path, inner_link, outer_link] =
        ["state/mark", "inner", "outer"].map(|name| directory.path().join(name));
    symlink("state/mark", &inner_link).unwrap();
    symlink(&inner_link, &outer_link).unwrap();
    for height in [2, 4] {
        open_client(&origin.url, &outer_link).get_certificate(height).await.unwrap();
        assert_eq!(open_client(&origin.url, &path).get_high_water_mark(), Some(height));
    }
}

#[tokio::test]
async fn suspended_writers_neither_block_nor_lower_the_mark() {
    let (origin, directory) = (start_origin(4), tempfile::tempdir().unwrap());
    let path = directory.path().join("mark");
    let lock_files =
        ["mark.lock", "mark.slot-1.lock"].map(|name| File::create(directory.path().join(name)).unwrap());
    lock_files.iter().for_each(|file| file.lock().unwrap());
    assert_eq!(expect_completion(open_client(&origin.url, &path).get_latest()).await.unwrap().body.height, 4);
    write_mark(&path, 2);
    assert_eq!(open_client(&origin.url, &path).get_high_water_mark(), Some(4));
}

#[tokio::test]
async fn latest_returns_while_another_process_keeps_raising_the_mark() {
    let directory = tempfile::tempdir().unwrap();
    let (path, next_height) = (directory.path().join("mark"), AtomicU64::new(1));
    let shared_path = path.clone();
    let server = MockServer::start(move |_| {
        let height = next_height.fetch_add(1, Ordering::Relaxed);
        write_mark(&shared_path, height + 1);
        encode_response(&sign_heights(&[height]))
    });
    assert_eq!(expect_completion(open_client(&server.url, &path).get_latest()).await.unwrap().body.height, 1);
}

#[tokio::test]
async fn latest_is_not_below_the_result_of_a_concurrent_call() {
    let (request_sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let server = MockServer::start(move |target| {
        let is_latest = target.ends_with("latest");
        if is_latest {
            let (release_sender, release) = std::sync::mpsc::channel::<()>();
            request_sender.send(release_sender).unwrap();
            let _ = release.recv();
        }
        encode_response(&sign_heights(&[if is_latest { 4 } else { 5 }]))
    });
    let client = create_client(&[&server.url]);
    let (latest, ()) = tokio::join!(client.get_latest(), async {
        let _release_sender = requests.recv().await;
        client.get_certificate(5).await.unwrap();
    });
    assert_eq!(latest.unwrap().body.height, 5);
}

#[tokio::test]
async fn skipped_round_raises_the_mark_to_its_proof() {
    let (origin, directory) = (start_origin(12), tempfile::tempdir().unwrap());
    let path = directory.path().join("mark");
    assert_eq!(open_client(&origin.url, &path).get_round(10).await.unwrap(), RoundOutcome::Skipped);
    assert_eq!(open_client(&origin.url, &path).get_high_water_mark(), Some(10));
}

#[tokio::test]
async fn deleting_the_file_of_a_former_anchor_suffices_and_its_slots_stay() {
    let (directory, origin) = (tempfile::tempdir().unwrap(), start_origin(3));
    let (path, slot_path) = (directory.path().join("mark"), directory.path().join("mark.slot-1"));
    let former_mark = r#"{"version": 1, "group_public_key": "00", "chain_id": "former", "height": 9}"#;
    for path in [&path, &slot_path] {
        std::fs::write(path, former_mark).unwrap();
    }
    let open_client = || {
        let options = ClientOptions { high_water_mark_path: Some(path.clone()), ..build_options() };
        create_client_with(&[&origin.url], options)
    };
    assert!(matches!(open_client(), Err(ClientError::HighWaterMark { .. })));
    std::fs::remove_file(&path).unwrap();
    let other_writer = std::fs::File::create(directory.path().join("mark.lock")).unwrap();
    other_writer.lock().unwrap();
    assert_eq!(open_client().unwrap().get_latest().await.unwrap().body.height, 3);
    assert_eq!(open_client().unwrap().get_high_water_mark(), Some(3));
    assert_eq!(std::fs::read_to_string(slot_path).unwrap(), former_mark);
}

#[tokio::test]
async fn takes_no_failed_stat_for_a_missing_slot() {
    let (directory, origin) = (tempfile::tempdir().unwrap(), start_origin(3));
    let (path, slot_path) = (directory.path().join("mark"), directory.path().join("mark.slot-1"));
    // A link to itself makes `stat` fail with ELOOP.
    symlink(&slot_path, &slot_path).unwrap();
    let options = ClientOptions { high_water_mark_path: Some(path), ..build_options() };
    assert!(matches!(create_client_with(&[&origin.url], options), Err(ClientError::HighWaterMark { .. })));
}

#[tokio::test]
async fn newest_only_watcher_returns_no_height_below_the_mark_of_another_process() {
    let (origin, directory) = (start_origin(1), tempfile::tempdir().unwrap());
    let path = directory.path().join("mark");
    let options = ClientOptions {
        high_water_mark_path: Some(path.clone()),
        grace_period: Duration::from_millis(50),
        ..build_options()
    };
    let mut watcher =
        create_client_with(&[&origin.url], options).unwrap().watch_latest(Duration::ZERO).unwrap();
    assert_next_heights(&mut watcher, [1]).await;
    write_mark(&path, 9);
    origin.publish_certificates(&CHAIN.sign_range(2..=3));
    let failure = get_failure(expect_completion(watcher.next_certificate()).await);
    assert!(
        matches!(failure, EndpointError::Stale { .. }) || failure.get_code() == Some("behind_min_height"),
        "{failure}"
    );
    origin.publish_certificates(&CHAIN.sign_range(4..=9));
    expect_completion(assert_next_heights(&mut watcher, [9])).await;
}
