"""Weather radar: ODIM and CfRadial."""
