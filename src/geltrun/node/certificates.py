"""A cluster's certificate authority.

A certificate's common name, such as ``controller-3``, is what ``NodeContext.authorize`` checks.
Its DNS name is the same, so a client verifies the node and not the host that the node runs on.
"""

import datetime
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from geltrun.model.errors import InputError
from geltrun.storage.files import read_file, stage_files, write_private_file

AUTHORITY_VALIDITY_DAYS = 3650
# Expiry dates are spread over this last part of the validity, so that nodes fail one at a time.
EXPIRY_SPREAD_FRACTION = 0.1
# A second DNS name of every node, because Prometheus expects one name of all targets of a job.
METRICS_SERVER_NAME = "geltrun-node"
# A node needs TLS to learn the time from its neighbours, also if its clock was reset to 1970.
VALID_FROM = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_PEM = serialization.Encoding.PEM


@dataclass(frozen=True)
class _KeyPair:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey


def issue_certificates(
    slice_by_name: Mapping[str, int | None],
    certificate_directory: Path,
    authority_directory: Path,
    validity_days: int,
) -> None:
    """Write a key and a certificate per name. Create the authority, or renew it with its key.

    Certificates from before and after a renewal accept each other.
    """
    has_authority = any(authority_directory.glob("authority.*"))
    key = _read_authority_key(authority_directory) if has_authority else _generate_key()
    trusted_path = certificate_directory / "authority.pem"
    if trusted_path.exists() and _read_certificate(trusted_path).public_key() != key.public_key():
        raise InputError(
            f"{authority_directory} does not hold the authority of {certificate_directory}, so"
            " running nodes would refuse the new certificates; to change the authority, move"
            f" {certificate_directory} away first"
        )
    authority = _create_authority(key)
    with stage_files(authority_directory) as staging_directory:
        _write_key_pair(authority, staging_directory, "authority")
    with stage_files(certificate_directory) as staging_directory:
        for index, (name, slice_index) in enumerate(slice_by_name.items()):
            days = validity_days * (1 - EXPIRY_SPREAD_FRACTION * index / len(slice_by_name))
            key_pair = _issue_key_pair(authority, name, slice_index, days)
            _write_key_pair(key_pair, staging_directory, name)
        (staging_directory / "authority.pem").write_bytes(authority.certificate.public_bytes(_PEM))


def _generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def _build_key_usage(is_authority: bool) -> x509.KeyUsage:
    """RFC 5280, section 4.2.1.3."""
    return x509.KeyUsage(
        digital_signature=not is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: float
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return x509.CertificateBuilder(
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=VALID_FROM,
        not_valid_after=now + datetime.timedelta(days=validity_days),
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _create_authority(key: ec.EllipticCurvePrivateKey) -> _KeyPair:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "geltrun authority")])
    builder = (
        _start_certificate(subject, key, AUTHORITY_VALIDITY_DAYS)
        .issuer_name(subject)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_build_key_usage(is_authority=True), critical=True)
    )
    return _KeyPair(builder.sign(key, hashes.SHA256()), key)


def _issue_key_pair(
    authority: _KeyPair, name: str, slice_index: int | None, validity_days: float
) -> _KeyPair:
    key = _generate_key()
    authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key())
    attributes = [x509.NameAttribute(NameOID.COMMON_NAME, name)]
    dns_names = [x509.DNSName(name)]
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if slice_index is not None:
        unit = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, f"slice-{slice_index}")
        attributes.append(unit)
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        dns_names.append(x509.DNSName(METRICS_SERVER_NAME))
    builder = (
        _start_certificate(x509.Name(attributes), key, validity_days)
        .issuer_name(authority.certificate.subject)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(_build_key_usage(is_authority=False), critical=True)
        .add_extension(authority_id, critical=False)
        .add_extension(x509.SubjectAlternativeName(dns_names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return _KeyPair(builder.sign(authority.key, hashes.SHA256()), key)


def _write_key_pair(key_pair: _KeyPair, directory: Path, name: str) -> None:
    (directory / f"{name}.pem").write_bytes(key_pair.certificate.public_bytes(_PEM))
    key_format, encryption = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    content = key_pair.key.private_bytes(_PEM, key_format, encryption)
    write_private_file(directory / f"{name}.key", content)


def _read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(read_file(path))
    except ValueError as error:
        raise InputError(f"{path} is not a certificate: {error}") from error


def _read_authority_key(directory: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key((directory / "authority.key").read_bytes(), None)
    except (OSError, TypeError, ValueError) as error:
        raise InputError(f"cannot read the authority in {directory}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{directory / 'authority.key'} is not an elliptic-curve key")
    return key
