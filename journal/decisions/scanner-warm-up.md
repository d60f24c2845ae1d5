# Warming the scanners
