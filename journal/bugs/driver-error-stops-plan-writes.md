# One error of a driver stopped a router's writes for good

**Found by.** A model that tested the running cluster.

**How it showed.** A driver's `set_config` timed out once during `circuit resize`. The router kept answering, but saved nothing again, and fell back to its safe plan.

**Cause.** The runtime calls the driver while it distributes the core's output. In the timer task an error ended the process. In a call's handler it only failed that call, and the rest of the output was lost:
a record to save, down links, policer shares or share messages.

**Fix.** Any error there ends the process, whoever the caller is, and no request is acknowledged after it. A retry was rejected, because the device's state is unknown meanwhile, and the neighbours would keep using its links.

**Cost.** A restart for each failed setting.

**Test.** `test_a_data_plane_error_during_a_call_ends_the_router` in `tests/router/test_service.py`, and the case `driver-error-stops-plan-writes`.
