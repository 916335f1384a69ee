import numpy as np
import pytest

from geltrun.model.settings import ClusterSettings
from geltrun.router.shares.revocation import RevocationState
from geltrun.router.shares.timing import ShareTiming


@pytest.mark.parametrize("now_s", [-8000.0, 8000.0])
def test_no_lease_is_released_without_a_revocation_on_any_clock(now_s):
    state = RevocationState(0, ShareTiming.from_settings(ClusterSettings()), None)
    state.merge_advertisements({}, np.ones(3, bool), now_s, {})
    assert (state.released_until_s < now_s).tolist() == [True] * 3
