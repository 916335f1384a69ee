# `show link` gave a link that was down its capacity

Found by a model that tested 0.6.0. See [the views of a device](show-demand-ignores-device-drops.md), and the case `tools/show-link-gives-down-link-capacity`.
