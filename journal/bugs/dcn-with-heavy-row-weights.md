# `dcn` learns little if a few rows have most of the weight

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a review of the deep model's narrow rows
- **Test:** none yet
- **Known issue:** With a weight of 10,000 on 0.1% of the rows, `dcn` had an unweighted log-loss of 0.55 to 0.56, where `lr` had 0.506.

Float32 products gave 0.546, so the integer products are not the cause. The cause was not found.
