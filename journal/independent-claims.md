# Claims from one whole-network solve in each relay

In 0.5.0 the slices agreed through up to 150 synchronous rounds of prices over a logit routing model.
Each relay now solves the whole network with the controllers' solver, and claims its own slice's load.
The price rule is in `experiments/shares/price_rule`; its messages are in commit 2586a361.
