"""Checks vectors/dealings.json against docs/dealings.md and docs/verifiable-encryption.md.

It covers point hints, derived and encrypted sub-shares, complaints and bundle records. It omits the pairing
check of a genesis term and equations 1 to 6 of an encryption. Run it with `python -m checks.dealings`
in `testing/`.
"""

import hmac
from collections.abc import Iterator
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import msgspec
from py_arkworks_bls12381 import G1Point, Scalar

from .point_hints import (
    POINT_SIZE,
    InvalidEncoding,
    check_hints,
    require_condition,
    split_bytes,
)

ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
GENERATOR = G1Point()
ROW_SIZE = 16 * POINT_SIZE


class Case(msgspec.Struct):
    name: str
    is_valid: bool


class HintCase(Case):
    points: str
    hints: str


class Complaint(msgspec.Struct):
    encoding: str
    is_upheld: bool


class EncodingCase(Case):
    encoding: str
    complaints: list[Complaint] | None = None
    receiver: int = 0
    digest: str = ""


class Member(msgspec.Struct):
    dealer_key: str
    decryption_key: str | None
    encryption_key: str | None
    public_share: str | None
    sub_share: str | None


class Encryptions(msgspec.Struct):
    cases: list[EncodingCase]
    bundles: list[EncodingCase]
    dealing_hash: str
    receivers: list[int]
    sub_shares: list[str]


class Ceremony(msgspec.Struct):
    ceremony_id: str
    format: int
    is_genesis: bool
    members: list[Member]
    dealings: list[EncodingCase]
    encryptions: Encryptions | None


class Vectors(msgspec.Struct):
    point_hints: list[HintCase]
    ceremonies: list[Ceremony]


class Dealing(NamedTuple):
    # The ceremony's identifier and the dealer's index, with which most hashes start.
    context: tuple[bytes, bytes]
    digest: bytes
    ephemeral_key: bytes
    # By receiver. One that derives its sub-share has none.
    ciphertexts: dict[int, bytes]
    commitments: list[bytes]


class Reader:
    def __init__(self, encoding: bytes) -> None:
        self.remainder = encoding

    def read_bytes(self, size: int) -> bytes:
        require_condition(size <= len(self.remainder), "the encoding is truncated")
        field, self.remainder = self.remainder[:size], self.remainder[size:]
        return field

    def read_list(self, count: int, item_size: int) -> list[bytes]:
        require_condition(self.read_bytes(4) == count.to_bytes(4, "little"), f"the count is not {count}")
        return split_bytes(self.read_bytes(count * item_size), item_size)


def hash_fields(name: str, *fields: bytes) -> bytes:
    parts = (f"PELAGIC-{name}-V1".encode(), *fields)
    return sha256(b"".join(len(part).to_bytes(8) + part for part in parts)).digest()


def expand_key(key: bytes, info: bytes) -> bytes:
    first_block = hmac.digest(key, info + b"\1", "sha256")
    return first_block + hmac.digest(key, first_block + info + b"\2", "sha256")


def hash_to_scalar(name: str, *fields: bytes) -> int:
    return int.from_bytes(expand_key(hash_fields(name, *fields), b"challenge")) % ORDER


def sum_products(generator_factor: int, *terms: tuple[int, bytes]) -> bytes:
    """Returns the compressed sum of a multiple of the generator and multiples of compressed points of G1."""
    total = GENERATOR * Scalar(generator_factor % ORDER)
    for factor, point in terms:
        total += G1Point.from_compressed_bytes(point) * Scalar(factor % ORDER)
    return bytes(total.to_compressed_bytes())


def verify_signature(key: bytes, message: bytes, signature: bytes) -> None:
    nonce, response = signature[:POINT_SIZE], int.from_bytes(signature[POINT_SIZE:])
    expected = sum_products(response, (-hash_to_scalar("SCHNORR", key, message, nonce), key))
    require_condition(response < ORDER and nonce == expected, "a Schnorr signature is invalid")


