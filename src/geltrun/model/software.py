"""The version that a node reports. An empty report means 0.2.0 or earlier."""

from importlib.metadata import version

SOFTWARE_VERSION = version("geltrun-te")
