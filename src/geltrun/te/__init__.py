"""Traffic engineering without I/O: the objective, the planner, provisioning and what-if plans."""
