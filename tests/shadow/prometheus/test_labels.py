"""Which series of a pair add up, and which are copies of one counter. Each has 40 Gbps."""

import pytest

from geltrun.model.errors import InputError
from tests.shadow.prometheus.test_matrix import build_series, count_bytes, measure_traffic

AMBIGUOUS_LABELS = ["instance", "job", "zone", "exported_instance", "host", "__name__"]
AMBIGUOUS_LABELS += ["pod", "k8s.pod.name", "service_instance_id", "Collector", "exporter_name"]
AMBIGUOUS_LABELS += ["prometheus_shard"]
REPLICA_LABELS = ["prometheus_replica", "replica", "prometheus", "Poller"]
SUM_LABELS = ["router", "te_policy_name", "color", "ifName", "lsp_id"]


def measure_pair(labels, offset_bytes=0, **options):
    first = build_series(**dict.fromkeys(labels, "1"))
    second = build_series(lambda t: count_bytes(t) + offset_bytes, **dict.fromkeys(labels, "2"))
    return measure_traffic([first, second], 60, **{"replica_labels": ()} | options).rate_gbps[0, 1]


@pytest.mark.parametrize("label", REPLICA_LABELS)
def test_a_label_that_names_a_collector_needs_no_option(label):
    assert measure_pair([label]) == pytest.approx(40)
    assert measure_pair([label, "instance"]) == pytest.approx(40)


@pytest.mark.parametrize("label", SUM_LABELS)
def test_a_label_that_names_a_counter_needs_no_option(label):
    assert measure_pair([label]) == pytest.approx(80)
    assert measure_pair([label, "instance", "pod"]) == pytest.approx(80)


@pytest.mark.parametrize("offset_bytes", [0, 1e15])
@pytest.mark.parametrize("label", [*AMBIGUOUS_LABELS, "collector_device"])
def test_another_label_is_refused_with_both_options(label, offset_bytes):
    with pytest.raises(InputError, match=f"--sum-label {label} .* --replica-label {label} "):
        measure_pair([label], offset_bytes)


@pytest.mark.parametrize("offset_bytes", [0, 1e15])
@pytest.mark.parametrize("label", AMBIGUOUS_LABELS + REPLICA_LABELS + SUM_LABELS)
def test_replicas_may_differ_in_any_label(label, offset_bytes):
    assert measure_pair([label], offset_bytes, replica_labels=(label,)) == pytest.approx(40)
    assert measure_pair([label], offset_bytes, sum_labels=(label,)) == pytest.approx(80)


def test_collectors_of_different_counters_are_not_taken_for_replicas():
    with pytest.raises(InputError, match="have different values; pass --sum-label poller"):
        measure_pair(["poller"], offset_bytes=1e15)


def test_replicas_do_not_hide_an_ambiguous_label():
    all_series = [build_series(replica=r, zone=zone) for r in "01" for zone in "ab"]
    reverse = build_series(**{"from": "B", "to": "A"})
    result = measure_traffic([*all_series, reverse], 60)
    assert "differ only in 'zone'" in result.label_errors[0]
    assert not result.rate_gbps[0, 1] >= 0
