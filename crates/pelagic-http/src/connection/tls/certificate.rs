//! Loads the certificate and its key, and reloads them when their files change.
//!
//! It compares contents, so it follows a replaced file, a retargeted symbolic link and a Kubernetes Secret alike.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::RwLock;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct CertificateFiles {
    current: RwLock<Arc<CertifiedKey>>,
}

struct Loader {
    certificate_path: PathBuf,
    key_path: PathBuf,
    provider: Arc<CryptoProvider>,
}

/// The contents of the certificate file and of the key file.
type Contents = (Vec<u8>, Vec<u8>);

impl CertificateFiles {
    /// Loads the files, and starts a thread that follows them until the result is dropped.
    pub(super) fn watch(
        certificate_path: &Path,
        key_path: &Path,
        provider: Arc<CryptoProvider>,
    ) -> io::Result<Arc<Self>> {
        let loader =
            Loader { certificate_path: certificate_path.into(), key_path: key_path.into(), provider };
        let contents = loader.read_contents().map_err(io::Error::other)?;
        let files = Arc::new(Self {
            current: RwLock::new(loader.parse_contents(&contents).map_err(io::Error::other)?),
        });
        let weak_files = Arc::downgrade(&files);
        thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || loader.follow_files(&weak_files, contents))?;
        Ok(files)
    }
}

impl ResolvesServerCert for CertificateFiles {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.current.read()))
    }
}

impl Loader {
    /// Keeps the previous certificate while the files are invalid, as they are halfway through a renewal.
    fn follow_files(&self, files: &Weak<CertificateFiles>, contents: Contents) {
        let mut last_contents = Ok(contents);
        loop {
            thread::sleep(RELOAD_INTERVAL);
            let Some(files) = files.upgrade() else { return };
            let contents = self.read_contents();
            if contents == last_contents {
                continue;
            }
            match contents.as_ref().map_err(String::clone).and_then(|contents| self.parse_contents(contents))
            {
                Ok(certified_key) => {
                    *files.current.write() = certified_key;
                    tracing::info!(path = %self.certificate_path.display(), "reloaded the TLS certificate");
                }
                Err(error) => tracing::warn!(error, "keeping the previous TLS certificate"),
            }
            last_contents = contents;
        }
    }

    fn read_contents(&self) -> Result<Contents, String> {
        let read_file = |path: &Path| {
            let bytes = fs::read(path).map_err(|error| format!("cannot read {}: {error}", path.display()))?;
            Ok::<_, String>(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
        };
        Ok((read_file(&self.certificate_path)?, read_file(&self.key_path)?))
    }

    fn parse_contents(&self, (certificate_pem, key_pem): &Contents) -> Result<Arc<CertifiedKey>, String> {
        let (certificate_path, key_path) = (self.certificate_path.display(), self.key_path.display());
        let chain = CertificateDer::pem_slice_iter(certificate_pem)
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| format!("{certificate_path} is not valid PEM: {error}"))?;
        if chain.is_empty() {
            return Err(format!("{certificate_path} has no PEM certificate"));
        }
        // The parser's errors can quote the file.
        let key = PrivateKeyDer::from_pem_slice(key_pem)
            .map_err(|_| format!("{key_path} has no unencrypted PEM private key"))?;
        match CertifiedKey::from_der(chain, key, &self.provider) {
            Ok(certified_key) => Ok(Arc::new(certified_key)),
            Err(rustls::Error::InconsistentKeys(_)) => {
                Err(format!("{key_path} is not the key of the first certificate in {certificate_path}"))
            }
            Err(error) => Err(format!("cannot use {certificate_path} with the key {key_path}: {error}")),
        }
    }
}
