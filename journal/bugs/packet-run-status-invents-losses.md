# `status` invented losses on a packet network

Found by a model that tested 0.6.0. It has the cause, the fix and the tests of [the traffic that the views counted twice](page-counts-moved-traffic-as-lost.md).
