# The address 127.0.0.010 meant 127.0.0.8

A model that tested 0.6.0 found it. `configure` accepted it.

## Cause

It passed as a host name, and the resolver reads a leading zero as octal.

## Fix

A host whose last label is a number must be a plain IPv4 address.

## Test

`test_an_address_that_the_resolver_would_reinterpret_is_refused` in `tests/node/test_configured_names.py`.
