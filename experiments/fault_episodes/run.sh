#!/usr/bin/env bash
# Runs record.py in its own process, mount and network namespaces. This needs root.
exec unshare --pid --fork --kill-child --mount-proc --net sh -c \
    'mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && exec python "$@"' \
    sh "$(dirname "$0")/record.py" "$@"
