"""The version that a node reports."""

from importlib.metadata import version

SOFTWARE_VERSION = version("geltrun-te")
