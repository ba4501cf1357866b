//! The JSON form of a certificate.
//!
//! `encoded` is authoritative. The other fields repeat it for readers, so the parser rejects a
//! document in which they differ: a reader of `block_hash` must see the value that was verified.

use alloc::string::{String, ToString};
use alloc::vec::Vec;

use serde::{Deserialize, Deserializer};

use crate::{Certificate, CertificateError, TrustAnchor, VERSION, decode_hex};

#[derive(Deserialize)]
#[serde(expecting = "a certificate object")]
struct CertificateJson {
    #[serde(default, deserialize_with = "deserialize_present")]
    chain_id: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    version: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    epoch: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    height: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    round: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    view: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    block_hash: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    parent_hash: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    committee_root: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    transcript_root: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    committee_size: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    signer_bitmap: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    signature: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    receipt: Option<Option<String>>,
    encoded: String,
}

#[derive(Deserialize)]
#[serde(expecting = "an object with a list of certificates")]
struct CertificateListJson {
    certificates: Vec<CertificateJson>,
}

impl Certificate {
    /// Parses the JSON form. Only `encoded` is required; other fields must agree with it.
    pub fn parse_json(text: &str, anchor: &TrustAnchor) -> Result<Self, CertificateError> {
        parse_certificates::<CertificateJson>(text)?.into_certificate(anchor)
    }

    /// Parses `{"certificates": [...]}` with the rules of [`Self::parse_json`].
    pub fn parse_json_list(text: &str, anchor: &TrustAnchor) -> Result<Vec<Self>, CertificateError> {
        let list = parse_certificates::<CertificateListJson>(text)?;
        list.certificates.into_iter().map(|json| json.into_certificate(anchor)).collect()
    }

    /// Returns the JSON form, on one line.
    pub fn to_json(&self, chain_id: &str) -> String {
        let mut json = Vec::new();
        self.write_json(chain_id, &mut json);
        String::from_utf8(json).expect("JSON is UTF-8")
    }

    /// Appends the JSON form, on one line, to `output`.
    pub fn write_json(&self, chain_id: &str, output: &mut Vec<u8>) {
        // Servers call this for every response. Hex needs no escaping, so it is written in place.
        let body = &self.body;
        let encoded = self.encode();
        output.reserve(4 * encoded.len() + 256);
        output.extend_from_slice(b"{\"chain_id\":");
        output.extend(serde_json::to_vec(chain_id).expect("a string serializes"));
        write_integer_field(output, "version", VERSION.into());
        write_integer_field(output, "epoch", body.epoch);
        write_integer_field(output, "height", body.height);
        write_integer_field(output, "round", body.round);
        write_integer_field(output, "view", body.view.into());
        write_hex_field(output, "block_hash", &body.block_hash);
        write_hex_field(output, "parent_hash", &body.parent_hash);
        write_hex_field(output, "committee_root", &body.committee_root);
        write_hex_field(output, "transcript_root", &body.transcript_root);
        write_integer_field(output, "committee_size", body.committee_size.into());
        write_hex_field(output, "signer_bitmap", &body.signer_bitmap);
        write_hex_field(output, "signature", &self.signature);
        if let Some(receipt) = &self.receipt {
            write_hex_field(output, "receipt", receipt);
        }
        write_hex_field(output, "encoded", &encoded);
        output.push(b'}');
    }
}

impl CertificateJson {
    fn into_certificate(self, anchor: &TrustAnchor) -> Result<Certificate, CertificateError> {
        let chain_id =
            self.chain_id.map(|value| value.ok_or(CertificateError::FieldMismatch { field: "chain_id" }));
        if let Some(chain_id) = chain_id.transpose()?.filter(|chain_id| chain_id != anchor.get_chain_id()) {
            return Err(CertificateError::ChainIdMismatch {
                chain_id,
                expected: anchor.get_chain_id().into(),
            });
        }
        let certificate = Certificate::decode(&decode_hex(&self.encoded)?)?;
        let body = &certificate.body;
        let integer_fields = [
            ("version", self.version, VERSION.into()),
            ("epoch", self.epoch, body.epoch),
            ("height", self.height, body.height),
            ("round", self.round, body.round),
            ("view", self.view, body.view.into()),
            ("committee_size", self.committee_size, body.committee_size.into()),
        ];
        for (field, value, expected) in integer_fields {
            if value.is_some_and(|value| value != Some(expected)) {
                return Err(CertificateError::FieldMismatch { field });
            }
        }
        let hex_fields: [(_, _, &[u8]); _] = [
            ("block_hash", self.block_hash, &body.block_hash),
            ("parent_hash", self.parent_hash, &body.parent_hash),
            ("committee_root", self.committee_root, &body.committee_root),
            ("transcript_root", self.transcript_root, &body.transcript_root),
            ("signer_bitmap", self.signer_bitmap, &body.signer_bitmap),
            ("signature", self.signature, &certificate.signature),
            ("receipt", self.receipt, certificate.receipt.as_slice().as_flattened()),
        ];
        for (field, value, expected) in hex_fields {
            // Only a missing receipt is empty, and so agrees with `null`.
            if value.is_some_and(|value| decode_hex(&value.unwrap_or_default()).as_deref() != Ok(expected)) {
                return Err(CertificateError::FieldMismatch { field });
            }
        }
        Ok(certificate)
    }
}

/// Tells a `null`, which is `Some(None)`, from an absent field.
fn deserialize_present<'a, D: Deserializer<'a>, T: Deserialize<'a>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

fn parse_certificates<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, CertificateError> {
    parse_document(text).map_err(|message| CertificateError::InvalidJson { message })
}

/// The error is a message that repeats no string of `text`.
pub(crate) fn parse_document<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, String> {
    serde_json::from_str(text).map_err(|error| {
        // A server's string may quote the credentials of its URL.
        let mut message = error.to_string();
        if let Some((start, end)) = message.find(" \"").zip(message.rfind('"')) {
            message.replace_range(start..=end, "");
        }
        message
    })
}

#[inline]
fn write_field_name(output: &mut Vec<u8>, name: &str) {
    output.extend_from_slice(b",\"");
    output.extend_from_slice(name.as_bytes());
    output.extend_from_slice(b"\":");
}

#[inline]
fn write_integer_field(output: &mut Vec<u8>, name: &str, value: u64) {
    write_field_name(output, name);
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

#[inline]
fn write_hex_field(output: &mut Vec<u8>, name: &str, value: &[u8]) {
    write_field_name(output, name);
    output.push(b'"');
    let start = output.len();
    output.resize(start + 2 * value.len(), 0);
    const_hex::encode_to_slice(value, &mut output[start..]).expect("the slice has two bytes per input byte");
    output.push(b'"');
}
