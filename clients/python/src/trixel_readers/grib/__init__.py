"""GRIB of both editions, through ecCodes."""
