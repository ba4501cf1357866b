//! Seals on real validators, and `pelagic history`.

use pelagic_certificate::{Certificate, CertificateBody};
use serde_json::{Value, json};

use crate::forks::sign_with_shares;
use crate::support::network::{EPOCH_LENGTH, Network};
use crate::support::node::fetch_json;
use crate::support::{TIMEOUT, wait_until};

const EPOCH_COUNT: u64 = 3;

/// Returns a network whose members have sealed [`EPOCH_COUNT`] epochs, and its final height.
fn create_sealed_network() -> (Network, u64) {
    let network = Network::start(4);
    let final_height = seal_epochs(&network);
    (network, final_height)
}

/// Waits until the members have sealed [`EPOCH_COUNT`] epochs, and returns the final height.
fn seal_epochs(network: &Network) -> u64 {
    let final_height = EPOCH_COUNT * EPOCH_LENGTH + 1;
    (1..=final_height).for_each(|height| network.finalize_height(height));
    for node in network.iterate_running_nodes() {
        node.wait_for_status("every seal", TIMEOUT, |status| {
            status["unsealed_segment_count"] == 0 && status["archive_margin"] == 1
        });
    }
    final_height
}

fn fetch_index(network: &Network, index: usize) -> Option<Value> {
    fetch_json(&format!("{}/v1/segments/index.json", network.nodes[index].client_url))
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn export_seeds_a_new_disk_and_a_relay_directory_passes_the_audit() {
    let (mut network, final_height) = create_sealed_network();
    let (data, anchor) = (network.locate_file(0, "data"), network.locate_file(0, "anchor.json"));
    let import_history = |network: &Network, directory: &str, source: &str| {
        network.workspace.run_command(&format!(
            "history import --anchor {} --data-directory {directory} --source {source}",
            anchor.display()
        ))
    };
    let export_arguments =
        format!("history export --data-directory {} --output-directory export", data.display());
    network.workspace.expect_failure(&export_arguments, 1, "is in use by another process");
    let expected = network.fetch_chain(0, final_height);
    network.kill_nodes([0]);
    let sealed_count = final_height - 1;
    assert!(
        network
            .workspace
            .expect_success(&export_arguments)
            .starts_with(&format!("exported {sealed_count} sealed and 1 unsealed heights"))
    );

    assert!(import_history(&network, "relay", &network.nodes[1].client_url).status.success());
    let summary = network.workspace.expect_success("audit --data-directory relay");
    assert!(summary.starts_with(&format!("verified {sealed_count} final certificates")), "{summary}");
    std::fs::remove_dir_all(network.workspace.join("relay/history")).unwrap();
    std::fs::create_dir(network.workspace.join("relay/history")).unwrap();
    let audit_arguments = format!("audit --data-directory relay --anchor {}", anchor.display());
    network.workspace.expect_failure(&audit_arguments, 1, "relay/history is empty");
    let output = import_history(&network, "other", "absent");
    assert!(
        !output.status.success()
            && String::from_utf8_lossy(&output.stderr).contains("no source has an index")
    );

    std::fs::remove_dir_all(&data).unwrap();
    for expected_count in [final_height, 0] {
        let output = import_history(&network, data.to_str().unwrap(), "export");
        assert!(
            output.stdout.starts_with(format!("imported {expected_count} heights").as_bytes()),
            "{output:?}"
        );
    }
    network.start_nodes([0]);
    network.finalize_height(final_height + 1);
    assert_eq!(network.fetch_chain(0, final_height), expected);
    assert_eq!(fetch_index(&network, 0), Some(json!({"sealed": [[0, EPOCH_COUNT - 1]]})));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn history_source_restores_an_epoch_that_every_validator_has_lost() {
    let (mut network, final_height) = create_sealed_network();
    let expected = network.fetch_chain(0, final_height);
    network.kill_nodes(0..4);
    let data = network.locate_file(0, "data");
    network.workspace.expect_success(&format!(
        "history export --data-directory {} --output-directory export",
        data.display()
    ));
    let export = network.workspace.join("export");
    let server = pelagic_test_support::MockServer::start(move |path| {
        pelagic_test_support::MockResponse::from_body(
            std::fs::read(export.join(&path[1..])).unwrap_or_default(),
        )
    });
    let anchor = pelagic_node::files::read_anchor_file(&network.locate_file(0, "anchor.json")).unwrap();
    for index in 0..4 {
        let directory = network.locate_file(index, "data/history");
        let history = pelagic_history::History::open(&directory, &anchor).unwrap();
        let certificates = Vec::from_iter(
            (2..=final_height).map(|height| history.read_certificate(height).unwrap().unwrap()),
        );
        drop(history);
        std::fs::remove_dir_all(&directory).unwrap();
        let history = pelagic_history::History::open(&directory, &anchor).unwrap();
        history.insert(&certificates).and_then(|()| history.sync()).unwrap();
    }
    network.nodes[0].edit_config(|config| config.history_sources = vec![server.url.clone()]);
    network.start_nodes(0..4);
    wait_until("every seal on another validator", TIMEOUT, || {
        (fetch_index(&network, 3)?["sealed"] == json!([[0, EPOCH_COUNT - 1]])).then_some(())
    });
    assert_eq!(network.fetch_chain(0, final_height), expected);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn validator_withholds_a_substitute_until_its_peers_have_supplied_the_original() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    let body = Certificate::decode(&network.fetch_chain(0, 1)[0].encoded).unwrap().body;
    let substitute = sign_with_shares(&network, CertificateBody { view: body.view + 9, ..body });
    let final_height = seal_epochs(&network);
    // A file of variants would supply the original without any peer.
    let index = (0..4)
        .find(|index| !network.locate_file(*index, "data/history/variants/variants-1").exists())
        .expect("the seal has the records of its proposer");
    let expected = network.fetch_chain(index, final_height);
    network.kill_nodes(0..4);

    let anchor = pelagic_node::files::read_anchor_file(&network.locate_file(index, "anchor.json")).unwrap();
    std::fs::remove_file(network.locate_file(index, "data/history/duplicates-v1.bin")).unwrap();
    let history =
        pelagic_history::History::open(network.locate_file(index, "data/history"), &anchor).unwrap();
    history.prune_heights(&[1..=1]).unwrap();
    history.insert(&[substitute.verify_final(&anchor).unwrap()]).and_then(|()| history.sync()).unwrap();
    assert_eq!(history.find_substitute(1..=final_height).unwrap(), Some(1));
    drop(history);

    let url = network.nodes[index].client_url.clone();
    let fetch_certificate = |height: u64| fetch_json(&format!("{url}/v1/certificates/{height}"));
    network.start_nodes([index]);
    wait_until("the scrub has discarded the seal", TIMEOUT, || {
        fetch_certificate(2)?;
        (fetch_index(&network, index)?["sealed"] == json!([[1, EPOCH_COUNT - 1]])).then_some(())
    });
    assert_eq!(fetch_certificate(1), None);

    network.start_nodes((0..4).filter(|peer| *peer != index));
    let certificate = wait_until("height 1 is served", TIMEOUT, || fetch_certificate(1));
    assert_eq!(certificate["encoded"], hex::encode(&expected[0].encoded));
    assert_eq!(network.fetch_chain(index, final_height), expected);
}
