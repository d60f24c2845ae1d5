"""Renews a local cluster's certificates."""

import subprocess


def renew_certificate(certificate, days):
    """With OpenSSL, which can also make one that is out of date."""
    key = certificate.with_name("authority.key")
    x509 = ["openssl", "x509", "-copy_extensions", "copy"]
    ask = [*x509, "-x509toreq", "-in", certificate, "-key", certificate.with_suffix(".key")]
    sign = [*x509, "-req", "-CA", key, "-CAkey", key, "-days", str(days)]
    renewed = subprocess.check_output(sign, input=subprocess.check_output(ask))
    certificate.write_bytes(renewed + certificate.with_name("authority.pem").read_bytes())
