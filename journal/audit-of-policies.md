# An audit of policies
