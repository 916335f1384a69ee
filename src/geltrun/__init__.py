"""Traffic engineering for a sliced backbone whose controllers never talk."""
