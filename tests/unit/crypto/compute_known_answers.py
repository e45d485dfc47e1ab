#!/usr/bin/python3
"""Prints the expected values of the KnownAnswer tests, without the product's code or libsodium."""

import hashlib
import hmac
import struct
import subprocess

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

FIRST_SECRET = bytes([1, 2, 3]).ljust(32, b"\0")
SECOND_SECRET = bytes([4, 5, 6]).ljust(32, b"\0")
CLUSTER_ID = bytes([7, 8]).ljust(16, b"\0")
NONCE = bytes([9, 10]).ljust(16, b"\0")
CLIENT_AND_SESSION = struct.pack("<IQ", 11, 12)
SEQUENCE = 0x0102030405060708
ORDER_COUNT = 13


def compute_digest(message: bytes) -> bytes:
    return hashlib.sha256(message).digest()


def bind_to_domain(domain: str, message: bytes) -> bytes:
    return compute_digest(compute_digest(domain.encode()) + message)


def derive_secret(parent: bytes, domain: str, context: bytes) -> bytes:
    return hmac.digest(parent, bind_to_domain(domain, context), "sha256")


def sign_message(domain: str, message: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(FIRST_SECRET).sign(bind_to_domain(domain, message))


def encrypt_message(key: bytes, counter: int, associated_data: bytes, plaintext: bytes) -> bytes:
    return AESGCM(key).encrypt(counter.to_bytes(12, "little"), plaintext, associated_data)


def compute_mac(secret: bytes, message: bytes) -> bytes:
    command = ["openssl", "mac", "-binary", "-macopt", f"hexkey:{secret[:16].hex()}", "SIPHASH"]
    return subprocess.check_output(command, input=message)


def compute_hsalsa20(key: bytes) -> bytes:
    """HSalsa20 of a zero input, which NaCl applies to an X25519 result."""
    block = b"expa" + key[:16] + b"nd 3" + bytes(16) + b"2-by" + key[16:] + b"te k"
    state = list(struct.unpack("<16I", block))
    columns = [(0, 4, 8, 12), (5, 9, 13, 1), (10, 14, 2, 6), (15, 3, 7, 11)]
    rows = [(0, 1, 2, 3), (5, 6, 7, 4), (10, 11, 8, 9), (15, 12, 13, 14)]
    for indexes in (columns + rows) * 10:
        for step, rotation in enumerate([7, 9, 13, 18]):
            total = (state[indexes[step]] + state[indexes[step - 1]]) % 2**32
            state[indexes[(step + 1) % 4]] ^= (total << rotation | total >> 32 - rotation) % 2**32
    return struct.pack("<8I", *(state[index] for index in [0, 5, 10, 15, 6, 7, 8, 9]))


def compute_shared_secret() -> bytes:
    first_key, second_key = (
        X25519PrivateKey.from_private_bytes(hashlib.sha512(seed).digest()[:32])
        for seed in [FIRST_SECRET, SECOND_SECRET]
    )
    return compute_hsalsa20(first_key.exchange(second_key.public_key()))


def compute_ticket() -> bytes:
    client_key = Ed25519PrivateKey.from_private_bytes(SECOND_SECRET).public_key()
    encoded_client_key = client_key.public_bytes(Encoding.Raw, PublicFormat.Raw)
    issuer_secret = derive_secret(FIRST_SECRET, "fenceline ticket issuer v1", bytes(16))
    name_key = derive_secret(issuer_secret, "fenceline ticket name v1", NONCE)
    name = NONCE + encrypt_message(name_key, 0, b"", encoded_client_key)
    return name + derive_secret(issuer_secret, "fenceline ticket secret v1", name)


def compute_primitive_answers() -> dict[str, bytes]:
    return {
        "derived secret": derive_secret(FIRST_SECRET, "domain", b"abc"),
        "signature": sign_message("domain", b"abc"),
        "shared secret": compute_shared_secret(),
        "MAC": compute_mac(FIRST_SECRET, b"abc"),
        "ciphertext": encrypt_message(FIRST_SECRET, SEQUENCE, b"header", b"abc"),
        "ticket": compute_ticket(),
    }


def compute_token(replica: int, chain_index: int) -> bytes:
    """A token of the first block, whose chains have 32 tokens and the anchor at index 0."""
    token = derive_secret(SECOND_SECRET, "fenceline move tokens v2", struct.pack("<II", 0, replica))
    for index in range(32, chain_index, -1):
        token = compute_digest(struct.pack("<I", index) + token[:16])
    return token[:16]


def compute_session_answers() -> dict[str, bytes]:
    session = CLUSTER_ID + CLIENT_AND_SESSION + NONCE
    move_number = struct.pack("<I", 1)
    domain = b"fenceline move digest v2"
    digest = compute_digest(struct.pack("<I", len(domain)) + domain + session + move_number)
    associated_data = digest + struct.pack("<H", ORDER_COUNT)
    session_secret = derive_secret(FIRST_SECRET, "fenceline order key v1", session)
    order_key = derive_secret(session_secret, "fenceline order key v2", move_number)
    mac_key = derive_secret(compute_shared_secret(), "fenceline acknowledgment key v1", CLUSTER_ID)
    anchors = b"".join(compute_token(replica, 0) for replica in range(3))
    token_root = compute_digest(struct.pack("<II", 0, 3) + anchors)
    return {
        "move digest": digest,
        "extended digest": compute_digest(associated_data + b"\0abc"),
        "version 1 order key": session_secret,
        "order key": order_key,
        "order ciphertext": encrypt_message(order_key, SEQUENCE, associated_data, b"abc"),
        "move token": compute_token(2, 1),
        "authorization": sign_message(
            "fenceline session authorization v2", session + b"\2\0" + token_root + bytes(8)
        ),
        "close signature": sign_message(
            "fenceline order number v2", b"\3" + digest + struct.pack("<BQ", 1, 14)
        ),
        "renewal signature": sign_message("fenceline lease renewal v2", digest + bytes(4)),
        "acknowledgment MAC": compute_mac(mac_key, struct.pack("<2Q32sq", 1, 2, digest, 3)),
    }


if __name__ == "__main__":
    for label, value in (compute_primitive_answers() | compute_session_answers()).items():
        print(f"{label}: {value.hex()}")
