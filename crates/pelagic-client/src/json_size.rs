//! Bounds the memory of an untrusted JSON document before it is decoded.

/// Returns an upper bound on the bytes of the `serde_json::Value` of `text`, which can be 130 times its length.
pub fn estimate_decoded_size(text: &[u8]) -> usize {
    let estimate_byte = |byte: &u8| match byte {
        // A node of a B-tree.
        b'{' => 768,
        // The first allocation of a vector.
        b'[' => 192,
        // An element or an entry, with spare capacity and a string's allocation.
        b',' | b':' => 96,
        _ => 4,
    };
    text.iter().map(estimate_byte).fold(0, usize::saturating_add)
}
