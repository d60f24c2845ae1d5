"""Spark in local mode on Parquet, with every key precomputed."""

import os
import sys

import pyarrow.parquet as parquet
from pyspark.sql import SparkSession

from .tables import CLEAR_CELLS, TOTALS, cell_tables, cloud_tables, to_maps

# It is too slow for more.
MAX_DAYS = 1


def start(data, field, cores):
    os.environ["PYSPARK_PYTHON"] = sys.executable
    settings = {
        "spark.driver.memory": "12g",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraJavaOptions": "-XX:+UseParallelGC",
        "spark.sql.autoBroadcastJoinThreshold": "2g",
        "spark.sql.shuffle.partitions": cores,
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
    }
    session = SparkSession.builder.master(f"local[{cores}]").config(map=settings).getOrCreate()
    for view, name, tables in ("cells", field.name, cell_tables(data, field)), ("cloud", "cloud", cloud_tables(data)):
        session.read.parquet(str(_store(data, name, tables))).createOrReplaceTempView(view)
    return lambda: to_maps(session.sql(TOTALS.format(CLEAR_CELLS)).toArrow(), data.days)


def _store(data, name, tables):
    def make(path):
        path.mkdir()
        for hour, table in enumerate(tables):
            parquet.write_table(
                table,
                path / f"{hour:05}.parquet",
                compression="lz4",
                use_dictionary=["grp", "mask"],
                column_encoding={"cell": "DELTA_BINARY_PACKED"},
            )

    return data.prepared(f"{name}-{data.days}d.parquet", make)
