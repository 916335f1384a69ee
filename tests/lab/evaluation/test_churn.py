import numpy as np

from geltrun.lab.evaluation.churn import ChurnMeter
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.traffic import Demands

ENDPOINT, CLASSES = np.array([1, 1], np.int32), np.array([0, 2], np.int8)


def build_table(weights):
    paths = PathSet.from_lists([[[0], [2, 4]]] * 2)
    return PolicyTable(ENDPOINT, np.ones(2), paths, np.array(weights, np.uint32), CLASSES)


def test_a_class_is_compared_with_its_own_previous_split():
    demands = Demands(0 * ENDPOINT, ENDPOINT, np.array([1.0, 3.0]), CLASSES)
    meter = ChurnMeter([build_table([1, 0, 0, 1])] * 2, demands, 2)
    meter.set_table(0, build_table([1, 0, 0, 1]))
    assert meter.churn == 0
    meter.set_table(0, build_table([1, 0, 1, 0]))
    assert meter.churn == 0.75
