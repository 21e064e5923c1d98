"""Writes two days of a synthetic shop's impressions as Parquet. It needs only pyarrow.

A user clicks the items of the genres in their history, most of all that of the latest item. Only a
click can convert, so the conversion of any other row is null.
"""

import argparse
import math
import random
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

GENRE_COUNT = 4
ITEM_COUNT = 80
COUNTRY_EFFECTS = {"de": -0.3, "fr": 0.0, "us": 0.4}
TAG_EFFECTS = {"sale": 1.0, "new": 0.3, "used": -0.8, "bulky": -0.5}


def draw_label(logit: float) -> int:
    return int(random.random() < 1 / (1 + math.exp(-logit)))


def draw_row(request_id: str) -> dict[str, Any]:
    favorite_genre = random.randrange(GENRE_COUNT)
    history = [random.randrange(favorite_genre, ITEM_COUNT, GENRE_COUNT) if random.random() < 0.7
               else random.randrange(ITEM_COUNT) for _ in range(random.randrange(30))]
    item = random.randrange(ITEM_COUNT)
    matches = [other % GENRE_COUNT == item % GENRE_COUNT for other in history] or [False]
    country = random.choice(list(COUNTRY_EFFECTS))
    tags = random.sample(list(TAG_EFFECTS), random.randint(1, 3))
    price = round(random.lognormvariate(3, 0.7), 2)
    click = draw_label(-2 + 3 * sum(matches) / len(matches) + matches[-1] + math.sin(item) / 2
                       + COUNTRY_EFFECTS[country])
    conversion = draw_label(3 - 1.2 * math.log(price) + math.cos(item) / 2
                            + sum(TAG_EFFECTS[tag] for tag in tags) / len(tags))
    return {"request_id": request_id, "item": item, "history": history, "tags": tags,
            "country": country, "price": price, "click": click,
            "conversion": conversion if click else None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=30_000, help="the training rows of one day")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    random.seed(0)
    for day in (1, 2):
        for name, row_count in [(f"train-{day}", arguments.rows), (f"heldout-{day}", 10_000)]:
            rows = [draw_row(f"{name}-{index}") for index in range(row_count)]
            pq.write_table(pa.Table.from_pylist(rows), arguments.directory / f"{name}.parquet")


if __name__ == "__main__":
    main()
