"""Dynamic shares, without I/O. Nothing that a controller does is an input.

Every router is the *owner* of its outgoing arcs, a headend that holds *grants*, and a *member* of a
*relay*: a router of its slice that aggregates. Safety rests on ``owner`` and ``grants`` alone. A
relay may be lost, duplicated or out of date, so it needs no election.
"""
