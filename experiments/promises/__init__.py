"""The parts of ``experiments.promise_audit``. They import no verification or evaluation code."""
