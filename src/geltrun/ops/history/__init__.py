"""What the nodes' event logs say happened. Inspection, verification and evaluation all read it."""
