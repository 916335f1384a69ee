"""Random sequences of operator's commands and faults, checked against the traffic that flows."""
