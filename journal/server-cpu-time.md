# A deep job's servers: CPU time by part

`deep_traffic --parts share` gives two servers the tables and the messages of two of the deep night's 24.

The five passes over a batch of embedding rows (decode, widen, AdaGrad, narrow; widen, encode) took 22% of their CPU time.
`EmbeddingKernel` keeps a row in one AVX-512 register and gives the same bits: 1.61, 1.64 and 1.52 us for an example before, and 1.52, 1.41 and 1.41 after.
