"""The emulated environment: scenario generator, telemetry feed, replayer and faults."""
