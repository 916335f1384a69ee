"""Output of scripts/generate_stubs.sh. Do not edit."""
