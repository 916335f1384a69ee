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

AUTHORITY_VALIDITY_DAYS = 3650
# A second DNS name of every node, because Prometheus expects one name of all targets of a job.
METRICS_SERVER_NAME = "geltrun-node"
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
    """Write a key and a certificate per name, and create the authority if there is none."""
    if not (authority_directory / "authority.key").exists():
        _write_key_pair(_create_authority(), authority_directory, "authority")
    authority = _read_authority(authority_directory)
    for name, slice_index in slice_by_name.items():
        key_pair = _issue_key_pair(authority, name, slice_index, validity_days)
        _write_key_pair(key_pair, certificate_directory, name)
    (certificate_directory / "authority.pem").write_bytes(authority.certificate.public_bytes(_PEM))


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: int
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return x509.CertificateBuilder(
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - datetime.timedelta(days=1),
        not_valid_after=now + datetime.timedelta(days=validity_days),
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _create_authority() -> _KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "geltrun authority")])
    builder = (
        _start_certificate(subject, key, AUTHORITY_VALIDITY_DAYS)
        .issuer_name(subject)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
    )
    return _KeyPair(builder.sign(key, hashes.SHA256()), key)


def _issue_key_pair(
    authority: _KeyPair, name: str, slice_index: int | None, validity_days: int
) -> _KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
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
        .add_extension(x509.SubjectAlternativeName(dns_names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return _KeyPair(builder.sign(authority.key, hashes.SHA256()), key)


def _write_key_pair(key_pair: _KeyPair, directory: Path, name: str) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / f"{name}.pem").write_bytes(key_pair.certificate.public_bytes(_PEM))
    key_path = directory / f"{name}.key"
    key_path.touch(mode=0o600)
    key_path.write_bytes(
        key_pair.key.private_bytes(
            _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
    )


def _read_authority(directory: Path) -> _KeyPair:
    try:
        certificate = x509.load_pem_x509_certificate((directory / "authority.pem").read_bytes())
        key = serialization.load_pem_private_key((directory / "authority.key").read_bytes(), None)
    except (OSError, TypeError, ValueError) as error:
        raise InputError(f"cannot read the authority in {directory}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{directory / 'authority.key'} is not an elliptic-curve key")
    return _KeyPair(certificate, key)
