import shutil
import subprocess
import time

import pytest
from cryptography import x509

from geltrun.model.errors import InputError
from geltrun.node.certificates import issue_certificates
from geltrun.node.monitoring.certificate_expiry import compute_expiry
from geltrun.node.monitoring.endpoint import build_tls_context
from tests.programs import require_program

SLICE_BY_NAME = {"operator": None, "router-0": 0, "router-1": 0}
DAY_S = 86_400


@pytest.fixture
def directory(tmp_path):
    issue_certificates(SLICE_BY_NAME, tmp_path / "certificates", tmp_path / "authority", 100)
    return tmp_path / "certificates"


def compute_remaining_days(directory, name):
    authority = (directory / "authority.pem").read_bytes()
    expiry_s = compute_expiry(build_tls_context(directory, name), authority, name)
    return (expiry_s - time.time()) / DAY_S


def test_certificates_pass_strict_verification_across_a_renewal(directory, tmp_path):
    previous = shutil.copytree(directory, tmp_path / "previous")
    issue_certificates(SLICE_BY_NAME, directory, tmp_path / "authority", 365)
    paths = [each / f"{name}.pem" for each in (previous, directory) for name in SLICE_BY_NAME]
    for trusted in (previous, directory):
        command = [require_program("openssl"), "verify", "-x509_strict"]
        subprocess.run([*command, "-CAfile", trusted / "authority.pem", *paths], check=True)
    assert compute_remaining_days(directory, "router-1") > 300


def test_nodes_expire_on_different_days(directory):
    days = [compute_remaining_days(directory, name) for name in ("router-0", "router-1")]
    assert days == pytest.approx([96.67, 93.33], abs=0.01)


def test_an_expired_certificate_is_reported(directory, tmp_path, caplog):
    issue_certificates(SLICE_BY_NAME, directory, tmp_path / "authority", -0.5)
    assert compute_remaining_days(directory, "router-0") < 0
    assert "has expired" in caplog.text


def test_another_authority_does_not_replace_the_certificates(directory, tmp_path):
    expected = (directory / "router-0.key").read_bytes()
    with pytest.raises(InputError, match="does not hold the authority"):
        issue_certificates(SLICE_BY_NAME, directory, tmp_path / "mistyped", 100)
    assert (directory / "router-0.key").read_bytes() == expected
    assert not (tmp_path / "mistyped").exists()


def test_certificates_are_valid_on_a_clock_that_was_reset(tmp_path):
    issue_certificates({"router-0": 0}, tmp_path, tmp_path / "authority", validity_days=1)
    for name in "authority", "router-0":
        certificate = x509.load_pem_x509_certificate((tmp_path / f"{name}.pem").read_bytes())
        assert certificate.not_valid_before_utc.timestamp() == 0
