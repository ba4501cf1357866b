//! Replaces the TLS module in a build without the feature `https`. No value of its types exists.

use std::io;
use std::path::Path;
use std::time::Duration;

use crate::connection::AsyncConnection;
use crate::metrics::Metrics;

/// A TLS certificate, which this build cannot load.
#[derive(Clone, Debug)]
pub enum TlsAcceptor {}

impl TlsAcceptor {
    /// Returns an error.
    pub fn load(_certificate_path: &Path, _key_path: &Path) -> io::Result<Self> {
        Err(io::Error::other("this build has no TLS; enable the feature `https`"))
    }

    pub(crate) async fn run_handshake(
        &self,
        _: &mut AsyncConnection,
        _: Duration,
        _: &Metrics,
    ) -> io::Result<Vec<u8>> {
        match *self {}
    }
}

pub(crate) enum Session {}

impl Session {
    pub(crate) fn is_input_closed(&self) -> bool {
        match *self {}
    }

    pub(crate) fn encrypt_data(&mut self, _: &[u8], _: &mut Vec<u8>) -> io::Result<()> {
        match *self {}
    }

    pub(crate) fn encrypt_close_notify(&mut self, _: &mut Vec<u8>) -> io::Result<()> {
        match *self {}
    }

    pub(crate) fn decrypt_data(&mut self, _: &[u8], _: &mut Vec<u8>, _: &mut Vec<u8>) -> io::Result<()> {
        match *self {}
    }
}
