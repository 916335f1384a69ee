"""What an operator does to a running cluster: drain, freeze and migrate."""
