"""What a lazy array means, as immutable values, and how that becomes one job. Nothing here calls a node."""
