"""One router: plan state machine, headend and links without I/O, and their service."""
