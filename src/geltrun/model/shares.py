"""The values with which routers divide each arc among the slices. See ``router.shares``."""

from enum import StrEnum


class ShareMode(StrEnum):
    """Routers in adjacent modes can coexist, so a cluster changes its mode one step at a time."""

    STATIC = "static"  # headends use the provisioned shares, and owners grant nothing
    TRANSITION = "transition"  # headends use grants, and owners grant the provisioned shares
    DYNAMIC = "dynamic"  # headends use grants, and owners grant by the claims
