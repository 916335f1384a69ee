# Link signals stopped after an overflow of notifications

**Found by.** A model that tested 0.6.0.

**How it showed.** A repaired link stayed down for good.

**Cause.** ENOBUFS sets POLLERR, after which libuv no longer polls the socket.

**Fix.** The socket has `NETLINK_NO_ENOBUFS`, and each poll also reads the carriers.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_an_overflow_of_notifications_leaves_no_error_on_their_socket`.
