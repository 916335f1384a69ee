# Predicting a drain

## Problem

With one slice on its safe plan, `drain --site` printed "Predicted loss: none", and 413 Gbps were lost.
The prediction solved every slice anew, which only a working controller does. A safe plan has fixed
paths, and drops the traffic that has none left.

## Options

| Option | Result |
| --- | --- |
| Refuse every drain while a slice is frozen or has no controller | Not built. Drains are most needed during incidents, and most of them lose almost nothing even then. |
| Ask each router for a trial fit | Not built. It needs a new call, and a router cannot know the shares at which the others will settle. |
| **Run the router's fitting function in the command** | Chosen. Its inputs are the safe plan or the frozen policies, and the shares that the offline share rule predicts. |

`demo` with classes as processes, at 80% of its peak (12,429 Gbps), with dynamic shares. Slice 0 was frozen,
and the controller of slice 2 was paused until its routers had fallen back. The measured loss is the
drop in delivered traffic 8 s after the command. One run each, under the share protocol of 0.3.0:

| Drained site | Predicted loss (Gbps) | Measured loss (Gbps) |
| --- | --- | --- |
| new-york | 9.8 | 10.1 |
| london | 11.2 | 13.5 |
| san-jose | 37.4 | 52.2 |
| tokyo | 58.7 | 68.5 |
| chicago | 96.0, of which 0.6 interactive | 83.0, of which 1.5 interactive |

The largest error is 0.12% of the traffic. We did not isolate its cause; the likely one is that the predicted
shares differ from the routers'.

## Decisions

- A router counts as lacking a controller if its plan is over 1.5 cycles old, even if the controller responds.
  A controller without counter reads responds too.
- The loss is the difference between two predictions, not between a prediction and the measured traffic.
  So the solver's gap and the traffic that is already lost cancel out.
- The limit for interactive traffic is almost zero, so solver noise could refuse harmless drains. In 18 drains of
  `backbone` the predicted interactive loss was below 0.001 Gbps each time, while bulk "gained" up to 1.3 Gbps.
- The prediction now precedes the drain, because it can refuse it. `--force` still drains first.

## The cause of the error

The same setup after 0.4.0, with the losses of the slice on its safe plan, in Gbps. No other slice lost any.

| Drained site | Predicted before | Measured before | Predicted loss | Measured loss |
| --- | --- | --- | --- | --- |
| new-york | 35.7 | 37.5 | 14.0 | 15.9 |
| london | 35.7 | 40.3 | 12.1 | 12.8 |
| frankfurt | 35.7 | 41.0 | 148.2 | 155.2 |
| san-jose | 35.7 | 48.9 | 44.5 | 35.8 |
| tokyo | 35.7 | 49.3 | 41.5 | 45.8 |

The traffic was constant, and each drain was undone before the next. Yet the same state lost 37.5 to 49.3 Gbps. A safe plan's only other input
is its shares, so those depend on the earlier drains. The prediction has no such history. Its error, at most 0.07% of the traffic, is
within that spread. It stays, because no prediction from the present traffic alone can be closer.
