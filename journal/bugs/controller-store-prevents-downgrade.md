# The guide's way back to 0.6.0 omitted the controllers' stores

**Found by.** A model that tested the operator's tools.

**How it showed.** A controller whose data directory 0.7.0 had created exited on 0.6.0, with `has format 3; expected at most 2`.

**Cause.** Every node creates its store in the current format, to record its owner. The guide moved only the routers' stores.

**Fix.** The guide moves the controllers' stores too. They hold no state.

**Test.** The case `tools/controller-store-prevents-downgrade`, which follows the guide.
