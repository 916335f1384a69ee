"""Drivers for real devices. Each implements ``router.driver.Driver``."""
