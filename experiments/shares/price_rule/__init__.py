"""The share rule of release 0.5.0: logit claims, and rounds of prices until they fit.

``experiments.shares.rules`` runs it in the simulation, with all rounds inside each relay. Its
messages, recalls and reserves are in commit 2586a361. See journal/independent-claims.md.
"""
