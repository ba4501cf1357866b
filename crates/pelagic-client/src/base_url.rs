//! Parses the URL of an endpoint, and separates its credentials from the text that may be shown (Q6).

use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::Uri;
use hyper::header::HeaderValue;
use percent_encoding::percent_decode_str;

const EXPECTED_FORM: &str = "expected http://[USER:PASSWORD@]HOST[:PORT][/PREFIX], or the same with https";
const AMBIGUOUS_HOST: &str = "percent-encode each /, ? and # in USER:PASSWORD, and each @ in PREFIX";

pub(crate) struct BaseUrl {
    /// Has no credentials and no trailing slash.
    pub(crate) text: String,
    pub(crate) authorization: Option<HeaderValue>,
}

/// Why a string is not an endpoint URL.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("endpoint URL {redacted_url:?} is invalid: {reason}")]
pub struct InvalidEndpoint {
    redacted_url: String,
    reason: &'static str,
}

impl FromStr for BaseUrl {
    type Err = InvalidEndpoint;

    fn from_str(url: &str) -> Result<Self, InvalidEndpoint> {
        // A text without a scheme may be the middle of a password that was split at its commas.
        let redact_text =
            || if url.contains("://") || url.contains('@') { redact_url(url) } else { "***".into() };
        let build_error = |reason| InvalidEndpoint { redacted_url: redact_text(), reason };
        let (prefix, user_info, location) = split_url(url.trim());
        // In `http://a:1/b@c`, the host is `a` by the standard, but the user may have meant `c`.
        if user_info.is_some_and(|text| text.contains(['/', '?', '#'])) {
            return Err(build_error(AMBIGUOUS_HOST));
        }
        let uri: Uri = format!("{prefix}{location}").parse().map_err(|_| build_error(EXPECTED_FORM))?;
        let (scheme, authority) = match (uri.scheme_str(), uri.authority(), uri.query()) {
            (Some("https"), ..) if cfg!(not(feature = "https")) => {
                return Err(build_error("this build lacks the `https` feature"));
            }
            (Some(scheme @ ("http" | "https")), Some(authority), None) => (scheme, authority),
            _ => return Err(build_error(EXPECTED_FORM)),
        };
        let has_invalid_port = authority.port().is_none() && authority.as_str() != authority.host();
        if authority.host().is_empty() || has_invalid_port {
            return Err(build_error(EXPECTED_FORM));
        }
        Ok(Self {
            text: format!("{scheme}://{authority}{}", uri.path().trim_end_matches('/')),
            authorization: user_info.filter(|text| !text.is_empty()).map(encode_authorization),
        })
    }
}

/// Returns `url`, which may be malformed or truncated, with `***` for each part that may be a credential.
pub fn redact_url(url: &str) -> String {
    let (prefix, user_info, location) = split_url(url);
    // Without an `@`, the text after a colon may be the start of a password.
    let (marker, delimiters) = if user_info.is_some() { ("***@", "?#") } else { ("", "?#:") };
    match location.find(|character| delimiters.contains(character)) {
        Some(index) => format!("{prefix}{marker}{}***", &location[..=index]),
        None => format!("{prefix}{marker}{location}"),
    }
}

/// Returns `SCHEME://` or an empty string, the text from there to the last `@`, and the rest.
fn split_url(url: &str) -> (&str, Option<&str>, &str) {
    let prefix_size =
        url.find(':').filter(|&index| url[index..].starts_with("://")).map_or(0, |index| index + 3);
    let (prefix, rest) = url.split_at(prefix_size);
    match rest.rsplit_once('@') {
        Some((user_info, location)) => (prefix, Some(user_info), location),
        None => (prefix, None, rest),
    }
}

/// Returns the header of Basic authentication (RFC 7617) for the percent-encoded `user_info`.
fn encode_authorization(user_info: &str) -> HeaderValue {
    let (user, password) = user_info.split_once(':').unwrap_or((user_info, ""));
    let credentials: Vec<u8> = percent_decode_str(&format!("{user}:{password}")).collect();
    let mut value = HeaderValue::try_from(format!("Basic {}", BASE64_STANDARD.encode(credentials)))
        .expect("Base64 is valid in a header");
    value.set_sensitive(true);
    value
}
