labels: [click, conversion]
columns:
  item:       {type: categorical, table: items}
  history:    {type: sequence, table: items, max_length: 20}
  tags:       {type: list, pooling: mean}
  country:    {type: categorical}
  price:      {type: real}
  request_id: {type: passthrough}
