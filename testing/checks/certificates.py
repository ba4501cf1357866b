"""The formats of docs/certificate.md and docs/protocol/formats.md, over the arkworks implementation of BLS12-381."""

import re
import struct
from functools import cache
from hashlib import sha256
from typing import NamedTuple

from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

from .record import CHAIN_ID

CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
HEADER = struct.Struct(">BQQQI32s32s32s32sH")
SIGNATURE_SIZE = 48


class Certificate(NamedTuple):
    version: int
    epoch: int
    height: int
    round: int
    view: int
    block_hash: bytes
    parent_hash: bytes
    committee_root: bytes
    transcript_root: bytes
    committee_size: int
    signer_bitmap: bytes
    signature: bytes
    receipt: bytes

    def encode_body(self) -> bytes:
        return HEADER.pack(*self[:-3]) + self.signer_bitmap

    def encode_hex(self) -> str:
        return (self.encode_body() + self.signature + self.receipt).hex()

    def build_document(self) -> dict[str, object]:
        """Returns the JSON form."""
        fields = {
            name: value.hex() if isinstance(value, bytes) else value for name, value in self._asdict().items()
        }
        return {"chain_id": CHAIN_ID, **fields, "encoded": self.encode_hex()}

    def list_signers(self) -> list[int]:
        bits = int.from_bytes(self.signer_bitmap, "little")
        return [index for index in range(self.committee_size) if bits >> index & 1]

    def hash_messages(self) -> list[G1Point]:
        """Returns the points that `signature` and `receipt` sign."""
        digest = sha256(
            b"PELAGIC-CERTIFICATE-V1" + sha256(CHAIN_ID.encode()).digest() + self.encode_body()
        ).digest()
        receipt_digest = sha256(b"PELAGIC-RECEIPT-V1" + digest).digest()
        return [G1Point.hash_to_curve(message, CIPHERSUITE) for message in (digest, receipt_digest)]


def decode_certificate(text: str) -> Certificate:
    encoded = bytes.fromhex(text)
    header = HEADER.unpack_from(encoded)
    body_size = HEADER.size + (header[-1] + 7) // 8
    bitmap, signatures = encoded[HEADER.size : body_size], encoded[body_size:]
    return Certificate._make([*header, bitmap, signatures[:SIGNATURE_SIZE], signatures[SIGNATURE_SIZE:]])


@cache
def verify_certificate(certificate: Certificate, group_key: str) -> bool:
    """Returns whether the signature, and the receipt if there is one, verify under `group_key`."""
    keys = [G2Point(), -G2Point.from_compressed_bytes(bytes.fromhex(group_key))]
    encodings = (
        [certificate.signature, certificate.receipt] if certificate.receipt else [certificate.signature]
    )
    try:
        signatures = [G1Point.from_compressed_bytes(encoded) for encoded in encodings]
    except ValueError:
        return False
    return all(GT.pairing_check(list(pair), keys) for pair in zip(signatures, certificate.hash_messages()))


def sign_certificate(certificate: Certificate, secret: Scalar) -> Certificate:
    signature, receipt = ((point * secret).to_compressed_bytes() for point in certificate.hash_messages())
    return certificate._replace(signature=signature, receipt=receipt)


def find_certificates(content: bytes, committee_size: int) -> set[str]:
    """Returns each substring of `content` that has the layout of a certificate without its receipt."""
    size_field = re.escape(committee_size.to_bytes(2, "big"))
    suffix_size = (committee_size + 7) // 8 + SIGNATURE_SIZE
    pattern = rb"\x01(?=((?:\x00{4}.{4}){3}.{132}%b.{%d}))" % (size_field, suffix_size)
    return {"01" + match.hex() for match in re.findall(pattern, content, re.DOTALL)}


def compute_committee_root(identities: list[dict[str, str]]) -> bytes:
    def hash_tree(leaves: list[bytes]) -> bytes:
        if len(leaves) == 1:
            return sha256(b"\x00" + leaves[0]).digest()
        split_index = 1 << (len(leaves) - 1).bit_length() - 1
        return sha256(b"\x01" + hash_tree(leaves[:split_index]) + hash_tree(leaves[split_index:])).digest()

    def encode_leaf(index: int, identity: dict[str, str]) -> bytes:
        address = identity["address"].encode()
        names = ("vote_key", "proof_of_possession", "transport_key", "authentication_key")
        keys = bytes.fromhex("".join(identity[name] for name in names))
        return index.to_bytes(2, "big") + len(address).to_bytes(4, "little") + address + keys

    return hash_tree([encode_leaf(index, identity) for index, identity in enumerate(identities)])


def interpolate_secret(shares: list[tuple[int, Scalar]]) -> Scalar:
    """Returns the value at zero of the polynomial through `shares`, which are by member index."""
    secret = Scalar(0)
    for index, term in shares:
        for other_index, _ in shares:
            if other_index != index:
                term = term * Scalar(other_index + 1) / (Scalar(other_index) - Scalar(index))
        secret = secret + term
    return secret


def derive_group_key(secret: Scalar) -> str:
    return (G2Point() * secret).to_compressed_bytes().hex()
