"""The driver for Open vSwitch with its userspace datapath."""
