# A mistyped host name ended other nodes

**Found by** a model that tested 0.6.0.

**Symptom.** With `fra..backbone.test` for one router, its neighbours, controller and replayer exited.

**Cause.** Encoding such a name raises `UnicodeError`, and callers caught only `OSError`.

**Fix.** The resolver turns every failure into an `OSError` that names the host, which a node logs once. An
inventory with an empty label, or one above 63 characters, is refused.

**Test.** `test_invalid_host_name_fails_only_the_calls_to_it`, `test_inventory_refuses_an_empty_or_long_label`;
the case of this name.
