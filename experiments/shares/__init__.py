"""Settled-cycle experiments on shares. The journal has the results."""