def parse_dealing(ceremony: Ceremony, encoding: bytes) -> Dealing:
    member_count, reader = len(ceremony.members), Reader(encoding)
    quorum, ceremony_id = member_count - (member_count - 1) // 3, bytes.fromhex(ceremony.ceremony_id)
    require_condition(reader.read_bytes(33) == bytes([ceremony.format]) + ceremony_id, "the header is wrong")
    dealer = int.from_bytes(reader.read_bytes(2), "little")
    context, ephemeral_key = (ceremony_id, dealer.to_bytes(2)), reader.read_bytes(POINT_SIZE)
    verify_signature(ephemeral_key, hash_fields("EPHEMERAL-KEY", *context), reader.read_bytes(80))
    require_condition(reader.read_bytes(1)[0] == ceremony.is_genesis, "the tag of genesis_term is wrong")
    genesis_term = reader.read_bytes(176 if ceremony.is_genesis else 0)
    receivers = range(quorum - 1 if ceremony.format == 2 else 0, member_count)
    ciphertexts = dict(zip(receivers, reader.read_list(len(receivers), 32), strict=True))
    for receiver, ciphertext in ciphertexts.items():
        has_key = ceremony.members[receiver].encryption_key is not None
        require_condition(has_key or not any(ciphertext), f"receiver {receiver} has no key")
    commitments = reader.read_list(quorum, POINT_SIZE)
    if ceremony.format == 2:
        check_hints(commitments, reader.read_bytes(quorum // 4 * POINT_SIZE))
    require_condition(len(reader.remainder) == 80, "the signature does not have 80 bytes")
    member, message = ceremony.members[dealer], hash_fields("DEALING", sha256(encoding[:-80]).digest())
    verify_signature(bytes.fromhex(member.dealer_key), message, reader.remainder)
    if ceremony.is_genesis:
        verify_signature(commitments[0], hash_fields("CONSTANT-TERM", *context), genesis_term[96:])
    else:
        require_condition(commitments[0].hex() == member.public_share, "the constant is not public_share")
    return Dealing(context, sha256(encoding).digest(), ephemeral_key, ciphertexts, commitments)


def get_encryption_key(ceremony: Ceremony, receiver: int) -> bytes:
    key = ceremony.members[receiver].encryption_key
    assert key is not None, f"receiver {receiver} has no encryption_key"
    return bytes.fromhex(key)


def get_decryption_key(ceremony: Ceremony, receiver: int) -> int:
    key = ceremony.members[receiver].decryption_key
    assert key is not None, f"receiver {receiver} has no decryption_key"
    return int(key, 16)


def recover_sub_share(ceremony: Ceremony, dealing: Dealing, receiver: int, shared_key: bytes) -> int | None:
    """Returns the derived or decrypted sub-share, if it matches the commitments."""
    fields = (receiver.to_bytes(2), get_encryption_key(ceremony, receiver), dealing.ephemeral_key)
    salt = hash_fields("SUB-SHARE-PAD", *dealing.context, *fields)
    pad = expand_key(hmac.digest(salt, shared_key, "sha256"), b"")
    if receiver in dealing.ciphertexts:
        sub_share = int.from_bytes(dealing.ciphertexts[receiver]) ^ int.from_bytes(pad[:32])
    else:
        sub_share = int.from_bytes(pad) % ORDER
    terms = [((receiver + 1) ** degree, point) for degree, point in enumerate(dealing.commitments)]
    return sub_share if sub_share < ORDER and sum_products(sub_share) == sum_products(0, *terms) else None


def check_complaint(ceremony: Ceremony, dealing: Dealing, complaint: Complaint) -> None:
    reader = Reader(bytes.fromhex(complaint.encoding))
    dealer, index, digest, shared_key, *proof = map(reader.read_bytes, (2, 2, 32, POINT_SIZE, 32, 32))
    assert (dealer[::-1], digest, reader.remainder) == (dealing.context[1], dealing.digest, b"")
    receiver, (challenge, response) = int.from_bytes(index, "little"), map(int.from_bytes, proof)
    key = get_encryption_key(ceremony, receiver)
    context = hash_fields("COMPLAINT", *dealing.context, receiver.to_bytes(2), digest)
    statement = (sum_products(1), dealing.ephemeral_key, key, shared_key)
    first_nonce = sum_products(response, (-challenge, key))
    second_nonce = sum_products(0, (response, dealing.ephemeral_key), (-challenge, shared_key))
    assert challenge == hash_to_scalar("DLEQ", context, *statement, first_nonce, second_nonce)
    assert (recover_sub_share(ceremony, dealing, receiver, shared_key) is None) == complaint.is_upheld


def check_dealing(ceremony: Ceremony, case: EncodingCase) -> None:
    dealing = parse_dealing(ceremony, bytes.fromhex(case.encoding))
    for complaint in case.complaints or []:
        check_complaint(ceremony, dealing, complaint)
    for receiver, member in enumerate(ceremony.members):
        if case.name == "honest" and member.encryption_key is not None:
            shared_key = sum_products(0, (get_decryption_key(ceremony, receiver), dealing.ephemeral_key))
            assert member.sub_share is not None
            assert recover_sub_share(ceremony, dealing, receiver, shared_key) == int(member.sub_share, 16)


def check_record(ceremony: Ceremony, encryptions: Encryptions, receiver: int, record: bytes) -> None:
    """Checks equation 7, and then that each ciphertext holds its chunk of the expected sub-share."""
    fields = map(Reader(record).read_bytes, (1, 2, ROW_SIZE, ROW_SIZE, POINT_SIZE, 32))
    tag, dealer, randomizer_row, ciphertext_row, nonce, response = fields
    require_condition(tag == b"\x82" and len(record) == 1619, "the tag or size of the record is wrong")
    context = (bytes.fromhex(ceremony.ceremony_id), dealer, receiver.to_bytes(2))
    statement = (get_encryption_key(ceremony, receiver), randomizer_row, ciphertext_row)
    challenge = hash_to_scalar("VE-KNOWLEDGE", *context, *statement, nonce)
    randomizers = split_bytes(randomizer_row, POINT_SIZE)
    terms = [(-(challenge**power), point) for power, point in enumerate(randomizers, 1)]
    require_condition(nonce == sum_products(int.from_bytes(response), *terms), "equation 7 does not hold")
    sub_share = int(encryptions.sub_shares[encryptions.receivers.index(receiver)], 16)
    key = get_decryption_key(ceremony, receiver)
    for index, ciphertext in enumerate(split_bytes(ciphertext_row, POINT_SIZE)):
        assert ciphertext == sum_products(sub_share >> 16 * index & 0xFFFF, (key, randomizers[index]))


def check_bundle(ceremony: Ceremony, encryptions: Encryptions, case: EncodingCase) -> None:
    bundle, ceremony_id = bytes.fromhex(case.encoding), bytes.fromhex(ceremony.ceremony_id)
    assert hash_fields("VE-BUNDLE", ceremony_id, case.receiver.to_bytes(2), bundle).hex() == case.digest
    check_record(ceremony, encryptions, case.receiver, bundle)


def check_encryption(ceremony: Ceremony, encryptions: Encryptions, case: EncodingCase) -> None:
    """Checks the hints, and the bundle record of each receiver."""
    encodings = (bytes.fromhex(dealing.encoding) for dealing in ceremony.dealings)
    encoding = next(item for item in encodings if sha256(item).hexdigest() == encryptions.dealing_hash)
    _, dealer = parse_dealing(ceremony, encoding).context
    receiver_count, reader = len(encryptions.receivers), Reader(bytes.fromhex(case.encoding))
    points = split_bytes(reader.read_bytes((278 + 18 * receiver_count) * POINT_SIZE), POINT_SIZE)
    reader.read_bytes(128 * 8 + (receiver_count + 3) * 32)
    responses = split_bytes(reader.read_bytes(receiver_count * 32), 32)
    check_hints(points, reader.remainder)
    for index, receiver in enumerate(encryptions.receivers):
        rows = points[:16] + points[16 * (index + 1) :][:16]
        record = b"".join([b"\x82", dealer, *rows, points[index - receiver_count], responses[index]])
        check_record(ceremony, encryptions, receiver, record)


@contextmanager
def expect_verdict(case: Case) -> Iterator[None]:
    try:
        yield
    except InvalidEncoding as error:
        assert not case.is_valid, f"the valid case {case.name!r} was rejected: {error}"
        print(f"rejected {case.name}: {error}")
    else:
        assert case.is_valid, f"the invalid case {case.name!r} was accepted"
        print(f"accepted {case.name}")


def main() -> None:
    path = Path(__file__).parents[2] / "vectors/dealings.json"
    vectors = msgspec.json.decode(path.read_bytes(), type=Vectors)
    for hint_case in vectors.point_hints:
        with expect_verdict(hint_case):
            points = split_bytes(bytes.fromhex(hint_case.points), POINT_SIZE)
            check_hints(points, bytes.fromhex(hint_case.hints))
    for ceremony in vectors.ceremonies:
        for case in ceremony.dealings:
            with expect_verdict(case):
                check_dealing(ceremony, case)
        if encryptions := ceremony.encryptions:
            for case in encryptions.cases:
                with expect_verdict(case):
                    check_encryption(ceremony, encryptions, case)
            for case in encryptions.bundles:
                with expect_verdict(case):
                    check_bundle(ceremony, encryptions, case)


if __name__ == "__main__":
    main()
