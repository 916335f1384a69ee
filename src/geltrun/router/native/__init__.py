"""Machine code for ``router.fitting``, which a router runs without importing numba.

``compiler`` turns the kernels into an object file in a cache, and ``loader`` links that file into
a process. A router never compiles. See journal/refit-roofline.md.
"""
