"""Shadow mode: real controllers and routers on live traffic, with the emulated data plane."""
