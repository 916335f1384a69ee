"""Readers and writers of scenarios and of other tools' topology and traffic files."""
