"""The fluid data plane of an emulated router."""
