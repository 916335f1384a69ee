# Selecting the upgrades that survive a sweep

Benders' decomposition with metric inequalities, checked by a sweep of the upgraded network.
