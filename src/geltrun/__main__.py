"""Entry point of ``python -m geltrun``."""

import sys

from geltrun.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
