//! Connection and request-rate limits.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use pelagic_rate_limit::{Rate, RateLimiter};
use tokio::time::Instant;

use crate::metrics::Metrics;
use crate::{ApiError, ServerConfig};

/// How far an address's requests may run ahead of its sustained rate.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// The cost of the handshake of a connection beyond a limit, which runs on the accepting thread.
const EXCESS_HANDSHAKE_COST: usize = 10;

pub(crate) struct Limiter {
    config: ServerConfig,
    /// Each open connection holds a reference to its address's entry, which counts them.
    addresses: Mutex<HashMap<IpAddr, Arc<AddressBudget>>>,
    metrics: Arc<Metrics>,
}

/// Handshakes are counted apart, so that a client over its request rate can still read its 429.
struct AddressBudget {
    requests: Mutex<RateLimiter<Instant>>,
    handshakes: Mutex<RateLimiter<Instant>>,
}

impl AddressBudget {
    fn new(now: Instant) -> Self {
        Self { requests: Mutex::new(RateLimiter::new(now)), handshakes: Mutex::new(RateLimiter::new(now)) }
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.requests.lock().is_idle(now) && self.handshakes.lock().is_idle(now)
    }
}

/// Counts one connection against the limits until it is dropped.
pub(crate) struct ConnectionPermit {
    limiter: Arc<Limiter>,
    /// `None` for an exempt address.
    budget: Option<Arc<AddressBudget>>,
    is_operator: bool,
}

impl Limiter {
    pub(crate) fn new(config: &ServerConfig, metrics: Arc<Metrics>) -> Self {
        Self { config: config.clone(), addresses: Mutex::default(), metrics }
    }

    /// Admits a connection from `address`. Only the accepting thread calls this.
    pub(crate) fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Result<ConnectionPermit, ApiError> {
        let ServerConfig { max_connections, max_connections_per_address, .. } = self.config;
        if self.metrics.connections.get() >= max_connections as u64 {
            let message = format!("the server has reached its limit of {max_connections} connections");
            return Err(self.count_refusal(StatusCode::SERVICE_UNAVAILABLE, "too_many_connections", message));
        }
        let address = address.to_canonical();
        let budget = self.find_budget(address);
        // The table and `budget` hold one reference each.
        if budget.as_ref().is_some_and(|budget| Arc::strong_count(budget) - 2 >= max_connections_per_address)
        {
            let message =
                format!("{address} has reached its limit of {max_connections_per_address} connections");
            return Err(self.count_refusal(StatusCode::TOO_MANY_REQUESTS, "too_many_connections", message));
        }
        self.metrics.connections.inc();
        let is_operator = self.config.operator_networks.iter().any(|network| network.contains(&address));
        Ok(ConnectionPermit { limiter: Arc::clone(self), budget, is_operator })
    }

    /// Charges a TLS handshake to `address`, and returns false if that is over its rate. Only the accepting thread calls this.
    pub(crate) fn admit_handshake(&self, address: IpAddr, is_excess: bool) -> bool {
        let Some(budget) = self.find_budget(address.to_canonical()) else { return true };
        let (mut handshakes, now, rate) = (budget.handshakes.lock(), Instant::now(), self.get_rate());
        let is_admitted = handshakes.compute_delay(now, rate).is_zero();
        if is_admitted {
            handshakes.charge_cost(now, rate, if is_excess { EXCESS_HANDSHAKE_COST } else { 1 });
        } else if !is_excess {
            self.metrics.refusals.inc();
        }
        is_admitted
    }

    /// Returns `None` for an exempt `address`.
    fn find_budget(&self, address: IpAddr) -> Option<Arc<AddressBudget>> {
        if self.config.exempt_networks.iter().any(|network| network.contains(&address)) {
            return None;
        }
        let key = compute_address_key(address);
        let now = Instant::now();
        let mut addresses = self.addresses.lock();
        if addresses.len() == addresses.capacity() {
            addresses.retain(|_, budget| Arc::strong_count(budget) > 1 || !budget.is_idle(now));
            // Spare capacity spreads the cost of this scan over as many insertions.
            let entry_count = addresses.len();
            addresses.reserve(entry_count);
        }
        Some(Arc::clone(addresses.entry(key).or_insert_with(|| Arc::new(AddressBudget::new(now)))))
    }

