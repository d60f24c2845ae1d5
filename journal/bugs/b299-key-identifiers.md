# B299: Python 3.13 refuses a node's certificate

**Found** by an independent check. With the documented `SSL_CERT_FILE`, it said "Missing Authority Key Identifier".

**Cause.** The certificates lacked the key identifiers that RFC 5280 requires.

**Fix.** New ones have them. Tokens pin an earlier authority's certificate, so that stays in the nodes' chains. `certificate renew` writes another, for the same name and key, into `authority.pem`. At first it replaced the earlier one there. Nodes then refused peers whose certificates OpenSSL had renewed, which the tests of earlier releases showed, so the file now has both.

**Test.** `test_certificates_pass_the_strict_checks_of_python_3_13_and_renewal_keeps_the_pinned_one`, in `testing/e2e/faults/test_certificates.py`.
