# `configure` gave machines other sites' routers

A model that tested 0.6.0 found it. A later export listed the sites in another order, and three of six rows of the inventory changed their meaning.

## Cause

The scenario was renumbered to the deployment's rows, and the inventory was not.

## Fix

`configure` refuses another order of routers, and names the first difference.

## Test

`tests/node/test_configured_names.py`.
