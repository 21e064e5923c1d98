# Review of the value ranges, weight limits and gate of 0.5.0
