"""The read-only web page, served for a running cluster or written as one file."""