    fn get_rate(&self) -> Rate {
        Rate { cost_per_second: self.config.requests_per_second_per_address.get(), burst: BURST_DURATION }
    }

    fn count_refusal(&self, status: StatusCode, code: &'static str, message: String) -> ApiError {
        self.metrics.refusals.inc();
        ApiError::new(status, code, message)
    }
}

/// Returns the IPv4 address or IPv6 /64 whose limits apply to `address`.
pub(crate) fn compute_address_key(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl ConnectionPermit {
    /// Returns whether the connection comes from one of `operator_networks`.
    pub(crate) fn is_operator(&self) -> bool {
        self.is_operator
    }

    /// Charges one request to the connection's address, unless it is over its rate.
    pub(crate) fn admit_request(&self) -> Result<(), ApiError> {
        if let Some(budget) = &self.budget
            && !budget.requests.lock().compute_delay(Instant::now(), self.limiter.get_rate()).is_zero()
        {
            let rate = self.limiter.config.requests_per_second_per_address;
            let message = format!("this address has exceeded its limit of {rate} requests per second");
            return Err(self.limiter.count_refusal(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message));
        }
        self.add_request_cost(1);
        Ok(())
    }

    /// Charges the equivalent of `request_count` requests to the connection's address.
    pub(crate) fn add_request_cost(&self, request_count: usize) {
        if let Some(budget) = &self.budget {
            budget.requests.lock().charge_cost(Instant::now(), self.limiter.get_rate(), request_count);
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.limiter.metrics.connections.dec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_limiter() -> Arc<Limiter> {
        Arc::new(Limiter::new(
            &ServerConfig { max_connections_per_address: 1, ..ServerConfig::for_node() },
            Arc::default(),
        ))
    }

    fn admit_address(limiter: &Arc<Limiter>, address: &str) -> Option<ConnectionPermit> {
        limiter.admit_connection(address.parse().unwrap()).ok()
    }

    #[test]
    fn groups_ipv6_addresses_by_prefix_and_unmaps_ipv4() {
        let limiter = create_limiter();
        let permits =
            ["2001:db8::1", "2001:db8:0:1::1", "192.0.2.1"].map(|text| admit_address(&limiter, text));
        assert!(permits.iter().all(Option::is_some));
        assert!(admit_address(&limiter, "2001:db8::2").is_none());
        assert!(admit_address(&limiter, "::ffff:192.0.2.1").is_none());
        assert!(admit_address(&limiter, "::ffff:192.0.2.2").is_some());
    }

    #[test]
    fn node_takes_only_one_loopback_address_for_an_operator() {
        let limiter = create_limiter();
        let is_operator = |address: &str| admit_address(&limiter, address).unwrap().is_operator();
        assert!(["127.0.74.1", "::ffff:127.0.74.1"].into_iter().all(is_operator));
        assert!(!["127.0.0.1", "::1", "::ffff:127.0.0.1"].into_iter().any(is_operator));
        let others = ["::ffff:10.1.2.3", "172.17.0.1", "192.168.0.1", "fd00::1", "192.0.2.1", "2001:db8::1"];
        assert!(!others.into_iter().any(is_operator));
    }

    #[test]
    fn evicts_idle_addresses_only() {
        let limiter = create_limiter();
        let _permit = admit_address(&limiter, "192.0.2.1").unwrap();
        for index in 0..10_000 {
            admit_address(&limiter, &format!("2001:db8:{index:x}::1")).unwrap();
        }
        assert!(limiter.addresses.lock().len() < 100);
        assert!(admit_address(&limiter, "192.0.2.1").is_none());
    }
}
