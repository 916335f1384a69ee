# The margins of a borrower and a lender idle a link

Found by a model that tested the running cluster and its commands.

- **Symptom:** A slice borrows for 60 Gbps of `interactive` traffic, beside a lender and a flood of `bulk`. Some cycles carry 94.3 to 94.8 of the link's 100 Gbps.
- **Cause:** Probably the borrower's [class margin](class-margin-idles-link.md), which adds to the lender's margin for reading errors.
- **Open:** Limiting the margin of `interactive` traffic did not help here, and [dropped that traffic](flood-takes-interactive-margin.md).
- **Test:** The case `core/interactive-borrower-and-lender-idle-link` is an expected failure that depends on timing.
