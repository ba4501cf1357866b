//! The settings of a hidden validator. `docs/sentries.md` explains them.

use std::net::{IpAddr, SocketAddr};

use pelagic_client::redact_url;
use pelagic_sentry::MAX_SENTRY_COUNT;

use crate::files::{path_exists, replace_file};
use crate::{NodeConfig, NodeError};

/// In the data directory of a validator that has started with `sentries`.
const HIDDEN_FILE: &str = "hidden";

/// Refuses a start without `sentries` after one with them, as with a recreated `node.toml`. It would dial every peer.
pub(crate) fn keep_address_hidden(config: &NodeConfig) -> Result<(), NodeError> {
    let path = config.data_directory.join(HIDDEN_FILE);
    match (path_exists(&path)?, config.sentries.is_empty()) {
        (false, false) => Ok(replace_file(&path, &[])?),
        (true, true) => Err(NodeError::Config(format!(
            "`sentries` is empty, but this validator has run with sentries; set it again, or delete {} to reveal this host's \
             address to every peer",
            path.display()
        ))),
        _ => Ok(()),
    }
}

impl NodeConfig {
    /// Returns `sentries` as socket addresses.
    pub(crate) fn parse_sentries(&self) -> Result<Vec<SocketAddr>, String> {
        if self.sentries.len() > MAX_SENTRY_COUNT {
            let count = self.sentries.len();
            return Err(format!("`sentries` has {count} entries; the maximum is {MAX_SENTRY_COUNT}"));
        }
        let mut addresses = Vec::new();
        for (index, entry) in self.sentries.iter().enumerate() {
            let describe_entry = || format!("`sentries` entry {:?} at index {index}", redact_url(entry));
            match entry.trim().parse::<SocketAddr>() {
                Ok(address) if addresses.contains(&address) => {
                    return Err(format!("{} repeats an earlier one", describe_entry()));
                }
                Ok(address) if address.port() != 0 && !address.ip().is_unspecified() => {
                    addresses.push(address)
                }
                _ => {
                    return Err(format!(
                        "{} is not the IP:PORT of a sentry's --validator-listen; a hidden validator looks up no host name",
                        describe_entry()
                    ));
                }
            }
        }
        Ok(addresses)
    }

    /// Fails if a setting would reveal the address of a validator that has `sentries`.
    pub(crate) fn check_sentries(&self) -> Result<(), String> {
        if self.parse_sentries()?.is_empty() {
            return Ok(());
        }
        if self.find_client_url().is_some() {
            return Err(
                "`client_url` cannot be set with `sentries`, because every peer and relay would learn it"
                    .into(),
            );
        }
        for (key, urls) in [("relays", &self.relays), ("history_sources", &self.history_sources)] {
            if let Some(index) = urls.iter().position(|url| !has_private_host(url)) {
                return Err(format!(
                    "`{key}` entry at index {index} would learn this validator's address; with `sentries`, its host must be \
                     a loopback or private IP address"
                ));
            }
        }
        Ok(())
    }
}

fn has_private_host(url: &str) -> bool {
    let Ok(url) = url.trim().parse::<hyper::Uri>() else { return false };
    match url.host().and_then(|host| host.trim_matches(['[', ']']).parse().ok()) {
        Some(IpAddr::V4(ip)) => ip.is_loopback() || ip.is_private(),
        Some(IpAddr::V6(ip)) => ip.is_loopback() || ip.is_unique_local(),
        None => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn validate_text(text: &str) -> Result<NodeConfig, String> {
        let config: NodeConfig = toml::from_str(text).unwrap();
        config.validate().map(|()| config)
    }

    #[test]
    fn refuses_entries_that_name_no_single_sentry() {
        let entries = Vec::from_iter((1..=9).map(|port| format!("10.0.0.1:{port}")));
        assert!(validate_text(&format!("sentries = {:?}", &entries[..8])).is_ok());
        for (value, expected) in [
            (&*format!("{entries:?}"), "has 9 entries; the maximum is 8"),
            ("['sentry.example.org:7403']", "looks up no host name"),
            ("['10.0.0.1']", "\"10.0.0.1\" at index 0 is not the IP:PORT"),
            ("['[fd00::1]:7403', '0.0.0.0:7403']", "at index 1 is not the IP:PORT"),
            ("['10.0.0.1:7403', ' 10.0.0.1:7403']", "at index 1 repeats"),
        ] {
            let message = validate_text(&format!("sentries = {value}")).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn client_listener_admits_no_public_address_with_sentries_and_no_operator_behind_a_proxy() {
        let build_config = |text| validate_text(text).unwrap().build_server_config();
        let hidden = build_config("sentries = ['10.0.0.1:7403']\nclient_listen = '0.0.0.0:7401'");
        assert_eq!(hidden.allowed_networks.unwrap()[..6], pelagic_http::PRIVATE_NETWORKS);
        assert_eq!(build_config("").allowed_networks, None);
        for text in ["", "client_url = 'https://validator.example.org'"] {
            assert_eq!(build_config(text).operator_networks, ["127.0.74.1/32".parse().unwrap()]);
        }
    }

    #[test]
    fn client_listener_admits_the_host_of_each_sentry() {
        let config = validate_text("sentries = ['100.64.0.2:7403', '[2001:db8::2]:7403']").unwrap();
        let networks = config.build_server_config().allowed_networks.unwrap();
        let is_allowed = |address: &str| {
            networks.iter().any(|network| network.contains(&address.parse::<IpAddr>().unwrap()))
        };
        assert_eq!(["100.64.0.2", "2001:db8::2", "100.64.0.3"].map(is_allowed), [true, true, false]);
    }

    #[test]
    fn refuses_settings_that_reveal_the_address() {
        let validate_hidden = |text| validate_text(&format!("sentries = ['10.0.0.1:7403']\n{text}"));
        for (text, expected) in [
            ("client_url = 'http://192.0.2.1:7401'", "`client_url`"),
            ("relays = ['http://10.0.0.2:8080', 'http://192.0.2.1']", "`relays` entry at index 1"),
            ("relays = ['http://10.0.0.2:80@relay.example.org']", "`relays` entry at index 0"),
            ("history_sources = ['http://localhost']", "`history_sources` entry at index 0"),
        ] {
            assert!(validate_text(text).is_ok(), "{text}");
            let message = validate_hidden(text).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
        let text = "peer_listen = '192.0.2.1:1'\nclient_listen = '192.0.2.1:2'\nrelays = ['http://a:b@[fd00::1]:80/']";
        assert!(validate_text(text).unwrap().find_client_url().is_some());
        assert_eq!(validate_hidden(text).unwrap().find_client_url(), None);
    }
}
