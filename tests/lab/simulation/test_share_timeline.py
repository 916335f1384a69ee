import numpy as np

from geltrun.lab.simulation.share_timeline import ShareChange, ShareTimeline
from geltrun.model.shares import RouterShares


def test_a_slices_cluster_learns_that_an_owner_forgot_its_grants(tmp_path):
    timeline = ShareTimeline(tmp_path)
    shares = RouterShares(b"ab", np.ones((1, 1)), has_unknown_grants=True)
    timeline.write_cycle(0, [ShareChange(1.0, 2, shares)])
    [(time_s, site, shares, _)] = timeline.wait_for_cycle(0)
    assert (time_s, site, shares.granted_units, shares.has_unknown_grants) == (1, 2, b"ab", True)
