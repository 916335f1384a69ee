"""Calls between nodes as frames on a socket, handled on the event loop.

They reach the same methods as gRPC calls do, without gRPC's threads, whose wake-ups cost more than
handling a message. See docs/reference/protocol.md and journal/framed-transport.md.
"""
