"""Dynamic shares, without I/O. Nothing that a controller does is an input.

Slices lend each other parts of their provisioned shares, and every loan expires by itself. Each
router is the *owner* of its outgoing arcs, a headend that holds *grants*, and a *member* of a
*relay*: the router of its slice that aggregates. Safety rests on ``owner`` and ``grants``. A slice
trusts its own relay, and no other. See docs/design/shares.md.
"""
