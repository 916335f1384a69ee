"""The geltrun command: one module per subcommand."""
