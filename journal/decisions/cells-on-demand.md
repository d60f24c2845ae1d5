# Cells on demand
