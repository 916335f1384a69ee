# A frozen slice lends too little

**Found by.** A model that read the share rule. **Open.**

**How it shows.** Some pairs of a frozen slice stop, and another slice needs their links. The owners hold the frozen slice's shares until nearly all of its pairs have fallen.

## The attempt

    uv run python -m experiments.shares.frozen_loans

It has eight sites on a ring with two chords. Two large pairs of the frozen slice stop, and two of the other slice rise. The experiment replaces what the owners hold, without any message.
A rule by paths holds, on each arc, the part of its load that the least fallen router still has. A cell is the admitted part of all traffic, in one simulation, with that of the frozen slice in parentheses if it lost any.

| Other pairs, Gbps each; seed | Not frozen | The product | By safe paths | By frozen paths | Nothing held |
| --- | --- | --- | --- | --- | --- |
| 0.5; 0 | 100% | 41% | 74% | 42% | 99% (85%) |
| 0.5; 1 | 100% | 28% | 51% | 51% | 100% (87%) |
| 0.5; 2 | 86% | 34% | 51% | 51% | 86% (94%) |
| 4; 0 | 99% | 57% | 74% | 57% | 94% (73%) |
| 4; 1 | 97% | 51% | 64% | 65% | 95% (86%) |
| 4; 2 | 85% | 54% | 69% | 68% | 83% (88%) |

- The bug is worse than the 55% that was listed.
- The earlier guess, that the frozen paths were the missing input, is wrong. With them, 42 to 68% is admitted. An allowance is a fixed part of the share, so one small unchanged pair of another router holds the whole arc.
- The safe paths need no controller, and recover a third to a half of the loss. They would pass the expected failure, whose link has one pair, and leave promise 5 violated in every row. They need a new field in three messages, and were not built.
- Holding nothing restores the total, but drops up to 27% of the frozen slice's remaining traffic, which a freeze predicts to be safe.

## What a fix needs

The frozen controller must divide its allowances again, on unchanged paths, when traffic moves between its routers. The owners can then hold the slice's load on an arc, instead of its largest ratio.
That changes what a freeze means, and what the guard predicts. It was not built.

No design is right in every case. Let one running pair of 100 Gbps have two routes of 100 Gbps, and a frozen plan that uses only one. Another slice offers 100 Gbps to both. By promise 1, the shares cannot depend on which route the controller chose.
Shares of `x` and `y` then carry at most `min(x, y) + min(100, 200 - x - y)` for the worse choice, which is 150 of 200 Gbps. That limit is inherent, but the table's losses are not.

**Test.** `test_a_frozen_slice_lends_the_link_of_a_pair_that_has_stopped` is an expected failure.
