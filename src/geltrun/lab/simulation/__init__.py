"""The controller and router logic on a virtual clock, with injected faults."""
