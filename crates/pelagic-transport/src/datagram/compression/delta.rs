//! Encodes a message as literals, and copies from a dictionary. LZ4 samples its dictionary, and so missed whole share keys.
//!
//! | first bit | then | meaning |
//! | --- | --- | --- |
//! | 0 | 7 bits `n`, and `n + 1` bytes | those bytes |
//! | 1 | 11 bits `size`, and 12 bits `offset` | `dictionary[offset..offset + size]` |

use pelagic_types::delivery::MAX_DATAGRAM_MESSAGE_SIZE;

const MAX_LITERAL_SIZE: usize = 128;
/// A copy costs 3 bytes, and 1 for the next literal's header.
const MIN_COPY_SIZE: usize = 6;
const COPY_FLAG: usize = 1 << 23;
const OFFSET_BITS: u32 = 12;

/// The offsets of a dictionary, in one linked list per hash of the [`MIN_COPY_SIZE`] bytes there.
struct PrefixIndex {
    heads: [Option<u16>; 256],
    links: Vec<Option<u16>>,
}

fn hash_prefix(prefix: &[u8]) -> usize {
    prefix.iter().fold(0u8, |hash, byte| hash.rotate_left(1) ^ byte).into()
}

impl PrefixIndex {
    fn new(dictionary: &[u8]) -> Self {
        let mut heads = [None; _];
        let prefixes = dictionary.windows(MIN_COPY_SIZE).enumerate();
        let links =
            prefixes.map(|(offset, prefix)| heads[hash_prefix(prefix)].replace(offset as u16)).collect();
        Self { heads, links }
    }

    /// Returns every offset of `prefix`, among others.
    fn iterate_candidates(&self, prefix: &[u8]) -> impl Iterator<Item = usize> {
        let find_next = |offset: &u16| self.links[usize::from(*offset)];
        std::iter::successors(self.heads[hash_prefix(prefix)], find_next).map(usize::from)
    }
}

/// Requires a `dictionary` of less than 2 KiB.
pub(super) fn encode_delta(message: &[u8], dictionary: &[u8]) -> Vec<u8> {
    let (mut delta, mut literal_start, mut index) = (Vec::with_capacity(message.len()), 0, 0);
    let offsets = PrefixIndex::new(dictionary);
    while let Some(prefix) = message.get(index..index + MIN_COPY_SIZE) {
        let measure_match = |offset: usize| {
            let pairs = dictionary[offset..].iter().zip(&message[index..]);
            (pairs.take_while(|(left, right)| left == right).count(), offset)
        };
        let longest = offsets.iterate_candidates(prefix).map(measure_match).max();
        let Some((size, offset)) = longest.filter(|(size, _)| *size >= MIN_COPY_SIZE) else {
            index += 1;
            continue;
        };
        append_literal(&mut delta, &message[literal_start..index]);
        delta.extend(&((COPY_FLAG | size << OFFSET_BITS | offset) as u32).to_be_bytes()[1..]);
        index += size;
        literal_start = index;
    }
    append_literal(&mut delta, &message[literal_start..]);
    delta
}

fn append_literal(delta: &mut Vec<u8>, literal: &[u8]) {
    for chunk in literal.chunks(MAX_LITERAL_SIZE) {
        delta.push((chunk.len() - 1) as u8);
        delta.extend_from_slice(chunk);
    }
}

/// Returns `None` if `delta` is malformed, or its message is empty or would not fit a datagram.
pub(super) fn decode_delta(mut delta: &[u8], dictionary: &[u8]) -> Option<Vec<u8>> {
    let mut message = Vec::with_capacity(delta.len() + dictionary.len());
    while let Some(&first) = delta.split_off_first() {
        let part = if usize::from(first) < MAX_LITERAL_SIZE {
            delta.split_off(..=usize::from(first))?
        } else {
            let &[second, third] = delta.split_off(..2)? else { return None };
            let fields = u32::from_be_bytes([0, first, second, third]) as usize - COPY_FLAG;
            dictionary.get(fields % (1 << OFFSET_BITS)..)?.get(..fields >> OFFSET_BITS)?
        };
        if message.len() + part.len() > MAX_DATAGRAM_MESSAGE_SIZE {
            return None;
        }
        message.extend_from_slice(part);
    }
    (!message.is_empty()).then_some(message)
}
