"""Plans as BGP SR Policies, announced through GoBGP."""
